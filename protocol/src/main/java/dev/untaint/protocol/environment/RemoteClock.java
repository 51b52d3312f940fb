package dev.untaint.protocol.environment;

import java.util.Arrays;

/**
 * Follows another node's clock from the timestamps in its messages. A delay only makes a timestamp look older, so the
 * largest recent offset is the best one, and the estimate is never ahead of the source. Not thread-safe.
 */
public final class RemoteClock {
    private static final long WINDOW_MILLIS = 1_000;
    private static final int WINDOW_COUNT = 4;

    private final long[] offsets = new long[WINDOW_COUNT];
    private int windowIndex;
    private long windowStartMillis;
    private long offset;
    private long lastSampleMillis;
    private boolean known;

    public void addSample(long remoteMillis, long monotonicMillis) {
        lastSampleMillis = remoteMillis;
        long sample = remoteMillis - monotonicMillis;
        if (!known) {
            Arrays.fill(offsets, sample);
            known = true;
        }
        if (monotonicMillis - windowStartMillis >= WINDOW_MILLIS) {
            windowStartMillis = monotonicMillis;
            windowIndex = (windowIndex + 1) % WINDOW_COUNT;
            offsets[windowIndex] = sample;
        }
        offsets[windowIndex] = Math.max(offsets[windowIndex], sample);
        offset = sample;
        for (long candidate : offsets) {
            offset = Math.max(offset, candidate);
        }
    }

    public boolean isKnown() {
        return known;
    }

    /** Returns the source's time in the last sample. */
    public long getLastSampleMillis() {
        return lastSampleMillis;
    }

    public long getMillis(long monotonicMillis) {
        return monotonicMillis + offset;
    }
}
