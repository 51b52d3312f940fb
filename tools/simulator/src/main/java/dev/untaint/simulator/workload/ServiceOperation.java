package dev.untaint.simulator.workload;

import dev.untaint.model.record.Value;

/** The service-defined operations. Both are total: a value that is not an integer counts as 0. */
public enum ServiceOperation {
    /** Often leaves the value unchanged. */
    KEEP_MAXIMUM,
    /** Depends on every earlier operation and on their order. */
    MIX;

    private static final long MIX_MULTIPLIER = 31;
    private static final long MIX_MODULUS = 1_009;

    public long apply(long current, long argument) {
        return this == KEEP_MAXIMUM
                ? Math.max(current, argument)
                : Math.floorMod(current * MIX_MULTIPLIER + argument, MIX_MODULUS);
    }

    public Value apply(Value current, Value argument) {
        return new Value.Int(apply(toNumber(current), toNumber(argument)));
    }

    private static long toNumber(Value value) {
        return value instanceof Value.Int(long number) ? number : 0;
    }
}
