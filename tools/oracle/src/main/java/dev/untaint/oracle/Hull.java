package dev.untaint.oracle;

import org.jspecify.annotations.Nullable;

/**
 * A superset of the values that a field can have when any subset of the members' writes is left out.
 *
 * @param minimum the lower end of the possible integers; greater than {@code maximum} if there is none
 * @param bytes one possible byte string, or null if there is none
 * @param isVariable whether more than one value is possible
 * @param isOpaque whether a service-defined operation was left out or ran on another value, so that every observation
 *     counts as different
 */
record Hull(
        boolean mayBeAbsent,
        long minimum,
        long maximum,
        @Nullable Value bytes,
        boolean isVariable,
        boolean isOpaque) {
    static final Hull ABSENT = new Hull(true, Long.MAX_VALUE, Long.MIN_VALUE, null, false, false);
    static final Hull OPAQUE = new Hull(true, Long.MIN_VALUE, Long.MAX_VALUE, null, true, true);

    static Hull of(Value value) {
        return switch (value) {
            case Value.Absent _ -> ABSENT;
            case Value.Int(long number) -> new Hull(false, number, number, null, false, false);
            case Value.Bytes _ -> new Hull(false, Long.MAX_VALUE, Long.MIN_VALUE, value, false, false);
        };
    }

    /** Returns the only value of a hull that is not variable. */
    Value getValue() {
        if (bytes != null) {
            return bytes;
        }
        return mayBeAbsent ? Value.ABSENT : Value.of(minimum);
    }

    Hull merge(Hull other) {
        return new Hull(
                mayBeAbsent || other.mayBeAbsent,
                Math.min(minimum, other.minimum),
                Math.max(maximum, other.maximum),
                bytes != null ? bytes : other.bytes,
                isVariable || !equals(other),
                isOpaque || other.isOpaque);
    }

    Hull add(long delta) {
        if (isOpaque || getLowest() > getHighest()) {
            return this;
        }
        long lowest = Arithmetic.addSaturating(getLowest(), delta);
        long highest = Arithmetic.addSaturating(getHighest(), delta);
        return new Hull(false, lowest, highest, bytes, lowest != highest || bytes != null, false);
    }

    /** The hull contains the value that the observation really saw, and an add really applied. */
    boolean canChangeObservation(OpKind kind, long argument) {
        if (!isVariable || !kind.isObservation()) {
            return false;
        }
        return isOpaque
                || switch (kind) {
                    case AT_LEAST_TRUE -> bytes != null || getLowest() < argument;
                    case AT_LEAST_FALSE -> getLowest() <= getHighest() && getHighest() >= argument;
                    case ADD ->
                        bytes != null
                                || Arithmetic.overflows(getLowest(), argument)
                                || Arithmetic.overflows(getHighest(), argument);
                    default -> true;
                };
    }

    private long getLowest() {
        return mayBeAbsent ? Math.min(minimum, 0) : minimum;
    }

    private long getHighest() {
        return mayBeAbsent ? Math.max(maximum, 0) : maximum;
    }
}
