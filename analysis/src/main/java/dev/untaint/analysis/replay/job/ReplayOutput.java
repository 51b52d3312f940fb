package dev.untaint.analysis.replay.job;

import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.RecoveryState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one bounded call of the engine.
 *
 * @param memberChanges of all groups, for {@link MemberBatch#applyTo}. They are complete when all engines are idle.
 * @param runnable the engine has more work, even without new input
 * @param lingerMillis the next call should start at least this long after this one did, so that it has more input
 * @param idle all input is processed, and no task is outstanding. Only revisions may be left. The following
 *     components but {@code recovery}, {@code progress} and {@code refusal} are complete only then.
 * @param unsentShards shards with revisions that no output has had yet
 * @param shardsWithWork shards that have had a revision with a feed item
 * @param firstOffset at most the offset of the first step whose writes the repair changes, or {@link Long#MAX_VALUE}
 * @param bases those of the closure, unless they are too large
 * @param refusal why the repair is impossible, for the administrator; else empty
 * @param provisionalRefusal why the repair is impossible if the round is complete; else empty
 */
public record ReplayOutput(
        List<PeerBatch> batches,
        List<ExecutorPayload> tasks,
        List<EncodedRevision> revisions,
        List<MemberBatch> memberChanges,
        boolean runnable,
        long lingerMillis,
        boolean idle,
        List<Integer> unsentShards,
        List<Integer> shardsWithWork,
        long firstOffset,
        @Nullable List<FieldBase> bases,
        PassState pass,
        RecoveryState recovery,
        TraceCounts counts,
        @Nullable ReplayProgress progress,
        String refusal,
        String provisionalRefusal) {
    /** Stands for the output before the first call. */
    public static final ReplayOutput NONE = createRefusal("");

    /** Returns an output that has nothing but {@code refusal}. */
    public static ReplayOutput createRefusal(String refusal) {
        return new ReplayOutput(
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                false,
                List.of(),
                List.of(),
                Long.MAX_VALUE,
                null,
                PassState.NO_STOPS,
                RecoveryState.NONE,
                TraceCounts.ZERO,
                null,
                refusal,
                "");
    }
}
