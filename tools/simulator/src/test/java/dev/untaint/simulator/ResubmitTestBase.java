package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Release;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Removes and resubmits requests that have read a forged value. In {@link #CONFIG}, the forger has set the rate to 99
 * and the limit to -1. Each test also checks all promises, unless it clears {@link #checksPromises}.
 */
abstract class ResubmitTestBase {
    static final String SECOND_FORGER = "eve";

    static final String THIRD_FORGER = "trudy";

    static final ServiceKey CONFIG = new ServiceKey(A.service(), "config");

    static final Instruction READ_RATE = call(createQuery(CONFIG, GET));

    static final Instruction CHARGE = emitPayout("charge", 0);

    /** Ends the call if {@link #forgeLimit} has run on its key, and has not been removed. */
    static final Instruction REQUIRE_CLEAN_LIMIT = new Instruction.AtLeast("limit", 0, true);

    final Scenario scenario;

    boolean checksPromises = true;

    ResubmitTestBase() {
        this(ClusterOptions.LONG_RETENTION_MILLIS);
    }

    ResubmitTestBase(long retentionMillis) {
        scenario = new Scenario(retentionMillis);
    }

    @BeforeEach
    void forgeConfig() {
        scenario.runCommand(FORGER, CONFIG, set(99), new Instruction.Add("limit", -1));
    }

    @AfterEach
    void checkPromises() {
        if (checksPromises) {
            scenario.assertPromisesHold();
        }
    }

    static ServiceKey createKey(String name) {
        return new ServiceKey(B.service(), name);
    }

    static Instruction requireAtLeast(long threshold) {
        return new Instruction.AtLeast(FIELD, threshold, true);
    }

    static Instruction sleepFor(long millis) {
        return new Instruction.Sleep(millis);
    }

    /** Debits {@code B}, unless its balance is less than {@code amount}. */
    static Instruction createDebit(long amount) {
        return callKey(B, requireAtLeast(amount), add(-amount));
    }

    /** Returns a synchronous call if {@code delayMillis} is negative, and otherwise a send. */
    static Instruction callOrSend(ServiceKey key, long delayMillis, Instruction... instructions) {
        return delayMillis < 0 ? callKey(key, instructions) : sendChild(key, delayMillis, instructions);
    }

    /** Runs {@code instructions} on {@link #CONFIG}, only in the corrected history. */
    static Instruction callIfClean(Instruction... instructions) {
        return callKey(CONFIG, prependInstruction(REQUIRE_CLEAN_LIMIT, instructions));
    }

    /** Runs {@code instructions} on {@link #CONFIG}, only in the original history. */
    static Instruction callIfForged(Instruction... instructions) {
        return callKey(CONFIG, prependInstruction(requireAtLeast(1), instructions));
    }

    static Instruction[] prependInstruction(Instruction first, Instruction... others) {
        return Stream.concat(Stream.of(first), Stream.of(others)).toArray(Instruction[]::new);
    }

    void forgeLimit(String principal, ServiceKey key) {
        scenario.runCommand(principal, key, new Instruction.Add("limit", -1));
    }

    /** Runs {@link #READ_RATE} and then {@code instructions}, and returns the request id. */
    long runTainted(ServiceKey key, Instruction... instructions) {
        return scenario.runCommand(USER, key, prependInstruction(READ_RATE, instructions))
                .getResponse()
                .requestId();
    }

    long removeRequests(String principal) {
        return scenario.runRepair(RepairKind.REMOVE, principal);
    }

    long removeRequests(LongFunction<Selector> createSelector) {
        return scenario.runRepair(RepairKind.REMOVE, createSelector, 0);
    }

    long removeRequest(long requestId) {
        return removeRequests(now -> new Selector(null, 0, now, new long[] {requestId}, null));
    }

    long resubmitRepair(long repairId) {
        return scenario.runRepair(RepairKind.RESUBMIT, repairId);
    }

    long removeAndResubmit(String principal) {
        return resubmitRepair(removeRequests(principal));
    }

    /** Returns once the resubmit of {@code repairId} exists, before its commit. */
    void startResubmit(long repairId) {
        int repairCount = getState().getRepairs().size();
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(RepairKind.RESUBMIT, _ -> Selector.NONE, repairId, List.of(), true, _ -> {});
        scenario.waitUntil("the resubmit exists", () -> getState().getRepairs().size() > repairCount);
    }

    void waitForLastRepair() {
        scenario.waitUntil(
                "the last repair is done",
                () -> getState().getRepairs().getLast().state() instanceof Repair.Done);
    }

    void containPrincipal(String principal) {
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal(principal, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(principal));
    }

    long getFirstRequestId(ServiceKey key) {
        return scenario.listDurableRecords(key, StreamRecord.Step.class).stream()
                .filter(step -> step.key().equals(key.key()))
                .findFirst()
                .orElseThrow()
                .request()
                .id();
    }

    void assertValue(ServiceKey key, long expected) {
        assertThat(scenario.readField(key)).as("the value of %s", key).isEqualTo(new Value.Int(expected));
    }

    void assertAbsent(ServiceKey key) {
        assertThat(scenario.readField(key)).as("the value of %s", key).isEqualTo(Value.ABSENT);
    }

    /** Checks how many effects and child requests all repairs have held, including the released ones. */
    void assertHeldCounts(int expectedEffectCount, int expectedChildCount) {
        List<StreamRecord> records =
                getState().getRecords().stream().map(DurableRecord::record).toList();
        long childCount =
                records.stream().filter(StreamRecord.SendHeld.class::isInstance).count();
        long totalCount = records.stream()
                .mapToLong(record -> Release.listReleases(record).size())
                .sum();
        assertThat(List.of(totalCount - childCount, childCount))
                .as("the numbers of held effects and held children")
                .containsExactly((long) expectedEffectCount, (long) expectedChildCount);
    }

    /** Checks the number of executed effects after 1 s. */
    void assertExecutedCount(int expected) {
        scenario.runFor(1_000);
        assertThat(scenario.listDeliveredPayloads()).as("the executed effects").hasSize(expected);
    }

    /** Releases all held work, and runs for {@code durationMillis}. */
    void releaseAndRunFor(long durationMillis) {
        scenario.releaseHeldWork();
        scenario.runFor(durationMillis);
    }

    DurableState getState() {
        return scenario.getCluster().getDurableState();
    }
}
