package dev.untaint.storage;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.CorruptHistoryException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The history of a log node. Appends go to a memtable, which background threads seal into immutable, memory-mapped
 * files, and then merge, expire and scrub. An offset is the number of frame bytes before a record.
 *
 * <p>The owner thread appends, expires, captures checkpoints and closes. Any thread may read, without a lock. Only
 * checkpoints survive a crash: the Raft log replays the rest into a new working directory.
 *
 * <p>Unsealed records take at most about 180 MiB of heap. {@link #getError} reports a backlog of half of that. At the
 * limit, {@link #append} writes to the disk itself, and throws {@link UncheckedIOException} if that fails, after which
 * the history must be closed.
 */
public final class SegmentHistory implements HistoryWriter, AutoCloseable {
    /** Larger merges run on another thread, so that new runs do not accumulate behind them. */
    private static final long SMALL_MERGE_BYTES = 256 << 20;

    private static final long SETTLE_POLL_MILLIS = 5;

    private final Catalog catalog;
    private final BaseStore base;
    private final Snapshotter snapshotter;
    private final Sealer sealer;
    private final Appender appender;
    private final Fetcher fetcher;
    private final Merger merger;
    private final RunRebuilder rebuilder;
    private final List<Worker> workers;
    private boolean closed;

    private SegmentHistory(
            Catalog catalog,
            FileDirectory directory,
            BaseStore base,
            BaseStore snapshots,
            @Nullable RecordIndexer indexer,
            HistoryOptions options,
            long maxTick,
            Consumer<Throwable> failureListener) {
        this.catalog = catalog;
        this.base = base;
        this.sealer = new Sealer(catalog, directory, indexer, options.maxMemTableBytes(), failureListener);
        this.appender = new Appender(catalog, sealer, indexer, options.maxMemTableBytes(), maxTick);
        this.snapshotter = new Snapshotter(catalog, snapshots, options.maxMemTableBytes() / 2);
        Expirer expirer = new Expirer(catalog, base, snapshots, options.foldPause());
        this.rebuilder = new RunRebuilder(catalog, directory, indexer, options.maxMemTableBytes());
        this.merger = new Merger(catalog, directory, rebuilder, options.maxMemTableBytes());
        RunUpgrader upgrader = new RunUpgrader(catalog, directory, rebuilder);
        Scrubber scrubber = new Scrubber(catalog, List.of(base, snapshots));
        this.fetcher = new Fetcher(catalog, base, snapshotter, expirer);
        this.workers = List.of(
                new Worker("history-snapshotter", snapshotter::foldDueRecords, failureListener),
                new Worker("history-merger", () -> merger.mergeFiles(SMALL_MERGE_BYTES), failureListener),
                new Worker(
                        "history-large-merger",
                        () -> merger.mergeFiles(Long.MAX_VALUE) || upgrader.upgradeNextRun(),
                        failureListener),
                new Worker(
                        "history-maintenance",
                        () -> {
                            boolean ready = expirer.expireFiles();
                            scrubber.scrubSlice();
                            return ready;
                        },
                        failureListener));
    }

    /**
     * Opens a history, without reading more than the headers of its files.
     *
     * @param workingDirectory has no files of another history; is created if it is absent
     * @param checkpointDirectory on the same file system, or null for an empty history; may be deleted afterwards
     * @param indexesEnabled false is the benchmark's baseline, in which {@link #find} finds nothing
     * @param failureListener is called once, on any thread, when the open history must be replaced: from a peer after a
     *     {@link CorruptHistoryException}, and else from its last checkpoint
     * @throws IOException with a {@link CorruptHistoryException} as its cause if the checkpoint is corrupt
     */
    public static SegmentHistory open(
            Path workingDirectory,
            @Nullable Path checkpointDirectory,
            Supplier<Topology> topology,
            boolean indexesEnabled,
            Consumer<Throwable> failureListener)
            throws IOException {
        return open(
                workingDirectory, checkpointDirectory, topology, indexesEnabled, FileRepairer.NONE, failureListener);
    }

    /** The same, with a {@code repairer} that gets each corrupt block before it counts as a failure. */
    public static SegmentHistory open(
            Path workingDirectory,
            @Nullable Path checkpointDirectory,
            Supplier<Topology> topology,
            boolean indexesEnabled,
            FileRepairer repairer,
            Consumer<Throwable> failureListener)
            throws IOException {
        HistoryOptions options = HistoryOptions.createDefault(indexesEnabled);
        return open(workingDirectory, checkpointDirectory, topology, options, repairer, failureListener);
    }

    static SegmentHistory open(
            Path workingDirectory,
            @Nullable Path checkpointDirectory,
            Supplier<Topology> topology,
            HistoryOptions options,
            FileRepairer repairer,
            Consumer<Throwable> failureListener)
            throws IOException {
        AtomicBoolean listening = new AtomicBoolean();
        Consumer<Throwable> listener = error -> {
            if (listening.getAndSet(false)) {
                failureListener.accept(error);
            }
        };
        FileDirectory directory = new FileDirectory(Files.createDirectories(workingDirectory), repairer, listener);
        BaseStore base = new BaseStore(workingDirectory.resolve(BaseStore.BASE_NAME), listener);
        BaseStore snapshots = new BaseStore(workingDirectory.resolve(Snapshotter.STORE_NAME), listener);
        List<HistoryFile> files = new ArrayList<>();
        Manifest manifest = Manifest.EMPTY;
        try {
            if (checkpointDirectory != null) {
                manifest = Manifest.read(checkpointDirectory);
                directory.linkFiles(checkpointDirectory, manifest, files);
                base.restore(checkpointDirectory, BaseStore.BASE_NAME, manifest.baseFiles());
                base.requireFoldedOffset(manifest.dataBoundaries()[0]);
                Snapshotter.restoreStore(snapshots, checkpointDirectory, manifest.baseFiles());
                snapshots.requireFoldedOffset(manifest.dataBoundaries()[0]);
            }
        } catch (IOException | RuntimeException error) {
            snapshots.close();
            closeFiles(base, files);
            throw new IOException("cannot open the history in " + checkpointDirectory + ": " + error, error);
        }
        listening.set(true);
        Catalog catalog = new Catalog(manifest, files, new MemTable(manifest.getEndOffset(), 0));
        RecordIndexer indexer = options.indexesEnabled() ? new RecordIndexer(topology) : null;
        SegmentHistory history =
                new SegmentHistory(catalog, directory, base, snapshots, indexer, options, manifest.maxTick(), listener);
        history.sealer.start();
        history.workers.forEach(Worker::start);
        return history;
    }

    private static void closeFiles(BaseStore base, List<HistoryFile> files) {
        base.close();
        files.forEach(file -> file.getFile().close());
    }

    /** Captures the history without I/O. Merges of newer files, and further expiry, wait until it is written. */
    public HistoryCheckpoint captureCheckpoint() {
        catalog.pinOffsets();
        snapshotter.pinOffset();
        appender.freezeMemTable();
        return new HistoryCheckpoint(catalog, sealer, base, snapshotter, appender.getMaxTick());
    }

    /** Returns once the snapshots lag by less than their interval. It is for writers that outrun the background. */
    public void awaitSnapshots() throws IOException {
        boolean folded = true;
        while (folded) {
            folded = snapshotter.foldDueRecords();
        }
    }

    /**
     * Starts deriving columns from stored records: for the runs of earlier releases, and for runs that are the same on
     * all replicas. Call it once all copied streams are registered.
     */
    public void enableRebuilds() {
        rebuilder.enable();
    }

    /** Returns once no seal, merge or snapshot is pending. It is for tools that write a history and then measure it. */
    public void waitUntilSettled() throws IOException, InterruptedException {
        awaitSnapshots();
        Version version;
        do {
            version = catalog.getVersion();
            Thread.sleep(SETTLE_POLL_MILLIS);
        } while (version.getMemTables().size() > 1 || merger.hasWork() || !version.equals(catalog.getVersion()));
    }

    /** Returns why new appends should be refused: the disk lags or fails. It returns to null by itself. */
    public @Nullable String getError() {
        return sealer.getError();
    }

    /** Returns the size of the sealed files, the base states and the snapshots, without I/O. */
    public long getDiskBytes() {
        return MergePolicy.sumBytes(catalog.getVersion().getFiles())
                + base.getDiskBytes()
                + snapshotter.getStore().getDiskBytes();
    }

    /**
     * Lets a benchmark evict the sealed files from the page cache. The kernel evicts no page that several processes
     * have mapped, and a plan's direct reads would stay on the heap for the repair.
     */
    public void dropCaches() {
        catalog.getVersion().getFiles().forEach(file -> file.getFile().dropCaches());
        Readahead.forgetRequests();
    }

    /** Returns the bytes of records that are only in memory, so that {@link #getDiskBytes} does not count them yet. */
    public long getUnsealedBytes() {
        long sealedOffset = catalog.getVersion().getMemTables().getFirst().getStartOffset();
        return Math.max(0, catalog.getEndOffset() - sealedOffset);
    }

    @Override
    public void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        appender.append(shardId, firstPosition, records, timeMillis);
    }

    @Override
    public void registerStream(int streamId, String service) {
        appender.registerStream(streamId, service);
    }

    @Override
    public void expire(long offset) {
        catalog.expire(offset);
    }

    @Override
    public long getStartOffset() {
        return catalog.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return catalog.getEndOffset();
    }

    @Override
    public long findFirstOffset(long timeMillis) {
        long endOffset = catalog.getEndOffset();
        while (true) {
            Version version = catalog.getVersion();
            try {
                long offset = version.findFirstOffset(Appender.getTick(timeMillis), endOffset);
                return offset < catalog.getStartOffset() ? 0 : offset;
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
            }
        }
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        SegmentReader reader = new SegmentReader(catalog);
        reader.visitFrames(Math.max(fromOffset, getStartOffset()), toOffset, offset -> {
            RecordView view = reader.wrapRecord();
            return view.isQueryBatch()
                    || visitor.test(new StoredRecord(offset, reader.getShardId(), reader.getPosition(), view.decode()));
        });
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        SegmentReader reader = new SegmentReader(catalog);
        LongArrayList offsets = new LongArrayList();
        long nextOffset = Math.max(fromOffset, getStartOffset());
        do {
            reader.findStoredOffsets(IndexType.QUERY_BATCH, IndexType.ONLY_TERM, nextOffset, 1024, offsets);
            for (long offset : offsets) {
                StoredRecord batch = offset < toOffset ? reader.readRecord(offset) : null;
                if (offset >= toOffset || (batch != null && !visitor.test(batch))) {
                    return;
                }
                nextOffset = offset + 1;
            }
        } while (!offsets.isEmpty());
    }

    @Override
    public HistoryReader createReader() {
        return new SegmentReader(catalog);
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        try {
            return fetcher.fetch(shardId, afterPosition, baseCursor, maxBytes);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) {
        try {
            return fetcher.fetchRecords(shardId, afterPosition, maxBytes);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        try {
            return fetcher.fetchLatest(shardId, afterPosition, cursor, maxBytes);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Stops the threads and unmaps the files. Reads that are still running may throw {@link IllegalStateException}. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            sealer.close();
            workers.forEach(Worker::close);
            snapshotter.getStore().close();
            closeFiles(base, catalog.getVersion().getFiles());
        }
    }

    Version getVersion() {
        return catalog.getVersion();
    }
}
