package dev.untaint.storage;

import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.Terms;

/**
 * The stored indexes: those of {@link Index}, with the same ordinals, and the store's own. Each maps a key to postings.
 * A posting is a record's offset times 2, plus 1 if the record is a write. The ordinals are part of the format.
 */
enum IndexType {
    REQUEST(false),
    FIELD(true),
    KEY_SCAN(true),
    KEY(true),
    PRINCIPAL(true),
    TRACE(true),
    REPAIR(false),
    /** By shard and range of positions: the writes, for fetches. */
    STREAM(true),
    /** By time tick: the record that raised the history's maximum time to that tick. */
    TIME(false),
    /** Has one key: the first record that is {@link #BOUNDARY_BYTES} after the last one, and possibly others. */
    BOUNDARY(false),
    /** Has one key: the query batches. */
    QUERY_BATCH(false);

    static final int HASH_BITS = Terms.HASH_BITS;
    static final int BOUNDARY_BYTES = 16 << 10;
    static final int STREAM_RANGE_MASK = 1023;
    static final long ONLY_TERM = 0;

    private static final IndexType[] VALUES = values();
    private static final int SHARD_SHIFT = 48;

    private final boolean hashed;

    IndexType(boolean hashed) {
        this.hashed = hashed;
    }

    static IndexType get(int ordinal) {
        return VALUES[ordinal];
    }

    static int getCount() {
        return VALUES.length;
    }

    static long getStreamTerm(int shardId, long position) {
        return (long) shardId << SHARD_SHIFT | position | STREAM_RANGE_MASK;
    }

    /** Returns whether keys are truncated hashes, which have a filter, or exact terms, which keep their order. */
    boolean isHashed() {
        return hashed;
    }

    /** Returns whether a run that has timelines answers from those, and leaves this index empty. */
    boolean isInTimelines() {
        return this == FIELD || this == KEY_SCAN;
    }

    long getKey(long term) {
        if (this == FIELD) {
            return term & ((1L << HASH_BITS) - 1);
        }
        return hashed ? Terms.shortenTerm(term) : term;
    }
}
