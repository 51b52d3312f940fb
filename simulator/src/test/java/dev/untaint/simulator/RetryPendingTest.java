package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.workload.Instruction;
import org.junit.jupiter.api.Test;

/** A resubmitted request fails. Repair 2 undoes it, and repair 3 then names its id. */
class RetryPendingTest extends ResubmissionTestBase {
    @Test
    void runsTheRequestAfterAnyEarlierOrderOfResubmissions() {
        scenario.runCommand("eve", B, new Instruction.Add("fee", 1));
        runTainted(B, new Instruction.Get("fee"), add(1));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runCommand("owner", B, add(Long.MAX_VALUE));
        resubmitRepair(1);
        scenario.runCommand("owner", B, add(-Long.MAX_VALUE));
        long failedId = findResubmittedId();
        runRepair(now -> new Selector("eve", 0, now, null, null));
        runRepair(now -> new Selector(null, 0, now, new long[] {failedId}, null));

        resubmitRepair(2);
        assertThat(getResult(failedId)).isEqualTo("RETRY_PENDING");

        // Only the last resubmission of repair 3 counts.
        retryRepair(3);
        resubmitRepair(3);
        resubmitRepair(2);
        assertThat(getResult(failedId)).isEqualTo("RETRY_PENDING");

        retryRepair(3);
        resubmitRepair(2);
        assertThat(getResult(failedId)).isEqualTo(COMPLETED);
        assertValue(B, 1);
    }

    private void retryRepair(long repairId) {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.Resubmit(repairId, 500, true, true));
        waitForResubmissions();
    }

    private long findResubmittedId() {
        return scenario.listDurableRecords(B, StreamRecord.Resubmitted.class).stream()
                .map(StreamRecord.Resubmitted::result)
                .filter(ResubmissionResult.Ran.class::isInstance)
                .map(result -> ((ResubmissionResult.Ran) result).requestId())
                .findFirst()
                .orElseThrow();
    }
}
