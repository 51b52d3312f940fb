package dev.untaint.analysis.history;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value that a field had at any point of the retained history. It is the recorded value, with the writes that
 * later repairs have undone. One thread uses it at a time.
 */
public final class FieldVersions {
    /** The result of a step's or a compensation record's last write of the field. */
    public record FieldVersion(long offset, int shardId, long position, Value value) {}

    private static final int PAGE_SIZE = 256;

    private final HistoryReader reader;
    private final IntPredicate isServiceShard;
    private final byte[] key;
    private final byte[] field;
    private final long term;

    public FieldVersions(HistoryReader reader, Topology topology, String service, String key, String field) {
        this.reader = reader;
        this.isServiceShard = shardId -> topology.getShard(shardId).service().equals(service);
        this.key = key.getBytes(StandardCharsets.UTF_8);
        this.field = field.getBytes(StandardCharsets.UTF_8);
        this.term = Terms.ofField(service, key, field);
    }

    /** Returns null if no retained record before {@code toOffset} writes the field. */
    public @Nullable FieldVersion findVersionBefore(long toOffset) {
        for (long offset = toOffset; (offset = reader.findLastWrite(term, field, 0, offset)) != HistoryReader.NONE; ) {
            RecordView event = reader.readEvent(term, offset);
            if (event != null && event.getKey().contentEquals(key) && isServiceShard.test(reader.getShardId())) {
                Op.Write write = findLastWrite(event, field);
                if (write != null) {
                    return new FieldVersion(offset, reader.getShardId(), reader.getPosition(), write.after());
                }
            }
        }
        return null;
    }

    /**
     * Returns the last retained version that is not after a point in the order of {@link Timestamps}, or null. The
     * timestamps of a key increase with the offsets, so a binary search reads a logarithmic number of records.
     */
    public @Nullable FieldVersion findVersionAt(int epoch, long timestamp) {
        FieldVersion found = null;
        // The versions before lowOffset are not after the point, and those from highOffset are.
        long lowOffset = 0;
        long highOffset = Long.MAX_VALUE;
        for (long probeOffset = highOffset; lowOffset < highOffset; probeOffset = (lowOffset + highOffset + 1) >>> 1) {
            FieldVersion version = findVersionBefore(probeOffset);
            if (version != null && version.offset >= lowOffset && isAfter(version, epoch, timestamp)) {
                highOffset = version.offset;
            } else {
                found = version;
                lowOffset = probeOffset;
            }
        }
        return found;
    }

    /** Only the record has the timestamp. A compensation has none, so it precedes all steps of its epoch. */
    private boolean isAfter(FieldVersion version, int epoch, long timestamp) {
        RecordView record = reader.read(version.offset);
        return record != null && Timestamps.compare(record.getEpoch(), record.getTimestamp(), epoch, timestamp) > 0;
    }

    /** Implements {@link HistoryReader#findLastWrite} for a part of a history that has no timelines. */
    static long searchIndex(HistoryReader reader, long term, byte[] field, long fromOffset, long toOffset) {
        return findLastOffset(reader, term, fromOffset, toOffset, offset -> {
            RecordView record = reader.read(offset);
            return record != null && findLastWrite(record, field) != null;
        });
    }

    /** Returns the last offset in a range of a write record with {@code term} that passes {@code filter}, or NONE. */
    public static long findLastOffset(
            HistoryReader reader, long term, long fromOffset, long toOffset, LongPredicate filter) {
        LongArrayList offsets = new LongArrayList();
        reader.findOffsets(Index.FIELD, term, true, fromOffset, toOffset, PAGE_SIZE + 1, offsets);
        if (offsets.size() > PAGE_SIZE) {
            // The recursion halves the range, so it is at most 63 deep.
            long middleOffset = (offsets.getLong(0) + toOffset) >>> 1;
            long offset = findLastOffset(reader, term, middleOffset, toOffset, filter);
            return offset != HistoryReader.NONE
                    ? offset
                    : findLastOffset(reader, term, fromOffset, middleOffset, filter);
        }
        while (!offsets.isEmpty()) {
            long offset = offsets.popLong();
            if (filter.test(offset)) {
                return offset;
            }
        }
        return HistoryReader.NONE;
    }

    private static Op.@Nullable Write findLastWrite(RecordView record, byte[] field) {
        Op.Write write = null;
        for (OpCursor op = record.rewindOps(); op.next(); ) {
            if (op.getKind().hasField()
                    && !op.getKind().isRead()
                    && op.getField().contentEquals(field)) {
                write = (Op.Write) op.decode();
            }
        }
        return write;
    }
}
