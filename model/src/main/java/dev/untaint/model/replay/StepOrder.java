package dev.untaint.model.replay;

import dev.untaint.model.id.Timestamps;
import java.util.Arrays;

/**
 * The position of a step in a corrected history. Each step has another.
 *
 * @param timestamp see {@link Timestamps}. A step of format version 1 has its stream position here, and a compensation
 *     record has 0.
 * @param tiePath empty if the step has its original's timestamp. Otherwise the step has inherited the timestamp, and
 *     this is its position in depth-first program order, with children last.
 */
public record StepOrder(int epoch, long timestamp, long[] tiePath) implements Comparable<StepOrder> {
    /** Starts a digest that replaces elements of a long tie path. It is greater than any other element. */
    public static final long OMISSION = (1 << 30) + 2;

    /** Includes {@link #OMISSION} itself. */
    public static final int OMISSION_LENGTH = 4;

    /** No omission has a lower index. */
    public static final int MIN_OMISSION_INDEX = 32;

    private static final long[] NO_TIE = new long[0];

    public static final StepOrder MIN = create(0, 0);
    public static final StepOrder MAX = create(Integer.MAX_VALUE, Long.MAX_VALUE);

    /** Returns the order of a step that has its original's timestamp. */
    public static StepOrder create(int epoch, long timestamp) {
        return new StepOrder(epoch, timestamp, NO_TIE);
    }

    public static StepOrder min(StepOrder left, StepOrder right) {
        return right.isBefore(left) ? right : left;
    }

    public static StepOrder max(StepOrder left, StepOrder right) {
        return left.isBefore(right) ? right : left;
    }

    /** Returns the size of the tie path, which grows along a chain of new children. */
    public long getTieBytes() {
        return (long) Long.BYTES * tiePath.length;
    }

    /** Returns whether omitted elements would decide between the orders, so that their comparison is arbitrary. */
    public boolean isAmbiguousWith(StepOrder other) {
        int mismatch =
                epoch == other.epoch && timestamp == other.timestamp ? Arrays.mismatch(tiePath, other.tiePath) : -1;
        return mismatch >= 0 && (isInOmission(mismatch) || other.isInOmission(mismatch));
    }

    private boolean isInOmission(int index) {
        return index < tiePath.length
                && Arrays.stream(tiePath, Math.max(0, index + 1 - OMISSION_LENGTH), index + 1)
                        .anyMatch(element -> element == OMISSION);
    }

    public boolean isBefore(StepOrder other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(StepOrder other) {
        int result = Timestamps.compare(epoch, timestamp, other.epoch, other.timestamp);
        return result != 0 ? result : Arrays.compare(tiePath, other.tiePath);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StepOrder order && compareTo(order) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(timestamp) + Arrays.hashCode(tiePath);
    }

    @Override
    public String toString() {
        return epoch + ":" + timestamp + (tiePath.length == 0 ? "" : Arrays.toString(tiePath));
    }
}
