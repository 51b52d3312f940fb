package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.lost.LostReplyList;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A callee's process ends or blocks in a step, and its caller makes a fallback write. The records do not show which
 * field the step has read, so the write survives, and the plan lists the caller if the service has a corrupted key.
 */
class LostReplyTest {
    private record Row(String principal, ServiceKey target, boolean isKeyCorrected) {}

    private static final ServiceKey OTHER = new ServiceKey(B.service(), "other");

    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(strings = {"stock", FIELD})
    void listsTheCallerIfTheKeyIsCorrupted(String field) throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        crashInCall(USER, Program.createQuery(B, new Instruction.Get(field)));

        assertThat(repairAndListLostReplies()).containsExactly(new Row(USER, B, true));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    @ExpectedFailure(message = "the fallback write")
    void repairUndoesTheFallbackWriteOfACallThatCrashedOnAForgedValue() {
        scenario.runCommand(FORGER, B, set(13));
        crashInCall(USER, Program.createQuery(B, GET));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(A)).as("the fallback write").isEqualTo(Value.ABSENT);
    }

    @Test
    void listsTheCallerOfAProcessThatBlocksBeyondItsLease() throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        int calleeId = scenario.getShard(B).getInfo().id();
        var calleeMessages = scenario.holdMessages(envelope -> envelope.sender() == calleeId);
        ClientRequest caller = startCaller(USER, Program.createQuery(B, GET));
        scenario.runFor(100);
        scenario.getShard(B).getProcess().pause();
        calleeMessages.discard();
        scenario.waitForOutcome(caller);
        scenario.getShard(B).getProcess().crash();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertThat(repairAndListLostReplies()).containsExactly(new Row(USER, B, true));
    }

    @Test
    void listsTheCallerIfItsCalleeHasCalledACorruptedKeyInItsProcess() throws Exception {
        scenario.runCommand(FORGER, OTHER, set(13));
        crashInCall(USER, Program.createQuery(B, call(Program.createQuery(OTHER, GET))));

        assertThat(repairAndListLostReplies()).containsExactly(new Row(USER, B, false));
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void omitsTheCallerIfOnlyAnotherServiceIsCorrupted() throws Exception {
        scenario.runCommand(FORGER, new ServiceKey(A.service(), "other"), set(13));
        crashInCall(USER, Program.createQuery(B, GET));

        assertThat(repairAndListLostReplies()).isEmpty();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void omitsACallerThatTheRepairRemoves() throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        crashInCall(FORGER, Program.createQuery(B, GET));

        assertThat(repairAndListLostReplies()).isEmpty();
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
    }

    @Test
    void listsACallerWhoseCallWasNeverSent() throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        scenario.getShard(B).getProcess().crash();
        for (String principal : List.of("first", "second", "third")) {
            scenario.waitForOutcome(startCaller(principal, Program.createQuery(B, GET)));
        }
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertThat(repairAndListLostReplies()).map(Row::principal).containsExactly("first", "second", "third");
    }

    @Test
    void resubmitListsTheCallerThatItRestores() throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        scenario.runCommand(FORGER, A, new Instruction.Put("rate", new Value.Int(99)));
        scenario.runCommand(USER, A, new Instruction.Get("rate"), new Instruction.Put("open", new Value.Int(1)));
        scenario.getShard(B).getProcess().crash();
        scenario.waitForOutcome(scenario.startCommand(
                USER,
                A,
                new Instruction.Get("open"),
                new Instruction.Call(List.of(Program.createQuery(B, GET)), true),
                set(1)));
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        assertThat(listLostReplies(1)).isEmpty();

        scenario.runRepair(RepairKind.RESUBMIT, removalId);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        assertThat(listLostReplies(2)).containsExactly(new Row(USER, B, true));
    }

    @Test
    void listsTheCallerIfOnlyANewChildIsRemoved() throws Exception {
        scenario.runCommand(FORGER, A, set(-1));
        scenario.runCommand(
                "sender",
                A,
                new Instruction.AtLeast(FIELD, 0, true),
                new Instruction.Send(Program.createCommand(B, set(13)), 0));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        crashInCall(USER, Program.createQuery(B, GET));
        long[] childIds = scenario.listDurableRecords(B, StreamRecord.Revised.class).stream()
                .flatMap(revised -> KeyRevision.decode(revised.revision()).calls().stream())
                .mapToLong(call -> call.request().id())
                .distinct()
                .toArray();

        scenario.runRepair(RepairKind.REMOVE, nowMillis -> new Selector(null, 0, nowMillis, childIds, null), 0);

        assertThat(listLostReplies(2)).containsExactly(new Row(USER, B, true));
    }

    private ClientRequest startCaller(String principal, Program callee) {
        return scenario.startCommand(principal, A, new Instruction.Call(List.of(callee), true), set(1));
    }

    private void crashInCall(String principal, Program callee) {
        int calleeId = scenario.getShard(B).getInfo().id();
        var calleeMessages = scenario.holdMessages(envelope -> envelope.sender() == calleeId);
        ClientRequest caller = startCaller(principal, callee);
        scenario.runFor(100);
        scenario.getShard(B).getProcess().crash();
        calleeMessages.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitForOutcome(caller);
    }

    private List<Row> repairAndListLostReplies() throws Exception {
        scenario.startRepair();
        scenario.waitForDone();
        return listLostReplies(1);
    }

    private List<Row> listLostReplies(int epoch) throws Exception {
        var reports = new SimulatedReports(scenario.getCluster().getDurableState());
        List<Row> replies = new ArrayList<>();
        LostReplyList.forEachLine(
                LostReplyList.combineParts(
                        reports.readPart(ReportPart.LOST_REPLIES, epoch, false),
                        reports.readPart(ReportPart.CORRUPTED_KEYS, epoch, false)),
                SimulatedReports.createMemory(),
                (line, isKeyCorrected) -> {
                    StreamRecord.ReplyLost lost = ((ReportRow.LostReply) reports.decodeRow(line)).lost();
                    replies.add(new Row(
                            lost.request().principal(), new ServiceKey(lost.service(), lost.key()), isKeyCorrected));
                });
        return replies;
    }
}
