package dev.untaint.simulator.environment;

import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.ReplicatedStateMachine;

/** The saved state of a state machine, from which any replica can create a new instance. */
@FunctionalInterface
public interface Checkpoint<M extends ReplicatedStateMachine> {
    M restore(LogNodeContext node, ReplicatedLog log);
}
