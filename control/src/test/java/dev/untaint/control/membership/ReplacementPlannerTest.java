package dev.untaint.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.membership.ReplacementPlanner.Node;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Three groups, whose nodes {@code n0} to {@code n8} are on the hosts {@code h0} to {@code h8}. */
class ReplacementPlannerTest {
    private static final int TIMEOUT_SECONDS = 10;
    private static final Replacement EXPECTED = new Replacement(NodeIds.ofLogNode(1, 1), 1, "spare");

    private final ReplacementPlanner planner = new ReplacementPlanner();
    private final List<Node> nodes = new ArrayList<>(IntStream.range(0, 9)
            .mapToObj(index -> new Node("n" + index, "h" + index, NodeIds.ofLogNode(0, 0) + index))
            .toList());
    private final List<Node> spares = new ArrayList<>(List.of(new Node("spare", "h9", 0)));
    private final Set<String> downNames = new HashSet<>(Set.of("n4"));
    private final Set<String> unreadyNames = new HashSet<>();
    private final Set<String> namesThatReachAll = new HashSet<>();
    private final Set<String> failedNames = new HashSet<>();
    private long nowMillis;

    @Test
    void replacesANodeAfterTheTimeout() {
        assertThat(runRounds(TIMEOUT_SECONDS)).isNull();
        assertThat(runRounds(1)).isEqualTo(EXPECTED);
    }

    @Test
    void replacesAReachableNodeWhoseDiskHasFailed() {
        downNames.clear();
        failedNames.add("n4");

        assertThat(runRounds(TIMEOUT_SECONDS + 1)).isEqualTo(EXPECTED);
    }

    @Test
    void restartResetsTheTimeout() {
        assertThat(runRounds(TIMEOUT_SECONDS)).isNull();
        downNames.clear();
        assertThat(runRounds(1)).isNull();
        downNames.add("n4");
        assertThat(runRounds(TIMEOUT_SECONDS)).isNull();
    }

    @Test
    void pauseOfThePlannerIsNoDowntime() {
        assertThat(runRounds(1)).isNull();
        nowMillis += 1_000_000;
        assertThat(runRounds(2)).isNull();
    }

    @Test
    void nodeThatAPeerReachesIsNotReplaced() {
        namesThatReachAll.add("n5");
        assertThat(runRounds(100)).isNull();
    }

    @Test
    void waitsUntilBothPeersAndTheSpareAreReady() {
        for (String name : List.of("n3", "n5", "spare")) {
            unreadyNames.add(name);
            assertThat(runRounds(100)).isNull();
            unreadyNames.clear();
        }
        downNames.add("n5");
        assertThat(runRounds(100)).isNull();
        downNames.remove("n5");
        assertThat(runRounds(1)).isEqualTo(EXPECTED);
    }

    @Test
    void largePartitionReplacesNothingAndResetsTheTimeout() {
        downNames.addAll(List.of("n1", "n7"));
        assertThat(runRounds(100)).isNull();
        downNames.removeAll(List.of("n1", "n7"));
        assertThat(runRounds(TIMEOUT_SECONDS)).isNull();
        assertThat(runRounds(1)).isEqualTo(EXPECTED);
    }

    @Test
    void oneMachineWithManyNodesIsNoPartition() {
        downNames.addAll(List.of("n1", "n7"));
        nodes.replaceAll(node -> downNames.contains(node.name()) ? new Node(node.name(), "h4", node.nodeId()) : node);
        assertThat(runRounds(100)).isEqualTo(new Replacement(NodeIds.ofLogNode(2, 1), 1, "spare"));
    }

    @Test
    void spareOnTheHostOfAPeerIsNotUsed() {
        spares.set(0, new Node("colocated", "h3", 0));
        assertThat(runRounds(100)).isNull();
        spares.add(new Node("spare", "h0", 0));
        assertThat(runRounds(1)).isEqualTo(EXPECTED);
    }

    @Test
    void lostZoneIsReplacedOnlyOutsideTheZonesOfThePeers() {
        nodes.replaceAll(node -> new Node(node.name(), node.host(), "z" + nodes.indexOf(node) % 3, node.nodeId()));
        downNames.addAll(List.of("n1", "n7"));
        spares.set(0, new Node("beside-a-peer", "h9", "z0", 0));
        assertThat(runRounds(100)).isNull();
        spares.add(new Node("spare", "h10", "z3", 0));
        assertThat(runRounds(1)).isEqualTo(new Replacement(NodeIds.ofLogNode(2, 1), 1, "spare"));

        downNames.add("n0");
        assertThat(runRounds(100)).as("a partition across zones").isNull();
    }

    @Test
    void tableTakesEachGenerationAndEachSpareOnce() {
        ReplacementTable table = ReplacementTable.EMPTY.withReplacement(EXPECTED);
        Replacement next = new Replacement(EXPECTED.nodeId(), 2, "other");
        assertThat(table.canAdd(new Replacement(EXPECTED.nodeId(), 1, "other"))).isFalse();
        assertThat(table.canAdd(new Replacement(EXPECTED.nodeId() + 1, 1, "spare")))
                .isFalse();
        assertThat(table.canAdd(next)).isTrue();
        assertThat(ReplacementTable.EMPTY.withReplacement(next).merge(table).listSpareNames(1))
                .containsExactly("", "other", "");
        assertThat(table.listSpareNames(0)).containsOnly("");
    }

    /** Runs a round each second, and returns the first replacement. */
    private @Nullable Replacement runRounds(int roundCount) {
        Replacement replacement = null;
        for (int round = 0; round < roundCount && replacement == null; round++) {
            Map<String, NodeReport> reports = new HashMap<>();
            Stream.concat(nodes.stream(), spares.stream())
                    .map(Node::name)
                    .filter(name -> !downNames.contains(name))
                    .forEach(name -> reports.put(name, createReport(name)));
            nowMillis += 1_000;
            replacement = planner.planReplacement(
                    new ReplacementPlanner.Round(ReplacementTable.EMPTY, nodes, spares, reports),
                    nowMillis,
                    TIMEOUT_SECONDS * 1_000L);
        }
        return replacement;
    }

    private NodeReport createReport(String name) {
        List<String> unreachableNames = namesThatReachAll.contains(name) ? List.of() : List.copyOf(downNames);
        return new NodeReport(
                "cluster",
                name,
                !unreadyNames.contains(name),
                unreachableNames,
                ReplacementTable.EMPTY,
                failedNames.contains(name) ? DiskReport.FAILED : DiskReport.EMPTY);
    }
}
