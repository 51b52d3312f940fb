package dev.untaint.analysis.report.honest;

import dev.untaint.analysis.report.block.RowBlock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Groups the stopped requests by handler, reason and time, which shows the deployment that a replay lacks. A UTC day
 * without such a stop ends a period. Not thread-safe.
 */
public final class StopPeriods {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /**
     * {@code from} and {@code to} are the times of the first and the last request. The handler is that of the root
     * call, or of the call that no deployed code reproduces. Only the latter has the {@code version} that ran it.
     */
    public record Period(
            String service, String handler, String reason, String version, Instant from, Instant to, long requests) {
        Period merge(Period other) {
            return new Period(
                    service,
                    handler,
                    reason,
                    version,
                    from.isBefore(other.from) ? from : other.from,
                    to.isAfter(other.to) ? to : other.to,
                    requests + other.requests);
        }
    }

    private record Bucket(String service, String handler, String reason, String version, long day) {}

    private final Map<Bucket, Period> periodsByDay = new TreeMap<>(Comparator.comparing(Bucket::service)
            .thenComparing(Bucket::handler)
            .thenComparing(Bucket::reason)
            .thenComparing(Bucket::version)
            .thenComparingLong(Bucket::day));

    /** {@code block} has the kind {@link RowBlock.Kind#STOPPED}. */
    void addBlock(RowBlock block) {
        String reason = block.getLabel(2).toLowerCase(Locale.ROOT);
        for (long timeMillis : block.details()) {
            Instant time = Instant.ofEpochMilli(timeMillis);
            periodsByDay.merge(
                    new Bucket(
                            block.getLabel(0), block.getLabel(1), reason, block.getLabel(3), timeMillis / DAY_MILLIS),
                    new Period(block.getLabel(0), block.getLabel(1), reason, block.getLabel(3), time, time, 1),
                    Period::merge);
        }
    }

    List<Period> listPeriods() {
        List<Period> periods = new ArrayList<>();
        periodsByDay.forEach((bucket, period) -> {
            boolean continuesPeriod = periodsByDay.containsKey(
                    new Bucket(bucket.service, bucket.handler, bucket.reason, bucket.version, bucket.day - 1));
            periods.add(continuesPeriod ? periods.removeLast().merge(period) : period);
        });
        return periods;
    }
}
