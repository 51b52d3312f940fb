package dev.untaint.analysis.history;

import dev.untaint.model.record.StreamPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one {@link StreamPage.Base}. A page exceeds its {@code maxBytes} by at most one entry. */
public final class BasePageBuilder {
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> values = new ArrayList<>();
    private long remainingBytes;
    private byte @Nullable [] nextCursor;

    public BasePageBuilder(int maxBytes) {
        remainingBytes = Math.max(1, maxBytes);
    }

    /** Returns false if the page is full, and {@code key} therefore is the cursor of the next page. */
    public boolean add(byte[] key, byte[] value) {
        if (remainingBytes <= 0) {
            nextCursor = key;
            return false;
        }
        keys.add(key);
        values.add(value);
        remainingBytes -= key.length + value.length;
        return true;
    }

    public StreamPage.Base build(long basePosition) {
        return new StreamPage.Base(basePosition, keys, values, nextCursor);
    }
}
