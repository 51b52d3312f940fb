package dev.untaint.benchmarks.breakdown;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Readings of one machine's {@link Counters}.
 *
 * @param timesMicros ascending
 * @param counters each has a cumulative value for each time
 */
public record Samples(int coreCount, long[] timesMicros, Map<String, long[]> counters) {
    /** It bounds the response of each of hundreds of machines. A longer repair is sampled less densely. */
    private static final int MAX_INTERVALS = 400;

    /** Returns evenly spaced samples, from the last one before {@code fromMicros} to the last of all. */
    Samples selectSince(long fromMicros) {
        int found = Arrays.binarySearch(timesMicros, fromMicros);
        int first = Math.max(0, found >= 0 ? found : -found - 2);
        int span = timesMicros.length - 1 - first;
        int intervalCount = Math.clamp(span, 1, MAX_INTERVALS);
        UnaryOperator<long[]> select = values -> IntStream.rangeClosed(0, intervalCount)
                .mapToLong(index -> values[first + index * span / intervalCount])
                .toArray();
        Map<String, long[]> selected = new TreeMap<>();
        counters.forEach((name, values) -> selected.put(name, select.apply(values)));
        return new Samples(coreCount, select.apply(timesMicros), selected);
    }

    Samples shiftTimes(long offsetMicros) {
        return new Samples(
                coreCount,
                Arrays.stream(timesMicros).map(time -> time + offsetMicros).toArray(),
                counters);
    }

    /** Returns how much the counter {@code name} grew within {@code window}, interpolated between the samples. */
    double getGrowth(String name, Window window) {
        long[] values = counters.get(name);
        return values == null ? 0 : interpolate(values, window.endMillis()) - interpolate(values, window.startMillis());
    }

    /** Returns the growth per microsecond. For a time, that is the mean number of cores or threads. */
    double getRate(String name, Window window) {
        return getGrowth(name, window) / (1e3 * Math.max(1, window.getMillis()));
    }

    private double interpolate(long[] values, long timeMillis) {
        int index = Arrays.binarySearch(timesMicros, 1_000 * timeMillis);
        if (index >= 0) {
            return (double) values[index];
        }
        int next = -index - 1;
        if (next == 0 || next == values.length) {
            return (double) values[next == 0 ? 0 : next - 1];
        }
        double fraction =
                (double) (1_000 * timeMillis - timesMicros[next - 1]) / (timesMicros[next] - timesMicros[next - 1]);
        return values[next - 1] + fraction * (values[next] - values[next - 1]);
    }
}
