package dev.untaint.storage;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of the parts of a history, in offset order. The data files and the index runs each are consecutive,
 * and end where the memtables begin. The last memtable is the one that the owner appends to.
 */
final class Version {
    private static final int FRAME_SLOT_BITS = 10;

    private final List<HistoryFile> files;
    private final List<IndexRun> indexRuns;
    private final List<MemTable> memTables;
    private final long deletedTick;
    private final FrameSource[] frameSources;
    private final PostingSource[] postingSources;

    /** The sources' start offsets, which a search reads without a virtual call. */
    private final long[] frameOffsets;

    private final long[] postingOffsets;

    /** For equal ranges of offsets, the frame source in which each starts. It leaves few sources to search. */
    private final int[] frameSlots = new int[(1 << FRAME_SLOT_BITS) + 2];

    private final int frameSlotShift;

    /** {@code deletedTick} is the newest time tick whose posting has been deleted. */
    Version(List<HistoryFile> files, List<MemTable> memTables, long deletedTick) {
        this.files = files.stream()
                .sorted(Comparator.comparingLong(HistoryFile::getStartOffset))
                .toList();
        this.indexRuns = getFiles(IndexRun.class);
        this.memTables = List.copyOf(memTables);
        this.deletedTick = deletedTick;
        this.frameSources = Stream.concat(getFiles(DataFile.class).stream(), memTables.stream())
                .toArray(FrameSource[]::new);
        this.postingSources =
                Stream.concat(indexRuns.stream(), memTables.stream()).toArray(PostingSource[]::new);
        this.frameOffsets = getStartOffsets(frameSources);
        this.postingOffsets = getStartOffsets(postingSources);
        long firstOffset = Arrays.stream(frameOffsets).min().orElse(0);
        long rangeBytes = Arrays.stream(frameOffsets).max().orElse(0) - firstOffset;
        this.frameSlotShift = Long.SIZE - Long.numberOfLeadingZeros(rangeBytes >>> FRAME_SLOT_BITS);
        Arrays.setAll(frameSlots, slot -> findRange(frameOffsets, firstOffset + ((long) slot << frameSlotShift)));
    }

    private static long[] getStartOffsets(OffsetRange[] ranges) {
        return Arrays.stream(ranges).mapToLong(OffsetRange::getStartOffset).toArray();
    }

    /** Returns the index of the last range that starts at or before {@code offset}, or 0. */
    private static int findRange(long[] startOffsets, long offset) {
        return findRange(startOffsets, 0, startOffsets.length - 1, offset);
    }

    private static int findRange(long[] startOffsets, int firstIndex, int lastIndex, long offset) {
        int low = firstIndex;
        for (int count = lastIndex - firstIndex + 1; count > 1; count -= count / 2) {
            // Arithmetic instead of a branch, which random offsets would mispredict.
            low += (count / 2) & (int) ~((offset - startOffsets[low + count / 2]) >> (Long.SIZE - 1));
        }
        return low;
    }

    List<HistoryFile> getFiles() {
        return files;
    }

    <T extends HistoryFile> List<T> getFiles(Class<T> type) {
        return files.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<IndexRun> getIndexRuns() {
        return indexRuns;
    }

    List<MemTable> getMemTables() {
        return memTables;
    }

    long getDeletedTick() {
        return deletedTick;
    }

    /** Returns the offset of a frame from which both frames and postings are present. */
    long getFirstOffset() {
        return Math.max(frameSources[0].getStartOffset(), postingSources[0].getStartOffset());
    }

    /** Returns null if the frame has been deleted. */
    @Nullable FrameSource findFrameSource(long offset) {
        if (offset < frameOffsets[0]) {
            return null;
        }
        int slot = (int) Math.min((offset - frameOffsets[0]) >>> frameSlotShift, 1 << FRAME_SLOT_BITS);
        return frameSources[findRange(frameOffsets, frameSlots[slot], frameSlots[slot + 1], offset)];
    }

    void findPostings(Lookup lookup) {
        for (int index = findRange(postingOffsets, lookup.fromOffset); needsSource(index, lookup); index++) {
            postingSources[index].findPostings(lookup);
        }
    }

    /** Returns the source that has {@code offset}, or the first if that has been deleted. */
    PostingSource findPostingSource(long offset) {
        return postingSources[findRange(postingOffsets, offset)];
    }

    /** Returns the run that has {@code offset}, or null if that is unsealed or deleted. */
    @Nullable IndexRun findIndexRun(long offset) {
        return offset >= postingOffsets[0] && findPostingSource(offset) instanceof IndexRun run ? run : null;
    }

    private boolean needsSource(int index, Lookup lookup) {
        return index < postingOffsets.length && postingOffsets[index] < lookup.toOffset && !lookup.isFull();
    }

    /** Returns the offset of the first record of {@code tick} or later, at most {@code endOffset}; 0 if deleted. */
    long findFirstOffset(long tick, long endOffset) {
        if (tick <= deletedTick) {
            return 0;
        }
        for (PostingSource source : postingSources) {
            long offset = source.findFirstOffset(tick);
            if (offset != PostingSource.NOT_FOUND) {
                return Math.min(offset, endOffset);
            }
        }
        return endOffset;
    }
}
