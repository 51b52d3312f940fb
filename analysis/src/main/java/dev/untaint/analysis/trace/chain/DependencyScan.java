package dev.untaint.analysis.trace.chain;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Reads the records from a point in time on, and finds <b>dependencies</b>: a reader that must be a member if its
 * writer is, whichever other requests are. That holds if it gets the value of the writer's put, the field has had only
 * puts in the scan, and has not had that value before. Without the writer, it then gets one of the earlier values.
 *
 * <p>A collision of hashes only loses a dependency. Not thread-safe.
 */
final class DependencyScan {
    private static final int PAGE_RECORDS = 8_192;
    private static final int BYTES_PER_HASH = 24;
    private static final int BYTES_PER_WRITER = 48;

    /** The gets of a larger step are ignored, so that the search of its own writes stays short. */
    private static final int MAX_READER_OPS = 64;

    private final TraceContext context;
    private final HistoryReader reader;
    private final long fromMillis;
    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList stepFieldHashes = new LongArrayList();

    /** The hash of each field with each value that it has had. */
    private final LongOpenHashSet valueHashes = new LongOpenHashSet();

    /** The hashes of the fields whose later values depend on earlier ones, or are pinned. */
    private final LongOpenHashSet excludedFields = new LongOpenHashSet();

    /** The hash of a field with each of its versions that yields no dependency. */
    private final LongOpenHashSet excludedVersions = new LongOpenHashSet();

    /** By shard and position: the request of each step whose puts may yield one. */
    private final Long2LongOpenHashMap writerIds = new Long2LongOpenHashMap();

    private long nextOffset;

    /** No request from {@code fromMillis} on may have a step before {@code fromOffset}. */
    DependencyScan(TraceContext context, long fromMillis, long fromOffset) {
        this.context = context;
        this.fromMillis = fromMillis;
        reader = context.history.createReader();
        nextOffset = fromOffset;
    }

    long getNextOffset() {
        return nextOffset;
    }

    long getAllocatedBytes() {
        return ((long) valueHashes.size() + excludedFields.size() + excludedVersions.size()) * BYTES_PER_HASH
                + (long) writerIds.size() * BYTES_PER_WRITER;
    }

    /**
     * Scans the next records before {@code toOffset}, and stops once it has more than {@code maxBytes}. Adds the readers
     * to {@code dependencies}, with their {@linkplain MemberBatch#encodeWriter writers}. Returns the work done.
     */
    long scanPage(long toOffset, long maxBytes, Candidates dependencies) {
        offsets.clear();
        reader.findRecords(nextOffset, toOffset, PAGE_RECORDS + 1, offsets);
        int count = 0;
        while (count < Math.min(offsets.size(), PAGE_RECORDS) && getAllocatedBytes() <= maxBytes) {
            RecordView record = reader.read(offsets.getLong(count++));
            if (record != null && (record.isStep() || record.isCompensated())) {
                scanRecord(record, dependencies);
            }
        }
        reader.clearCache();
        nextOffset = count < offsets.size() ? offsets.getLong(count) : toOffset;
        return count + 1;
    }

    private void scanRecord(RecordView record, Candidates dependencies) {
        long serviceHash = context.getServiceHash(reader.getShardId());
        long keyTerm = Terms.ofKey(serviceHash, record.getKey());
        boolean isReader = record.isStep() && record.getOpCount() <= MAX_READER_OPS;
        stepFieldHashes.clear();
        for (OpCursor op = record.rewindOps(); op.next(); ) {
            if (!op.getKind().hasField()) {
                continue;
            }
            long fieldHash = op.getField().computeHash(keyTerm);
            if (!op.getKind().isRead()) {
                stepFieldHashes.add(fieldHash);
                addWrite(record, op, fieldHash, context.pinnedFields.isRemovableWrite(serviceHash, op));
            } else if (isReader
                    && op.getKind() == OpCursor.Kind.GET
                    && !op.isDerivedRead()
                    && !stepFieldHashes.contains(fieldHash)) {
                addGet(record.getRequestId(), fieldHash, op.getNumber(), dependencies);
            }
        }
    }

    private void addWrite(RecordView record, OpCursor op, long fieldHash, boolean isRemovable) {
        if (!record.isStep() || !isRemovable || op.getKind() != OpCursor.Kind.PUT) {
            excludedFields.add(fieldHash);
        }
        if (!excludedFields.contains(fieldHash)
                && op.decode() instanceof Op.Put put
                && addValues(fieldHash, put)
                && Ids.getTimeMillis(record.getRequestId()) >= fromMillis
                && !Ids.isDerived(record.getRequestId())) {
            writerIds.put(encodeVersion(reader.getPosition()), record.getRequestId());
        } else {
            excludedVersions.add(combineHashes(fieldHash, reader.getPosition()));
        }
    }

    /** Returns whether the value after {@code put} is new. */
    private boolean addValues(long fieldHash, Op.Put put) {
        valueHashes.add(hashValue(fieldHash, put.before()));
        return valueHashes.add(hashValue(fieldHash, put.after()));
    }

    private void addGet(long requestId, long fieldHash, long version, Candidates dependencies) {
        long writerId = writerIds.getOrDefault(encodeVersion(version), Ids.NONE);
        // A marked request is already a member, and must not get another cause elsewhere.
        if (writerId != Ids.NONE
                && writerId != requestId
                && !excludedVersions.contains(combineHashes(fieldHash, version))
                && !context.members.contains(requestId)) {
            dependencies.add(requestId, MemberBatch.encodeWriter(writerId));
        }
    }

    private long encodeVersion(long position) {
        return position * NodeIds.MAX_SHARDS + reader.getShardId();
    }

    private static long hashValue(long fieldHash, Value value) {
        return switch (value) {
            case Value.Absent _ -> fieldHash;
            case Value.Int(long number) -> combineHashes(fieldHash, number);
            case Value.Bytes(byte[] bytes) -> ByteSlice.computeHash(fieldHash, bytes);
        };
    }

    private static long combineHashes(long fieldHash, long number) {
        return HashCommon.murmurHash3(fieldHash + 1) ^ HashCommon.murmurHash3(number);
    }
}
