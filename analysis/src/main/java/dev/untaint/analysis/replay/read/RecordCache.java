package dev.untaint.analysis.replay.read;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The records and the request indexes that were read last, direct-mapped. The calls of a request are in different
 * partitions, and need them at about the same time. No result depends on its content. Thread-safe.
 */
final class RecordCache {
    static final int MAX_RECORD_BYTES = 8 << 10;

    private static final int MAX_SLOT_COUNT = 1 << 14;

    /** A record is mostly needed again at once, or never. One that stays longer is only copied by the collector. */
    private static final int MAX_RECORD_COUNT = 1 << 11;

    /** The usual size of a record, with its share of an index. */
    private static final int SLOT_BYTES = 2 << 10;

    private final AtomicReferenceArray<@Nullable LoadedRecord> records;
    private final AtomicReferenceArray<@Nullable RequestIndex> indexes;
    private final LongAdder byteCount = new LongAdder();

    RecordCache(long capacityBytes) {
        int slotCount = Integer.highestOneBit(Math.clamp(capacityBytes / SLOT_BYTES, 4, MAX_SLOT_COUNT));
        records = new AtomicReferenceArray<>(Math.min(slotCount, MAX_RECORD_COUNT));
        indexes = new AtomicReferenceArray<>(slotCount / 2);
    }

    @Nullable LoadedRecord findRecord(long offset) {
        LoadedRecord record = records.get(getSlot(offset, records));
        return record != null && record.offset == offset ? record : null;
    }

    void addRecord(LoadedRecord record) {
        LoadedRecord previous = records.getAndSet(getSlot(record.offset, records), record);
        byteCount.add(record.byteCount - (previous == null ? 0 : previous.byteCount));
    }

    @Nullable RequestIndex findIndex(long requestId, long endOffset) {
        RequestIndex index = indexes.get(getSlot(requestId, indexes));
        return index != null && index.requestId() == requestId && index.endOffset() == endOffset ? index : null;
    }

    void addIndex(RequestIndex index) {
        indexes.lazySet(getSlot(index.requestId(), indexes), index);
    }

    private static int getSlot(long id, AtomicReferenceArray<?> slots) {
        return (int) HashCommon.murmurHash3(id) & (slots.length() - 1);
    }

    long getAllocatedBytes() {
        return byteCount.sum();
    }
}
