package dev.untaint.server.admin.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.ReplayLag;
import dev.untaint.model.repair.ReplayProgress;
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

    @Test
    void measuresAReplayAgainstTheTimeThatItCovers() {
        ProgressEstimator estimator = new ProgressEstimator();

        assertThat(estimator.estimate(createReplay(1_100), 5_000)).isEqualTo(new ProgressEstimator.Progress(0.1, null));
        assertThat(estimator.estimate(createReplay(1_300), 7_000)).isEqualTo(new ProgressEstimator.Progress(0.3, 7L));
    }

    private static RepairStatus createReplay(long reachedMillis) {
        var progress = new ReplayProgress(1_000, reachedMillis, 2_000, null);
        return new RepairStatus(
                createSweep(0).repair(),
                RepairStatus.Phase.TRACING,
                List.of(),
                TraceCounts.ZERO,
                0,
                0,
                progress,
                ReplayLag.NONE);
    }

    private static RepairStatus createSweep(long sweptFields) {
        Repair repair = new Repair(
                1, new Selector("attacker", 0, 1, null, null), "", "", 0, 0, null, new Repair.Queued(1, 1), 0, null);
        return new RepairStatus(repair, RepairStatus.Phase.APPLYING, List.of(), TraceCounts.ZERO, 1_000, sweptFields);
    }
}
