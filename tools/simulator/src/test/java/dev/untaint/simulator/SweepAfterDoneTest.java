package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repair with a large feed is done before its compensations are recorded. */
class SweepAfterDoneTest {
    private final Scenario scenario = new Scenario(new ClusterOptions(
            2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS.withFeedMemoryBytes(10_000)));
    private final DurableState state = scenario.getCluster().getDurableState();
    private boolean hasSettled;

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void crashAfterDoneLosesNoCompensation(RepairKind kind) {
        Scenario.Hold sweep = runUntilDone(kind);
        assertThat(scenario.listDurableRecords(B, StreamRecord.Compensated.class))
                .isEmpty();
        assertThat(scenario.listEffectStatuses(B)).containsExactly(EffectStatus.IRREVERSIBLE);

        scenario.getShard(B).getProcess().crash();
        scenario.getCluster().getLogNodes().stream()
                .filter(node -> NodeIds.getGroup(node.getNodeId()) == 1)
                .forEach(node -> {
                    node.getProcess().crash();
                    node.restart(SimulatedStore.Recovery.INTACT);
                });
        sweep.discard();
        scenario.getShard(B).restart(SimulatedStore.Recovery.WIPED);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(80));
        scenario.waitForDone();
        assertThat(getStatus().repair().isSweeping()).isFalse();
        assertThat(getStatus().changedFields()).isOne();
    }

    @Test
    void doneRepairNamesTheShardThatBlocksItsSweep() {
        Scenario.Hold sweep = runUntilDone(RepairKind.REMOVE);
        Repair.Settlement settlement = getStatus().repair().findSettlement();
        scenario.getShard(B).getProcess().crash();
        sweep.discard();

        scenario.runFor(15_000);

        assertThat(getStatus().phase()).isEqualTo(RepairStatus.Phase.DONE);
        assertThat(getStatus().blockedOn()).containsExactly("s1-0 (down)");
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitForDone();
        assertThat(getStatus().repair().findSettlement()).isEqualTo(settlement);
        scenario.assertPromisesHold();
    }

    /** Returns the hold of all that the shard of {@code B} appends after its settlement. */
    private Scenario.Hold runUntilDone(RepairKind kind) {
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999), new Instruction.Emit(EffectType.PAYOUT, 0));
        scenario.runFor(1_000);
        int shardId = scenario.getShard(B).getInfo().id();
        Scenario.Hold sweep = scenario.holdMessages(envelope -> {
            hasSettled |= envelope.message() instanceof StreamMessage.ShardStatus status && status.settlement() != null;
            return hasSettled && envelope.sender() == shardId && envelope.message() instanceof StreamMessage.Append;
        });
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(kind, now -> new Selector(FORGER, 0, now, null, null), 0, List.of(), true, _ -> {});
        scenario.waitUntil("the repair is done", () -> state.getDoneTimestamp(1) != DurableState.NEVER);
        assertThat(state.getDoneEpoch()).as("the last swept epoch").isZero();
        return sweep;
    }

    private RepairStatus getStatus() {
        scenario.runFor(10);
        return scenario.getCluster()
                .getMetadataLog()
                .findLeader()
                .getStateMachine()
                .listStatuses()
                .getFirst();
    }
}
