package dev.untaint.server.replica;

import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.ReplicatedStateMachine;
import dev.untaint.replication.CheckpointedStateMachine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A state machine of core as the replicated log sees it. It runs on the owner thread. */
abstract class HostedMachine<T extends ReplicatedStateMachine> implements CheckpointedStateMachine {
    final T machine;
    private final FailureGuard guard;
    private final ClusterClock clusterClock;
    private boolean closed;

    /** {@code machine} must have been created with the environment of {@code guard}. */
    HostedMachine(T machine, FailureGuard guard, ClusterClock clusterClock) {
        this.clusterClock = clusterClock;
        this.machine = machine;
        this.guard = guard;
    }

    /** Passes a message to the machine, unless it has been replaced. */
    final void deliverMessage(Consumer<T> delivery) {
        if (!closed) {
            guard.runTask(() -> delivery.accept(machine));
        }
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

    /** A leader without the cluster time grants no stream and starts no repair. */
    @Override
    public boolean isReadyToLead() {
        return clusterClock.findMillis().isPresent();
    }

    @Override
    public void close() {
        closed = true;
    }
}
