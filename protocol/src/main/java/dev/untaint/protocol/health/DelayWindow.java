package dev.untaint.protocol.health;

import java.util.ArrayDeque;

/** The median of the last second's delays. It keeps at least three, so that one pause never counts. */
public final class DelayWindow {
    private static final long WINDOW_MILLIS = 1_000;
    private static final int MIN_SAMPLE_COUNT = 3;

    private record Sample(long timeMillis, long delayMillis) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private int zeroCount;

    public void addSample(long nowMillis, long delayMillis) {
        samples.add(new Sample(nowMillis, delayMillis));
        zeroCount += delayMillis == 0 ? 1 : 0;
        while (samples.size() > MIN_SAMPLE_COUNT && nowMillis - samples.getFirst().timeMillis >= WINDOW_MILLIS) {
            zeroCount -= samples.removeFirst().delayMillis == 0 ? 1 : 0;
        }
    }

    public long getMedianMillis() {
        if (samples.size() < MIN_SAMPLE_COUNT || 2 * zeroCount >= samples.size()) {
            return 0;
        }
        return samples.stream().mapToLong(Sample::delayMillis).sorted().toArray()[(samples.size() - 1) / 2];
    }
}
