package dev.untaint.model.record;

import dev.untaint.model.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of what a shard needs to rebuild its store. */
public sealed interface StreamPage {
    /** Every record up to {@code lastPosition} that changes the store, each a byte string of the record codec. */
    @Tag(0)
    record Records(long[] positions, List<byte[]> records, long lastPosition) implements StreamPage {}

    /**
     * Entries of the store as it was at {@code basePosition}, in key order. If pages differ in their basePosition,
     * the store is right once it has replayed the records from the lowest to the highest, since no record reads it.
     *
     * @param nextCursor absent on the last page
     */
    @Tag(1)
    record Base(long basePosition, List<byte[]> keys, List<byte[]> values, byte @Nullable [] nextCursor)
            implements StreamPage {}
}
