package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.SimulatedNetwork;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Breaks a contract of the environment, and expects the random runs to report the promise that depends on it. */
class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 500;

    private static void assertDetected(String promise, String description, Consumer<Cluster> plantBug) {
        assertDetected(promise, description, false, plantBug);
    }

    /** {@code description} is a regular expression for a part of the violation's. */
    private static void assertDetected(
            String promise, String description, boolean hasReplays, Consumer<Cluster> plantBug) {
        assertSimulationDetects(
                promise, description, hasReplays, simulation -> plantBug.accept(simulation.getCluster()));
    }

    private static void assertSimulationDetects(
            String promise, String description, boolean hasReplays, Consumer<Simulation> plantBug) {
        Pattern pattern = Pattern.compile(description);
        boolean isDetected = LongStream.range(0, MAX_SEED_COUNT).anyMatch(seed -> {
            RandomRun run = new RandomRun(seed, RandomRun.Scale.SMALL, hasReplays, null);
            plantBug.accept(run.getSimulation());
            return run.run().violations().stream()
                    .anyMatch(violation -> violation.promise().equals(promise)
                            && pattern.matcher(violation.description()).find());
        });
        assertThat(isDetected).as("a seed reports %s: %s", promise, description).isTrue();
    }

    private static Consumer<Cluster> plantFilter(SimulatedNetwork.Filter filter) {
        return cluster -> cluster.getNetwork().addFilter(filter);
    }

    @Test
    void acknowledgementBeforeCommitBreaksDurability() {
        assertDetected(
                "P1",
                "was acknowledged before",
                cluster -> cluster.getNetwork().addFilter(envelope -> {
                    if (envelope.message() instanceof StreamMessage.AppendAck ack) {
                        return envelope.withMessage(new StreamMessage.AppendAck(
                                ack.term(), ack.writerEpoch(), ack.sequence() + 1, ack.clusterTimeMillis()));
                    }
                    return envelope;
                }));
    }

    @Test
    void callThatClaimsItsCallersConfirmationBreaksDurability() {
        assertDetected("P1", "became durable before its dependency", plantFilter(Tampering::confirmCaller));
    }

    @Test
    void storeThatAdvancesWithoutItsDataBreaksDurability() {
        assertDetected(
                "P1",
                "stale or not durable",
                cluster -> cluster.getShardNodes()
                        .getFirst()
                        .getNewestInstance()
                        .store()
                        .setWriteFilter(mutations -> mutations.stream().skip(1).toList()));
    }

    @Test
    void verdictWithoutMembersBreaksContainment() {
        assertDetected(
                "containment",
                "the tainted effect",
                plantFilter(envelope -> envelope.message() instanceof StreamMessage.HoldVerdict verdict
                        ? envelope.withMessage(new StreamMessage.HoldVerdict(
                                verdict.checkId(), new long[0], verdict.dependentRequestIds()))
                        : envelope));
    }

    @Test
    void unlistedRunningRequestBreaksContainment() {
        assertDetected("containment", "the tainted effect", plantFilter(Tampering::hideRunningRequests));
    }

    @Test
    void unlistedRunningSenderBreaksContainment() {
        assertDetected(
                "containment",
                "the tainted effect \\d+ of RequestInfo\\[id=\\d+, parentId=[1-9]",
                plantFilter(Tampering::hideRunningRequests));
    }

    @Test
    void verdictWithoutDependentsBreaksContainment() {
        assertDetected(
                "containment",
                "depended on an unfinished command",
                plantFilter(envelope -> envelope.message() instanceof StreamMessage.HoldVerdict verdict
                        ? envelope.withMessage(new StreamMessage.HoldVerdict(
                                verdict.checkId(), verdict.taintedRequestIds(), new long[0]))
                        : envelope));
    }

    @Test
    void lostCompensationBreaksExactness() {
        assertDetected(
                "P2",
                "FINAL_VALUES",
                plantFilter(envelope -> Tampering.removeFeedItems(envelope, FeedItem.Compensation.class)));
    }

    @Test
    void lookupThatMissesMembersBreaksExactness() {
        assertDetected(
                "P2",
                "LATE_STEP",
                plantFilter(envelope -> envelope.message() instanceof StreamMessage.LookupResult result
                        ? envelope.withMessage(new StreamMessage.LookupResult(result.lookupId(), new long[0], 0))
                        : envelope));
    }

    @Test
    void recentMembersThatMissOneBreakExactness() {
        assertDetected(
                "P2",
                "LATE_STEP",
                plantFilter(envelope -> envelope.message() instanceof StreamMessage.RecentMembers members
                        ? envelope.withMessage(
                                new StreamMessage.RecentMembers(members.epoch(), members.fromMillis(), new long[0]))
                        : envelope));
    }

    @Test
    void repeatedCompensationBreaksExactlyOnce() {
        UnaryOperator<StreamRecord.Compensated> repeatChanges = record -> new StreamRecord.Compensated(
                record.epoch(),
                record.key(),
                record.changes().stream()
                        .flatMap(change -> Stream.of(change, change))
                        .toList(),
                record.changedFieldTotal());
        assertDetected(
                "P3",
                "a second time",
                plantFilter(
                        envelope -> Tampering.rewriteRecords(envelope, StreamRecord.Compensated.class, repeatChanges)));
    }

    @Test
    void leakedReservationBreaksExactlyOnce() {
        assertDetected(
                "P3",
                "no memory shortage was injected",
                cluster -> cluster.getLogNodes().forEach(node -> node.reserveTracerMemory(0)));
    }

    @Test
    void shortenedRetentionBreaksExactlyOnce() {
        assertDetected("P3", "the retention covers an earlier time", plantFilter(Tampering::shortenRetention));
    }

    @Test
    void decisionThatNeverArrivesBreaksConvergence() {
        assertDetected(
                "P3", "no convergence", plantFilter(envelope -> Scenario.isCommitDecision(envelope) ? null : envelope));
    }

    @Test
    void wrongResponseEpochBreaksAtomicVisibility() {
        assertDetected(
                "P4",
                "mixes epochs",
                plantFilter(envelope -> envelope.message() instanceof CallMessage.ForwardReply
                        ? Tampering.setEpoch(envelope, 0)
                        : envelope));
    }

    @Test
    void executedEffectReportedAsCancelledBreaksEffects() {
        UnaryOperator<StreamRecord.EffectResolved> cancel = record -> new StreamRecord.EffectResolved(
                record.epoch(),
                record.effectId(),
                record.requestId(),
                record.type(),
                record.payload(),
                EffectStatus.CANCELLED);
        assertDetected(
                "P5",
                "CANCELLED",
                plantFilter(envelope -> Tampering.rewriteRecords(envelope, StreamRecord.EffectResolved.class, cancel)));
    }

    @Test
    void unreportedEffectBreaksEffects() {
        assertDetected(
                "P5",
                "has the report null",
                plantFilter(envelope -> Tampering.removeFeedItems(envelope, FeedItem.MemberEffect.class)));
    }

    @Test
    void lostDeliveryOfAReplayBreaksExactness() {
        assertDetected(
                "P2",
                "CHILDREN: missing.*held",
                true,
                plantFilter(envelope -> Tampering.removeFeedItems(envelope, FeedItem.Delivery.class)));
    }

    @Test
    void lostCorrectedEmitsBreakEffects() {
        assertDetected(
                "P5",
                "expected Pair\\[status=CHANGED",
                true,
                plantFilter(envelope -> Tampering.removeFeedItems(envelope, FeedItem.CallEmits.class)));
    }

    @Test
    void lostCompensationOfAReplayBreaksExactness() {
        assertDetected(
                "P2",
                "serial history: CHANGES: missing",
                true,
                plantFilter(envelope -> Tampering.removeFeedItems(envelope, FeedItem.Compensation.class)));
    }

    @Test
    void hiddenFindingsBreakTheConfirmations() {
        assertDetected(
                "P2",
                "CONFIRMATIONS: .* requires \\[], expected \\[ALLOW_",
                true,
                plantFilter(Tampering::hideFindings));
    }

    @Test
    void handlerThatFailsOnAFullHeapBreaksProcessFaults() {
        assertSimulationDetects(
                "process faults",
                "ran out of memory, but has the result",
                false,
                simulation -> simulation
                        .getHeapShortage()
                        .setHandlerResult(new StepResult.Fail(Outcome.HANDLER_FAILED, "the handler threw")));
    }

    @Test
    void operationThatFailsOnAFullHeapBreaksProcessFaults() {
        assertSimulationDetects(
                "process faults",
                "ran out of memory, but has the result",
                false,
                simulation -> simulation.getHeapShortage().wrapErrors());
    }

    @Test
    void inventedOfflineShardBreaksTheConfirmations() {
        assertDetected("P2", "CONFIRMATIONS: .* as offline", true, plantFilter(Tampering::addOfflineShard));
    }

    @Test
    void refusalOfACoveredReplayBreaksExactlyOnce() {
        assertDetected("P3", "its selector is covered", true, plantFilter(Tampering::refuseCoveredRuns));
    }

    @Test
    void hiddenTimestampsBreakTheCutoverTimestamp() {
        assertDetected("timestamps", "on the wrong side", plantFilter(Tampering::hideTimestamps));
    }

    @Test
    void reconcilerThatBooksNothingBreaksEffects() {
        assertDetected(
                "P5",
                "a reconciler ran twice, late or with other payloads",
                true,
                plantFilter(Tampering::removeReconcilerOps));
    }
}
