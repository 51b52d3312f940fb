package dev.untaint.storage;

import dev.untaint.rocksdb.NativeLibrary;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;

/** RocksDB's settings for a {@link BaseStore}, which is written all the time and rarely read, and then in key order. */
final class BaseStoreOptions {
    private static final int MAX_OPEN_FILES = 256;
    private static final long WRITE_BUFFER_BYTES = 16 << 20;
    private static final long BLOCK_BYTES = 32 << 10;
    private static final int MAX_SORTED_RUNS = 8;
    private static final int MAX_SIZE_AMPLIFICATION_PERCENT = 100;

    /** Each checkpoint copies RocksDB's manifest. */
    private static final long MAX_MANIFEST_BYTES = 1 << 20;

    private BaseStoreOptions() {}

    static Options create() {
        NativeLibrary.load();
        try (CompactionOptionsUniversal compaction = new CompactionOptionsUniversal();
                CompressionOptions compression = new CompressionOptions()) {
            return new Options()
                    .setCreateIfMissing(true)
                    .setMaxOpenFiles(MAX_OPEN_FILES)
                    .setWriteBufferSize(WRITE_BUFFER_BYTES)
                    .setAvoidFlushDuringShutdown(true)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setCompactionOptionsUniversal(
                            compaction.setMaxSizeAmplificationPercent(MAX_SIZE_AMPLIFICATION_PERCENT))
                    .setLevel0FileNumCompactionTrigger(MAX_SORTED_RUNS)
                    .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                    .setCompressionOptions(compression.setLevel(1))
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setBlockSize(BLOCK_BYTES)
                            .setNoBlockCache(true))
                    .setMaxManifestFileSize(MAX_MANIFEST_BYTES)
                    .setAllowFAllocate(false)
                    .setStatsDumpPeriodSec(0)
                    .setStatsPersistPeriodSec(0)
                    .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        }
    }
}
