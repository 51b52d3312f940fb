package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Pin;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.core.step.Limits;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that define a replay, through shards, log groups and the coordinator. Each also checks all promises. */
class ReplayCaseTest {
    private static final long EFFECT_MILLIS = 1_000;

    private final Scenario scenario = new Scenario();

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void creditUsesTheRateFromBeforeTheForgery() {
        creditAtForgedRate();

        replay();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(80));
    }

    @Test
    void changedPayoutIsReconciledAndARevertReconcilesItBack() {
        creditAtForgedRate();
        scenario.runCommand(USER, A, GET, plusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)), set(0));

        long repairId = replay();
        assertThat(listPairings()).containsExactly("CHANGED 80");
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(-19));

        scenario.runRepair(RepairKind.REVERT, repairId);
        assertThat(listPairings()).containsExactly("CHANGED 80", "UNCHANGED 99");
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(0));
        assertThat(listExecutedPayloads()).containsExactly(99L);
    }

    @Test
    void lostUpdateStaysLost() {
        scenario.runCommand(FORGER, A, set(100));
        ClientRequest first = scenario.startCommand(USER, A, GET, new Instruction.Sleep(100), plusRegister(set(1)));
        scenario.runCommand(USER, A, GET, new Instruction.Sleep(100), plusRegister(set(1)));
        scenario.waitForOutcome(first);

        replay();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void newCallTakesTheTimestampOfItsPredecessor() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(FORGER, A, put("flag", 1));
        ClientRequest reader = scenario.startCommand(
                USER,
                A,
                new Instruction.Get("flag"),
                choose(List.of(call(createQuery(B, GET))), List.of()),
                new Instruction.Sleep(500),
                plusRegister(set(0)));
        scenario.runFor(100);
        scenario.runCommand(USER, B, set(2));
        scenario.waitForOutcome(reader);

        replay();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void stoppedRequestLosesItsEarlierStepsInTheNextPass() {
        scenario.runCommand(FORGER, A, put("x", 1));
        ClientRequest creator = scenario.getSimulation()
                .submit(
                        USER,
                        createCommand(A, set(7), new Instruction.Sleep(500), new Instruction.Get("x"))
                                .withoutReplay());
        scenario.runFor(100);
        scenario.runCommand(USER, B, call(createQuery(A, GET)), choose(List.of(), List.of(plusRegister(set(0)))));
        scenario.waitForOutcome(creator);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(7));

        replay();

        assertThat(isRemoved(creator)).isTrue();
        assertThat(List.of(A, B)).map(scenario::readField).containsOnly(Value.ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numberIsTakenAgainUnlessTheCounterIsPinned(boolean isPinned) {
        scenario.runCommand(FORGER, A, takeNumber());
        scenario.runCommand(USER, A, takeNumber(), plusRegister(set(1)));

        replay(listPins(isPinned));

        assertThat(List.of(A, B)).map(scenario::readField).containsOnly(new Value.Int(isPinned ? 2 : 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryTakesOverTheChargeOfItsFailedAttempt(boolean isPinned) {
        Instruction checkOut = choose(
                List.of(
                        new Instruction.Get("x"),
                        takeNumber(),
                        new Instruction.Emit(EffectType.PAYOUT, 0, 5),
                        set(1),
                        new Instruction.Sleep(1)),
                List.of());
        scenario.runCommand(FORGER, A, put("x", 1));
        ClientRequest attempt = scenario.startCommand(USER, A, GET, checkOut, new Instruction.Fail());
        assertThat(scenario.waitForOutcome(attempt)).isEqualTo(Outcome.HANDLER_FAILED);
        ClientRequest retry = scenario.runCommand(USER, A, GET, checkOut);

        replay(listPins(isPinned));

        assertThat(List.of(attempt, retry)).map(this::isRemoved).containsExactly(true, isPinned);
        assertThat(listPairings()).containsExactly(isPinned ? "IRREVERSIBLE" : "UNCHANGED 5");
        assertThat(listExecutedPayloads()).containsExactly(5L);
    }

    /** B's field is 1 for an expired order, and 2 for a paid one. */
    @Test
    void timerWithAnotherDelayIsANewChild() {
        Program expire = createCommand(B, new Instruction.Load(0), GET, choose(List.of(set(1)), List.of(), List.of()));
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(
                USER,
                A,
                GET,
                choose(List.of(new Instruction.Send(expire, 45_000)), List.of(new Instruction.Send(expire, 1_000))));
        scenario.runFor(10_000);
        scenario.runCommand(USER, B, GET, choose(List.of(set(2)), List.of()));

        replay();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));

        scenario.runFor(30_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).hasSize(2);
        scenario.runFor(6_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).hasSize(3);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
    }

    /** The field is the index of the queue's head, and an element's payload is its index. */
    @Test
    void effectsArePairedByPayloadBeforeByRequest() {
        scenario.runCommand(FORGER, A, set(1));
        for (long delayMillis : List.of(0L, 30_000L)) {
            scenario.runCommand(
                    USER,
                    A,
                    GET,
                    plusRegister(new Instruction.Emit(EffectType.PAYOUT, delayMillis)),
                    plusRegister(set(1)));
        }

        replay();

        assertThat(listPairings()).containsExactlyInAnyOrder("HELD 0", "UNCHANGED 1", "CANCELLED");
        assertThat(listExecutedPayloads()).containsExactly(1L);
    }

    @Test
    void emitOfAnUnchangedCalleeIsPairedWithTheEqualAttemptedEffectOfItsRequest() {
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(
                USER,
                B,
                GET,
                call(createCommand(A, plusRegister(new Instruction.Emit(EffectType.PAYOUT, 0)))),
                new Instruction.Load(1),
                call(createCommand(A, plusRegister(new Instruction.Emit(EffectType.PAYOUT, 30_000)))));

        replay();
        scenario.runFor(30_000);

        assertThat(listPairings()).containsExactlyInAnyOrder("UNCHANGED 1", "REPLACED 0");
        assertThat(listExecutedPayloads()).containsExactly(1L, 0L);
    }

    @Test
    void childThatFailedOnAKeyFullOfForgedFieldsRunsAgain() {
        ShardOptions defaults = ShardOptions.DEFAULTS;
        Limits limits = defaults.limits();
        var options = new ShardOptions(
                limits.withStateLimits(1, limits.maxValueBytes(), limits.maxScanBytes(), limits.maxStepBytes()),
                true,
                defaults.cacheBytes(),
                defaults.timeoutMillis(),
                defaults.feedMemoryBytes());
        Scenario limited = new Scenario(new ClusterOptions(2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, options));
        limited.runCommand(FORGER, B, put("filler", 1));
        limited.runCommand(USER, A, add(-10), new Instruction.Send(createCommand(B, add(10)), 0));
        limited.runFor(EFFECT_MILLIS);

        limited.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(List.of(A, B)).map(limited::readField).containsExactly(new Value.Int(-10), new Value.Int(10));
        limited.assertPromisesHold();
    }

    private static Instruction put(String field, long number) {
        return new Instruction.Put(field, new Value.Int(number));
    }

    private static Instruction plusRegister(Instruction instruction) {
        return new Instruction.PlusRegister(instruction);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static Instruction choose(List<Instruction>... options) {
        return new Instruction.Choose(List.of(options));
    }

    /** Increments B's field, and leaves its earlier value in the register. */
    private static Instruction takeNumber() {
        return call(createCommand(B, new Instruction.Load(0), GET, plusRegister(set(1))));
    }

    private static Pin[] listPins(boolean isPinned) {
        return isPinned ? new Pin[] {new Pin(B.service(), Scenario.FIELD)} : new Pin[0];
    }

    private void creditAtForgedRate() {
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(99));
        scenario.runCommand(USER, A, call(createQuery(B, GET)), plusRegister(add(0)));
    }

    private long replay(Pin... pins) {
        scenario.runFor(EFFECT_MILLIS);
        return scenario.runRepair(RepairKind.REPLAY, FORGER, pins);
    }

    private boolean isRemoved(ClientRequest request) {
        return scenario.getCluster()
                .getDurableState()
                .getClosures(0)
                .getLast()
                .contains(request.getResponse().requestId());
    }

    /** Returns each reported status on A, with the payload of its emit. */
    private List<String> listPairings() {
        return scenario.listDurableRecords(A, StreamRecord.EffectsPaired.class).stream()
                .flatMap(record -> record.pairings().stream())
                .filter(EffectPairing::isReported)
                .map(pairing -> pairing.status()
                        + (pairing.emit() == null
                                ? ""
                                : " " + EffectType.decodePayload(pairing.emit().payload())))
                .toList();
    }

    private List<Long> listExecutedPayloads() {
        scenario.runFor(EFFECT_MILLIS);
        return scenario.getSimulation().getSink().getDeliveries().stream()
                .map(EffectSink.Delivery::payload)
                .toList();
    }
}
