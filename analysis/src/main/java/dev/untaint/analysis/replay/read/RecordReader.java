package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads whole records, by offset, by request and by order. One thread uses it at a time. */
public final class RecordReader {
    /** A fold reads a record once for each of its fields, so it keeps this much even if memory is scarce. */
    private static final long MAX_LARGE_BYTES = 8 << 20;

    private static final int MIN_LARGE_COUNT = 2;

    /** The last record of a key that is not after some order. Without one, the offset is -1 and the position 0. */
    public record Location(long offset, long position) {}

    private record Search(KeyName key, StepOrder order, long endOffset) {}

    public final HistoryReader reader;

    private final ReplayContext context;

    /** The least recently used first. */
    private final LinkedHashMap<Long, LoadedRecord> largeRecords = new LinkedHashMap<>(16, 0.75f, true);

    private final LongArrayList offsets = new LongArrayList();
    private final EngineMemory.@Nullable Account account;
    private long maxLargeBytes;
    private long largeBytes;
    private @Nullable Search lastSearch;
    private Location lastLocation = new Location(-1, 0);

    /** Creates a reader for the engine's thread. */
    public RecordReader(ReplayContext context) {
        this(context, null);
    }

    /** Creates the reader of a partition, whose {@code account} must include {@link #getCachedBytes}. */
    public RecordReader(ReplayContext context, EngineMemory.@Nullable Account account) {
        this.account = account;

        this.context = context;
        reader = context.history.createReader();
        reader.useExtentCache(context.extents);
    }

    /** Sets what {@link #trimCache} keeps. */
    public void setCacheBytes(long byteCount) {
        maxLargeBytes = Math.min(MAX_LARGE_BYTES, byteCount);
    }

    /** Returns null if the record has expired, is hidden, or is neither a step nor a compensation record. */
    public @Nullable LoadedRecord findRecord(long offset) {
        LoadedRecord record = context.cache.findRecord(offset);
        if (record == null && !largeRecords.isEmpty()) {
            record = largeRecords.get(offset);
        }
        return record != null ? record : loadRecord(offset);
    }

    /** Like the other overload, but also null if the record belongs to another key. */
    public @Nullable LoadedRecord findRecord(KeyName key, long offset) {
        LoadedRecord record = findRecord(offset);
        return record != null && record.key.equals(key.key()) && record.service.equals(key.service()) ? record : null;
    }

    /** Returns a record that has been found before. */
    public LoadedRecord getRecord(long offset) {
        LoadedRecord record = findRecord(offset);
        if (record == null) {
            throw ReplayRefusedException.createForExpiredRecord(context);
        }
        return record;
    }

    private @Nullable LoadedRecord loadRecord(long offset) {
        RecordView view = reader.read(offset);
        ShardInfo shard = view == null ? null : context.topology.findShard(reader.getShardId());
        if (view == null || shard == null || !(view.isStep() || view.isCompensated())) {
            return null;
        }
        if (view.getLength() > RecordCache.MAX_RECORD_BYTES) {
            reserveMemory(view.getLength());
        }
        var record = new LoadedRecord(offset, reader.getPosition(), shard, view.decode(), view.getLength());
        if (record.byteCount <= RecordCache.MAX_RECORD_BYTES) {
            context.cache.addRecord(record);
            return record;
        }
        reader.clearCache();
        largeRecords.put(offset, record);
        largeBytes += record.byteCount;
        long cacheBytes = context.memory.cacheBytes;
        boolean mayGrow = account != null && !context.memory.isScarce();
        trimLargeRecords(mayGrow ? 2 * cacheBytes : Math.min(MAX_LARGE_BYTES, cacheBytes), MIN_LARGE_COUNT);
        return record;
    }

    /** Frees what a reader may keep only while its partition runs. */
    public void trimCache() {
        trimLargeRecords(maxLargeBytes, 0);
        reserveMemory(0);
    }

    private void trimLargeRecords(long maxBytes, int minCount) {
        while (largeBytes > maxBytes && largeRecords.size() > minCount) {
            largeBytes -= largeRecords.pollFirstEntry().getValue().byteCount;
        }
    }

    public long getCachedBytes() {
        return largeBytes;
    }

    public void clearLargeRecords() {
        largeRecords.clear();
        largeBytes = 0;
    }

    /** Decodes no record, since a replay needs few of the calls of a request. */
    public RequestIndex getIndex(long requestId) {
        RequestIndex index = context.cache.findIndex(requestId, context.endOffset);
        if (index != null) {
            return index;
        }
        offsets.clear();
        reader.findOffsets(
                Index.REQUEST, Terms.ofRequest(requestId), false, 0, context.endOffset, Integer.MAX_VALUE, offsets);
        Map<String, LongArrayList> offsetsByPath = new LinkedHashMap<>();
        LongArrayList emitOffsets = new LongArrayList(0);
        long senderOffset = HistoryReader.NONE;
        for (int element = 0; element < offsets.size(); element++) {
            long offset = offsets.getLong(element);
            RecordView view = reader.read(offset);
            if (view == null || !view.isStep() || context.topology.findShard(reader.getShardId()) == null) {
                continue;
            } else if (view.getRequestId() == requestId) {
                String path = LoadedRecord.getCallPath(
                        view.getCallPath().toString(), view.getTimestamp(), reader.getShardId(), reader.getPosition());
                offsetsByPath.computeIfAbsent(path, _ -> new LongArrayList(1)).add(offset);
                if (hasEmit(view)) {
                    emitOffsets.add(offset);
                }
            } else {
                senderOffset = offset;
            }
            if (view.getLength() > RecordCache.MAX_RECORD_BYTES) {
                reader.clearCache();
            }
        }
        index = new RequestIndex(requestId, context.endOffset, offsetsByPath, emitOffsets, senderOffset);
        if (!offsets.isEmpty()) {
            context.cache.addIndex(index);
        }
        return index;
    }

    private static boolean hasEmit(RecordView step) {
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind() == OpCursor.Kind.EMIT) {
                return true;
            }
        }
        return false;
    }

    /** See {@link EngineMemory.Account#reserve}. */
    void reserveMemory(long extraBytes) {
        if (account != null) {
            account.reserve(extraBytes);
        }
    }

    public Location locate(KeyName key, StepOrder order) {
        var search = new Search(key, order, context.endOffset);
        if (!search.equals(lastSearch)) {
            lastLocation = searchLocation(key, order);
            lastSearch = search;
        }
        return lastLocation;
    }

    /** The orders of a key's records increase with their offsets, so this is a binary search. */
    private Location searchLocation(KeyName key, StepOrder order) {
        Location found = new Location(-1, 0);
        // The records before lowOffset are not after the order, and those from highOffset are.
        long lowOffset = 0;
        long highOffset = context.endOffset;
        boolean probesFirst = true;
        for (; lowOffset < highOffset; probesFirst = !probesFirst) {
            long probeOffset = probesFirst ? lowOffset : (lowOffset + highOffset) >>> 1;
            LoadedRecord record = findNext(key, Index.KEY, key.term(), probeOffset, highOffset);
            if (record == null || order.isBefore(record.order)) {
                highOffset = probeOffset;
            } else {
                found = new Location(record.offset, record.position);
                lowOffset = record.offset + 1;
            }
        }
        return found;
    }

    /** Returns the key's first record with {@code term} in a range of offsets, or null. */
    public @Nullable LoadedRecord findNext(KeyName key, Index index, long term, long fromOffset, long toOffset) {
        for (long offset = fromOffset; ; offset = offsets.getLong(0) + 1) {
            offsets.clear();
            reader.findOffsets(index, term, false, offset, toOffset, 1, offsets);
            LoadedRecord record = offsets.isEmpty() ? null : findRecord(key, offsets.getLong(0));
            if (record != null || offsets.isEmpty()) {
                return record;
            }
        }
    }
}
