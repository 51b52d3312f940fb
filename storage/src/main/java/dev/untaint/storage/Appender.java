package dev.untaint.storage;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.RecordView;
import dev.untaint.protocol.environment.CorruptHistoryException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Adds frames and postings to the last memtable, and starts a new one when that is full. Owner thread only. */
final class Appender {
    /** An idle history, or one that is checkpointed often, keeps small memtables. */
    private static final int MIN_MEM_TABLE_BYTES = 128 << 10;

    private static final int MAX_INTERNAL_POSTINGS = 3;

    private final Catalog catalog;
    private final Sealer sealer;
    private final @Nullable RecordIndexer indexer;
    private final int maxMemTableBytes;
    private final RecordView record = new RecordView();
    private final ByteWriter header = new ByteWriter(2 * FrameSource.MAX_HEADER_BYTES);
    private MemTable table;
    private long maxTick;
    private long nextBoundaryOffset;
    private long rangeEndOffset;

    /** Without an {@code indexer}, only the store's own indexes are written. */
    Appender(Catalog catalog, Sealer sealer, @Nullable RecordIndexer indexer, int maxMemTableBytes, long maxTick) {
        this.catalog = catalog;
        this.sealer = sealer;
        this.indexer = indexer;
        this.maxMemTableBytes = maxMemTableBytes;
        this.table = catalog.getVersion().getMemTables().getLast();
        this.maxTick = maxTick;
        updateRangeEnd();
        nextBoundaryOffset = findNextBoundaryOffset(table.getStartOffset());
    }

    /** Continues the boundaries of a restored history, so that they are the same on all replicas. */
    private long findNextBoundaryOffset(long endOffset) {
        LongArrayList boundaries = new LongArrayList();
        Lookup lookup = new Lookup();
        lookup.type = IndexType.BOUNDARY;
        lookup.term = IndexType.ONLY_TERM;
        lookup.key = lookup.type.getKey(lookup.term);
        lookup.fromOffset = Math.max(0, endOffset - IndexType.BOUNDARY_BYTES);
        lookup.toOffset = endOffset;
        lookup.setResult(boundaries, Integer.MAX_VALUE, false, null);
        try {
            catalog.getVersion().findPostings(lookup);
        } catch (CorruptHistoryException _) {
            return 0; // An additional boundary only makes one run differ. The scrubber reports the file.
        }
        return boundaries.isEmpty() ? 0 : getNextBoundaryOffset(boundaries.topLong());
    }

    /** The first record of each small range is a boundary, whichever ones a replica has had before. */
    private long getNextBoundaryOffset(long boundaryOffset) {
        return Math.min(
                boundaryOffset + IndexType.BOUNDARY_BYTES,
                AlignedMergePolicy.create(maxMemTableBytes).getRangeEndOffset(boundaryOffset));
    }

    static long getTick(long timeMillis) {
        return timeMillis / History.TIME_RESOLUTION_MILLIS;
    }

    long getMaxTick() {
        return maxTick;
    }

    void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        long position = firstPosition;
        for (ByteReader reader = new ByteReader(records); reader.hasRemaining(); position++) {
            int length = reader.skipBytes();
            int start = reader.getPosition() - length;
            record.wrap(records, start, length);
            header.clear();
            header.writeUnsigned(length);
            header.writeUnsigned(shardId);
            header.writeUnsigned(position);
            addPostings(shardId, position, header.size() + length, timeMillis);
            table.addFrame(header, records, start, length);
        }
        if (position > firstPosition) {
            catalog.publishAppend(shardId, position - 1, table.getEndOffset());
        }
    }

    void registerStream(int streamId, String service) {
        if (indexer != null) {
            indexer.registerStream(streamId, service);
        }
    }

    /** Hands all records so far to the sealer. */
    void freezeMemTable() {
        if (table.getEndOffset() > table.getStartOffset()) {
            startMemTable(0);
        }
    }

    private void addPostings(int shardId, long position, int frameBytes, long timeMillis) {
        boolean write = !record.isQueryBatch();
        long tick = getTick(timeMillis);
        if (indexer == null) {
            reserveCapacity(frameBytes, MAX_INTERNAL_POSTINGS);
        } else {
            indexer.listTerms(shardId, record);
            write = indexer.isWrite();
            tick = Math.max(tick, getTick(indexer.getMaxIdTimeMillis()));
            reserveCapacity(frameBytes, MAX_INTERNAL_POSTINGS + indexer.getTermCount());
            for (int index = 0; index < indexer.getTermCount(); index++) {
                table.addPosting(IndexType.get(indexer.getIndexOrdinal(index)), indexer.getTerm(index), write);
            }
        }
        if (write) {
            table.addPosting(IndexType.STREAM, IndexType.getStreamTerm(shardId, position), true);
        } else if (record.isQueryBatch()) {
            table.addPosting(IndexType.QUERY_BATCH, IndexType.ONLY_TERM, false);
        }
        if (tick > maxTick) {
            maxTick = tick;
            table.addPosting(IndexType.TIME, tick, write);
        }
        if (table.getEndOffset() >= nextBoundaryOffset) {
            nextBoundaryOffset = getNextBoundaryOffset(table.getEndOffset());
            table.addPosting(IndexType.BOUNDARY, IndexType.ONLY_TERM, write);
        }
    }

    private void reserveCapacity(int frameBytes, int postingCount) {
        if (!table.canAdd(frameBytes, postingCount) || table.getEndOffset() >= rangeEndOffset) {
            sealer.limitBacklog();
            startMemTable(MemTable.getRequiredCapacity(frameBytes, postingCount));
        }
    }

    private void startMemTable(int requiredBytes) {
        long preferredBytes = Math.max(MIN_MEM_TABLE_BYTES, 4L * table.getUsedCapacityBytes());
        table = new MemTable(table.getEndOffset(), (int)
                Math.max(requiredBytes, Math.min(preferredBytes, HistoryOptions.limitToHeap(maxMemTableBytes))));
        updateRangeEnd();
        catalog.addMemTable(table);
        sealer.wakeUp();
    }

    private void updateRangeEnd() {
        rangeEndOffset = AlignedMergePolicy.create(maxMemTableBytes).getRangeEndOffset(table.getStartOffset());
    }
}
