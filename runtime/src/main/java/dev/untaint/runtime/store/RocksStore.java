package dev.untaint.runtime.store;

import dev.untaint.model.spill.SpillFile;
import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import dev.untaint.transport.MappedSpillFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Store} in a directory, with RocksDB's block checksums. Thread-safe.
 *
 * <p>Every write also saves the applied position and an identity: the format version, the cluster and the shard. A
 * directory with another identity is set aside. A corrupt database is discarded, and one with an I/O error stays as it
 * is. The database is created by the first write, so a shard also starts on a full disk.
 */
public final class RocksStore implements Store, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
    private static final byte[] METADATA_KEY = {0};
    private static final byte[] FIRST_DATA_KEY = {1};

    private final Path directory;
    private final byte[] identity;
    private final byte[] unpairedIdentity;
    private final ReceiptFile receiptFile;
    private final DatabaseFiles files;
    private final StoreFailures failures;
    private final DatabaseOptions options = new DatabaseOptions();

    /** Held exclusively to replace the database, whose native memory must not be freed under a reader. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private volatile @Nullable RocksDB database;
    private boolean closed;

    /** Opens {@code directory}, which no other process may be using. */
    public RocksStore(Path directory, String clusterId, int shardId) {
        this.directory = directory;
        identity = createIdentity(StoreLayout.FORMAT_VERSION, shardId, clusterId);
        unpairedIdentity = createIdentity(StoreLayout.UNPAIRED_FORMAT_VERSION, shardId, clusterId);
        // A receipt does not depend on the layout, and must outlive the rebuild of an upgraded store.
        receiptFile = new ReceiptFile(directory, unpairedIdentity);
        files = new DatabaseFiles(directory, receiptFile.getPath());
        failures = new StoreFailures(directory);
        if (receiptFile.isForeign()) {
            setAside();
        } else if (!Files.notExists(directory)) {
            openExisting();
        }
    }

    @Override
    public SpillFile createSpillFile() {
        return new MappedSpillFile(directory);
    }

    @Override
    public long getAppliedPosition() {
        byte[] metadata = get(METADATA_KEY);
        return metadata == null ? 0 : ByteBuffer.wrap(metadata).getLong();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return access(current -> current == null ? null : current.get(key));
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
        access(current -> {
            if (current != null && !keys.isEmpty()) {
                MergeReader.readValues(current, keys, values);
            }
            return null;
        });
        return values;
    }

    @Override
    public void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
        scanFrom(prefix, prefix, visitor);
    }

    @Override
    public void scanFrom(byte[] prefix, byte[] firstKey, BiPredicate<byte[], byte[]> visitor) {
        access(current -> {
            if (current != null) {
                scanDatabase(current, prefix, firstKey, visitor);
            }
            return null;
        });
    }

    @Override
    public void write(List<Mutation> mutations, long appliedPosition) {
        access(current -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (Mutation mutation : mutations) {
                    if (mutation.value() == null) {
                        batch.delete(mutation.key());
                    } else {
                        batch.put(mutation.key(), mutation.value());
                    }
                }
                batch.put(
                        METADATA_KEY,
                        ByteBuffer.allocate(Long.BYTES + identity.length)
                                .putLong(appliedPosition)
                                .put(identity)
                                .array());
                (current == null ? createDatabase() : current).write(options.getWriteOptions(), batch);
            }
            return null;
        });
    }

    @Override
    public void wipe() {
        removeDatabase(files::deleteFiles);
    }

    @Override
    public void reopen() {
        lock.writeLock().lock();
        try {
            if (!closed && failures.findFailure() instanceof FailedStoreException) {
                closeDatabase();
                failures.clearFailure();
                openExisting();
            }
            if (failures.findFailure() instanceof FailedStoreException failure) {
                throw new UncheckedIOException(failure.getMessage(), new IOException(failure));
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public void discardData() {
        removeDatabase(files::discardFiles);
    }

    @Override
    public void deleteDiscardedData() {
        files.deleteDiscardedFiles();
    }

    @Override
    public byte @Nullable [] readReceipt() {
        return receiptFile.readReceipt();
    }

    @Override
    public void saveReceipt(byte[] receipt, boolean shouldSync) {
        receiptFile.writeReceipt(receipt, shouldSync);
    }

    @Override
    public void setAside() {
        Path parent = directory.resolveSibling("set-aside");
        lock.writeLock().lock();
        try {
            closeDatabase();
            if (!closed && !Files.notExists(directory)) {
                Path target =
                        Files.createTempDirectory(Files.createDirectories(parent), System.currentTimeMillis() + "-");
                LOG.warn("{} is not part of the stream's present history; moving it to {}", directory, target);
                Files.move(directory, target.resolve("store"), StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot move " + directory + " to " + parent, e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Saves the memtable, so that the next start has less to fetch. */
    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            closed = true;
            closeDatabase();
            options.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void openExisting() {
        try {
            RocksDB opened = RocksDB.open(options.getOptions(), directory.toString());
            database = opened;
            byte[] metadata = opened.get(METADATA_KEY);
            if (metadata != null
                    && metadata.length >= Long.BYTES
                    && isUsable(opened, Arrays.copyOfRange(metadata, Long.BYTES, metadata.length))) {
                return;
            }
            if (metadata != null) {
                setAside();
            }
            wipe();
        } catch (RocksDBException e) {
            if (failures.recordError(e) instanceof CorruptStoreException) {
                LOG.warn("Discarding {}: {}", directory, e.getMessage());
                discardData();
            }
        }
    }

    private static byte[] createIdentity(int formatVersion, int shardId, String clusterId) {
        return (formatVersion + "/" + shardId + "/" + clusterId).getBytes(StandardCharsets.UTF_8);
    }

    private boolean isUsable(RocksDB opened, byte[] storedIdentity) throws RocksDBException {
        return Arrays.equals(storedIdentity, identity)
                || (Arrays.equals(storedIdentity, unpairedIdentity)
                        && opened.get(Table.REPAIR.createKey(StoreLayout.REPAIR_EPOCH)) == null);
    }

    private void removeDatabase(Runnable removal) {
        lock.writeLock().lock();
        try {
            if (!closed) {
                closeDatabase();
                removal.run();
                failures.clearErrorCounts();
                failures.clearFailure();
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Only the one writer calls this. It starts by deleting whatever a failed wipe or creation left. */
    private RocksDB createDatabase() throws RocksDBException {
        files.deleteFiles();
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + directory, e);
        }
        RocksDB created = RocksDB.open(options.getOptions(), directory.toString());
        database = created;
        return created;
    }

    private void closeDatabase() {
        RocksDB current = database;
        database = null;
        if (current != null) {
            current.close();
        }
    }

    private byte @Nullable [] access(DatabaseAction action) {
        lock.readLock().lock();
        try {
            if (closed) {
                throw new IllegalStateException("the store in " + directory + " is closed");
            }
            RuntimeException failure = failures.findFailure();
            if (failure != null) {
                throw failure;
            }
            return action.run(database);
        } catch (RocksDBException e) {
            if (!StoreFailures.isDiskFull(e)) {
                throw failures.recordError(e);
            }
            // RocksDB resumes once there is space. Writes come from a log that covers the discarded data.
            files.deleteDiscardedFiles();
            throw new UncheckedIOException(
                    "the store in " + directory + " failed: " + e.getMessage(), new IOException(e));
        } finally {
            lock.readLock().unlock();
        }
    }

    /** The upper bound keeps the iterator from walking over the tombstones of later keys. */
    private static void scanDatabase(
            RocksDB database, byte[] prefix, byte[] firstKey, BiPredicate<byte[], byte[]> visitor)
            throws RocksDBException {
        byte[] end = findPrefixEnd(prefix);
        try (Slice bound = end == null ? null : new Slice(end);
                ReadOptions readOptions =
                        bound == null ? new ReadOptions() : new ReadOptions().setIterateUpperBound(bound);
                RocksIterator entries = database.newIterator(readOptions)) {
            entries.seek(firstKey.length == 0 ? FIRST_DATA_KEY : firstKey);
            while (entries.isValid() && visitor.test(entries.key(), entries.value())) {
                entries.next();
            }
            entries.status();
        }
    }

    /** Returns the least key after all those that start with {@code prefix}, or null if there is none. */
    private static byte @Nullable [] findPrefixEnd(byte[] prefix) {
        for (int index = prefix.length - 1; index >= 0; index--) {
            if (prefix[index] != (byte) 0xFF) {
                byte[] end = Arrays.copyOf(prefix, index + 1);
                end[index]++;
                return end;
            }
        }
        return null;
    }

    private interface DatabaseAction {
        /** Returns the value that was read, if any. {@code database} is null while the store is empty. */
        byte @Nullable [] run(@Nullable RocksDB database) throws RocksDBException;
    }
}
