package dev.untaint.simulator.environment;

import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A shard's store, which can fill up, get damaged, or come back from a crash in an earlier state. */
public final class SimulatedStore implements Store {
    private static final double FLUSH_PROBABILITY = 0.2;

    /** What a restarted process finds on its disk. */
    public enum Recovery {
        INTACT,
        UNFLUSHED_LOST,
        ROLLED_BACK,
        WIPED
    }

    private final EventQueue events;
    private final List<InMemoryStore> flushedImages = new ArrayList<>(List.of(new InMemoryStore()));
    private InMemoryStore contents = new InMemoryStore();
    private UnaryOperator<List<Mutation>> writeFilter = UnaryOperator.identity();
    private long scannedEntryCount;
    private boolean isFull;
    private boolean isCorrupt;
    private boolean isBroken;
    private boolean isHung;

    public SimulatedStore(EventQueue events) {
        this.events = events;
    }

    public void recover(Recovery recovery) {
        contents = switch (recovery) {
            case INTACT -> contents;
            case UNFLUSHED_LOST -> flushedImages.getLast().copy();
            case ROLLED_BACK -> events.drawElement(flushedImages).copy();
            case WIPED -> new InMemoryStore();
        };
    }

    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** Makes every read and write of the data fail with an I/O error. */
    public void setBroken(boolean isBroken) {
        this.isBroken = isBroken;
    }

    /** Makes every write hang without an error: its background task never ends. */
    public void hangWrites() {
        isHung = true;
    }

    /** Makes every access fail its checksum until the store is wiped. */
    public void corrupt() {
        isCorrupt = true;
    }

    /** Lets a test break the contract of {@link Store#write}. */
    public void setWriteFilter(UnaryOperator<List<Mutation>> writeFilter) {
        this.writeFilter = writeFilter;
    }

    @Override
    public long getAppliedPosition() {
        return getVerifiedContents().getAppliedPosition();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return getVerifiedContents().get(key);
    }

    @Override
    public void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
        getVerifiedContents().scan(prefix, (key, value) -> {
            scannedEntryCount++;
            return visitor.test(key, value);
        });
    }

    public long getScannedEntryCount() {
        return scannedEntryCount;
    }

    @Override
    public void write(List<Mutation> mutations, long appliedPosition) {
        if (isHung) {
            throw new SimulatedProcess.HungTaskException();
        }
        if (isFull) {
            throw new UncheckedIOException(new IOException("the simulated disk is full"));
        }
        getVerifiedContents().write(writeFilter.apply(mutations), appliedPosition);
        if (events.drawBoolean(FLUSH_PROBABILITY)) {
            flushedImages.add(contents.copy());
        }
    }

    @Override
    public void wipe() {
        contents.wipe();
        isCorrupt = false;
    }

    private InMemoryStore getVerifiedContents() {
        if (isBroken) {
            throw new FailedStoreException("the simulated disk is broken", new IOException("Input/output error"));
        }
        if (isCorrupt) {
            throw new CorruptStoreException("the simulated store is damaged", new IOException("checksum mismatch"));
        }
        return contents;
    }

    @Override
    public byte @Nullable [] readReceipt() {
        return contents.readReceipt();
    }

    @Override
    public void saveReceipt(byte[] receipt, boolean shouldSync) {
        contents.saveReceipt(receipt, shouldSync);
        if (shouldSync) {
            flushedImages.add(contents.copy());
        }
    }

    @Override
    public void setAside() {
        contents.setAside();
    }

    /** Returns the disk's present contents. */
    public InMemoryStore getContents() {
        return contents;
    }

    /** Attaches another disk. The shard's process must have crashed. */
    public void replaceContents(InMemoryStore other) {
        contents = other;
    }
}
