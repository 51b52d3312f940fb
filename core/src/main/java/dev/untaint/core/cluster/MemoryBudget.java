package dev.untaint.core.cluster;

/** The heap that all tracers of one log node share, so that concurrent plans cannot exhaust it. Thread-safe. */
public final class MemoryBudget {
    /** A part of the refusal of a tracer that the budget could hold if it had no other reservation. */
    public static final String CONTENTION_TEXT = "other plans, containments and reports use ";

    private final long maxBytes;
    private long reservedBytes;

    public MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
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
