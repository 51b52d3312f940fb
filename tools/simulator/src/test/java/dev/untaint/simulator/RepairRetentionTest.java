package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.SimulatedStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** History that a repair needs does not expire. */
class RepairRetentionTest {
    private static final long RETENTION_MILLIS = 40_000;
    private static final long LOWER_RETENTION_MILLIS = 1_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final Cluster cluster = scenario.getCluster();

    @BeforeEach
    void writeInitialValue() {
        scenario.runCommand(USER, B, set(10));
        scenario.runFor(3_000);
    }

    @Test
    void planKeepsItsRetentionWhenTheSettingIsLowered() {
        scenario.runCommand(FORGER, B, set(1_000));
        scenario.runFor(5_000);
        createRepair(FORGER, false);
        scenario.runFor(2_000);

        lowerRetentionOfCoordinator();
        scenario.runCommand(USER, B, add(1));
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        scenario.waitForDone();

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(11));
    }

    @Test
    void committedRepairKeepsItsRetentionWhenTheSettingIsLowered() {
        scenario.runCommand(FORGER, B, add(1_000));
        scenario.runFor(3_000);
        scenario.runCommand("second-forger", B, add(50));
        createRepair(FORGER, true);
        scenario.waitForDone();
        scenario.runFor(5_000);
        scenario.getShard(B).getProcess().crash();
        createRepair("second-forger", true);
        scenario.waitUntil("the repair commits", () -> cluster.getDurableState().getEpoch() == 2);

        lowerRetentionOfCoordinator();
        cluster.getGroupLog(1).electLeader();
        scenario.runFor(2_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntil("the repair is done", () -> cluster.getDurableState().getDoneEpoch() == 2);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(10));
    }

    @Test
    void resumedGroupAppliesARepairWhoseMembersArePastRetention() {
        scenario.runCommand(FORGER, B, set(999));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(cluster, 1);
        createRepair(FORGER, true);
        scenario.waitForDone();
        scenario.runFor(RETENTION_MILLIS + 5_000);

        backup.restore();
        scenario.runFor(15_000);
        scenario.getShard(B).getProcess().crash();
        backup.acceptLoss();
        scenario.runFor(15_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(10));
    }

    private void createRepair(String principal, boolean isApplied) {
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(principal, 0, now, null, null), isApplied, _ -> {});
    }

    private void lowerRetentionOfCoordinator() {
        cluster.setRetentionMillis(LOWER_RETENTION_MILLIS);
        for (LogNode node : cluster.getMetadataNodes()) {
            node.getProcess().crash();
            node.restart(SimulatedStore.Recovery.INTACT);
            scenario.runFor(4_000);
        }
    }
}
