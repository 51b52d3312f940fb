package dev.untaint.shard.outbox;

/**
 * Measures by how many entries the commands have outrun a working consumer of child requests or effects. Only that
 * throttles ingress. Entries that are delayed or held, or whose consumer makes no progress, wait in the store.
 */
final class BacklogMeter {
    static final long SATURATED_COUNT = 20_000;

    private static final long STALL_MILLIS = 1_000;

    private long excessCount;
    private long stallMillis = Long.MIN_VALUE;
    private boolean consumed;

    void onProduced(long delayMillis) {
        excessCount += delayMillis == 0 ? 1 : 0;
    }

    void onDeferred() {
        excessCount = Math.max(0, excessCount - 1);
    }

    void onConsumed() {
        onDeferred();
        consumed = true;
    }

    /** Returns the entries produced less those consumed, since the consumer was last idle or stalled. */
    long updateExcessCount(long nowMillis, boolean hasDueEntries) {
        if (consumed) {
            consumed = false;
            stallMillis = nowMillis + STALL_MILLIS;
        }
        if (!hasDueEntries || nowMillis >= stallMillis) {
            excessCount = 0;
        }
        return excessCount;
    }
}
