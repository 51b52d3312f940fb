package dev.untaint.history;

import java.util.List;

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

    static SortedPostings merge(List<IndexSection> sections) {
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
        // The comparisons are unpredictable, so they use a flat array, in which they can become conditional moves.
        int smallest = 0;
        long smallestKey = nextKeys[0];
        for (int index = 1; index < cursorCount; index++) {
            long candidate = nextKeys[index];
            smallest = candidate < smallestKey ? index : smallest;
            smallestKey = Math.min(candidate, smallestKey);
        }
        BlockCursor cursor = cursors[smallest];
        key = smallestKey;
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
