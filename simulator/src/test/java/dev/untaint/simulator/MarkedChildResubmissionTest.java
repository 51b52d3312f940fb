package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child request that a selector marks must not survive a resubmission. */
class MarkedChildResubmissionTest {
    private static final long RETENTION_MILLIS = 30_000;
    private static final long DELAY_MILLIS = 45_000;
    private static final String FIRST = "first";
    private static final Instruction READ_RATE = new Instruction.Get("rate");

    private final Scenario scenario =
            new Scenario(new ClusterOptions(2, 2, 1, RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Object initialValue = scenario.readField(B);

    @ParameterizedTest
    @ValueSource(strings = {FORGER, "unrelated"})
    void laterRepairMarksTheUndoneChildOfAnExpiredSender(String principal) {
        runChildOfExpiredSender(FIRST, B, A);
        int repairId = runRepair(FIRST, 0);
        runRepair(principal, 0);

        runResubmission(repairId);

        assertThat(Objects.equals(scenario.readField(B), initialValue))
                .as("the child stays undone")
                .isEqualTo(principal.equals(FORGER));
    }

    /** The callee's log group finds the child as a reader. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resubmissionSkipsAChildThatOnlyOneGroupHasMarked(boolean isReversed) {
        ServiceKey rootKey = isReversed ? A : B;
        runChildOfExpiredSender(FORGER, rootKey, isReversed ? B : A);

        runResubmission(runRepair(FORGER, 0));

        assertThat(scenario.readField(rootKey)).isEqualTo(initialValue);
    }

    @Test
    void replacementOfAnExpiredSendersChildMatchesByTheOriginalsTime() {
        runChildOfExpiredSender(FIRST, B, A);
        runResubmission(runRepair(FIRST, 0));
        assertThat(scenario.readField(B)).isNotEqualTo(initialValue);

        runRepair(FORGER, 20_000);

        assertThat(scenario.readField(B)).isEqualTo(initialValue);
    }

    @Test
    @ExpectedFailure(message = "the write of the marked request")
    void pendingReplacementDoesNotSendAMarkedDescendantAgain() {
        scenario.runCommand(FIRST, A, setFlag("rate", true));
        scenario.runCommand(FORGER, A, READ_RATE, sendChild(A, 10_000, sendChild(B, 0, Scenario.set(1))));
        scenario.runFor(11_000);
        long[] grandchildIds = listRequestIds(B);
        assertThat(grandchildIds).hasSize(1);
        runResubmission(runRepair(FIRST, 0));

        runRepair(nowMillis -> new Selector(FORGER, 0, nowMillis, grandchildIds, null));
        scenario.runFor(15_000);

        assertThat(scenario.readField(B)).as("the write of the marked request").isEqualTo(initialValue);
    }

    /** The first run did not send the grandchild, so it matches by the id of every descendant of the original. */
    @Test
    void markingOneChildKeepsTheLaterChildOfItsPendingSibling() {
        Object previousValue = scenario.readField(A);
        scenario.runCommand(FIRST, A, setFlag("rate", true));
        scenario.runCommand(
                FORGER,
                A,
                READ_RATE,
                sendChild(B, 0, Scenario.set(1)),
                sendChild(A, 10_000, sendChild(A, 0, Scenario.set(2))));
        scenario.runFor(1_000);
        long[] childIds = listRequestIds(B);
        assertThat(childIds).hasSize(1);
        runResubmission(runRepair(FIRST, 0));
        scenario.runFor(2_000);

        runRepair(nowMillis -> new Selector(FORGER, 0, nowMillis, childIds, null));
        assertThat(scenario.readField(A)).isEqualTo(previousValue);
        scenario.runFor(15_000);

        assertThat(scenario.readField(B)).as("the write of the marked request").isEqualTo(initialValue);
        assertThat(scenario.readField(A))
                .as("the write of the unmarked grandchild")
                .isNotEqualTo(previousValue);
    }

    /** Returns the request id of each step in the service of {@code key}. */
    private long[] listRequestIds(ServiceKey key) {
        return scenario.getCluster().getDurableState().getRecords().stream()
                .flatMap(durable -> durable.record() instanceof StreamRecord.Step step
                                && durable.shard().service().equals(key.service())
                        ? Stream.of(step)
                        : Stream.empty())
                .mapToLong(step -> step.request().id())
                .toArray();
    }

    private void runChildOfExpiredSender(String ratePrincipal, ServiceKey rootKey, ServiceKey rateKey) {
        scenario.runCommand(
                FORGER, rootKey, sendChild(rootKey, DELAY_MILLIS, callKey(rateKey, READ_RATE), Scenario.set(1)));
        scenario.runFor(DELAY_MILLIS - 2_000);
        scenario.runCommand(ratePrincipal, rateKey, setFlag("rate", true));
        scenario.runFor(4_000);
        assertThat(scenario.readField(rootKey)).isNotEqualTo(initialValue);
    }

    /** The selector has a default start, and ends {@code endOffsetMillis} before the repair. */
    private int runRepair(String principal, long endOffsetMillis) {
        return runRepair(nowMillis -> {
            long fromMillis = nowMillis - RETENTION_MILLIS + 1_000;
            return new Selector(principal, fromMillis, nowMillis - endOffsetMillis, null, null, null, null, fromMillis);
        });
    }

    private int runRepair(LongFunction<Selector> selectorFactory) {
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        scenario.getSimulation().getAdministrator().createRepair(selectorFactory, true, _ -> {});
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == epoch);
        return epoch;
    }

    private void runResubmission(int repairId) {
        Responder responder = scenario.getSimulation().getResponder();
        responder.resubmitWhenDone(repairId, 100);
        scenario.waitUntil("the resubmission is done", () -> !responder.hasWork());
    }
}
