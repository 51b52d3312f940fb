package dev.untaint.runtime.store;

import dev.untaint.rocksdb.NativeLibrary;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WriteOptions;

/** RocksDB's settings for a process that shares its machine with many others: up to 70 MiB and two threads. */
final class DatabaseOptions implements AutoCloseable {
    private static final long BLOCK_CACHE_BYTES = 32 << 20;
    private static final double INDEX_AND_FILTER_SHARE = 0.5;
    private static final long MEMTABLE_BYTES = 16 << 20;
    private static final long INFO_LOG_BYTES = 1 << 20;
    private static final int BLOOM_BITS_PER_KEY = 10;

    static {
        NativeLibrary.load();
    }

    private final LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES, 0, false, INDEX_AND_FILTER_SHARE);
    private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);

    /** The log is the write-ahead log. One column family flushes in order, so a crash loses a suffix of the writes. */
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(
                    // Indexes and filters are partitioned and cached, so that memory does not grow with the store.
                    new BlockBasedTableConfig()
                            .setBlockCache(cache)
                            .setFilterPolicy(filter)
                            .setIndexType(IndexType.kTwoLevelIndexSearch)
                            .setPartitionFilters(true)
                            .setCacheIndexAndFilterBlocks(true)
                            .setCacheIndexAndFilterBlocksWithHighPriority(true)
                            .setPinTopLevelIndexAndFilter(true))
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBackgroundJobs(2)
            .setMaxFileOpeningThreads(1)
            .setAllowFAllocate(false)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(INFO_LOG_BYTES)
            .setKeepLogFileNum(2);

    Options getOptions() {
        return options;
    }

    WriteOptions getWriteOptions() {
        return writeOptions;
    }

    @Override
    public void close() {
        options.close();
        writeOptions.close();
        filter.close();
        cache.close();
    }
}
