package dev.untaint.history;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.HistoryWriter;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.RecordIndexer;
import dev.untaint.core.history.RecordPageBuilder;
import dev.untaint.core.history.StreamPage;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An experiment: the history on RocksDB, with one entry per record and one per posting. It has no write-ahead log, LZ4
 * blocks, prefix Bloom filters and a 4 GiB block cache. Expiry hides records, but does not delete them.
 */
final class RocksHistory implements HistoryWriter, AutoCloseable {
    private static final int PREFIX_BYTES = 9;

    private final RocksDB database;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final WriteOptions writeOptions;
    private final WriteBatch batch;
    private final RecordIndexer indexer;
    private final RecordView view = new RecordView();
    private final NavigableMap<Long, Long> offsetsByTick = new java.util.concurrent.ConcurrentSkipListMap<>();
    private final Map<Integer, Long> endPositions = new ConcurrentHashMap<>();
    private volatile long startOffset;
    private volatile long endOffset;
    private long maxTick = -1;

    RocksHistory(Path directory, Supplier<Topology> topology) throws RocksDBException {
        RocksDB.loadLibrary();
        LRUCache cache = new LRUCache(4L << 30);
        ColumnFamilyOptions records = new ColumnFamilyOptions()
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(cache));
        ColumnFamilyOptions postings = new ColumnFamilyOptions()
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .useFixedLengthPrefixExtractor(PREFIX_BYTES)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(new BloomFilter(10))
                        .setWholeKeyFiltering(false));
        database = RocksDB.open(
                new DBOptions()
                        .setCreateIfMissing(true)
                        .setCreateMissingColumnFamilies(true)
                        .setMaxBackgroundJobs(4),
                directory.toString(),
                List.of(
                        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, records),
                        new ColumnFamilyDescriptor(new byte[] {'p'}, postings)),
                families);
        writeOptions = new WriteOptions().setDisableWAL(true);
        batch = new WriteBatch();
        indexer = new RecordIndexer(topology);
    }

    private static byte[] createRecordKey(long offset) {
        return ByteBuffer.allocate(Long.BYTES).putLong(offset).array();
    }

    private static byte[] createPostingKey(int type, long term, long posting) {
        return ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES)
                .put((byte) type)
                .putLong(term)
                .putLong(posting)
                .array();
    }

    void flush() throws RocksDBException {
        database.flush(new FlushOptions().setWaitForFlush(true), families);
    }

    long getDiskBytes() throws RocksDBException {
        return database.getAggregatedLongProperty("rocksdb.live-sst-files-size");
    }

    @Override
    public void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        try {
            long offset = endOffset;
            long position = firstPosition;
            batch.clear();
            for (ByteReader reader = new ByteReader(records); reader.hasRemaining(); offset++, position++) {
                int length = reader.skipBytes();
                indexer.listTerms(shardId, view.wrap(records, reader.getPosition() - length, length));
                ByteWriter value = new ByteWriter(length + FrameSource.MAX_HEADER_BYTES);
                value.writeUnsigned(shardId);
                value.writeUnsigned(position);
                value.writeRaw(records, reader.getPosition() - length, length);
                batch.put(createRecordKey(offset), value.toByteArray());
                long posting = offset << 1 | (indexer.isWrite() ? 1 : 0);
                for (int index = 0; index < indexer.getTermCount(); index++) {
                    addPosting(createPostingKey(indexer.getIndexOrdinal(index), indexer.getTerm(index), posting));
                }
                if (indexer.isWrite()) {
                    addPosting(createPostingKey(
                            IndexType.STREAM.ordinal(), IndexType.getStreamTerm(shardId, position), posting));
                }
                long tick = Appender.getTick(Math.max(timeMillis, indexer.getMaxIdTimeMillis()));
                if (tick > maxTick) {
                    maxTick = tick;
                    offsetsByTick.put(tick, offset);
                }
            }
            database.write(writeOptions, batch);
            endOffset = offset;
            endPositions.put(shardId, position - 1);
        } catch (RocksDBException error) {
            throw new IllegalStateException(error);
        }
    }

    private void addPosting(byte[] key) throws RocksDBException {
        batch.put(families.get(1), key, new byte[0]);
    }

    @Override
    public void expire(long offset) {
        startOffset = Math.clamp(offset, startOffset, endOffset);
    }

    @Override
    public long getStartOffset() {
        return startOffset;
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public long findFirstOffset(long timeMillis) {
        Map.Entry<Long, Long> entry = offsetsByTick.ceilingEntry(Appender.getTick(timeMillis));
        long offset = entry == null ? endOffset : entry.getValue();
        return offset < startOffset ? 0 : offset;
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        scanRecords(fromOffset, toOffset, false, visitor);
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        scanRecords(fromOffset, toOffset, true, visitor);
    }

    private void scanRecords(long fromOffset, long toOffset, boolean batches, Predicate<StoredRecord> visitor) {
        Reader reader = new Reader();
        for (long offset = Math.max(fromOffset, startOffset); offset < Math.min(toOffset, endOffset); offset++) {
            StoredRecord stored = reader.readRecord(offset);
            if (stored.record() instanceof StreamRecord.QueryBatch == batches && !visitor.test(stored)) {
                return;
            }
        }
    }

    @Override
    public HistoryReader createReader() {
        return new Reader();
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        long endPosition = endPositions.getOrDefault(shardId, 0L);
        RecordPageBuilder page = new RecordPageBuilder(maxBytes);
        Reader reader = new Reader();
        for (long next = afterPosition + 1;
                next <= endPosition && !page.isFull();
                next = (next | IndexType.STREAM_RANGE_MASK) + 1) {
            LongArrayList offsets = new LongArrayList();
            long term = IndexType.getStreamTerm(shardId, next);
            reader.findPostings(IndexType.STREAM.ordinal(), term, true, 0, endOffset, Integer.MAX_VALUE, offsets);
            for (int index = 0; index < offsets.size() && !page.isFull(); index++) {
                StoredRecord stored = reader.readRecord(offsets.getLong(index));
                if (stored.position() > afterPosition && stored.position() <= endPosition) {
                    page.add(stored.position(), StreamRecord.CODEC.encode(stored.record()));
                }
            }
        }
        return page.build(endPosition);
    }

    @Override
    public void close() {
        database.close();
    }

    /** Keeps one iterator, which is the fastest way to use RocksDB, and leaves it to the process's exit. */
    private final class Reader implements HistoryReader {
        private final RocksIterator iterator =
                database.newIterator(families.get(1), new ReadOptions().setPrefixSameAsStart(true));
        private final RecordView record = new RecordView();
        private int shardId;
        private long position;

        @Override
        public void findOffsets(
                Index index,
                long term,
                boolean writesOnly,
                long fromOffset,
                long toOffset,
                int maxCount,
                LongArrayList offsets) {
            findPostings(
                    index.ordinal(), term, writesOnly, Math.max(fromOffset, startOffset), toOffset, maxCount, offsets);
        }

        void findPostings(
                int type,
                long term,
                boolean writesOnly,
                long fromOffset,
                long toOffset,
                int maxCount,
                LongArrayList offsets) {
            long maxSize = (long) offsets.size() + maxCount;
            for (iterator.seek(createPostingKey(type, term, fromOffset << 1)); iterator.isValid(); iterator.next()) {
                long posting = ByteBuffer.wrap(iterator.key()).getLong(PREFIX_BYTES);
                if (posting >>> 1 >= toOffset || offsets.size() >= maxSize) {
                    return;
                }
                if (!writesOnly || (posting & 1) != 0) {
                    offsets.add(posting >>> 1);
                }
            }
        }

        @Override
        public RecordView read(long offset) {
            try {
                byte[] value = database.get(createRecordKey(offset));
                ByteReader header = new ByteReader(value);
                shardId = (int) header.readUnsigned();
                position = header.readUnsigned();
                return record.wrap(value, header.getPosition(), value.length - header.getPosition());
            } catch (RocksDBException error) {
                throw new IllegalStateException(error);
            }
        }

        @Override
        public int getShardId() {
            return shardId;
        }

        @Override
        public long getPosition() {
            return position;
        }
    }
}
