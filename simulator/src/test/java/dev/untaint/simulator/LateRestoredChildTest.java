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
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.workload.Instruction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repair drops a delayed child, whose replacement is due during the resubmission or after the retention. */
class LateRestoredChildTest {
    private static final long RETENTION_MILLIS = 30_000;
    private static final Instruction READ_RATE = new Instruction.Get("rate");
    private static final Instruction REQUIRE_UNPAID = new Instruction.AtLeast(FIELD, 1, true);

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @BeforeEach
    void forgeRate() {
        scenario.runCommand(USER, B, set(0));
        scenario.runCommand(FORGER, A, new Instruction.Add("rate", 1));
    }

    @Test
    void listsAChildThatFailsAfterTheRetention() {
        scenario.runCommand(USER, A, READ_RATE, add(-100), sendChild(B, 2 * RETENTION_MILLIS, set(100)));
        scenario.runFor(8_000);
        repairAndResubmit();
        scenario.runFor(2 * RETENTION_MILLIS - 5_000);

        assertConflictingChildIsListed();
    }

    @Test
    @ExpectedFailure(message = "the interrupted children")
    void listsAChildWithAShortDelayThatFailsAfterTheRetention() {
        scenario.runCommand(USER, A, READ_RATE, add(-100), sendChild(B, 20_000, set(100)));
        scenario.runFor(22_000);
        repairAndResubmit();
        scenario.runFor(15_000);

        assertConflictingChildIsListed();
    }

    private void assertConflictingChildIsListed() {
        scenario.runCommand(USER, B, set(7));
        scenario.runFor(10_000);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(7));
        assertThat(scenario.getCluster().getDurableState().getRecords())
                .filteredOn(durable -> durable.record() instanceof StreamRecord.RequestInterrupted)
                .as("the interrupted children")
                .hasSize(1);
    }

    @Test
    @ExpectedFailure(message = "(?s).*the expiry count.*")
    void deadlineFollowsAnUndonePayment() {
        scenario.runCommand(USER, A, READ_RATE, set(1), sendChild(A, 5_000, REQUIRE_UNPAID, callKey(B, add(1))));
        runReaders();
        scenario.runCommand(USER, A, GET, set(0));

        assertNotExpiredAfterResubmission();
    }

    @Test
    void deadlineFollowsADroppedPaymentWithAShorterDelay() {
        scenario.runCommand(
                USER,
                A,
                READ_RATE,
                set(1),
                sendChild(B, 4_000, callKey(A, set(0))),
                sendChild(A, 6_000, REQUIRE_UNPAID, callKey(B, add(1))));
        runReaders();

        assertNotExpiredAfterResubmission();
    }

    private void runReaders() {
        for (int index = 0; index < 10; index++) {
            scenario.runCommand(USER, A, GET, new Instruction.Add("views", 1));
        }
    }

    private void assertNotExpiredAfterResubmission() {
        repairAndResubmit();
        scenario.runFor(10_000);

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(0));
        assertThat(scenario.readField(B)).as("the expiry count").isEqualTo(new Value.Int(0));
    }

    private void repairAndResubmit() {
        var simulation = scenario.getSimulation();
        simulation.getAdministrator().createRepair(now -> new Selector(FORGER, 0, now, null, null), true, _ -> {});
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == 1);
        simulation.getResponder().resubmitWhenDone(1, 1);
        scenario.waitUntil(
                "the resubmission is done", () -> !simulation.getResponder().hasWork());
    }
}
