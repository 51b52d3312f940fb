package dev.untaint.control.group;

import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.Topology;

/** Computes the first state of a restored cluster's log group from a backup, without a cluster. Not thread-safe. */
public final class GroupRestorer {
    private final GroupState state;

    /** {@code snapshot} and {@code history} come from the same checkpoint. */
    public GroupRestorer(int group, Topology initialTopology, GroupSnapshot snapshot, HistoryWriter history) {
        state = new GroupState(group, initialTopology, snapshot, history);
    }

    /** Applies the next command after the checkpoint. */
    public void applyCommand(byte[] command) {
        state.apply(GroupCommand.CODEC.decode(command));
    }

    public Topology getTopology() {
        return state.getLayout().getTopology();
    }

    /**
     * Closes every stream, so that new ids follow those that the original cluster has issued after the backup.
     *
     * @param policy that of the restored metadata group. No shard may serve without it.
     */
    public GroupSnapshot finishRestore(Policy policy) {
        state.apply(new GroupCommand.SavePolicy(policy));
        state.getStreams().forEach(stream -> state.putStream(stream.withLoss(policy.restoreMillis())));
        return state.createSnapshot();
    }
}
