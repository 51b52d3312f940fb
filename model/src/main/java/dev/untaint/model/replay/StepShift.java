package dev.untaint.model.replay;

import org.jspecify.annotations.Nullable;

/**
 * How a step of a rerun relates to the original, unless it simply corresponds to the step with its own index.
 *
 * @param originalIndex that of the corresponding step, or {@link #NO_ORIGINAL}
 * @param sleepMillis the duration of the preceding sleep if no record has the time of its end, else 0
 */
public record StepShift(int originalIndex, long sleepMillis) {
    public static final int NO_ORIGINAL = -1;

    /** Returns the index of the original's step that corresponds to step {@code stepIndex}, or {@link #NO_ORIGINAL}. */
    public static int getOriginalIndex(@Nullable StepShift shift, int stepIndex) {
        return shift == null ? stepIndex : shift.originalIndex;
    }
}
