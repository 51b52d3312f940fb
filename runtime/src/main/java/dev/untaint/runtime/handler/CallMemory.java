package dev.untaint.runtime.handler;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that a shard's running handlers can retain. A handler may keep all that it gets, so its input, the
 * values that it reads, and the inputs and outputs of its calls count until it returns. Then its own output counts
 * until the call ends. Thread-safe.
 */
final class CallMemory {
    /** A call below this size is not counted, so the usual call touches no shared state. */
    private static final int UNCOUNTED_BYTES = 16 << 10;

    /** It is less for a child request's call, of which many more can wait. */
    private static final int UNCOUNTED_CHILD_BYTES = 2 << 10;

    private static final long MAX_CALL_BYTES = 256 << 20;

    /** A call may hold this multiple of what it leaves free, so large calls are refused before small ones. */
    private static final int MAX_HELD_PER_FREE_BYTE = 3;

    /** Throws to end a call that should not grow. If it returns, a child request's call grows, and a client's fails. */
    interface ShortageHandler {
        /** {@code exhausted} means that the other calls hold the whole budget, and the call is a child request's. */
        void onShortage(String reason, boolean exhausted);
    }

    private final AtomicLong freeBytes;
    private final long maxCallBytes;
    private final ChildMemory childMemory;

    CallMemory(long budgetBytes) {
        freeBytes = new AtomicLong(budgetBytes);
        maxCallBytes = Math.min(MAX_CALL_BYTES, budgetBytes / (MAX_HELD_PER_FREE_BYTE + 1) * MAX_HELD_PER_FREE_BYTE);
        childMemory = new ChildMemory(budgetBytes / 2);
    }

    Account openClientAccount() {
        return new Account(null);
    }

    /** No client would repeat a child or a resubmitted request, so only the call's own size can fail it. */
    Account openChildAccount(String handler, String callPath) {
        int depth = callPath.isEmpty()
                ? 0
                : 1
                        + (int) callPath.chars()
                                .filter(character -> character == '.')
                                .count();
        return new Account(new ChildMemory.Category(handler, depth));
    }

    /** One call's share. */
    final class Account implements AutoCloseable {
        /** Null for a call of a client's request. */
        private final ChildMemory.@Nullable Category category;

        private ShortageHandler shortageHandler = (_, _) -> {};
        private long heldBytes;
        private long countedBytes;
        private long replyBytes;
        private boolean closed;

        private Account(ChildMemory.@Nullable Category category) {
            this.category = category;
        }

        /** The handler's thread must call this. */
        void setShortageHandler(ShortageHandler handler) {
            shortageHandler = handler;
        }

        /** Throws {@link UntaintException} if the call may not have {@code bytes} more. */
        void reserve(long bytes) {
            resize(getHeldBytes() + bytes);
        }

        /** Like {@link #reserve}, for a call that has dropped all else. Shrinking never fails. */
        void resize(long newHeldBytes) {
            if (newHeldBytes > maxCallBytes) {
                throw new InvalidRequestException(
                        "the call's data exceeds the limit max_call_bytes: " + newHeldBytes + " > " + maxCallBytes);
            }
            if (category != null && mustWait(category, newHeldBytes)) {
                shortageHandler.onShortage(describeShortage(newHeldBytes), freeBytes.get() <= 0);
            }
            if (!trySetHeldBytes(newHeldBytes)) {
                shortageHandler.onShortage(describeShortage(newHeldBytes), false);
                throw new UntaintException(ErrorCode.UNAVAILABLE, describeShortage(newHeldBytes));
            }
        }

        /** Counts a reply while the handler is suspended, unless it should not grow. */
        synchronized boolean tryReserveReply(long bytes) {
            long newHeldBytes = heldBytes + bytes;
            if (newHeldBytes > maxCallBytes) {
                return true; // The handler gets the failure that names the limit.
            }
            boolean reserved = (category == null || !mustWait(category, newHeldBytes)) && trySetHeldBytes(newHeldBytes);
            replyBytes += reserved ? bytes : 0;
            return reserved;
        }

        /** The handler reserves its replies itself when it resumes. */
        synchronized void releaseReplies() {
            trySetHeldBytes(heldBytes - replyBytes);
            replyBytes = 0;
        }

        private synchronized long getHeldBytes() {
            return heldBytes;
        }

        private synchronized boolean mustWait(ChildMemory.Category childCategory, long newHeldBytes) {
            return newHeldBytes > Math.max(heldBytes, UNCOUNTED_CHILD_BYTES)
                    && !childMemory.admitsGrowth(childCategory, countedBytes);
        }

        private synchronized boolean trySetHeldBytes(long newHeldBytes) {
            int uncountedBytes = category == null ? UNCOUNTED_BYTES : UNCOUNTED_CHILD_BYTES;
            if (!closed && (newHeldBytes > uncountedBytes || countedBytes > 0)) {
                long remainingBytes = freeBytes.addAndGet(countedBytes - newHeldBytes);
                if (category != null) {
                    childMemory.addBytes(category, newHeldBytes - countedBytes);
                } else if (newHeldBytes > heldBytes && newHeldBytes > remainingBytes * MAX_HELD_PER_FREE_BYTE) {
                    freeBytes.addAndGet(newHeldBytes - countedBytes);
                    return false;
                }
                countedBytes = newHeldBytes;
            }
            heldBytes = newHeldBytes;
            return true;
        }

        @Override
        public synchronized void close() {
            resize(0);
            closed = true;
        }
    }

    private static String describeShortage(long bytes) {
        return "other calls hold the memory that this one needs: " + bytes + " bytes";
    }
}
