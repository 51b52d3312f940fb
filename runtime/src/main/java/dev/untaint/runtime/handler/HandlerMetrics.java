package dev.untaint.runtime.handler;

import dev.untaint.metrics.MetricsPage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The durations and failures of one handler's calls. A duration includes the handler's own calls. Thread-safe. */
final class HandlerMetrics {
    private static final double[] UPPER_BOUNDS_SECONDS = {
        0.001, 0.005, 0.025, 0.1, 0.5, 2.5, 10, Double.POSITIVE_INFINITY
    };
    private static final double NANOS_PER_SECOND = 1e9;

    private final AtomicLongArray bucketCounts = new AtomicLongArray(UPPER_BOUNDS_SECONDS.length);
    private final AtomicLong totalNanos = new AtomicLong();
    private final AtomicLong errorCount = new AtomicLong();

    void recordCall(long durationNanos, boolean failed) {
        int index = 0;
        while (durationNanos > UPPER_BOUNDS_SECONDS[index] * NANOS_PER_SECOND) {
            index++;
        }
        bucketCounts.incrementAndGet(index);
        totalNanos.addAndGet(durationNanos);
        if (failed) {
            errorCount.incrementAndGet();
        }
    }

    void addTo(MetricsPage page, String handler) {
        long[] counts = IntStream.range(0, bucketCounts.length())
                .mapToLong(bucketCounts::get)
                .toArray();
        page.addHistogram(
                "handler_duration_seconds",
                UPPER_BOUNDS_SECONDS,
                counts,
                totalNanos.get() / NANOS_PER_SECOND,
                "handler",
                handler);
        page.addCounter("handler_errors", (double) errorCount.get(), "handler", handler);
    }
}
