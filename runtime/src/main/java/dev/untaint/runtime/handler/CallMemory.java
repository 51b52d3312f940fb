package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that a shard's running handlers can retain. A handler may keep all that it gets, so its input, the
 * values that it reads, and the inputs and outputs of its calls count until it returns. Then its own output counts
 * until the call ends. Thread-safe.
 */
final class CallMemory {
    /** A call below this size is not counted, so the usual call touches no shared state. */
    private static final int UNCOUNTED_BYTES = 16 << 10;

    private static final long MAX_CALL_BYTES = 256 << 20;

    /** A call may hold this multiple of what it leaves free, so large calls are refused before small ones. */
    private static final int MAX_HELD_PER_FREE_BYTE = 3;

    private final AtomicLong freeBytes;
    private final long maxCallBytes;

    CallMemory(long budgetBytes) {
        freeBytes = new AtomicLong(budgetBytes);
        maxCallBytes = Math.min(MAX_CALL_BYTES, budgetBytes / (MAX_HELD_PER_FREE_BYTE + 1) * MAX_HELD_PER_FREE_BYTE);
    }

    /** Without {@code mayBeRefused}, only the call's own size can fail it. */
    Account openAccount(boolean mayBeRefused) {
        return new Account(mayBeRefused);
    }

    /** One call's share. */
    final class Account implements AutoCloseable {
        private final boolean mayBeRefused;
        private long heldBytes;
        private long countedBytes;
        private boolean closed;

        private Account(boolean mayBeRefused) {
            this.mayBeRefused = mayBeRefused;
        }

        /** Throws {@link UntaintException} if the call may not have {@code bytes} more. */
        synchronized void reserve(long bytes) {
            resize(heldBytes + bytes);
        }

        /** Like {@link #reserve}, for a call that has dropped all else. Shrinking never fails. */
        synchronized void resize(long newHeldBytes) {
            if (newHeldBytes > maxCallBytes) {
                throw new InvalidRequestException(
                        "the call's data exceeds the limit max_call_bytes: " + newHeldBytes + " > " + maxCallBytes);
            }
            if (!closed && (newHeldBytes > UNCOUNTED_BYTES || countedBytes > 0)) {
                long remainingBytes = freeBytes.addAndGet(countedBytes - newHeldBytes);
                if (mayBeRefused
                        && newHeldBytes > heldBytes
                        && newHeldBytes > remainingBytes * MAX_HELD_PER_FREE_BYTE) {
                    freeBytes.addAndGet(newHeldBytes - countedBytes);
                    throw new UntaintException(
                            ErrorCode.UNAVAILABLE,
                            "other calls hold the memory that this one needs: " + newHeldBytes + " bytes");
                }
                countedBytes = newHeldBytes;
            }
            heldBytes = newHeldBytes;
        }

        @Override
        public synchronized void close() {
            resize(0);
            closed = true;
        }
    }
}
