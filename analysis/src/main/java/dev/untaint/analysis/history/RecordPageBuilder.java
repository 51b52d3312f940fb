package dev.untaint.analysis.history;

import dev.untaint.model.record.StreamPage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Collects one {@link StreamPage.Records}. A page exceeds its {@code maxBytes} by at most one record. */
public final class RecordPageBuilder {
    private final LongArrayList positions = new LongArrayList();
    private final List<byte[]> records = new ArrayList<>();
    private long remainingBytes;

    public RecordPageBuilder(int maxBytes) {
        remainingBytes = Math.max(1, maxBytes);
    }

    public boolean isFull() {
        return remainingBytes <= 0;
    }

    public void add(long position, byte[] record) {
        positions.add(position);
        records.add(record);
        remainingBytes -= record.length;
    }

    /** Unless the page is full, every write up to {@code endPosition} must have been added. */
    public StreamPage.Records build(long endPosition) {
        long lastPosition = isFull() ? positions.getLong(positions.size() - 1) : endPosition;
        return new StreamPage.Records(positions.toLongArray(), records, lastPosition);
    }
}
