package dev.untaint.control.membership;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from rounds of probes which log node to replace. The metadata group's leader has one. Not thread-safe.
 *
 * <p>A node is replaced once neither the leader nor its two peers have reached it for the timeout, as is a spare
 * whose disk failed before it could save its replacement. Both peers must be
 * ready, so that they provably have every acknowledged entry, and a group replaces one replica at a time.
 */
public final class ReplacementPlanner {
    /** A longer interval between two rounds means that the planner itself was paused. */
    private static final long MAX_ROUND_MILLIS = 4_000;

    /** If several machines, and this share of all, are unreachable, the cause is a partition that will heal. */
    private static final int PARTITION_PERCENT = 25;

    private final Map<String, Long> downtimeMillisByName = new HashMap<>();
    private long lastRoundMillis;

    /** A log node, or a spare, whose {@code nodeId} has no meaning. Without zones, {@code zone} is empty. */
    public record Node(String name, String host, String zone, int nodeId) {
        public Node(String name, String host, int nodeId) {
            this(name, host, "", nodeId);
        }

        private boolean sharesZone(Node other) {
            return !zone.isEmpty() && zone.equals(other.zone);
        }
    }

    /**
     * One round of probes.
     *
     * @param logNodes the present holders of all log node ids
     * @param spares the unused ones
     * @param reports by name, of the nodes that responded
     */
    public record Round(
            ReplacementTable table, List<Node> logNodes, List<Node> spares, Map<String, NodeReport> reports) {
        private boolean testReport(Node node, Predicate<NodeReport> condition) {
            NodeReport report = reports.get(node.name);
            return report != null && condition.test(report);
        }

        /** A spare that has yet to learn of its replacement is ready too, but only as a spare. */
        private boolean isReady(Node node) {
            return testReport(node, report -> report.isReady() && report.table().equals(table));
        }

        private List<Node> listPeers(Node node) {
            return logNodes.stream()
                    .filter(other ->
                            !other.equals(node) && NodeIds.getGroup(other.nodeId) == NodeIds.getGroup(node.nodeId))
                    .toList();
        }
    }

    /** Returns the replacement that is due after {@code round}, or null. */
    public @Nullable Replacement planReplacement(Round round, long nowMillis, long timeoutMillis) {
        long roundMillis = Math.min(nowMillis - lastRoundMillis, MAX_ROUND_MILLIS);
        lastRoundMillis = nowMillis;
        List<Node> unreachable = round.logNodes.stream()
                .filter(node -> !round.reports.containsKey(node.name))
                .toList();
        List<Node> down = isPartition(round.logNodes, unreachable)
                ? List.of()
                : round.logNodes.stream()
                        .filter(node -> unreachable.contains(node)
                                ? !isReachedByPeer(round, node)
                                : round.testReport(node, report -> report.disk().hasFailed()))
                        .toList();
        downtimeMillisByName.keySet().retainAll(down.stream().map(Node::name).toList());
        Replacement due = null;
        for (Node node : down) {
            long downtimeMillis = downtimeMillisByName.merge(node.name, 0L, (previous, _) -> previous + roundMillis);
            Node spare = selectSpare(round, node);
            if (downtimeMillis >= timeoutMillis
                    && spare != null
                    && round.listPeers(node).stream().allMatch(round::isReady)) {
                due = new Replacement(node.nodeId, round.table.getGeneration(node.nodeId) + 1, spare.name);
            }
        }
        return due;
    }

    /** In a cluster on one host, each node counts as a machine. The loss of one zone is no partition. */
    private static boolean isPartition(List<Node> logNodes, List<Node> unreachable) {
        Function<Node, String> machine = countDistinct(logNodes, Node::host) > 1 ? Node::host : Node::name;
        long unreachableCount = countDistinct(unreachable, machine);
        return unreachableCount > 1
                && !unreachable.stream().allMatch(unreachable.getFirst()::sharesZone)
                && 100 * unreachableCount >= PARTITION_PERCENT * countDistinct(logNodes, machine);
    }

    private static boolean isReachedByPeer(Round round, Node node) {
        return round.listPeers(node).stream()
                .anyMatch(peer -> round.testReport(
                        peer, report -> !report.unreachableNames().contains(node.name)));
    }

    /** A spare never shares its zone with a peer. Nor does it share its host, unless the peers share one already. */
    private static @Nullable Node selectSpare(Round round, Node node) {
        List<String> peerHosts =
                round.listPeers(node).stream().map(Node::host).distinct().toList();
        List<Node> ready = round.spares.stream()
                .filter(spare ->
                        round.isReady(spare) && round.listPeers(node).stream().noneMatch(spare::sharesZone))
                .toList();
        return ready.stream()
                .filter(spare -> !peerHosts.contains(spare.host))
                .findFirst()
                .orElse(peerHosts.size() == 1 && !ready.isEmpty() ? ready.getFirst() : null);
    }

    private static long countDistinct(List<Node> nodes, Function<Node, String> key) {
        return nodes.stream().map(key).distinct().count();
    }
}
