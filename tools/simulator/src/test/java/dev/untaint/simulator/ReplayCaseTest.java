package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.sendChild;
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

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.step.Limits;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that define a replay, through shards, log groups and the coordinator. Each also checks all promises. */
class ReplayCaseTest {
    private static final long EFFECT_MILLIS = 1_000;

    private static final long PENDING_MILLIS = 5_000;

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
        assertThat(listExecutedPayloads()).containsExactly("99");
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
                        new Instruction.Emit(EffectType.PAYOUT, 0, "5"),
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
        assertThat(listExecutedPayloads()).containsExactly("5");
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void markingARemovedRequestWithAPinnedWriteNeedsAConfirmation(RepairKind kind) {
        scenario.runCommand(FORGER, B, put("rate", 99));
        scenario.runCommand("eve", B, new Instruction.Get("rate"), plusRegister(set(0)));
        assertThat(getConfirmations(replay(listPins(true)))).isEmpty();

        assertThat(getConfirmations(scenario.runRepair(kind, "eve"))).containsExactly(Confirmation.KEEP_PINNED_WRITES);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(99));
    }

    /** B's field is 1 for an expired order, and 2 for a paid one. */
    @Test
    void timerWithAnotherDelayIsHeld() {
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

        assertThat(listHeldDelays()).containsExactly(45_000L);

        scenario.releaseHeldWork();
        scenario.runFor(30_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).hasSize(2);
        scenario.runFor(6_000);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).hasSize(3);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
    }

    /** The field is the index of the queue's head, and an element's payload is its index. */
    @Test
    void effectsArePairedByPayloadBeforeByRequest() {
        popTwice(plusRegister(emit(PENDING_MILLIS, "")));

        replay();

        assertThat(listPairings()).containsExactlyInAnyOrder("HELD 0", "UNCHANGED 1", "CANCELLED");
        assertThat(listExecutedPayloads()).containsExactly("1");
    }

    @Test
    void renumberedOrdersAreMovedAndNotChargedAgain() {
        placeNumberedOrders(EffectType.PAYOUT);

        long repairId = replay();

        assertThat(getCounts().countFindings(Finding.Kind.MOVED_REQUESTS)).isEqualTo(2);
        assertThat(getConfirmations(repairId)).containsExactly(Confirmation.ALLOW_MOVED_REQUESTS);
        assertThat(listPairings())
                .containsExactlyInAnyOrder("IRREVERSIBLE", "IRREVERSIBLE", "IRREVERSIBLE", "HELD a", "HELD b");
        assertThat(listExecutedPayloads()).containsExactlyInAnyOrder("m", "a", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refundOfAnHonestOrderNeedsAConfirmation(boolean isPinned) {
        placeNumberedOrders(EffectType.RESERVATION);

        long repairId = replay(listPins(isPinned));

        assertThat(getConfirmations(repairId).contains(Confirmation.ALLOW_COMPENSATIONS))
                .isEqualTo(!isPinned);
        assertThat(scenario.getSimulation().getSink().getDeliveries())
                .filteredOn(EffectSink.Delivery::isCompensation)
                .map(EffectSink.Delivery::payload)
                .containsExactlyInAnyOrderElementsOf(isPinned ? List.of("m") : List.of("m", "a", "b"));
    }

    @Test
    void depositIsNotPairedWithAnInstalment() {
        scenario.runCommand(USER, A, set(80));
        scenario.runCommand(FORGER, A, set(99));
        scenario.runCommand(
                USER, A, GET, plusRegister(emit(PENDING_MILLIS, "instalment ")), plusRegister(emit(0, "deposit ")));

        replay();

        assertThat(listPairings()).containsExactlyInAnyOrder("CHANGED deposit 80", "CANCELLED", "HELD instalment 80");
        assertThat(listExecutedPayloads()).containsExactly("deposit 99");
    }

    @Test
    void newChildRunsBeforeALaterWrite() {
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(USER, A, GET, choose(List.of(sendChild(B, 0, set(1), put("ran", 1))), List.of()));
        scenario.runFor(100);
        scenario.runCommand(USER, B, set(2));

        replay();

        assertThat(readFields(B)).isEqualTo(Map.of(Scenario.FIELD, new Value.Int(2), "ran", new Value.Int(1)));
    }

    @Test
    void effectsWithOtherPayloadsArePairedByRequest() {
        scenario.runCommand(USER, A, put("rate", 800));
        scenario.runCommand(FORGER, A, put("rate", 990));
        popTwice(new Instruction.Get("rate"), plusRegister(emit(PENDING_MILLIS, "")));

        replay();

        assertThat(listPairings()).containsExactlyInAnyOrder("CHANGED 800", "CANCELLED", "HELD 801");
        assertThat(listExecutedPayloads()).containsExactly("991");
    }

    @Test
    void pendingChildWithAnotherInputIsDroppedAndHeld() {
        popTwice(sendChild(A, PENDING_MILLIS, plusRegister(emit(0, ""))));

        replay();
        assertThat(listHeldDelays()).containsExactly(PENDING_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("1");

        scenario.releaseHeldWork();
        assertThat(listExecutedPayloads())
                .as("the released child has the input 1")
                .containsExactly("1", "1");
    }

    @Test
    void childWhoseDelayWasShortenedIsHeldAndDoesNotChargeAgain() {
        sendChargeAfterForgedDelay(45_000, 1_000);

        replay();
        scenario.runFor(45_000);

        assertThat(listHeldDelays()).containsExactly(45_000L);
        assertThat(listExecutedPayloads()).containsExactly("charge");
    }

    @Test
    void revertHoldsADroppedChildWhoseChargeWasReleased() {
        sendChargeAfterForgedDelay(1_000, 45_000);
        long repairId = replay();
        assertThat(listPairings()).containsExactly("HELD charge");
        scenario.releaseHeldWork();

        scenario.runRepair(RepairKind.REVERT, repairId);
        scenario.runFor(45_000);

        assertThat(listHeldDelays()).containsExactly(45_000L);
        assertThat(listExecutedPayloads()).containsExactly("charge");
    }

    /** A's field is 0 for a period of 10 s, and 1 for 20 s. */
    @Test
    void recurringJobRunsItsMissedPeriodsAndIsSuspended() {
        Instruction[] job = {};
        for (int period = 5; period >= 0; period--) {
            job = new Instruction[] {
                emit(0, "" + period),
                new Instruction.Load(0),
                GET,
                choose(List.of(sendChild(A, 10_000, job)), List.of(sendChild(A, 20_000, job)))
            };
        }
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(USER, A, job);
        scenario.runFor(34_000);

        replay();
        scenario.runFor(20_000);

        assertThat(listPairings())
                .filteredOn(pairing -> !pairing.startsWith("UNCHANGED"))
                .containsExactlyInAnyOrder("HELD 2", "HELD 3");
        assertThat(listHeldDelays()).containsExactly(10_000L);
        assertThat(listExecutedPayloads()).containsExactly("0", "1");
    }

    @Test
    void abortedChildIsReplacedInThePast() {
        scenario.runCommand(FORGER, B, put("x", 1));
        scenario.runCommand(
                USER,
                A,
                sendChild(B, 0, new Instruction.Get("x"), set(1), new Instruction.Sleep(30_000), put("ran", 1)));
        scenario.runFor(100);
        scenario.runCommand(USER, B, set(2));

        replay();

        assertThat(readFields(B)).isEqualTo(Map.of(Scenario.FIELD, new Value.Int(2), "ran", new Value.Int(1)));
    }

    @Test
    void emitIsNotPairedWithAnEqualEffectOfAnotherDelay() {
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

        assertThat(listPairings()).containsExactlyInAnyOrder("CHANGED 0", "UNCHANGED");
        assertThat(listExecutedPayloads()).containsExactly("1", "1");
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

    private static Instruction emit(long delayMillis, String payload) {
        return new Instruction.Emit(EffectType.PAYOUT, delayMillis, payload);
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

    /** Forges the index of a queue's head from 0 to 1. Two requests then pop, and only the first's output gets due. */
    private void popTwice(Instruction... outputs) {
        Instruction[] pop = Stream.concat(Stream.of(GET, plusRegister(set(1))), Stream.of(outputs))
                .toArray(Instruction[]::new);
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(USER, A, pop);
        scenario.runFor(PENDING_MILLIS + EFFECT_MILLIS);
        scenario.runCommand(USER, A, pop);
    }

    /** The forger and two users each take a number, and send a child that emits on that number's key. */
    private void placeNumberedOrders(EffectType type) {
        for (String customer : List.of("m", "a", "b")) {
            List<List<Instruction>> sends = IntStream.range(0, 3)
                    .mapToObj(number -> List.of(sendChild(
                            new ServiceKey(A.service(), "order" + number), 0, new Instruction.Emit(type, 0, customer))))
                    .toList();
            scenario.runCommand(customer.equals("m") ? FORGER : USER, A, takeNumber(), new Instruction.Choose(sends));
        }
    }

    private void sendChargeAfterForgedDelay(long honestMillis, long forgedMillis) {
        scenario.runCommand(FORGER, A, set(1));
        scenario.runCommand(
                USER,
                A,
                GET,
                choose(
                        List.of(sendChild(A, honestMillis, emit(0, "charge"))),
                        List.of(sendChild(A, forgedMillis, emit(0, "charge")))));
        scenario.runFor(PENDING_MILLIS);
    }

    private Object readFields(ServiceKey key) {
        ClientRequest query = scenario.startQuery(key, new Instruction.GetAll());
        scenario.waitForOutcome(query);
        return Scenario.getLastResult(query);
    }

    private TraceCounts getCounts() {
        return scenario.getCluster()
                .getDurableState()
                .getRepairs()
                .getLast()
                .findCommit()
                .counts();
    }

    private Set<Confirmation> getConfirmations(long repairId) {
        return scenario.getSimulation().getAdministrator().getConfirmations(repairId);
    }

    /** Returns the delay of each child that any repair has held on A. */
    private List<Long> listHeldDelays() {
        return scenario.listDurableRecords(A, StreamRecord.SendHeld.class).stream()
                .map(held -> held.child().send().delayMillis())
                .toList();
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
                                : " " + new String(pairing.emit().payload(), StandardCharsets.UTF_8)))
                .toList();
    }

    private List<String> listExecutedPayloads() {
        scenario.runFor(PENDING_MILLIS);
        return scenario.listDeliveredPayloads();
    }
}
