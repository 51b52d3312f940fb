package dev.untaint.model.spill;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heap that all tracers of one log node share, so that concurrent plans cannot exhaust it. Thread-safe. */
public final class MemoryBudget {
    /** A part of the refusal of a tracer that the budget could hold if it had no other reservation. */
    public static final String CONTENTION_TEXT = "other plans, containments and reports use ";

    private final long maxBytes;
    private final @Nullable Supplier<SpillFile> spillFiles;
    private long reservedBytes;

    /** Creates a budget without disk space, beyond which work is refused. */
    public MemoryBudget(long maxBytes) {
        this(maxBytes, null);
    }

    /** {@code spillFiles} creates the files for what the heap cannot hold. It must not block. */
    public MemoryBudget(long maxBytes, @Nullable Supplier<SpillFile> spillFiles) {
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
