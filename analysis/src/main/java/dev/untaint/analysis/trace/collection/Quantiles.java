package dev.untaint.analysis.trace.collection;

import java.util.Arrays;

/** Splits all longs into consecutive ranges, of which each has about an equal part of some values. Immutable. */
public final class Quantiles {
    private static final int SAMPLES_PER_RANGE = 64;

    private final long[] sample;

    /** It samples the first {@code valueCount} values, which must be at least one. */
    public Quantiles(long[] values, int valueCount, int rangeCount) {
        int sampleCount = SAMPLES_PER_RANGE * rangeCount;
        sample = new long[sampleCount];
        Arrays.setAll(sample, index -> values[(int) ((long) index * valueCount / sampleCount)]);
        Arrays.sort(sample);
    }

    public long getMinValue(int rangeIndex) {
        return rangeIndex == 0 ? Long.MIN_VALUE : sample[rangeIndex * SAMPLES_PER_RANGE];
    }

    /** It is less than the minimum if the range is empty. No value may be {@link Long#MIN_VALUE}. */
    public long getMaxValue(int rangeIndex) {
        return (rangeIndex + 1) * SAMPLES_PER_RANGE == sample.length ? Long.MAX_VALUE : getMinValue(rangeIndex + 1) - 1;
    }
}
