package dev.untaint.core.repair;

import dev.untaint.core.record.Value;
import java.util.List;

/**
 * A field before the first write of a closure's member, if its {@code recorded} value has writes of earlier closures.
 *
 * @param skippedEpoch the epoch of the last of those closures
 */
public record FieldBase(long serviceHash, String key, String field, Value recorded, Value clean, int skippedEpoch) {
    private static final int OVERHEAD_BYTES = 64;

    /** Creates a base of a replayed closure. No fold of the tracer starts within such a closure's range. */
    public FieldBase(long serviceHash, String key, String field, Value recorded, Value clean) {
        this(serviceHash, key, field, recorded, clean, 0);
    }

    public static long sumBytes(List<FieldBase> bases) {
        long byteCount = 0;
        for (FieldBase base : bases) {
            byteCount += base.getMaxBytes();
        }
        return byteCount;
    }

    /** Returns an upper bound of the encoded size. */
    public long getMaxBytes() {
        return OVERHEAD_BYTES
                + 3L * (key.length() + field.length())
                + FeedItem.Compensation.getContentBytes(recorded)
                + FeedItem.Compensation.getContentBytes(clean);
    }
}
