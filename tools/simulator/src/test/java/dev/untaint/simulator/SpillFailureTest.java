package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.spill.SpillException;
import dev.untaint.model.spill.SpillFile;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.SimulatedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class SpillFailureTest implements SpillFile {
    private final Scenario scenario = new Scenario();
    private final Cluster cluster = scenario.getCluster();
    private boolean isDiskFull = true;

    @Test
    void committedRepairResumesWhenTheDiskHasSpaceAgain() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, B, add(100));
        scenario.getShard(B).getProcess().crash();
        scenario.startRepair();
        scenario.waitForCommit();

        cluster.setSpillFiles(() -> this);
        for (LogNode node : cluster.getLogNodes()) {
            if (NodeIds.getGroup(node.getNodeId()) == 1) {
                node.getProcess().crash();
                node.restart(SimulatedStore.Recovery.INTACT);
                var _ = node.reserveTracerMemory(0); // The new leader's tracer must then spill.
                scenario.runFor(3_000);
            }
        }
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.runFor(28_000);
        assertThat(cluster.getMetadataLog()
                        .findLeader()
                        .getStateMachine()
                        .findStatus(1)
                        .blockedOn())
                .anySatisfy(reason -> assertThat(reason).contains("free disk space"));

        isDiskFull = false;
        scenario.waitForDone();

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(10));
    }

    @Override
    public ByteBuffer allocate(int byteCount) {
        if (isDiskFull) {
            throw new SpillException("the disk is full", new IOException("ENOSPC"));
        }
        return ByteBuffer.allocate(byteCount);
    }

    @Override
    public void delete() {}
}
