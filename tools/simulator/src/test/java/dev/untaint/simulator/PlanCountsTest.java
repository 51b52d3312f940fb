package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.selector.Selector;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The trace of a plan restarts after its closure has grown from 1 request to 2. */
class PlanCountsTest {
    private static final long SAMPLING_MILLIS = 5_000;

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void createGrownPlan() {
        scenario.runCommand(FORGER, A, set(1));
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(FORGER, now - 60_000, now, null, null), false, _ -> {});
        scenario.waitUntil("the plan has 1 request", () -> listPlanSizes().contains(1L));
        scenario.runCommand(USER, A, GET, set(2));
        scenario.waitUntil("the plan has 2 requests", () -> listPlanSizes().contains(2L));
    }

    @Test
    void planKeepsItsCountsAfterAnApplyStopsAtItsMaximum() {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Apply(1, 1));

        assertThat(samplePlanSizes()).as("the sizes of the plan").containsExactly(2L);
    }

    @Test
    void planKeepsItsCountsAfterTheCoordinatorChanges() {
        scenario.getCluster().getMetadataLog().electLeader();

        assertThat(samplePlanSizes()).as("the sizes of the plan").containsExactly(2L);
    }

    private Set<Long> samplePlanSizes() {
        Set<Long> sizes = new TreeSet<>();
        for (long elapsedMillis = 0; elapsedMillis < SAMPLING_MILLIS; elapsedMillis++) {
            scenario.runFor(1);
            sizes.addAll(listPlanSizes());
        }
        return sizes;
    }

    /** Returns {@code taintedRequests} of each status in the phase {@code PLANNED} that a coordinator shows now. */
    private List<Long> listPlanSizes() {
        return scenario.getCluster().getMetadataNodes().stream()
                .filter(node -> node.getCoordinator().isLeader())
                .flatMap(node -> node.getCoordinator().listStatuses().stream())
                .filter(status -> status.phase() == RepairStatus.Phase.PLANNED)
                .map(status -> status.counts().taintedRequests())
                .toList();
    }
}
