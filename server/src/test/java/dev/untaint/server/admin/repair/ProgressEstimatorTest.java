package dev.untaint.server.admin.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressEstimatorTest {
    @Test
    void extrapolatesTheRateOfTheSweep() {
        ProgressEstimator estimator = new ProgressEstimator();

        assertThat(estimator.estimate(createSweep(100), 5_000)).isEqualTo(new ProgressEstimator.Progress(0.1, null));
        assertThat(estimator.estimate(createSweep(300), 7_000)).isEqualTo(new ProgressEstimator.Progress(0.3, 7L));
    }

    private static RepairStatus createSweep(long sweptFields) {
        Repair repair = new Repair(
                1, new Selector("attacker", 0, 1, null, null), "", "", 0, 0, null, new Repair.Queued(1, 1), 0, null);
        return new RepairStatus(repair, RepairStatus.Phase.APPLYING, List.of(), TraceCounts.ZERO, 1_000, sweptFields);
    }
}
