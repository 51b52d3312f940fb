package dev.untaint.runtime.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the buffers of all connections. A buffer that waits for its client is evictable, so slow clients cannot keep
 * the memory from others. Confined to the event loop.
 */
final class BufferBudget {
    /** A buffer is stalled if it has not grown by this much within {@link #STALL_NANOS}. */
    private static final int PROGRESS_BYTES = 64 << 10;

    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long maxBytes;
    /** In the order of their last progress. */
    private final SequencedSet<Reservation> evictable = new LinkedHashSet<>();

    private long reservedBytes;

    BufferBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * {@code onEviction} must drop the buffer. It runs after the reservation has been released, and never within {@link
     * Reservation#tryResize} of the same {@code owner}.
     */
    Reservation createReservation(Object owner, Runnable onEviction) {
        return new Reservation(owner, onEviction);
    }

    /** One buffer's share. It is empty and pinned at first. */
    final class Reservation {
        private final Object owner;
        private final Runnable onEviction;
        private long bytes;
        private boolean isEvictable;
        private long progressNanos;
        private int bytesSinceProgress;

        private Reservation(Object owner, Runnable onEviction) {
            this.owner = owner;
            this.onEviction = onEviction;
        }

        /**
         * Resizes a buffer whose final size is {@code expectedBytes}, and evicts stalled or larger ones if necessary.
         * Small buffers may exceed the budget by a quarter, so large pinned ones cannot exclude them.
         */
        boolean tryResize(long newBytes, long expectedBytes) {
            long limit = expectedBytes <= HttpLimits.SMALL_BODY_BYTES ? maxBytes + maxBytes / 4 : maxBytes;
            while (newBytes > bytes && reservedBytes + newBytes - bytes > limit) {
                Reservation victim = findVictim(expectedBytes);
                if (victim == null) {
                    return false;
                }
                victim.evict();
            }
            setBytes(newBytes);
            return true;
        }

        /** Counts a pinned buffer that already exists, and evicts the oldest others while the budget is exceeded. */
        void forceResize(long newBytes) {
            setBytes(newBytes);
            while (reservedBytes > maxBytes && !evictable.isEmpty()) {
                evictable.getFirst().evict();
            }
        }

        /** Makes the buffer evictable. {@code transferredBytes} count as its progress. */
        void unpin(int transferredBytes) {
            bytesSinceProgress += transferredBytes;
            if (!isEvictable || bytesSinceProgress >= PROGRESS_BYTES) {
                isEvictable = true;
                bytesSinceProgress = 0;
                progressNanos = System.nanoTime();
                evictable.addLast(this);
            }
        }

        void pin() {
            if (isEvictable) {
                isEvictable = false;
                evictable.remove(this);
            }
        }

        void release() {
            pin();
            setBytes(0);
        }

        private @Nullable Reservation findVictim(long expectedBytes) {
            long nowNanos = System.nanoTime();
            for (Reservation other : evictable) {
                boolean isStalled = other.bytes > 0 && nowNanos - other.progressNanos > STALL_NANOS;
                if (!owner.equals(other.owner) && (isStalled || other.bytes > expectedBytes)) {
                    return other;
                }
            }
            return null;
        }

        private void evict() {
            release();
            onEviction.run();
        }

        private void setBytes(long newBytes) {
            reservedBytes += newBytes - bytes;
            bytes = newBytes;
        }
    }
}
