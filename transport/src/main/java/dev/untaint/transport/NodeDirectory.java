package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.SpareNodeConfig;
import dev.untaint.config.Spares;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ReplacementTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    private final SequencedSet<Integer> removedIds = new LinkedHashSet<>();
    private final Map<Integer, Integer> connectCounts = new ConcurrentHashMap<>();

    /** Null on a service's process until a log node has sent them. */
    private @Nullable ReplacementTable replacements;

    /** The last result of {@link #getClusterFile}, and the file that it was derived from. */
    private @Nullable ClusterFile replacedFile;

    private @Nullable ClusterFile sourceFile;

    NodeDirectory(Supplier<ClusterFile> clusterFile) {
        this.clusterFile = clusterFile;
    }

    /** Returns the cluster file with each spare in place of the log node that it has replaced. */
    @SuppressWarnings("ReferenceEquality") // A reload creates a new file, and equality compares every node.
    synchronized ClusterFile getClusterFile() {
        ClusterFile current = clusterFile.get();
        if (replacedFile == null || sourceFile != current) {
            sourceFile = current;
            replacedFile = Spares.applyReplacements(current, getReplacements());
        }
        return replacedFile;
    }

    public synchronized ReplacementTable getReplacements() {
        return replacements == null ? ReplacementTable.EMPTY : replacements;
    }

    synchronized void addReplacements(ReplacementTable table) {
        if (!table.equals(replacements)) {
            replacements = getReplacements().merge(table);
            replacedFile = null;
        }
    }

    /** Returns the names that {@code nodeId} may have. A spare may be a log node before this node knows of it. */
    List<String> listPossibleNames(int nodeId) {
        return Stream.concat(
                        Stream.of(getEntry(nodeId).name),
                        listPossibleSpares(nodeId).stream().map(NodeConfig::name))
                .toList();
    }

    /** Returns whether the metadata group or the cluster file gives {@code address} for the node or a spare of it. */
    boolean hasAddress(int nodeId, String address) {
        Entry entry = getEntry(nodeId);
        return Handshake.formatAddress(entry.host, entry.port).equals(address)
                || Stream.<NodeConfig>concat(
                                getClusterFile().nodes().stream()
                                        .filter(node -> node.name().equals(entry.name)),
                                listPossibleSpares(nodeId).stream())
                        .anyMatch(node -> Handshake.formatAddress(node.host(), node.port())
                                .equals(address));
    }

    /** Until the replacements are known, all log nodes of the file may be gone, so half the connects try a spare. */
    synchronized Entry selectConnectTarget(int nodeId) {
        List<SpareNodeConfig> spares = replacements == null ? listPossibleSpares(nodeId) : List.of();
        int connectCount = spares.isEmpty() ? 1 : connectCounts.merge(nodeId, 1, Integer::sum);
        if (connectCount % 2 != 0) {
            return getEntry(nodeId);
        }
        SpareNodeConfig spare = spares.get(Math.floorMod(connectCount / 2 - 1, spares.size()));
        return new Entry(spare.name(), null, spare.host(), spare.port());
    }

    private List<SpareNodeConfig> listPossibleSpares(int nodeId) {
        return NodeIds.isLogNode(nodeId) ? getClusterFile().getSpareNodes() : List.of();
    }

    /**
     * A removal is final, also if the metadata group has lost it. Beyond {@link NodeIds#MAX_JOINED_NODES} removals the
     * oldest is deleted: its id is then unknown, and only the coordinator refuses its name.
     */
    public synchronized void putMember(Member member) {
        members.merge(
                member.nodeId(),
                member,
                (previous, next) -> previous.state() == Member.State.REMOVED
                                && previous.name().equals(next.name())
                        ? previous
                        : next);
        if (member.state() == Member.State.REMOVED && NodeIds.isJoinedNode(member.nodeId())) {
            removedIds.add(member.nodeId());
            if (removedIds.size() > NodeIds.MAX_JOINED_NODES) {
                members.computeIfPresent(
                        removedIds.removeFirst(),
                        (_, oldest) -> oldest.state() == Member.State.REMOVED ? null : oldest);
            }
        }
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

    /** A node of the cluster file or a new shard may have taken the name of a removed process. */
    boolean isRemoved(String name) {
        List<Member> named = members.values().stream()
                .filter(member -> member.name().equals(name))
                .toList();
        return !named.isEmpty()
                && named.stream().allMatch(member -> member.state() == Member.State.REMOVED)
                && getClusterFile().nodes().stream()
                        .noneMatch(node -> node.name().equals(name));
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
        for (NodeConfig node : getClusterFile().nodes()) {
            if (node.getNodeId() == nodeId && !(node instanceof SpareNodeConfig)) {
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
