package dev.untaint.shard;

import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store whose reads and writes a test can count and break. */
final class FakeStore implements Store {
    InMemoryStore contents = new InMemoryStore();
    boolean corrupt;
    boolean full;
    boolean failed;
    int wipeCount;
    int readCount;

    @Override
    public long getAppliedPosition() {
        checkRunning();
        return contents.getAppliedPosition();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkIntact();
        readCount++;
        return contents.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
        checkIntact();
        contents.scan(prefix, (key, value) -> {
            readCount++;
            return visitor.test(key, value);
        });
    }

    @Override
    public void write(List<Mutation> mutations, long appliedPosition) {
        checkRunning();
        if (full) {
            throw new UncheckedIOException(new IOException("no space left"));
        }
        contents.write(mutations, appliedPosition);
    }

    @Override
    public void wipe() {
        corrupt = false;
        wipeCount++;
        contents.wipe();
    }

    @Override
    public void reopen() {
        failed = false;
    }

    private void checkRunning() {
        if (failed) {
            throw new FailedStoreException("Input/output error", new IOException());
        }
    }

    private void checkIntact() {
        checkRunning();
        if (corrupt) {
            throw new CorruptStoreException("checksum mismatch", new IOException());
        }
    }

    @Override
    public byte @Nullable [] readReceipt() {
        return contents.readReceipt();
    }

    @Override
    public void saveReceipt(byte[] receipt, boolean shouldSync) {
        contents.saveReceipt(receipt, shouldSync);
    }

    @Override
    public void setAside() {
        contents.setAside();
    }
}
