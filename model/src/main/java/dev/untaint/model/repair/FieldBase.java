package dev.untaint.model.repair;

import dev.untaint.model.record.Value;
import java.util.List;

/** A field before the first write of a closure's member, if earlier closures had changed its {@code recorded} value. */
public record FieldBase(long serviceHash, String key, String field, Value recorded, Value clean) {
    private static final int OVERHEAD_BYTES = 64;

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
