package dev.untaint.storage;

import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.record.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/**
 * The entries that some runs have for a batch of terms: each as its position, or as a verified copy if it was read past
 * the page cache. One thread fills it, and then any may read.
 *
 * <pre>
 * entry: | run index (30) | is tree | is copy | term index (32) | position, or address of the copy |
 * </pre>
 */
final class TimelineEntries {
    private static final long IS_COPY = 1L << 32;
    private static final long IS_TREE = 1L << 33;
    private static final int RUN_SHIFT = 34;
    private static final int BYTES_PER_TERM = 2 * Long.BYTES + Integer.BYTES;
    private static final int BYTES_PER_RUN = 24;
    private static final int OVERHEAD_BYTES = 512;

    final List<IndexRun> runs;

    /** In strictly increasing order. */
    final long[] terms;

    final long[] fromOffsets;

    private final Object2IntOpenHashMap<Columns> runIndexes = new Object2IntOpenHashMap<>();

    /** By term: where its entries start, once they are sorted. */
    private final int[] entryStarts;

    private LongArrayList entries = new LongArrayList();
    private final ByteArena copies = new ByteArena(PageAllocator.HEAP);

    TimelineEntries(List<IndexRun> runs, long[] terms, long[] fromOffsets) {
        this.runs = runs;
        this.terms = terms;
        this.fromOffsets = fromOffsets;
        entryStarts = new int[terms.length + 1];
    }

    /** Notes that the run with {@code columns} is searched for each term that {@link #needsRun}. */
    void addRun(int runIndex, Columns columns) {
        runIndexes.put(columns, runIndex);
    }

    boolean needsRun(int termIndex, IndexRun run) {
        return fromOffsets[termIndex] < run.getEndOffset();
    }

    /** Adds the entry that {@code cursor} has just opened. */
    void addEntry(int termIndex, int runIndex, TimelineCursor cursor, boolean keepsCopy) {
        long flags = (keepsCopy ? IS_COPY : 0) | (cursor.isTree() ? IS_TREE : 0);
        ByteSlice body = cursor.entryBody;
        entries.add(((long) runIndex << RUN_SHIFT) | flags | termIndex);
        entryStarts[termIndex] += 2;
        entries.add(keepsCopy ? copies.add(body.getArray(), body.getLength()) : cursor.getEntryPosition());
    }

    /** Ends the filling. A term's entries then share a cache line. */
    void sortByTerm() {
        for (int index = 1; index < entryStarts.length; index++) {
            entryStarts[index] += entryStarts[index - 1];
        }
        long[] sorted = new long[entries.size()];
        for (int index = 0; index < sorted.length; index += 2) {
            int termIndex = (int) entries.getLong(index);
            entryStarts[termIndex] -= 2;
            entries.getElements(index, sorted, entryStarts[termIndex], 2);
        }
        entries = LongArrayList.wrap(sorted);
    }

    boolean isSearched(int termIndex, Columns columns) {
        int runIndex = runIndexes.getOrDefault(columns, -1);
        return runIndex >= 0 && needsRun(termIndex, runs.get(runIndex));
    }

    /** Like {@link TimelineCursor#open}, for a run that {@link #isSearched}. */
    boolean openEntry(int termIndex, Columns columns, TimelineCursor cursor) {
        int runIndex = runIndexes.getInt(columns);
        for (int index = entryStarts[termIndex]; index < entryStarts[termIndex + 1]; index += 2) {
            long header = entries.getLong(index);
            if (header >>> RUN_SHIFT != runIndex) {
                continue;
            }
            if ((header & IS_COPY) == 0) {
                cursor.openEntry(columns.file, entries.getLong(index + 1));
            } else {
                byte[] body = copies.getBytes(entries.getLong(index + 1));
                cursor.openCopy(columns.file, terms[termIndex], body, (header & IS_TREE) != 0);
            }
            return true;
        }
        return false;
    }

    long getAllocatedBytes() {
        return OVERHEAD_BYTES
                + (long) terms.length * BYTES_PER_TERM
                + (long) runIndexes.size() * BYTES_PER_RUN
                + (long) entries.elements().length * Long.BYTES
                + copies.getAllocatedBytes();
    }
}
