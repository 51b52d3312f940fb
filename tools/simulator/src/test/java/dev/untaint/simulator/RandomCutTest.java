package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.backup.Cut;
import dev.untaint.control.backup.CutDriver;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.protocol.message.ControlMessage.CutPhase;
import dev.untaint.protocol.message.ControlMessage.CutReply;
import dev.untaint.protocol.message.ControlMessage.CutRequest;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Takes the cuts of backups throughout random runs with faults, growth and repairs. Each must equal what all logs had
 * committed at one instant. {@code -Duntaint.cutSeeds=N} runs more seeds.
 */
class RandomCutTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.cutSeeds", 60);

    /** Compares each cut with the simulated logs at the moment when its coordinator starts the release. */
    private static final class CutChecker {
        final List<String> violations = new ArrayList<>();
        int takenCount;
        String lastFailure = "";
        int unfinishedRepairCount;
        int transferCount;

        private final Cluster cluster;
        private final Map<Integer, List<Long>> lastIndexesByNode = new HashMap<>();

        CutChecker(Cluster cluster) {
            this.cluster = cluster;
            cluster.getNetwork().addFilter(envelope -> {
                if (envelope.message() instanceof CutRequest request
                        && request.phase() == CutPhase.RELEASE
                        && request.logId() == LogIds.METADATA) {
                    lastIndexesByNode.put(envelope.sender(), listLastIndexes());
                    DurableState state = cluster.getDurableState();
                    unfinishedRepairCount += state.getDoneEpoch() < state.getEpoch() ? 1 : 0;
                    transferCount += state.hasTransfer() ? 1 : 0;
                }
                return envelope;
            });
            scheduleCut();
        }

        private List<Long> listLastIndexes() {
            return IntStream.range(LogIds.METADATA, cluster.getStartedGroupCount())
                    .mapToObj(logId -> logId == LogIds.METADATA ? cluster.getMetadataLog() : cluster.getGroupLog(logId))
                    .map(log -> log.copyEntries().size() - 1L)
                    .toList();
        }

        private void scheduleCut() {
            EventQueue events = cluster.getEvents();
            events.schedule(events.drawMicros(5, 300), () -> {
                cluster.getMetadataNodes().forEach(node -> node.getProcess().execute(() -> takeCut(node)));
                scheduleCut();
            });
        }

        private void takeCut(LogNode node) {
            if (!node.getCoordinator().isLeader()) {
                return;
            }
            node.getCoordinator().takeCut(result -> {
                if (result instanceof CutDriver.Result.Taken(Cut cut)) {
                    takenCount++;
                    List<Long> indexes =
                            cut.ends().stream().map(Cut.LogEnd::index).toList();
                    List<Long> expected = lastIndexesByNode.get(node.getNodeId());
                    if (!indexes.equals(expected)) {
                        violations.add("the cut is " + indexes + ", but the logs ended at " + expected);
                    }
                } else if (result instanceof CutDriver.Result.Failed(String reason)) {
                    lastFailure = reason;
                }
            });
        }
    }

    @Test
    void eachCutIsWhatACrashOfAllNodesWouldHaveLeft() {
        List<CutChecker> checkers = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> {
                    RandomRun run = new RandomRun(seed, RandomRun.Scale.GROWING, null);
                    CutChecker checker = new CutChecker(run.getSimulation().getCluster());
                    assertThat(run.run().violations()).as("seed %d", seed).isEmpty();
                    int takenCount = checker.takenCount;
                    assertThat(checker.cluster.getEvents().runUntil(() -> checker.takenCount > takenCount, 10_000))
                            .as("a cut after the faults of seed %d: %s", seed, checker.lastFailure)
                            .isTrue();
                    assertThat(checker.violations).as("seed %d", seed).isEmpty();
                    return checker;
                })
                .toList();

        assertThat(checkers).anyMatch(checker -> !checker.lastFailure.isEmpty());
        assertThat(checkers).anyMatch(checker -> checker.unfinishedRepairCount > 0);
        assertThat(checkers).anyMatch(checker -> checker.transferCount > 0);
    }

    @Test
    void detectsAGroupThatConfirmsACutWithoutHoldingItsProposals() {
        assertThat(LongStream.range(0, 10).anyMatch(RandomCutTest::detectsPlantedBug))
                .isTrue();
    }

    private static boolean detectsPlantedBug(long seed) {
        RandomRun run = new RandomRun(seed, RandomRun.Scale.GROWING, null);
        Cluster cluster = run.getSimulation().getCluster();
        CutChecker checker = new CutChecker(cluster);
        cluster.getNetwork().addFilter(envelope -> {
            if (!(envelope.message() instanceof CutRequest request
                    && request.logId() == 0
                    && request.phase() != CutPhase.PROBE)) {
                return envelope;
            }
            long index = request.phase() == CutPhase.HOLD
                    ? cluster.getGroupLog(0).copyEntries().size() - 1
                    : request.index();
            return new Envelope(
                    envelope.receiver(),
                    envelope.sender(),
                    new CutReply(request.cutId(), request.phase(), 0, 1, index));
        });

        run.run();
        return !checker.violations.isEmpty();
    }
}
