package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.placement.Member;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The names, services and addresses of the nodes. The metadata group's members take precedence over the cluster file,
 * so a process can join or change its address without a change of any other node's file. Thread-safe.
 */
public final class NodeDirectory {
    /** {@code service} is null for a log node. */
    record Entry(String name, @Nullable String service, String host, int port) {}

    private final Supplier<ClusterFile> clusterFile;
    private final Map<Integer, Member> members = new ConcurrentHashMap<>();

    NodeDirectory(Supplier<ClusterFile> clusterFile) {
        this.clusterFile = clusterFile;
    }

    public void putMember(Member member) {
        members.put(member.nodeId(), member);
    }

    /** Returns the service of a node id or a shard id, or null if there is none. */
    public @Nullable String findService(int id) {
        Entry entry = findEntry(id);
        return entry == null ? null : entry.service;
    }

    boolean isRemoved(int nodeId) {
        Member member = members.get(nodeId);
        return member != null && member.state() == Member.State.REMOVED;
    }

    /** Throws {@link InvalidConfigException} if the node is unknown or has been removed. */
    Entry getEntry(int nodeId) {
        Entry entry = findEntry(nodeId);
        if (entry == null || isRemoved(nodeId)) {
            throw new InvalidConfigException("the cluster has no node with id " + nodeId);
        }
        return entry;
    }

    private @Nullable Entry findEntry(int nodeId) {
        Member member = members.get(nodeId);
        if (member != null) {
            return new Entry(member.name(), member.service(), member.host(), member.port());
        }
        for (NodeConfig node : clusterFile.get().nodes()) {
            if (node.getNodeId() == nodeId) {
                return new Entry(
                        node.name(),
                        node instanceof ServiceNodeConfig shard ? shard.service() : null,
                        node.host(),
                        node.port());
            }
        }
        return null;
    }
}
