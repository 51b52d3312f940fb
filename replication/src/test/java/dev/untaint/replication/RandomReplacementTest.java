package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.membership.DiskReport;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.control.membership.ReplacementPlanner;
import dev.untaint.control.membership.ReplacementVerifier;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs the planner, the verifier and the lineage on a model of log group 0 and two spares, whose nodes are cut off,
 * restart, and get disks of an earlier cluster. No node drops a decided replacement or takes a foreign one.
 */
class RandomReplacementTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.replacementSeeds", 300);
    private static final int ROUND_COUNT = 200;
    private static final long ROUND_MILLIS = 1_000;
    private static final long REPLACEMENT_MILLIS = 5_000;
    private static final long START_MILLIS = 1_000_000;
    private static final ReplacementTable EMPTY = ReplacementTable.EMPTY;

    @Test
    void nodesKeepExactlyTheDecidedReplacements() {
        long replacementCount = LongStream.range(0, SEED_COUNT)
                .map(seed -> new Run(seed).runRounds())
                .sum();

        assertThat(replacementCount).isGreaterThan(SEED_COUNT / 2);
    }

    private static final class Node {
        final String name;
        final boolean isSpare;
        ReplacementVerifier verifier = new ReplacementVerifier();
        ReplacementTable table = EMPTY;
        /** What its replica of the metadata group has applied. */
        ReplacementTable appliedTable = EMPTY;

        LogLineage lineage = LogLineage.EMPTY;
        long lastUseMillis;
        /** The one that has replaced it, or null. It stops its replica once it knows that. */
        @Nullable Replacement successor;

        boolean isCutOff;
        boolean isCurrent;
        boolean isServing;
        boolean isForeign;

        Node(String name, boolean isSpare) {
            this.name = name;
            this.isSpare = isSpare;
        }

        void restart() {
            verifier = new ReplacementVerifier();
            isCurrent = false;
            isServing = false;
        }

        NodeReport createReport() {
            boolean isUnused = isSpare && table.findBySpare(name) == null;
            var disk = new DiskReport(
                    isUnused ? DiskReport.NO_GROUP : 0,
                    isCurrent,
                    lastUseMillis,
                    lineage.terms().stream().map(LogLineage.Term::id).toList(),
                    verifier.getProvenTable(),
                    false);
            return new NodeReport("", name, isServing || isUnused, List.of(), table, disk);
        }
    }

    private static final class Run {
        private final long seed;
        private final SplittableRandom random;
        private final List<Node> nodes = new ArrayList<>();
        private final List<Node> members = new ArrayList<>();
        private ReplacementPlanner planner = new ReplacementPlanner();
        private ReplacementTable decidedTable = EMPTY;
        private LogLineage lineage = LogLineage.EMPTY;
        private long nowMillis = START_MILLIS;
        /** Until then, the restarted replicas load their files. */
        private long loadedMillis;

        Run(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            IntStream.range(0, NodeIds.REPLICA_COUNT).forEach(index -> members.add(new Node("log-0-" + index, false)));
            nodes.addAll(members);
            nodes.addAll(List.of(new Node("spare-0", true), new Node("spare-1", true)));
            lineage = addTerms(lineage, 1);
        }

        /** Returns the number of replacements. */
        long runRounds() {
            for (int round = 0; round < ROUND_COUNT; round++) {
                nowMillis += ROUND_MILLIS;
                runGroup();
                nodes.forEach(this::verifyTable);
                planReplacement();
                if (random.nextInt(4) == 0) {
                    injectFault();
                }
            }
            return decidedTable.replacements().size();
        }

        /** A replica that has restarted needs both peers, and peers refuse each other unless their tables agree. */
        private void runGroup() {
            List<Node> connected = members.stream()
                    .filter(node ->
                            !node.isCutOff && decidedTable.replacements().containsAll(node.table.replacements()))
                    .filter(node -> node.isServing || node.table.equals(decidedTable))
                    .toList();
            List<Node> admitted = connected.stream()
                    .filter(node ->
                            node.isCurrent || (connected.size() == NodeIds.REPLICA_COUNT && nowMillis >= loadedMillis))
                    .toList();
            boolean hasWrites = random.nextBoolean();
            for (Node node : nodes) {
                node.isServing = admitted.size() > 1 && admitted.contains(node);
                if (node.isServing) {
                    node.isCurrent = true;
                    node.isForeign = false;
                    node.lineage = lineage;
                    node.appliedTable = decidedTable;
                    node.lastUseMillis = hasWrites ? nowMillis : getLastUseMillis();
                }
            }
        }

        private long getLastUseMillis() {
            return nodes.stream().mapToLong(node -> node.lastUseMillis).reduce(START_MILLIS, Math::max);
        }

        private void verifyTable(Node node) {
            ReplacementTable appliedTable = node.isCurrent ? node.appliedTable : EMPTY;
            ReplacementTable previous = node.table.merge(appliedTable);
            node.table = previous;
            node.table = node.verifier.updateTable(
                    appliedTable, node.createReport(), probeNodes(node).values());
            node.isCurrent &= node.successor == null || !node.table.contains(node.successor);
            if (!node.isForeign) {
                assertThat(node.table.replacements())
                        .as("the replacements of %s in seed %d at %d ms", node.name, seed, nowMillis)
                        .containsAll(previous.replacements())
                        .isSubsetOf(decidedTable.replacements());
            }
        }

        private Map<String, NodeReport> probeNodes(Node prober) {
            Map<String, NodeReport> reports = new HashMap<>();
            nodes.stream()
                    .filter(node -> node.equals(prober) || !(node.isCutOff || prober.isCutOff))
                    .forEach(node -> reports.put(node.name, node.createReport()));
            List<String> unreachableNames = nodes.stream()
                    .map(node -> node.name)
                    .filter(name -> !reports.containsKey(name))
                    .toList();
            reports.replaceAll((name, report) ->
                    new NodeReport("", name, report.isReady(), unreachableNames, report.table(), report.disk()));
            return reports;
        }

        private void planReplacement() {
            Node leader =
                    members.stream().filter(node -> node.isServing).findFirst().orElse(null);
            if (leader == null) {
                planner = new ReplacementPlanner();
                return;
            }
            List<ReplacementPlanner.Node> logNodes = IntStream.range(0, NodeIds.REPLICA_COUNT)
                    .mapToObj(index ->
                            new ReplacementPlanner.Node(members.get(index).name, "", NodeIds.ofLogNode(0, index)))
                    .toList();
            List<ReplacementPlanner.Node> spares = nodes.stream()
                    .filter(node -> node.isSpare && decidedTable.findBySpare(node.name) == null)
                    .map(node -> new ReplacementPlanner.Node(node.name, "", 0))
                    .toList();
            Replacement due = planner.planReplacement(
                    new ReplacementPlanner.Round(decidedTable, logNodes, spares, probeNodes(leader)),
                    nowMillis,
                    REPLACEMENT_MILLIS);
            if (due != null) {
                decidedTable = decidedTable.withReplacement(due);
                members.get(NodeIds.getReplica(due.nodeId())).successor = due;
                nodes.stream()
                        .filter(node -> node.name.equals(due.spareName()))
                        .forEach(node -> members.set(NodeIds.getReplica(due.nodeId()), node));
            }
        }

        private void injectFault() {
            Node node = nodes.get(random.nextInt(nodes.size()));
            switch (random.nextInt(6)) {
                case 0 -> node.isCutOff = true;
                case 1 -> nodes.forEach(other -> other.isCutOff = false);
                case 2 -> node.restart();
                case 3 -> restartMembers();
                case 4 -> lineage = addTerms(lineage, drawTermCount());
                default -> attachForeignDisk(node);
            }
        }

        /** A replaced node keeps running, and may be reachable again just then. */
        private void restartMembers() {
            members.forEach(Node::restart);
            loadedMillis = nowMillis + random.nextLong(8 * ROUND_MILLIS);
            if (random.nextBoolean()) {
                nodes.forEach(node -> node.isCutOff = false);
            }
        }

        /** At most one replica at a time has lost its data. */
        private void attachForeignDisk(Node node) {
            if (!node.isSpare && members.contains(node) && members.stream().allMatch(member -> member.isServing)) {
                node.restart();
                node.isForeign = true;
                node.table = EMPTY.withReplacement(
                        new Replacement(NodeIds.ofLogNode(0, random.nextInt(NodeIds.REPLICA_COUNT)), 1, "old-spare"));
                node.lineage = addTerms(LogLineage.EMPTY, drawTermCount());
                node.lastUseMillis = random.nextLong(START_MILLIS);
            }
        }

        private int drawTermCount() {
            return random.nextBoolean() ? 1 : 2 * LogLineage.MAX_TERMS;
        }

        private LogLineage addTerms(LogLineage previous, int termCount) {
            long lastTerm =
                    previous.terms().isEmpty() ? 0 : previous.terms().getLast().number();
            return previous.withTerms(LongStream.rangeClosed(lastTerm + 1, lastTerm + termCount)
                    .mapToObj(term -> new LogLineage.Term(term, random.nextLong(), term - 1, term - 2))
                    .toList());
        }
    }
}
