package dev.untaint.server.admin.routing;

import dev.untaint.server.admin.format.ApiException;
import io.javalin.http.HttpStatus;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A part of a log node's heap for one kind of admin call. It is apart from the budget of repairs and from other kinds,
 * so that none can make another fail. A call reserves once, before it allocates, and waits in turn. Thread-safe.
 */
public final class CallMemory {

    /** A forwarded call must start its response within {@link LeaderClient#LONG_TIMEOUT}. */
    private static final long TIMEOUT_MILLIS = 3_000;

    /** Reserved bytes. It must be closed once. */
    public interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    private final String purpose;
    private final int maxBytes;
    private final Semaphore freeBytes;
    private final AtomicLong waitingBytes = new AtomicLong();

    /** Takes the heap divided by {@code heapDivisor}, up to {@code limitBytes}. Errors name {@code purpose}. */
    public CallMemory(String purpose, int heapDivisor, int limitBytes) {
        this.purpose = purpose;
        maxBytes = (int) Math.min(limitBytes, Runtime.getRuntime().maxMemory() / heapDivisor);
        freeBytes = new Semaphore(maxBytes, true);
    }

    /**
     * Reserves the upper bound {@code byteCount}, but at most all memory, or throws 503.
     *
     * @param bodyBytes what the call holds while it waits
     */
    public Reservation reserve(long byteCount, long bodyBytes) throws InterruptedException {
        int reservedBytes = (int) Math.min(byteCount, maxBytes);
        boolean mayWait = waitingBytes.addAndGet(bodyBytes) <= maxBytes / 2;
        try {
            if (!freeBytes.tryAcquire(reservedBytes, mayWait ? TIMEOUT_MILLIS : 0, TimeUnit.MILLISECONDS)) {
                throw ApiException.createUnavailable("other calls use this node's " + describeLimit());
            }
        } finally {
            waitingBytes.addAndGet(-bodyBytes);
        }
        return () -> freeBytes.release(reservedBytes);
    }

    /** Throws 507 if a call that needs {@code byteCount} can never run. */
    public void requireCapacity(long byteCount, String remedy) {
        if (byteCount > maxBytes) {
            throw new ApiException(
                    HttpStatus.INSUFFICIENT_STORAGE,
                    "memory_budget_exceeded",
                    "the call exceeds this node's " + describeLimit() + "; " + remedy
                            + ", or give the log nodes more heap");
        }
    }

    private String describeLimit() {
        return (maxBytes >> 20) + " MiB of memory for " + purpose;
    }
}
