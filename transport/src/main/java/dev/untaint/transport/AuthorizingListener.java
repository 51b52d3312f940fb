package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.MessagePolicy;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the messages that {@link MessagePolicy} does not permit. Confined to the event loop. */
final class AuthorizingListener implements TransportListener {
    private static final Logger LOG = LoggerFactory.getLogger(AuthorizingListener.class);

    private final TransportListener delegate;
    private final Supplier<ClusterFile> clusterFile;
    private final MessagePolicy policy;

    /** A shard id never changes its service, so the entries stay valid. */
    private final Int2ObjectMap<String> servicesByShard = new Int2ObjectOpenHashMap<>();

    private long refusedCount;

    AuthorizingListener(TransportListener delegate, Supplier<ClusterFile> clusterFile, int nodeId) {
        this.delegate = delegate;
        this.clusterFile = clusterFile;
        this.policy = new MessagePolicy(nodeId, this::findService, delegate::findResponder);
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (policy.isPermitted(senderNodeId, message)) {
            delegate.onMessage(senderNodeId, message);
        } else if (Long.bitCount(++refusedCount) == 1) {
            // Only at powers of two, so that a peer cannot fill the disk.
            LOG.warn(
                    "Refused a {} from node {}, which may not send it; {} messages refused so far",
                    message.getClass().getSimpleName(),
                    clusterFile.get().getNode(senderNodeId).name(),
                    refusedCount);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        delegate.onDisconnect(nodeId);
    }

    private @Nullable String findService(int shardId) {
        if (!servicesByShard.containsKey(shardId)) {
            for (var node : clusterFile.get().nodes()) {
                if (node instanceof ServiceNodeConfig shard) {
                    servicesByShard.putIfAbsent(shard.shardId(), shard.service());
                }
            }
        }
        return servicesByShard.get(shardId);
    }
}
