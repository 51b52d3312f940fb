package dev.untaint.analysis.fold;

import dev.untaint.model.record.Value;

/** Bounds how far a field can be from its clean value if only some of the members' writes are left out. */
public record SubsetRange(long minDelta, long maxDelta) {
    public static final SubsetRange EMPTY = new SubsetRange(0, 0);

    /** The field can have any value. */
    public static final SubsetRange UNBOUNDED = new SubsetRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public SubsetRange includeAdd(long delta) {
        return includeAdds(new SubsetRange(Math.min(0, delta), Math.max(0, delta)));
    }

    SubsetRange includeAdds(SubsetRange adds) {
        try {
            return new SubsetRange(Math.addExact(minDelta, adds.minDelta), Math.addExact(maxDelta, adds.maxDelta));
        } catch (ArithmeticException _) {
            return UNBOUNDED;
        }
    }

    public SubsetRange includePut(Value clean, Value after) {
        if (!(clean.add(0) instanceof Value.Int(long base)) || !(after.add(0) instanceof Value.Int(long value))) {
            return UNBOUNDED;
        }
        try {
            long delta = Math.subtractExact(value, base);
            return new SubsetRange(Math.min(minDelta, delta), Math.max(maxDelta, delta));
        } catch (ArithmeticException _) {
            return UNBOUNDED;
        }
    }

    /** Returns whether the range around {@code clean} has only integers from {@code min} to {@code max}. */
    boolean isWithin(Value clean, long min, long max) {
        return !equals(UNBOUNDED)
                && clean.add(minDelta) instanceof Value.Int(long low)
                && clean.add(maxDelta) instanceof Value.Int(long high)
                && min <= low
                && high <= max;
    }

    /** Returns whether the add may not apply. */
    public boolean changesAdd(Value clean, long delta) {
        return !isWithin(clean, Long.MIN_VALUE - Math.min(0, delta), Long.MAX_VALUE - Math.max(0, delta));
    }

    public boolean changesAtLeast(Value clean, long threshold) {
        return clean.isAtLeast(threshold)
                ? !isWithin(clean, threshold, Long.MAX_VALUE)
                : !isWithin(clean, Long.MIN_VALUE, threshold - 1);
    }
}
