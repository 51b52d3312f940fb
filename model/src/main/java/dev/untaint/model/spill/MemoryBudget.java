package dev.untaint.model.spill;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heap that all tracers, reports and large admin calls of one log node share. Thread-safe. */
public final class MemoryBudget {
    /** A part of the refusal of a tracer that the budget could hold if it had no other reservation. */
    public static final String CONTENTION_TEXT = "other plans, containments and reports use ";

    private final long maxBytes;
    private final @Nullable Supplier<SpillFile> spillFiles;
    private final long regionBytes;
    private volatile long reservedBytes;

    /** Creates a budget without disk space, beyond which work is refused. */
    public MemoryBudget(long maxBytes) {
        this(maxBytes, null);
    }

    /** {@code spillFiles} creates the files for what the heap cannot hold. It must not block. */
    public MemoryBudget(long maxBytes, @Nullable Supplier<SpillFile> spillFiles) {
        this(maxBytes, spillFiles, 0);
    }

    /** {@code regionBytes} is the size of the garbage collector's regions, or 0 if it has none. */
    public MemoryBudget(long maxBytes, @Nullable Supplier<SpillFile> spillFiles, long regionBytes) {
        this.regionBytes = regionBytes;
        this.maxBytes = maxBytes;
        this.spillFiles = spillFiles;
    }

    /** Returns null if the budget has no disk space. */
    public @Nullable SpillFile createSpillFile() {
        return spillFiles == null ? null : spillFiles.get();
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns the heap that an array of {@code byteCount} takes, with its share of a region's unusable rest. */
    public long countHeapBytes(long byteCount) {
        if (regionBytes == 0 || byteCount <= regionBytes >> 4) {
            return byteCount;
        }
        return byteCount < regionBytes
                ? regionBytes / (regionBytes / byteCount)
                : Math.ceilDiv(byteCount, regionBytes) * regionBytes;
    }

    /** Returns an empty reservation, which the caller must close. */
    public Reservation createReservation() {
        return new Reservation();
    }

    /** The memory of one tracer. */
    public final class Reservation implements AutoCloseable {
        private long byteCount;
        private boolean closed;

        private Reservation() {}

        public MemoryBudget getBudget() {
            return MemoryBudget.this;
        }

        public long getMaxBytes() {
            return maxBytes;
        }

        /** Returns the bytes of all other reservations. */
        public long getOtherBytes() {
            synchronized (MemoryBudget.this) {
                return reservedBytes - byteCount;
            }
        }

        public long getByteCount() {
            synchronized (MemoryBudget.this) {
                return byteCount;
            }
        }

        /** Adds {@code deltaBytes}, unless that is positive and would exceed the budget. Returns whether it has. */
        public boolean tryAdd(long deltaBytes) {
            synchronized (MemoryBudget.this) {
                boolean fits = deltaBytes <= 0 || deltaBytes <= maxBytes - reservedBytes;
                resize(fits ? byteCount + deltaBytes : byteCount);
                return fits;
            }
        }

        /** Records the memory in use, even beyond the budget, unless the reservation is closed. */
        public void resize(long newByteCount) {
            synchronized (MemoryBudget.this) {
                long otherBytes = getOtherBytes();
                byteCount = closed ? 0 : newByteCount;
                reservedBytes = otherBytes + byteCount;
            }
        }

        @Override
        public void close() {
            synchronized (MemoryBudget.this) {
                closed = true;
                resize(0);
            }
        }
    }
}
