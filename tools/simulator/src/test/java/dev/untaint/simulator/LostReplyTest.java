package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.lost.LostReplyList;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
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
 * A callee's process ends in a step, and its caller makes a fallback write. The records do not show which field the
 * step has read, so the write survives, and the plan lists the caller if the key is corrupted.
 */
class LostReplyTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(strings = {"stock", FIELD})
    void listsTheCallerIfTheKeyIsCorrupted(String field) throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        crashInRead(USER, field);

        assertThat(repairAndListLostReplies()).singleElement().satisfies(lost -> {
            assertThat(lost.request().principal()).isEqualTo(USER);
            assertThat(new ServiceKey(lost.service(), lost.key())).isEqualTo(B);
        });
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void omitsTheCallerIfAnotherKeyIsCorrupted() throws Exception {
        scenario.runCommand(FORGER, new ServiceKey(B.service(), "other"), set(13));
        crashInRead(USER, FIELD);

        assertThat(repairAndListLostReplies()).isEmpty();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    @Test
    void omitsACallerThatTheRepairRemoves() throws Exception {
        scenario.runCommand(FORGER, B, set(13));
        crashInRead(FORGER, FIELD);

        assertThat(repairAndListLostReplies()).isEmpty();
        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
    }

    private void crashInRead(String principal, String field) {
        int calleeId = scenario.getShard(B).getInfo().id();
        var calleeMessages = scenario.holdMessages(envelope -> envelope.sender() == calleeId);
        ClientRequest caller = scenario.startCommand(
                principal,
                A,
                new Instruction.Call(List.of(Program.createQuery(B, new Instruction.Get(field))), true),
                set(1));
        scenario.runFor(100);
        scenario.getShard(B).getProcess().crash();
        calleeMessages.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitForOutcome(caller);
    }

    private List<StreamRecord.ReplyLost> repairAndListLostReplies() throws Exception {
        scenario.startRepair();
        scenario.waitForDone();
        var reports = new SimulatedReports(scenario.getCluster().getDurableState());
        List<StreamRecord.ReplyLost> replies = new ArrayList<>();
        LostReplyList.forEachLine(
                LostReplyList.combineParts(
                        reports.readPart(ReportPart.LOST_REPLIES, 1, false),
                        reports.readPart(ReportPart.CORRUPTED_KEYS, 1, false)),
                SimulatedReports.createMemory(),
                line -> replies.add(((ReportRow.LostReply) reports.decodeRow(line)).lost()));
        return replies;
    }
}
