package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.TreeReads;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resubmitted request repeats the order of its racing reads and writes of {@code B}, or is listed. */
class RacingAccessResubmissionTest extends ForgedKeyTestBase {
    private static final Program SLEEP_IF_FORGED =
            Program.createCommand(A, new Instruction.AtLeast(Scenario.FIELD, 1, true), new Instruction.Sleep(1_000));

    /** The second request's add follows the parent's, precedes the child's read, and is restored before both. */
    @Test
    void waitsForARacingAddAfterAnotherRequestHasRestoredALaterOne() {
        Program reader = Program.createCommand(
                B, GET, new Instruction.AtLeast(Scenario.FIELD, 2, true), call(Program.createCommand(A, add(1))));
        scenario.runCommand(FORGER, B, new Instruction.Add("rate", 1));
        scenario.runCommand(USER, B, new Instruction.Send(reader, 500), call(Program.createCommand(A, GET)), add(1));
        Program check = Program.createCommand(B, new Instruction.AtLeast(Scenario.FIELD, -1, false));
        scenario.runCommand(
                USER,
                B,
                new Instruction.Get("rate"),
                new Instruction.Send(check, 100),
                new Instruction.Sleep(10),
                add(1));

        resubmitWithSlowCallee(1_500);

        assertThat(getResult(0).completed()).isEqualTo(2);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        assertThat(listWithheld()).isEmpty();
    }

    /** The query precedes the child's write in the first run, and is 1 s late in the new run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysAWriteUntilTheRacingReadThatPrecededIt(boolean readsAllFields) {
        runReadBeforeWrite(readsAllFields ? new Instruction.GetAll() : GET);

        resubmitWithSlowCallee(1_000);

        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class))
                .filteredOn(step -> step.request().rerun() != null)
                .flatMap(StreamRecord.Step::ops)
                .filteredOn(op -> !(op instanceof Op.Send))
                .hasExactlyElementsOfTypes(readsAllFields ? Op.GetAll.class : Op.Get.class, Op.Put.class);
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void listsAWriteWhoseWaitForARacingReadTimesOut() {
        runReadBeforeWrite(GET);

        resubmitWithSlowCallee(4_000);

        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE);
    }

    /** The second request's children start after the first one's wait for its omitted read has timed out. */
    @Test
    void ordersRacingWritesAfterAWaitForAReadHasTimedOut() {
        resubmitRaceAfterOmittedRead(
                new Instruction.Send(Program.createCommand(B, new Instruction.Add("count", 1)), 500));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE);
    }

    @Test
    void ordersRacingWritesAfterTwoWritesHaveWaitedForAnOmittedRead() {
        resubmitRaceAfterOmittedRead(
                new Instruction.Send(Program.createCommand(B, new Instruction.Put("count", new Value.Int(1))), 500),
                new Instruction.Send(
                        Program.createCommand(B, call(SLEEP_IF_FORGED), new Instruction.Put("count", new Value.Int(2))),
                        400));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B))
                .as("the last write of the other request")
                .isEqualTo(new Value.Int(2));
    }

    /** The first request runs {@code sends}, and reads {@code count} only in its first run. */
    private void resubmitRaceAfterOmittedRead(Instruction... sends) {
        var isForged = new Instruction.AtLeast(Scenario.FIELD, 1, true);
        List<Instruction> instructions = new ArrayList<>(List.of(sends));
        instructions.add(
                call(Program.createCommand(A, isForged, call(Program.createCommand(B, new Instruction.Get("count"))))));
        scenario.runCommand(USER, B, instructions.toArray(Instruction[]::new));
        Program lastWriter = Program.createCommand(B, call(SLEEP_IF_FORGED), set(2));
        scenario.runCommand(
                USER,
                A,
                GET,
                new Instruction.Send(Program.createCommand(B, new Instruction.Sleep(500), set(1)), 4_000),
                new Instruction.Send(lastWriter, 4_000));
        scenario.runFor(6_000);

        startRepairAndResubmission();
    }

    @Test
    void listsAReadThatFollowsALaterWriteIfTheNextWriteIsOmitted() {
        resubmitWithoutNextWrite(1_500);

        scenario.assertPromisesHold();
        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE);
    }

    @Test
    void listsAReadThatFollowsALaterWriteAndARestart() {
        resubmitWithoutNextWrite(10_000);
        scenario.runFor(2_000);
        assertThat(listResubmittedOps()).hasExactlyElementsOfTypes(Op.Put.class);

        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        scenario.assertPromisesHold();
        assertThat(listResubmittedOps()).hasExactlyElementsOfTypes(Op.Put.class, Op.Get.class);
        assertThat(listWithheld())
                .as("the row of the read after a restart")
                .containsExactly(WithheldKind.REORDERED_WRITE);
    }

    /** The second request's add commutes with the child's, and replaces its position in the key's durable writes. */
    @Test
    @ExpectedFailure(message = "the row of the read after a restart")
    void listsAReadThatFollowsALaterAddOfItsOwnAndOfAnotherRequestAndARestart() {
        Program addIfForged = Program.createCommand(
                A, new Instruction.AtLeast(Scenario.FIELD, 1, true), call(Program.createCommand(B, add(-1))));
        Program check = Program.createCommand(B, new Instruction.AtLeast(Scenario.FIELD, -1, false));
        Program sleepIfClean =
                Program.createCommand(A, new Instruction.AtLeast("limit", 0, true), new Instruction.Sleep(10_000));
        scenario.runCommand(FORGER, A, new Instruction.Add("limit", -1));
        scenario.runCommand(USER, B, add(100));
        var otherKey = new ServiceKey(A.service(), "other");
        scenario.runCommand(FORGER, otherKey, new Instruction.Add("rate", 1));
        scenario.runCommand(
                USER,
                A,
                new Instruction.Send(Program.createCommand(B, call(addIfForged), add(-1)), 500),
                call(sleepIfClean),
                call(check));
        scenario.runFor(1_000);
        scenario.runCommand(
                USER,
                otherKey,
                new Instruction.Get("rate"),
                new Instruction.Send(check, 100),
                call(Program.createCommand(B, add(-1))));
        scenario.runFor(1_000);
        startRepairAndResubmission();
        scenario.runFor(2_000);
        assertThat(listResubmittedOps()).filteredOn(Op.Add.class::isInstance).hasSize(2);

        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        scenario.assertPromisesHold();
        assertThat(listWithheld()).as("the row of the read after a restart").contains(WithheldKind.REORDERED_WRITE);
    }

    private List<Op> listResubmittedOps() {
        return scenario.listDurableRecords(B, StreamRecord.Step.class).stream()
                .filter(step -> step.request().rerun() != null)
                .flatMap(step -> step.ops().stream())
                .toList();
    }

    /** A read precedes two writes in the first run. The new run omits the first write, and delays the read. */
    private void resubmitWithoutNextWrite(long readDelayMillis) {
        Program child = Program.createCommand(B, call(SET_IF_FORGED), set(2));
        scenario.runCommand(FORGER, A, new Instruction.Add("limit", -1));
        Program sleepIfClean = Program.createCommand(
                A, new Instruction.AtLeast("limit", 0, true), new Instruction.Sleep(readDelayMillis));
        scenario.runCommand(
                USER, A, new Instruction.Send(child, 500), call(sleepIfClean), call(Program.createCommand(B, GET)));
        scenario.runFor(1_000);

        startRepairAndResubmission();
    }

    @Test
    void listsAReversedRaceAfterManyReadsOfOtherFields() {
        runRaceAfterOtherReads(TreeReads.MAX_ORDERED_READS);

        resubmitWithSlowCallee(4_000);

        assertThat(listWithheld()).as("the row of the reversed race").containsExactly(WithheldKind.REORDERED_WRITE);
    }

    @Test
    void ordersARaceAfterManyReadsOfOtherFields() {
        runRaceAfterOtherReads(1_000);

        resubmitWithSlowCallee(1_000);

        assertThat(listResubmittedOps().getLast()).isInstanceOf(Op.Put.class);
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void listsARequestWhoseReadsExceedItsFootprint() {
        runRaceAfterOtherReads(1_024);

        resubmitWithSlowCallee(1_000);

        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE);
    }

    private void runRaceAfterOtherReads(int readCount) {
        List<Instruction> instructions = new ArrayList<>();
        for (int index = 0; index < readCount; index++) {
            instructions.add(new Instruction.Get("option" + index));
        }
        instructions.add(new Instruction.Send(Program.createCommand(B, set(1)), 500));
        instructions.addAll(List.of(call(Program.createCommand(A, GET)), GET));
        scenario.runCommand(USER, B, instructions.toArray(Instruction[]::new));
    }

    private void runReadBeforeWrite(Instruction read) {
        scenario.runCommand(
                USER,
                B,
                new Instruction.Send(Program.createCommand(B, set(1)), 500),
                call(Program.createCommand(A, GET)),
                call(Program.createQuery(B, read)));
    }

    /** The first child's wait times out, so the second child does not wait. */
    @Test
    void listsEachReadThatRunsWithoutItsRacingWrite() {
        for (int count = 0; count < 2; count++) {
            scenario.runCommand(USER, A, new Instruction.Send(Program.createCommand(B, GET), 500), call(SET_IF_FORGED));
            scenario.runFor(1_000);
        }

        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE, WithheldKind.REORDERED_WRITE);
    }

    /**
     * Without the forged value, another call makes each parent's write, after the child's. The first child's wait times
     * out, so the second child does not wait.
     */
    @Test
    void listsARacingWriteFromAnotherCallWhileWaitsAreSuspended() {
        Instruction write = call(Program.createCommand(B, set(1)));
        Program setIfClean = Program.createCommand(
                A, new Instruction.AtLeast("limit", 0, true), new Instruction.Sleep(3_000), write);
        scenario.runCommand("owner", A, new Instruction.Add("limit", 1));
        scenario.runCommand(FORGER, A, new Instruction.Add("limit", -2));
        List<Long> originalIds = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            var send = new Instruction.Send(Program.createCommand(B, set(2)), 500);
            originalIds.add(scenario.runCommand(USER, A, send, call(SET_IF_FORGED), call(setIfClean))
                    .getResponse()
                    .requestId());
            scenario.runFor(1_000);
        }

        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(getResult(0).completed()).isEqualTo(2);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
        assertThat(scenario.listDurableRecords(B, StreamRecord.Withheld.class))
                .extracting(StreamRecord.Withheld::originalId)
                .containsAll(originalIds);
    }
}
