package dev.untaint.core.resubmission;

import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one undone request did in the streams of one log group.
 *
 * @param sender the request that sent it, if that happened in this group
 * @param start present if its first step is in this group
 * @param keyPositions at most {@link #MAX_KEYS}; writes to further keys are ordered by time
 * @param lastPositions that of its last write to each field, as {@code writePositions} has that of its first,
 *     followed by its {@link RestoredPositions}
 * @param nonCommutingWrites for each field, the surviving writes that do not commute with one of its own
 * @param pairableChildren its children, except those of a rerun that had no counterpart. Their sites and
 *     starts are not filled in.
 * @param stepWrites its first {@link TreeWrites#MAX_ORDERED_WRITES} writes, unless it is a rerun
 * @param stepReads its first {@link #MAX_ENTRIES} reads, unless it is a rerun
 * @param parallelCalls the first {@link #MAX_ENTRIES} steps that made several calls
 * @param tooLarge it exceeds {@link #MAX_ENTRIES}, so the lists are empty
 */
public record Footprint(
        long requestId,
        @Nullable RequestInfo sender,
        @Nullable Start start,
        long[] childIds,
        List<Rerun.PriorPosition> writePositions,
        List<Rerun.PriorPosition> keyPositions,
        EffectFootprint outputs,
        List<Rerun.PriorPosition> lastPositions,
        List<FieldWrites> nonCommutingWrites,
        List<Rerun.PriorDescendant> pairableChildren,
        List<StepWrite> stepWrites,
        List<StepRead> stepReads,
        List<SendStep> sendSteps,
        List<ParallelCalls> parallelCalls,
        boolean tooLarge) {
    /** For the written fields, effects and descendants of a request together. Each of its new calls carries them. */
    static final int MAX_ENTRIES = 1_024;

    static final int MAX_KEYS = 256;

    /** {@code delayMillis} is the delay with which a child request was sent. Only a root has its {@link Rerun}. */
    public record Start(RequestInfo request, long timeMillis, long delayMillis, boolean resubmittable) {}

    /** A write to the field {@code term}, with the kind that {@link FieldWrites} has for it. */
    public record StepWrite(
            long callDigest,
            int stepIndex,
            StepPoint step,
            long keyTerm,
            long term,
            long position,
            String kind,
            boolean commutative) {}

    /** A read of the field {@code term}, or of all fields if that is the term of the key. */
    public record StepRead(long callDigest, int stepIndex, StepPoint step, long term, long position) {}

    /** Locates a step in its request. */
    public record StepPoint(String callPath, long timestamp) {}

    public record SendStep(long childId, StepPoint step) {}

    /** The callees that one step of the call at {@code callerPath} started together. */
    public record ParallelCalls(String callerPath, int firstIndex, int count) {
        boolean hasCallee(int index) {
            return index >= firstIndex && index - firstIndex < count;
        }
    }

    static List<Rerun.PriorPosition> listPositions(Map<Long, Rerun.PriorPosition> positionsByTerm, int maxCount) {
        return positionsByTerm.values().stream().limit(maxCount).toList();
    }
}
