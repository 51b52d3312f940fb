package dev.untaint.transport;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.Routed;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the messages that {@link MessagePolicy} does not permit. Confined to the event loop. */
final class AuthorizingListener implements TransportListener {
    private static final Logger LOG = LoggerFactory.getLogger(AuthorizingListener.class);

    private final TransportListener delegate;
    private final NodeDirectory directory;
    private final MessagePolicy policy;

    /** Has no joined process, since another one may get its id after an accepted loss. */
    private final Int2ObjectMap<String> servicesById = new Int2ObjectOpenHashMap<>();

    private long refusedCount;

    AuthorizingListener(TransportListener delegate, NodeDirectory directory, int nodeId) {
        this.delegate = delegate;
        this.directory = directory;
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
                    directory.getEntry(senderNodeId).name(),
                    refusedCount);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        delegate.onDisconnect(nodeId);
    }

    @Override
    public void onPeerStalled(int nodeId) {
        delegate.onPeerStalled(nodeId);
    }

    @Override
    public void onJoin(JoinExchange.Request request, Consumer<JoinExchange.Response> respond) {
        delegate.onJoin(request, respond);
    }

    @Override
    public void onUndelivered(Routed message) {
        delegate.onUndelivered(message);
    }

    private @Nullable String findService(int id) {
        if (NodeIds.isJoinedNode(id)) {
            return directory.findService(id);
        }
        String service = servicesById.get(id);
        if (service == null && (service = directory.findService(id)) != null) {
            servicesById.put(id, service);
        }
        return service;
    }
}
