package dev.untaint.storage;

import dev.untaint.analysis.history.BasePageBuilder;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.protocol.environment.CorruptHistoryException;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The stores of all streams as they were at one offset: the base states, or the snapshots. They are in a RocksDB that
 * is created at the first fold. It has no write-ahead log, because only checkpoints outlive the process. Thread-safe;
 * the owner thread calls only methods that take no lock. After a failed flush or compaction RocksDB stays read-only, so
 * the failure listener gets each of its errors.
 *
 * <p>A checkpoint can wait for a whole compaction, so it excludes only writes and {@link #close}, and no read.
 *
 * <pre>
 * | shard id (2) | key of {@link StoreLayout} |   the shard's entry
 * | shard id (2) | 0 |                      the position of the stream's last folded write
 * | 255 |                                   the layout's version, and the offset up to which records are folded
 * </pre>
 */
final class BaseStore implements AutoCloseable {
    private record Progress(int layoutVersion, long foldedOffset) {}

    private interface Operation<T> {
        T run(RocksDB database) throws RocksDBException, IOException;
    }

    static final String BASE_NAME = "history-base";

    private static final byte[] PROGRESS_KEY = {(byte) 255};
    private static final byte[] POSITION_KEY = {0};
    private static final byte[] FIRST_ENTRY_KEY = {1};
    private static final Codec<Progress> PROGRESS_CODEC = Codecs.get(Progress.class);

    private final Path directory;
    private final Consumer<Throwable> failureListener;

    /** Is acquired before this object's monitor, which reads hold. */
    private final Object writeLock = new Object();

    private @Nullable Options options;
    private @Nullable RocksDB openDatabase;
    private boolean closed;
    private volatile long foldedOffset;
    private volatile long diskBytes;

    BaseStore(Path directory, Consumer<Throwable> failureListener) {
        this.directory = directory;
        this.failureListener = failureListener;
    }

    private static byte[] createKey(int shardId, byte[] storeKey) {
        return ByteBuffer.allocate(Short.BYTES + storeKey.length)
                .putShort((short) shardId)
                .put(storeKey)
                .array();
    }

    /** Returns the version of {@link StoreLayout} with which the last record was folded. */
    synchronized int restore(Path checkpointDirectory, String storeName, List<Manifest.BaseFile> files)
            throws IOException {
        if (files.isEmpty()) {
            return StoreLayout.FORMAT_VERSION;
        }
        BaseFiles.restore(checkpointDirectory, storeName, files, directory);
        Progress progress = PROGRESS_CODEC.decode(runRead(database -> database.get(PROGRESS_KEY)));
        if (progress.layoutVersion != StoreLayout.FORMAT_VERSION
                && progress.layoutVersion != StoreLayout.UNPAIRED_FORMAT_VERSION) {
            throw new IOException("the base states have the unsupported layout version " + progress.layoutVersion);
        }
        foldedOffset = progress.foldedOffset;
        updateDiskBytes();
        return progress.layoutVersion;
    }

    /** Undoes {@link #restore}, before any other thread uses the store. */
    synchronized void clear() throws IOException {
        if (openDatabase != null) {
            openDatabase.close();
            openDatabase = null;
        }
        BaseFiles.deleteDirectory(directory);
        foldedOffset = 0;
        diskBytes = 0;
    }

    /** Throws unless all records before {@code firstOffset}, which have been deleted, are folded. */
    void requireFoldedOffset(long firstOffset) {
        if (foldedOffset < firstOffset) {
            throw new CorruptHistoryException(
                    directory + " ends at offset " + foldedOffset + ", before the records at " + firstOffset);
        }
    }

    long getFoldedOffset() {
        return foldedOffset;
    }

    long getDiskBytes() {
        return diskBytes;
    }

    synchronized long getBasePosition(int shardId) throws IOException {
        byte[] value = foldedOffset == 0 ? null : runRead(database -> database.get(createKey(shardId, POSITION_KEY)));
        return value == null ? 0 : StoreLayout.NUMBER_CODEC.decode(value);
    }

    /** Returns about how many bytes a stream's entries take in the table files, compressed. */
    synchronized long estimateStreamBytes(int shardId) throws IOException {
        try (Slice start = new Slice(createKey(shardId, new byte[0]));
                Slice limit = new Slice(createKey(shardId + 1, new byte[0]))) {
            List<Range> ranges = List.of(new Range(start, limit));
            return runRead(database -> database.getApproximateSizes(ranges, SizeApproximationFlag.INCLUDE_FILES)[0]);
        }
    }

    /** Atomically applies {@code changes}, which start at {@link #getFoldedOffset}. */
    void write(MutationBatch changes) throws IOException {
        synchronized (writeLock) {
            applyChanges(changes);
        }
    }

    private synchronized void applyChanges(MutationBatch changes) throws IOException {
        long newFoldedOffset = changes.getEndOffset();
        runWrite(database -> {
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
                for (MutationBatch.StreamChanges stream : changes.getStreams()) {
                    batch.put(
                            createKey(stream.getStreamId(), POSITION_KEY),
                            StoreLayout.NUMBER_CODEC.encode(stream.getPosition()));
                    addMutations(batch, stream.getStreamId(), stream.listLastMutations());
                }
                batch.put(
                        PROGRESS_KEY, PROGRESS_CODEC.encode(new Progress(StoreLayout.FORMAT_VERSION, newFoldedOffset)));
                database.write(writeOptions, batch);
                return true;
            }
        });
        foldedOffset = newFoldedOffset;
        updateDiskBytes();
    }

    synchronized StreamPage.Base readPage(int shardId, byte @Nullable [] cursor, int maxBytes) throws IOException {
        BasePageBuilder page = new BasePageBuilder(maxBytes);
        byte[] prefix = createKey(shardId, new byte[0]);
        visitEntries(
                createKey(shardId, cursor == null || cursor.length == 0 ? FIRST_ENTRY_KEY : cursor),
                (key, value) -> StoreLayout.hasPrefix(key, prefix)
                        && page.add(Arrays.copyOfRange(key, prefix.length, key.length), value));
        return page.build(getBasePosition(shardId));
    }

    /** Reads about {@code maxBytes}, which verifies their checksums, and returns the next key, or null at the end. */
    synchronized byte @Nullable [] scrub(byte[] firstKey, int maxBytes) throws IOException {
        BasePageBuilder page = new BasePageBuilder(maxBytes);
        visitEntries(firstKey, page::add);
        return page.build(0).nextCursor();
    }

    /** Adds the store's files to {@code checkpointDirectory}. */
    List<Manifest.BaseFile> writeCheckpoint(Path checkpointDirectory) throws IOException {
        synchronized (writeLock) {
            return foldedOffset == 0 ? List.of() : createCheckpoint(checkpointDirectory);
        }
    }

    private List<Manifest.BaseFile> createCheckpoint(Path checkpointDirectory) throws IOException {
        Path staging = directory.resolveSibling(directory.getFileName() + "-checkpoint");
        BaseFiles.deleteDirectory(staging);
        runWrite(database -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(staging.toString());
                return true;
            }
        });
        updateDiskBytes();
        return BaseFiles.moveToCheckpoint(
                staging, checkpointDirectory, directory.getFileName().toString());
    }

    @Override
    public void close() {
        synchronized (writeLock) {
            closeDatabase();
        }
    }

    private synchronized void closeDatabase() {
        closed = true;
        if (openDatabase != null) {
            openDatabase.close();
        }
        if (options != null) {
            options.close();
        }
    }

    private static void addMutations(WriteBatch batch, int shardId, List<Mutation> mutations) throws RocksDBException {
        for (Mutation mutation : mutations) {
            byte[] value = mutation.value();
            if (value == null) {
                batch.delete(createKey(shardId, mutation.key()));
            } else {
                batch.put(createKey(shardId, mutation.key()), value);
            }
        }
    }

    private void visitEntries(byte[] firstKey, BiPredicate<byte[], byte[]> visitor) throws IOException {
        if (foldedOffset == 0) {
            return;
        }
        runRead(database -> {
            try (ReadOptions readOptions = new ReadOptions().setFillCache(false);
                    RocksIterator iterator = database.newIterator(readOptions)) {
                iterator.seek(firstKey);
                while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
                    iterator.next();
                }
                iterator.status();
                return true;
            }
        });
    }

    private void updateDiskBytes() throws IOException {
        diskBytes = runRead(database -> database.getLongProperty("rocksdb.total-sst-files-size"));
    }

    private <T> T runRead(Operation<T> operation) throws IOException {
        return runOperation(operation, true);
    }

    private <T> T runWrite(Operation<T> operation) throws IOException {
        return runOperation(operation, false);
    }

    private <T> T runOperation(Operation<T> operation, boolean isRead) throws IOException {
        try {
            return operation.run(getDatabase());
        } catch (RocksDBException error) {
            if (error.getStatus() != null && error.getStatus().getCode() == Status.Code.Corruption) {
                CorruptHistoryException corruption = new CorruptHistoryException(directory + ": " + error.getMessage());
                failureListener.accept(corruption);
                throw corruption;
            }
            IOException failure = new IOException("cannot use " + directory + ": " + error.getMessage(), error);
            failureListener.accept(isRead ? new UnreadableHistoryException(failure.toString(), error) : failure);
            throw failure;
        }
    }

    private synchronized RocksDB getDatabase() throws RocksDBException {
        if (closed) {
            throw new IllegalStateException("the history is closed");
        }
        if (options == null) {
            options = BaseStoreOptions.create();
        }
        if (openDatabase == null) {
            openDatabase = RocksDB.open(options, directory.toString());
        }
        return openDatabase;
    }
}
