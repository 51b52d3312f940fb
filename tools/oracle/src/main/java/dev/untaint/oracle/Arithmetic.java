package dev.untaint.oracle;

import org.jspecify.annotations.Nullable;

/** The integer operations of the model, in which an absent field counts as 0. */
public final class Arithmetic {
    private Arithmetic() {}

    public static boolean isAtLeast(Value value, long threshold) {
        return !(value instanceof Value.Bytes) && getNumber(value) >= threshold;
    }

    /** Returns null if {@code value} is a byte string or the sum overflows. */
    public static @Nullable Value computeSum(Value value, long delta) {
        long number = getNumber(value);
        return value instanceof Value.Bytes || overflows(number, delta) ? null : Value.of(number + delta);
    }

    static boolean overflows(long number, long delta) {
        return delta > 0 ? number > Long.MAX_VALUE - delta : number < Long.MIN_VALUE - delta;
    }

    static long addSaturating(long number, long delta) {
        if (overflows(number, delta)) {
            return delta > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        return number + delta;
    }

    private static long getNumber(Value value) {
        return value instanceof Value.Int(long number) ? number : 0;
    }
}
