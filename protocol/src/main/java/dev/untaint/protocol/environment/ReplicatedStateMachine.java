package dev.untaint.protocol.environment;

import java.util.List;

/**
 * A deterministic state machine behind a {@link ReplicatedLog}. All calls come from one owner thread, in log order.
 *
 * <p>A state machine keeps nothing across a restart except through checkpoints. Each start creates a new instance from
 * the newest checkpoint and applies the later entries, so a crash cannot apply an entry twice.
 */
public interface ReplicatedStateMachine {
    /** Applies the commands of one committed entry. They are fsynced on a majority of replicas. */
    void apply(List<byte[]> commands);

    /** This replica leads {@code term}, and has applied every entry of all earlier terms. Terms only increase. */
    void onLeadershipGained(long term);

    /** This replica no longer leads. Its unapplied proposals may or may not be committed. */
    void onLeadershipLost();
}
