package dev.untaint.benchmarks.breakdown;

import java.io.IOException;

/** Relates another process's monotonic clock to this one's, to within half of a round trip. */
final class ClockOffset {
    private static final int READING_COUNT = 5;

    interface RemoteClock {
        long readMicros() throws IOException, InterruptedException;
    }

    private ClockOffset() {}

    /** Returns what must be added to a time of {@code clock} to get that of {@link System#nanoTime}. */
    static long measureMicros(RemoteClock clock) throws IOException, InterruptedException {
        long shortestNanos = Long.MAX_VALUE;
        long offsetMicros = 0;
        for (int index = 0; index < READING_COUNT; index++) {
            long startNanos = System.nanoTime();
            long remoteMicros = clock.readMicros();
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos < shortestNanos) {
                shortestNanos = elapsedNanos;
                offsetMicros = (startNanos + elapsedNanos / 2) / 1_000 - remoteMicros;
            }
        }
        return offsetMicros;
    }
}
