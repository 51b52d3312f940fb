package dev.untaint.core.message;

import it.unimi.dsi.fastutil.longs.LongCollection;

/** A set of request ids. If it {@code exceedsLimit}, it has none of them, and any request may belong to it. */
public record BoundedIds(long[] ids, boolean exceedsLimit) {
    public static final int MAX_COUNT = 16_384;
    public static final BoundedIds BEYOND_LIMIT = new BoundedIds(new long[0], true);

    public static BoundedIds create(LongCollection ids) {
        return ids.size() > MAX_COUNT ? BEYOND_LIMIT : new BoundedIds(ids.toLongArray(), false);
    }
}
