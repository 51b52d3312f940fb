package dev.untaint.simulator.environment;

import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.log.ReplicatedLog;
import dev.untaint.core.log.ReplicatedStateMachine;

/** The saved state of a state machine, from which any replica can create a new instance. */
@FunctionalInterface
public interface Checkpoint<M extends ReplicatedStateMachine> {
    M restore(LogNodeContext node, ReplicatedLog log);
}
