package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.callKey;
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
import static dev.untaint.simulator.workload.Program.createCommand;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.untaint.model.record.Value;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resubmit repeats the order of the racing steps of a request tree, also if the reruns omit or add some. */
class ResubmitRaceTest extends ResubmitTestBase {
    /** Increments {@code A} if the balance of the call's key is at least 2. */
    private static final Instruction[] COUNT_IF_TWO = {requireAtLeast(2), callKey(A, add(1))};

    private static final Instruction SET_IF_FORGED = callIfForged(callKey(B, set(1)));

    private static final Instruction SLEEP_IF_FORGED = callIfForged(sleepFor(1_000));

    private static final Instruction RESET_REGISTER = new Instruction.Load(0);

    /** Sets {@code A} to 100 plus the register, so that a read of an absent field differs from no read. */
    private static final Instruction RECORD_REGISTER = callKey(A, new Instruction.PlusRegister(set(100)));

    private static final Instruction RECORD_BALANCE = callKey(B, RESET_REGISTER, GET, RECORD_REGISTER);

    /** Each case has a program for {@code B}, its number of runs, and the expected values of A and B (0: absent). */
    static Stream<Arguments> listRaces() {
        Instruction read = call(createQuery(B, new Instruction.Get("price")));
        Instruction parallelReads =
                new Instruction.Call(Collections.nCopies(2, createQuery(B, new Instruction.Get("price"))), false);
        Instruction parallelWrites = new Instruction.Call(
                List.of(createCommand(A, READ_RATE, callKey(B, set(1))), createCommand(B, sleepFor(500), set(2))),
                false);
        Instruction reader = sendChild(B, 1_000, COUNT_IF_TWO);
        Instruction writer = sendChild(B, 500, set(1));
        return Stream.of(
                createCase("child's write follows parent's", 1, 0, 1, writer, READ_RATE, set(2)),
                createCase("child's read follows parent's write", 1, 1, 2, reader, READ_RATE, set(2)),
                createCase("parallel calls", 1, 0, 2, parallelWrites),
                createCase("omitted write, then a call", 1, 1, 2, read, reader, SET_IF_FORGED, callKey(B, set(2))),
                createCase(
                        "parallel reads, omitted write, call",
                        1,
                        1,
                        2,
                        parallelReads,
                        reader,
                        SET_IF_FORGED,
                        callKey(B, set(2))),
                createCase(
                        "parallel reads, omitted write, child",
                        1,
                        1,
                        2,
                        parallelReads,
                        reader,
                        SET_IF_FORGED,
                        sendChild(B, 0, set(2))),
                createCase("omitted write, then a child", 10, 0, 2, SET_IF_FORGED, sendChild(B, 0, set(2))),
                createCase(
                        "omitted write, then a grandchild",
                        1,
                        0,
                        2,
                        SET_IF_FORGED,
                        sendChild(A, 0, sendChild(B, 0, set(2)))),
                createCase(
                        "omitted write of a sibling",
                        10,
                        0,
                        2,
                        READ_RATE,
                        sendChild(A, 0, SET_IF_FORGED),
                        sendChild(B, 100, set(2))),
                createCase(
                        "omitted write before a child's read",
                        2,
                        100,
                        0,
                        sendChild(B, 500, RECORD_BALANCE),
                        SET_IF_FORGED),
                createCase(
                        "omitted sleep keeps the later timestamp",
                        1,
                        0,
                        2,
                        READ_RATE,
                        sendChild(B, 0, SLEEP_IF_FORGED, set(2)),
                        sleepFor(500),
                        callKey(B, set(1))),
                createCase(
                        "query precedes child's write",
                        1,
                        100,
                        1,
                        writer,
                        READ_RATE,
                        call(createQuery(B, RESET_REGISTER, GET)),
                        RECORD_REGISTER),
                createCase(
                        "scan precedes child's write",
                        1,
                        100,
                        1,
                        writer,
                        READ_RATE,
                        call(createQuery(B, RESET_REGISTER, new Instruction.GetAll())),
                        RECORD_REGISTER),
                createCase(
                        "new sleep keeps the read before a write",
                        1,
                        100,
                        2,
                        sendChild(B, 500, SET_IF_FORGED, set(2)),
                        callIfClean(sleepFor(1_500)),
                        RECORD_BALANCE),
                createCase(
                        "new call writes before the child",
                        2,
                        0,
                        2,
                        sendChild(B, 500, set(2)),
                        SET_IF_FORGED,
                        callIfClean(sleepFor(3_000), callKey(B, set(1)))));
    }

    @ParameterizedTest
    @MethodSource("listRaces")
    void repeatsTheOrderOfARace(Instruction[] program, int runCount, long expectedA, long expectedB) {
        for (int count = 0; count < runCount; count++) {
            scenario.runCommand(USER, B, program);
            scenario.runFor(1_500);
        }

        removeAndResubmit(FORGER);

        assertThat(List.of(A, B)).map(scenario::readField).containsExactly(toValue(expectedA), toValue(expectedB));
        assertHeldCounts(0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 1_000, 1_024})
    void repeatsTheOrderOfARaceAfterManyReadsOfOtherFields(int readCount) {
        Stream<Instruction> reads = IntStream.range(0, readCount).mapToObj(index -> new Instruction.Get("f" + index));
        Stream<Instruction> race = Stream.of(sendChild(B, 500, set(1)), READ_RATE, GET, RECORD_REGISTER);
        scenario.runCommand(USER, B, Stream.concat(reads, race).toArray(Instruction[]::new));
        scenario.runFor(1_000);

        removeAndResubmit(FORGER);

        assertValue(A, 100);
        assertValue(B, 1);
    }

    @Test
    void childReadsTheAddsOfItsParentAndOfAnotherRequest() {
        scenario.runCommand(USER, B, sendChild(B, 500, COUNT_IF_TWO), READ_RATE, add(1));
        runTainted(B, sendChild(B, 100, requireAtLeast(-1)), sleepFor(10), add(1));
        scenario.runFor(1_000);

        removeAndResubmit(FORGER);

        assertValue(A, 1);
        assertValue(B, 2);
    }

    @Test
    void repeatsTheOrderOfTwoRacesAfterAnOmittedRead() {
        scenario.runCommand(
                USER,
                A,
                sendChild(A, 500, set(1)),
                sendChild(A, 400, SLEEP_IF_FORGED, set(2)),
                callIfForged(callKey(A, GET)));
        runTainted(A, sendChild(B, 4_000, sleepFor(500), set(1)), sendChild(B, 4_000, SLEEP_IF_FORGED, set(2)));
        scenario.runFor(6_000);

        removeAndResubmit(FORGER);

        assertValue(A, 2);
        assertValue(B, 2);
    }

    @Test
    void readPrecedesTheAddsOfItsChildAndOfAnotherRequestDespiteARestart() {
        scenario.runCommand(USER, B, add(100));
        Instruction child = sendChild(B, 500, callIfForged(callKey(B, add(-1))), add(-1));
        scenario.runCommand(USER, A, child, callIfClean(sleepFor(10_000)), RECORD_BALANCE);
        scenario.runFor(1_000);
        runTainted(createKey("other"), sendChild(B, 100, requireAtLeast(-1)), callKey(B, add(-1)));
        scenario.runFor(1_000);

        startResubmit(removeRequests(FORGER));
        scenario.waitUntil("the resubmit commits", () -> getState().getEpoch() == 2);
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        waitForLastRepair();

        assertValue(A, 200);
        assertValue(B, 98);
    }

    /** Each case has a program for {@code A}, a live write of {@code B}, and the expected values (0: absent). */
    static Stream<Arguments> listLiveWrites() {
        Instruction sleep = sleepFor(1_000);
        Instruction ignoredFailure = new Instruction.Call(List.of(createCommand(B, callKey(A, add(1)), set(5))), true);
        return Stream.of(
                argumentSet(
                        "delete", List.of(sleep, callKey(B, set(5))), new Instruction.Put(FIELD, Value.ABSENT), 0, 0),
                argumentSet("add after a read-modify-write", List.of(callKey(B, GET, sleep, set(5))), add(7), 0, 12),
                argumentSet("set after a transfer", List.of(add(-50), sleep, callKey(B, add(50))), set(7), -50, 7),
                argumentSet("add after a transfer", List.of(add(-50), sleep, callKey(B, add(50))), add(7), -50, 57),
                argumentSet("set after a child", List.of(add(1), sleep, sendChild(B, 0, add(1))), set(7), 1, 7),
                argumentSet("set after a call that may fail", List.of(sleep, ignoredFailure), set(7), 1, 7));
    }

    @ParameterizedTest
    @MethodSource("listLiveWrites")
    void liveWriteDuringTheResubmitFollowsAllRestoredSteps(
            List<Instruction> program, Instruction liveWrite, long expectedA, long expectedB) {
        runTainted(A, program.toArray(Instruction[]::new));
        scenario.runFor(500);

        startResubmit(removeRequests(FORGER));
        scenario.runCommand(USER, B, liveWrite);
        waitForLastRepair();

        assertThat(List.of(A, B)).map(scenario::readField).containsExactly(toValue(expectedA), toValue(expectedB));
    }

    private static Arguments createCase(
            String name, int runCount, long expectedA, long expectedB, Instruction... program) {
        return argumentSet(name, program, runCount, expectedA, expectedB);
    }

    private static Value toValue(long number) {
        return number == 0 ? Value.ABSENT : new Value.Int(number);
    }
}
