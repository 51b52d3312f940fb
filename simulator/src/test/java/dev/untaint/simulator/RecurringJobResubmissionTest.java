package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each period of a job resets a field, charges, and sends the next one. The repair drops the first period. */
class RecurringJobResubmissionTest extends ResubmissionTestBase {
    private static final long PERIOD_MILLIS = 5_000;
    private static final int PERIOD_COUNT = 10;

    @Test
    void runsThePeriodsAfterTheDroppedOneAsOrdinaryRequests() {
        resubmitJob(B, B);
        scenario.runFor(PERIOD_MILLIS + 1_000);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(PERIOD_COUNT * PERIOD_MILLIS);
        assertValue(B, 0);
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(PERIOD_COUNT - 1);
        scenario.assertPromisesHold();
    }

    @Test
    void runsThePeriodsOnAlternatingKeysAsOrdinaryRequestsOnceTheyAreDueAfterTheResubmission() {
        resubmitJob(B, A);
        scenario.runFor(4 * PERIOD_MILLIS);

        scenario.runCommand(USER, B, set(7));

        scenario.runFor(PERIOD_COUNT * PERIOD_MILLIS);
        assertValue(B, 0);
        assertThat(listWithheld()).containsExactly(WithheldKind.NEW_EFFECT, WithheldKind.NEW_EFFECT);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(PERIOD_COUNT - 2);
        scenario.assertPromisesHold();
    }

    @Test
    void repeatsNoChargeOfAnOrdinaryPeriodAfterAnotherRepair() {
        scenario.runCommand("eve", CONFIG, new Instruction.Add("fee", 1));
        resubmitJob(B, B);
        scenario.runFor(4 * PERIOD_MILLIS);

        repairAndResubmit("eve");

        scenario.runFor((PERIOD_COUNT + 1) * PERIOD_MILLIS);
        // The charge of the period that each repair dropped goes on its worklist.
        assertThat(listWithheld())
                .contains(WithheldKind.UNCHANGED_EFFECT)
                .filteredOn(WithheldKind::needsSignOff)
                .hasSize(2);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(PERIOD_COUNT - 2);
        scenario.assertPromisesHold();
    }

    /** The resubmission starts after the due time of the second period. */
    private void resubmitJob(ServiceKey oddPeriodKey, ServiceKey evenPeriodKey) {
        Program job = createCommand(evenPeriodKey, set(0), CHARGE);
        for (int period = PERIOD_COUNT - 1; period > 0; period--) {
            job = createCommand(
                    period % 2 == 1 ? oddPeriodKey : evenPeriodKey,
                    set(0),
                    CHARGE,
                    new Instruction.Send(job, PERIOD_MILLIS));
        }
        runTainted(CONFIG, new Instruction.Get("fee"), new Instruction.Send(job, PERIOD_MILLIS));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runFor(2 * PERIOD_MILLIS + 1_000);
        resubmitRepair(1);
    }

    private List<WithheldKind> listWithheld() {
        return getDurableState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(StreamRecord.Withheld.class::isInstance)
                .map(record -> ((StreamRecord.Withheld) record).kind())
                .toList();
    }
}
