package dev.untaint.analysis.trace;

import dev.untaint.model.repair.MemberBatch;
import java.util.List;

/**
 * What happened since the last call of the tracer.
 *
 * @param endOffset the tracer takes the steps before this offset as the whole history. It never decreases.
 * @param repairEndOffset 0 until the repair has committed. Then endOffset is final, and no feed may hold what the
 *     Compensated and EffectResolved records of the job's epoch before this offset have dealt with.
 * @param members found by other groups
 * @param restartedFeeds shards whose feed starts again, empty
 * @param readyFeeds shards that can take one more chunk
 */
public record TraceInput(
        long endOffset,
        long repairEndOffset,
        List<MemberBatch> members,
        List<Integer> restartedFeeds,
        List<Integer> readyFeeds) {}
