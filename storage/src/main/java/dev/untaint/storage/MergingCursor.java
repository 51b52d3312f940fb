package dev.untaint.storage;

import java.util.List;
import java.util.function.Function;

/** Merges one index of consecutive runs. Postings of equal keys keep the order of the runs. */
final class MergingCursor implements PostingCursor {
    private final BlockCursor[] cursors;
    private final long[] nextKeys;
    private int cursorCount;
    private long key;
    private long posting;

    private MergingCursor(List<IndexSection> sections) {
        cursors = new BlockCursor[sections.size()];
        nextKeys = new long[sections.size()];
        for (IndexSection section : sections) {
            BlockCursor cursor = new BlockCursor();
            cursor.reset(section, 0);
            if (cursor.next()) {
                nextKeys[cursorCount] = cursor.getKey();
                cursors[cursorCount++] = cursor;
            }
        }
    }

    /** Returns the merged postings of each index of consecutive {@code runs}. */
    static Function<IndexType, SortedPostings> mergeRuns(List<IndexRun> runs) {
        return type -> merge(runs.stream().map(run -> run.getSection(type)).toList());
    }

    /** Like {@link #mergeRuns}, but counts the distinct keys in an earlier pass, since they size the filter. */
    static Function<IndexType, SortedPostings> mergeRunsCanonically(List<IndexRun> runs) {
        Function<IndexType, SortedPostings> merge = mergeRuns(runs);
        return type -> {
            SortedPostings postings = merge.apply(type);
            long keyCount = type.isHashed() ? countKeys(merge.apply(type).cursor()) : postings.maxKeyCount();
            return new SortedPostings(
                    postings.cursor(), postings.postingCount(), keyCount, postings.minKey(), postings.maxKey());
        };
    }

    private static long countKeys(PostingCursor cursor) {
        long keyCount = 0;
        for (long previousKey = 0; cursor.next(); previousKey = cursor.getKey()) {
            keyCount += keyCount == 0 || cursor.getKey() != previousKey ? 1 : 0;
        }
        return keyCount;
    }

    /** Returns the index of the first minimum among {@code count} keys. */
    static int findSmallest(long[] keys, int count) {
        // The comparisons are unpredictable, so they use a flat array, in which they can become conditional moves.
        int smallest = 0;
        long smallestKey = keys[0];
        for (int index = 1; index < count; index++) {
            long candidate = keys[index];
            smallest = candidate < smallestKey ? index : smallest;
            smallestKey = Math.min(candidate, smallestKey);
        }
        return smallest;
    }

    private static SortedPostings merge(List<IndexSection> sections) {
        List<SectionHeader> headers =
                sections.stream().map(IndexSection::getHeader).toList();
        return new SortedPostings(
                new MergingCursor(sections),
                headers.stream().mapToLong(SectionHeader::postingCount).sum(),
                headers.stream().mapToLong(SectionHeader::keyCount).sum(),
                headers.stream().mapToLong(SectionHeader::minKey).min().orElseThrow(),
                headers.stream().mapToLong(SectionHeader::maxKey).max().orElseThrow());
    }

    @Override
    public boolean next() {
        if (cursorCount == 0) {
            return false;
        }
        int smallest = findSmallest(nextKeys, cursorCount);
        BlockCursor cursor = cursors[smallest];
        key = nextKeys[smallest];
        posting = cursor.getPosting();
        if (cursor.next()) {
            nextKeys[smallest] = cursor.getKey();
        } else {
            cursorCount--;
            System.arraycopy(cursors, smallest + 1, cursors, smallest, cursorCount - smallest);
            System.arraycopy(nextKeys, smallest + 1, nextKeys, smallest, cursorCount - smallest);
        }
        return true;
    }

    @Override
    public long getKey() {
        return key;
    }

    @Override
    public long getPosting() {
        return posting;
    }
}
