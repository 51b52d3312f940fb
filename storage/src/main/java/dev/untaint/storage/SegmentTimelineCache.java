package dev.untaint.storage;

import dev.untaint.analysis.history.TimelineCache;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the results of {@link TimelinePrefetcher}s. Runs never change, and a new one is searched as usual. */
final class SegmentTimelineCache implements TimelineCache {
    /** Bounds the terms of a batch times its runs, and so a prefetcher's memory. */
    private static final int MAX_BATCH_LOOKUPS = 1 << 18;

    private static final int MAP_BYTES_PER_TERM = 32;
    private static final long NOT_FOUND = -1;

    private final Catalog catalog;
    private final long capacityBytes;
    private final AtomicLong allocatedBytes = new AtomicLong();
    private final List<TimelineEntries> batches = new ArrayList<>();

    /** By term: the index of its last batch, and in the lower half its index in that batch. */
    private Long2LongOpenHashMap locations = new Long2LongOpenHashMap();

    SegmentTimelineCache(Catalog catalog, long capacityBytes) {
        this.catalog = catalog;
        this.capacityBytes = capacityBytes;
    }

    @Override
    public void loadTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {
        Version version = catalog.getVersion();
        List<IndexRun> runs = version.getIndexRuns();
        long[] newTerms = terms.toLongArray();
        long[] newOffsets = fromOffsets.toLongArray();
        int count = sortDistinct(newTerms, newOffsets, selectUnknown(newTerms, newOffsets, findMinTerm(runs)));
        int batchSize = Math.ceilDiv(MAX_BATCH_LOOKUPS, runs.size() + 1);
        try {
            for (int from = 0; from < count; from += batchSize) {
                int to = Math.min(count, from + batchSize);
                var batch = new TimelineEntries(
                        runs, Arrays.copyOfRange(newTerms, from, to), Arrays.copyOfRange(newOffsets, from, to));
                loadBatch(batch, summarizes);
            }
        } catch (IllegalStateException error) {
            catalog.requireNewVersion(version, error);
        }
    }

    @Override
    public long getAllocatedBytes() {
        return allocatedBytes.get();
    }

    @Override
    public void clear() {
        batches.clear();
        locations = new Long2LongOpenHashMap();
        allocatedBytes.set(0);
    }

    /** Like {@link TimelineCursor#open}. */
    boolean openTimeline(TimelineCursor cursor, Columns columns, long term) {
        long location = cursor.isOpen(columns, term) ? NOT_FOUND : locations.getOrDefault(term, NOT_FOUND);
        boolean isSearched = location != NOT_FOUND && getBatch(location).isSearched((int) location, columns);
        return isSearched ? getBatch(location).openEntry((int) location, columns, cursor) : cursor.open(columns, term);
    }

    private void loadBatch(TimelineEntries batch, boolean summarizes) {
        if (allocatedBytes.get() >= capacityBytes) {
            new TimelinePrefetcher(batch, summarizes, () -> false).runStages();
            return;
        }
        long[] chargedBytes = {-(long) batch.terms.length * MAP_BYTES_PER_TERM};
        new TimelinePrefetcher(batch, summarizes, () -> chargeGrowth(batch, chargedBytes) < capacityBytes).runStages();
        batch.sortByTerm();
        chargeGrowth(batch, chargedBytes);
        addBatch(batch);
    }

    /** Returns the size of the cache, with all batches that are being loaded. */
    private long chargeGrowth(TimelineEntries batch, long[] chargedBytes) {
        long addedBytes = batch.getAllocatedBytes() - chargedBytes[0];
        chargedBytes[0] += addedBytes;
        return allocatedBytes.addAndGet(addedBytes);
    }

    private synchronized void addBatch(TimelineEntries batch) {
        locations.ensureCapacity(locations.size() + batch.terms.length);
        for (int index = 0; index < batch.terms.length; index++) {
            locations.put(batch.terms[index], (long) batches.size() << Integer.SIZE | index);
        }
        batches.add(batch);
    }

    /** Moves the terms from {@code minTerm} that need a search to the front, and returns their count. */
    private synchronized int selectUnknown(long[] terms, long[] fromOffsets, long minTerm) {
        int count = 0;
        for (int index = 0; index < terms.length; index++) {
            if (terms[index] >= minTerm && !isKnown(terms[index], fromOffsets[index])) {
                terms[count] = terms[index];
                fromOffsets[count++] = fromOffsets[index];
            }
        }
        return count;
    }

    private boolean isKnown(long term, long fromOffset) {
        long location = locations.getOrDefault(term, NOT_FOUND);
        IndexRun run = location == NOT_FOUND ? null : catalog.getVersion().findIndexRun(fromOffset);
        Columns columns = run == null ? null : run.getColumns();
        return columns != null && getBatch(location).isSearched((int) location, columns);
    }

    private TimelineEntries getBatch(long location) {
        return batches.get((int) (location >>> Integer.SIZE));
    }

    /** The terms of get_alls precede all others, and many histories have none. */
    private static long findMinTerm(List<IndexRun> runs) {
        long minTerm = Long.MAX_VALUE;
        for (IndexRun run : runs) {
            Columns columns = run.getColumns();
            if (columns != null && columns.timelines.length > 0) {
                minTerm = Math.min(minTerm, columns.timelines[0].firstTerm());
            }
        }
        return minTerm;
    }

    /** Sorts the first {@code count} terms, keeps the first offset of each, and returns the new count. */
    private static int sortDistinct(long[] terms, long[] fromOffsets, int count) {
        LongArrays.radixSort(terms, fromOffsets, 0, count);
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (index == 0 || terms[index] != terms[distinctCount - 1]) {
                terms[distinctCount] = terms[index];
                fromOffsets[distinctCount++] = fromOffsets[index];
            }
        }
        return distinctCount;
    }
}
