package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.workload.Instruction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cutover aborts a child request whose delay exceeds the retention, so the record of its sender has expired. */
class ExpiredSenderTest {
    private static final long RETENTION_MILLIS = 10_000;
    private static final long DELAY_MILLIS = 30_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void redeliversTheAbortedChildOnce(RepairKind kind) {
        var child = createCommand(B, GET, add(1), new Instruction.Sleep(3_000), add(10));
        long senderId = scenario.runCommand(USER, A, new Instruction.Send(child, DELAY_MILLIS))
                .getResponse()
                .requestId();
        scenario.runFor(DELAY_MILLIS - 500);
        scenario.runCommand(FORGER, B, set(99));
        scenario.runFor(800);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(100));

        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        kind, now -> new Selector(FORGER, now - 2_000, now, null, null), 0, List.of(), true, _ -> {});
        scenario.waitForDone();
        if (kind == RepairKind.REMOVE) {
            scenario.runRepair(RepairKind.RESUBMIT, 1);
        }
        scenario.runFor(5_000);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
        assertThat(scenario.listDurableRecords(B, StreamRecord.SendAdded.class))
                .map(added -> added.sender().id())
                .containsExactly(senderId);
        scenario.assertPromisesHold();
    }
}
