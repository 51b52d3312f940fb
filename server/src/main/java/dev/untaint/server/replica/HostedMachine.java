package dev.untaint.server.replica;

import dev.untaint.core.log.ReplicatedStateMachine;
import dev.untaint.replication.CheckpointedStateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A state machine of core as the replicated log sees it. It runs on the owner thread. */
abstract class HostedMachine<T extends ReplicatedStateMachine> implements CheckpointedStateMachine {
    final T machine;
    private boolean closed;

    HostedMachine(T machine) {
        this.machine = machine;
    }

    /** Returns null once the replica has replaced this machine. */
    final @Nullable T findMachine() {
        return closed ? null : machine;
    }

    @Override
    public final void apply(List<byte[]> commands) {
        machine.apply(commands);
    }

    @Override
    public final void onLeadershipGained(long term) {
        machine.onLeadershipGained(term);
    }

    @Override
    public final void onLeadershipLost() {
        machine.onLeadershipLost();
    }

    @Override
    public void close() {
        closed = true;
    }
}
