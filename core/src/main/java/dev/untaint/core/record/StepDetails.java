package dev.untaint.core.record;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a step records beside its ops, so that its call can run again. The tracer needs none of it.
 *
 * @param stepIndex the number of the call's earlier steps, including those without a record
 * @param calleeInput the input, on the first record of a call other than the root
 * @param suspensions all since the call's previous record; the last one precedes this step
 * @param incomplete the suspensions and observed fields were left out, so the call cannot be reproduced
 * @param callOutcome present on the last step of the call
 * @param output on the last step of a root call or a resumable one, unless it is too large
 * @param resumePoint present in a resumable call, unless that is a child request's root with one step
 */
public record StepDetails(
        int stepIndex,
        byte @Nullable [] calleeInput,
        List<Suspension> suspensions,
        boolean incomplete,
        @Nullable Outcome callOutcome,
        byte @Nullable [] output,
        List<PairedEmit> pairedEmits,
        @Nullable KeyedRun keyedRun,
        @Nullable ResumePoint resumePoint) {
    /** The details of a step of format version 1. */
    public static final StepDetails NONE = new StepDetails(0, null, List.of(), true, null, null, List.of(), null, null);

    /** Returns the ids of the emits that create no effect. */
    public LongSet collectWithheldIds() {
        return pairedEmits.isEmpty()
                ? LongSet.of()
                : LongOpenHashSet.toSet(
                        pairedEmits.stream().filter(PairedEmit::withheld).mapToLong(PairedEmit::effectId));
    }

    /**
     * An emit that corresponds to an effect of an undone request.
     *
     * @param outputIndex the number of the step's earlier sends and emits
     * @param withheld the emit creates no effect, and the handler got {@code effectId}. Its op has that id, except in a
     *     resubmitted request, whose ops lack it.
     */
    public record PairedEmit(int outputIndex, long effectId, boolean withheld, boolean samePayload) {}
}
