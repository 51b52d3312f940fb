package dev.untaint.history;

import java.util.List;

/** Merges one index of consecutive runs. Postings of equal keys keep the order of the runs. */
final class MergingCursor implements PostingCursor {
    private final BlockCursor[] cursors;
    private int cursorCount;
    private int current = -1;

    private MergingCursor(List<IndexSection> sections) {
        cursors = new BlockCursor[sections.size()];
        for (IndexSection section : sections) {
            BlockCursor cursor = new BlockCursor();
            cursor.reset(section, 0);
            if (cursor.next()) {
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
        if (current >= 0) {
            long previousKey = getKey();
            if (!cursors[current].next()) {
                cursorCount--;
                System.arraycopy(cursors, current + 1, cursors, current, cursorCount - current);
            } else if (getKey() == previousKey) {
                return true;
            }
        }
        current = cursorCount == 0 ? -1 : 0;
        for (int index = 1; index < cursorCount; index++) {
            if (cursors[index].getKey() < getKey()) {
                current = index;
            }
        }
        return current >= 0;
    }

    @Override
    public long getKey() {
        return cursors[current].getKey();
    }

    @Override
    public long getPosting() {
        return cursors[current].getPosting();
    }
}
