package dev.untaint.runtime.handler;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs exceptions of service code at most once a second, so that they cannot fill the disk. Thread-safe. */
final class FailureLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final AtomicLong nextEntryNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong omittedCount = new AtomicLong();

    void record(String description, Throwable failure) {
        long now = System.nanoTime();
        long next = nextEntryNanos.get();
        if (now - next >= 0 && nextEntryNanos.compareAndSet(next, now + INTERVAL_NANOS)) {
            LOG.warn("{} ({} earlier failures omitted)", description, omittedCount.getAndSet(0), failure);
        } else {
            omittedCount.incrementAndGet();
        }
    }
}
