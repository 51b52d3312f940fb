package dev.untaint.simulator;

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
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.Footprint;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resubmissions with several repairs, delayed child requests or a containment. */
class ResubmissionCasesTest extends ResubmissionTestBase {
    /** A negative delay stands for a synchronous call. The payout survives the first repair through a forged credit. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 1_500})
    void waitsForACreditThatAnEarlierRepairHasUndone(long delayMillis) {
        Program credit = createCommand(B, add(100));
        runTainted(A, delayMillis < 0 ? call(credit) : new Instruction.Send(credit, delayMillis));
        scenario.runFor(2_000);
        long payout = runPayoutOfForgedCredit();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        repairAndResubmit("eve");
        assertThat(getResult(payout)).isEqualTo("DEPENDENCY_SKIPPED");

        resubmitRepair(1);
        resubmitRepair(2);

        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void ignoresAWriteOfAnEarlierRepairThatWasUndoneBeforeTheRead() {
        runTainted(B, add(100));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        long payout = runPayoutOfForgedCredit();

        repairAndResubmit("eve");

        assertThat(getResult(payout)).isEqualTo(COMPLETED);
        scenario.assertPromisesHold();
    }

    @Test
    void ignoresAWriteOfAnEarlierRepairThatALaterOneHasMarked() {
        long credit = runTainted(B, add(100));
        long payout = runPayoutOfForgedCredit();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector(null, 0, now, new long[] {credit}, null));

        repairAndResubmit("eve");

        assertThat(getResult(payout)).isEqualTo(COMPLETED);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsAReaderWhoseWriteTheReplacementOfItsWriterHasRead(boolean undoesReplacementFirst) {
        scenario.runCommand(USER, B, add(60));
        scenario.runCommand("eve", A, set(1));
        runTainted(B, GET, add(100));
        scenario.runCommand(USER, A, GET, call(createCommand(B, new Instruction.AtLeast(FIELD, 50, true), add(-50))));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        if (undoesReplacementFirst) {
            scenario.runCommand("trent", CONFIG, set(98));
        }
        resubmitRepair(1);
        if (undoesReplacementFirst) {
            runRepair(now -> new Selector("trent", 0, now, null, null));
        }

        repairAndResubmit("eve");
        resubmitRepair(2);

        assertValue(B, 110);
        scenario.assertPromisesHold();
    }

    /** The new credit reads the write of a sale, which waits for a delivery. Neither needs the payout. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void waitsForAReplacementThatHasReadOnlyTheWriteOfAnotherReader(int creditDepth) {
        Instruction[] credit = {new Instruction.Get("sales"), add(100)};
        for (int depth = 0; depth < creditDepth; depth++) {
            credit = new Instruction[] {new Instruction.Send(createCommand(B, credit), 0)};
        }
        runTainted(B, credit);
        scenario.runFor(500);
        runTainted(B, new Instruction.Add("stock", 5));
        long payout = runPayoutOfForgedCredit();
        scenario.runCommand("eve", B, new Instruction.Add("stock", 50));
        scenario.runCommand(USER, B, new Instruction.AtLeast("stock", 3, true), new Instruction.Add("sales", 1));
        repairAndResubmit(FORGER);

        repairAndResubmit("eve");
        assertThat(getResult(payout)).isEqualTo("DEPENDENCY_SKIPPED");
        resubmitRepair(2);

        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void runsAReaderWhoseWriteAChildOfTheReplacementOfItsWriterHasRead() {
        scenario.runCommand(USER, B, add(60));
        scenario.runCommand("eve", A, set(1));
        runTainted(A, new Instruction.Send(createCommand(B, GET, add(100)), 0));
        scenario.runFor(500);
        scenario.runCommand(USER, A, GET, call(createCommand(B, new Instruction.AtLeast(FIELD, 50, true), add(-50))));
        repairAndResubmit(FORGER);

        repairAndResubmit("eve");

        assertValue(B, 110);
        scenario.assertPromisesHold();
    }

    private long runPayoutOfForgedCredit() {
        scenario.runCommand("eve", B, add(1_000));
        return scenario.runCommand(USER, B, new Instruction.AtLeast(FIELD, 70, true), add(-70))
                .getResponse()
                .requestId();
    }

    @Test
    void doesNotMarkTheSenderOfAResubmittedRequest() {
        runTainted(B, add(1));
        repairAndResubmit(FORGER);

        runRepair(now -> new Selector(USER, 0, now, null, null));

        assertThat(getDurableState().getClosures(0).getLast().batches().stream()
                        .flatMapToLong(batch -> Arrays.stream(batch.ids())))
                .containsExactly(scenario.listDurableRecords(B, StreamRecord.Step.class)
                        .getLast()
                        .request()
                        .id());
        scenario.assertPromisesHold();
    }

    /** The containment arrives between the step that sends the request and the request's first step. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsARequestWhosePrincipalIsContainedWhileItIsInTheOutbox(boolean restartsShard) {
        long contained = scenario.runCommand("operator", B, READ_RATE, new Instruction.Add("refunds", 1))
                .getResponse()
                .requestId();
        long other = runTainted(B, add(1));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        Scenario.Hold guard =
                scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.KeyWritesResult);
        Responder responder = scenario.getSimulation().getResponder();
        responder.resubmitWhenDone(1, 500);
        guard.waitForMessage();

        responder.containPrincipal("operator", () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce("operator"));
        if (restartsShard) {
            scenario.getShard(B).getProcess().crash();
            scenario.getShard(B).restart(SimulatedStore.Recovery.UNFLUSHED_LOST);
        }
        guard.release();
        waitForResubmissions();

        assertThat(getResult(contained)).isEqualTo("PRINCIPAL_CONTAINED");
        assertThat(getResult(other)).isEqualTo(COMPLETED);
        responder.liftContainment("operator");
        scenario.runFor(5_000);
        assertThat(getResult(contained)).isEqualTo("PRINCIPAL_CONTAINED");
        resubmitRepair(1);
        assertThat(getResult(contained)).isEqualTo(COMPLETED);
        scenario.assertPromisesHold();
    }

    @Test
    void doesNotCountARunningRequestAsSkippedByAnEarlierResult() {
        long contained = scenario.runCommand("operator", B, READ_RATE, add(1), new Instruction.Sleep(5_000), add(1))
                .getResponse()
                .requestId();
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal("operator", () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce("operator"));
        repairAndResubmit(FORGER);
        responder.liftContainment("operator");
        scenario.runFor(500);
        responder.resubmitWhenDone(1, 500);
        scenario.runFor(2_000);

        responder.containPrincipal("operator", () -> {});
        waitForResubmissions();

        assertThat(getResult(contained)).isEqualTo(COMPLETED);
        responder.liftContainment("operator");
        scenario.assertPromisesHold();
    }

    @Test
    void finishesAnInterruptedRequestWhosePrincipalIsContained() {
        runTainted(B, add(1), new Instruction.Sleep(5_000), add(1));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        Responder responder = scenario.getSimulation().getResponder();
        responder.resubmitWhenDone(1, 500);
        scenario.runFor(2_000);
        responder.containPrincipal(USER, () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(USER));

        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        waitForResubmissions();

        assertValue(B, 2);
        responder.liftContainment(USER);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheLaterWriteOfAChildThatAnEarlierResubmissionRestored(boolean adds) {
        scenario.runCommand("eve", A, set(1));
        runTainted(B, adds ? add(1) : set(1), new Instruction.Send(createCommand(B, set(3)), 1_000));
        long between = scenario.runCommand(USER, A, GET, call(createCommand(B, adds ? add(2) : set(2))))
                .getResponse()
                .requestId();
        scenario.runFor(2_000);
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector("eve", 0, now, null, null));

        resubmitRepair(1);
        scenario.runFor(2_000);
        resubmitRepair(2);

        assertThat(getResult(between)).isEqualTo("WRITE_CONFLICT");
        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void skipsTheWholeRequestIfItsChildWouldMeetAConflict() {
        long sender = runTainted(B, add(1), new Instruction.Send(createCommand(B, set(3)), 1_000));
        scenario.runCommand(USER, B, add(20));
        scenario.runFor(2_000);

        repairAndResubmit(FORGER);

        assertThat(getResult(sender)).isEqualTo("WRITE_CONFLICT");
        assertValue(B, 20);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersAChildThatNeverStartedByItsDueTime(boolean sharesKey) {
        runTainted(sharesKey ? B : A, new Instruction.Send(createCommand(B, set(3)), 8_000));
        scenario.runCommand(USER, B, set(2));

        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertValue(B, 3);
    }

    @Test
    void keepsAWriteThatFollowsTheDueTimeOfAChildThatNeverStarted() {
        runTainted(A, new Instruction.Send(createCommand(B, set(3)), 8_000));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runFor(9_000);
        scenario.runCommand(USER, B, set(4));

        resubmitRepair(1);

        scenario.assertPromisesHold();
        assertValue(B, 4);
    }

    @Test
    void skipsAWriteThatPrecedesTheDueTimeOfARestoredChild() {
        scenario.runCommand("eve", A, set(1));
        runTainted(A, new Instruction.Send(createCommand(B, set(3)), 8_000));
        scenario.runFor(100);
        long earlier = scenario.runCommand(USER, A, GET, call(createCommand(B, set(2))))
                .getResponse()
                .requestId();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector("eve", 0, now, null, null));
        resubmitRepair(1);
        scenario.runFor(9_000);

        resubmitRepair(2);

        assertThat(getResult(earlier)).isEqualTo("WRITE_CONFLICT");
        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresAStartedChildThatWasDueAfterARestoredOne() {
        scenario.runCommand("eve", A, set(1));
        runTainted(B, new Instruction.Send(createCommand(B, set(2)), 8_000));
        long later = scenario.runCommand(USER, A, GET, new Instruction.Send(createCommand(B, set(3)), 20_000))
                .getResponse()
                .requestId();
        repairAndResubmit(FORGER);
        scenario.runFor(21_000);

        repairAndResubmit("eve");
        scenario.runFor(21_000);

        assertThat(getResult(later)).isEqualTo(COMPLETED);
        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresAChildThatIsUndoneAloneAfterAnEarlierChildOfItsSender() {
        scenario.runCommand("eve", A, set(1));
        runTainted(
                B,
                new Instruction.Send(createCommand(B, set(2)), 8_000),
                new Instruction.Send(createCommand(A, GET, call(createCommand(B, set(3)))), 10_000));
        repairAndResubmit(FORGER);
        scenario.runFor(11_000);

        repairAndResubmit("eve");

        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void keepsTheRestoredWriteOfAStartedChildThatWasDueLater() {
        scenario.runCommand("eve", A, set(1));
        runTainted(B, new Instruction.Send(createCommand(B, set(2)), 8_000));
        scenario.runCommand(USER, A, GET, new Instruction.Send(createCommand(B, set(3)), 10_000));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runFor(11_000);
        repairAndResubmit("eve");
        scenario.runFor(11_000);

        resubmitRepair(1);
        scenario.runFor(9_000);

        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void addsTheDelayOfAStartedSenderToTheDueTimeOfItsChild() {
        var second = new Instruction.Send(createCommand(B, set(3)), 8_000);
        runTainted(A, new Instruction.Send(createCommand(A, second), 10_000));
        scenario.runFor(10_500);
        scenario.runCommand(USER, B, set(2));

        repairAndResubmit(FORGER);
        scenario.runFor(19_000);

        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void describesTheDescendantsOfResubmittedRequestsInBoundedAnswers() {
        scenario.runCommand("eve", A, set(1));
        Instruction[] program = new Instruction[301];
        Arrays.fill(program, new Instruction.Send(createCommand(B, add(1)), 0));
        program[0] = GET;
        runTainted(A, program);
        scenario.runFor(2_000);
        repairAndResubmit(FORGER);
        List<List<Footprint>> answers = new ArrayList<>();
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (envelope.message() instanceof ControlMessage.ResubmissionAnswer message
                    && message.answer() instanceof Answer.Footprints answer) {
                answers.add(answer.footprints());
            }
            return envelope;
        });

        repairAndResubmit("eve");

        assertThat(answers).anyMatch(footprints -> !footprints.isEmpty());
        assertThat(answers)
                .allSatisfy(footprints -> assertThat(footprints)
                        .hasSizeLessThanOrEqualTo(256)
                        .map(Footprint::start)
                        .noneMatch(start -> start != null && start.request().rerun() != null));
        assertValue(B, 300);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void marksOnlyTheReplacementOfTheSelectedChild(int resubmissionCount) {
        scenario.runCommand("eve", A, set(1));
        runTainted(
                A,
                GET,
                new Instruction.Send(createCommand(B, add(1_000)), 0),
                new Instruction.Send(createCommand(B, add(5)), 100));
        scenario.runFor(500);
        long child = scenario.listDurableRecords(B, StreamRecord.Step.class)
                .getFirst()
                .request()
                .id();
        for (String principal : List.of(FORGER, "eve").subList(0, resubmissionCount)) {
            repairAndResubmit(principal);
            scenario.runFor(500);
        }

        runRepair(now -> new Selector(null, 0, now, new long[] {child}, null));

        assertValue(B, 5);
        scenario.assertPromisesHold();
    }
}
