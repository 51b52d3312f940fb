package dev.untaint.analysis.report.member;

import dev.untaint.analysis.report.block.ActivityCell;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts a closure's requests and writes by service, handler and time. The buckets double whenever the times span too
 * many, and stay aligned, so the cells of the groups add up exactly. One thread uses it at a time.
 */
public final class Activity {
    private static final int MAX_BUCKET_SPAN = 120;

    public record HandlerCounts(String service, String handler, long requests, long markedRequests, long writes) {}

    public record Series(String service, List<Long> requests, List<Long> writes) {}

    public record Timeline(@Nullable String start, long bucketSeconds, List<Series> services) {}

    private record CellKey(String service, String handler, long bucket) {}

    private Map<CellKey, ActivityCell> cells = new HashMap<>();
    private long bucketMillis = 1_000;
    private long minMillis = Long.MAX_VALUE;
    private long maxMillis = Long.MIN_VALUE;

    void add(ActivityCell cell) {
        minMillis = Math.min(minMillis, cell.timeMillis());
        maxMillis = Math.max(maxMillis, cell.timeMillis());
        while (countBuckets() > MAX_BUCKET_SPAN + 1) {
            bucketMillis *= 2;
            Collection<ActivityCell> finerCells = cells.values();
            cells = new HashMap<>();
            finerCells.forEach(this::mergeCell);
        }
        mergeCell(cell);
    }

    boolean isSameBucket(long firstMillis, long secondMillis) {
        return firstMillis / bucketMillis == secondMillis / bucketMillis;
    }

    Collection<ActivityCell> getCells() {
        return cells.values();
    }

    /** Returns the totals of each handler, the one with the most requests first. */
    List<HandlerCounts> countByHandler() {
        Map<CellKey, ActivityCell> totals = new HashMap<>();
        cells.values()
                .forEach(cell -> totals.merge(new CellKey(cell.service(), cell.handler(), 0), cell, ActivityCell::add));
        return totals.values().stream()
                .sorted(Comparator.comparingLong(ActivityCell::requests)
                        .reversed()
                        .thenComparing(ActivityCell::service)
                        .thenComparing(ActivityCell::handler))
                .map(cell -> new HandlerCounts(
                        cell.service(), cell.handler(), cell.requests(), cell.markedRequests(), cell.writes()))
                .toList();
    }

    Timeline createTimeline() {
        long firstBucket = minMillis / bucketMillis;
        Map<String, Series> series = new TreeMap<>();
        cells.forEach((key, cell) -> {
            Series target = series.computeIfAbsent(
                    cell.service(), service -> new Series(service, createZeros(), createZeros()));
            int index = (int) (key.bucket - firstBucket);
            target.requests.set(index, target.requests.get(index) + cell.requests());
            target.writes.set(index, target.writes.get(index) + cell.writes());
        });
        return new Timeline(
                cells.isEmpty()
                        ? null
                        : Instant.ofEpochMilli(firstBucket * bucketMillis).toString(),
                bucketMillis / 1_000,
                List.copyOf(series.values()));
    }

    private long countBuckets() {
        return maxMillis / bucketMillis - minMillis / bucketMillis + 1;
    }

    private List<Long> createZeros() {
        return new ArrayList<>(Collections.nCopies((int) countBuckets(), 0L));
    }

    private void mergeCell(ActivityCell cell) {
        cells.merge(
                new CellKey(cell.service(), cell.handler(), cell.timeMillis() / bucketMillis), cell, ActivityCell::add);
    }
}
