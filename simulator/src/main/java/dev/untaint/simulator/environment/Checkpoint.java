/** The saved state of a state machine, from which any replica can create a new instance. */
@FunctionalInterface
public interface Checkpoint<M extends ReplicatedStateMachine> {
    M restore(LogNodeContext node, ReplicatedLog log);
}
