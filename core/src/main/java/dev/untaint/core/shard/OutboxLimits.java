package dev.untaint.core.shard;

/** When an outbox of child requests or effects throttles ingress. Steps that were admitted may still add to it. */
final class OutboxLimits {
    /** For the entries that wait behind a full window. */
    private static final int MAX_BLOCKED_COUNT = 20_000;
    /** For all entries, which includes those with a long delay. */
    private static final long MAX_BYTES = 128 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 300;

    private OutboxLimits() {}

    static boolean isSaturated(int blockedCount, int entryCount, long payloadBytes) {
        return blockedCount > MAX_BLOCKED_COUNT || (long) entryCount * ENTRY_OVERHEAD_BYTES + payloadBytes > MAX_BYTES;
    }
}
