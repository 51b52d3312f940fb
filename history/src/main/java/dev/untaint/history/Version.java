package dev.untaint.history;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of the parts of a history, in offset order. The data files and the index runs each are consecutive,
 * and end where the memtables begin. The last memtable is the one that the owner appends to.
 */
final class Version {
    private final List<HistoryFile> files;
    private final List<MemTable> memTables;
    private final long deletedTick;
    private final FrameSource[] frameSources;
    private final PostingSource[] postingSources;

    /** {@code deletedTick} is the newest time tick whose posting has been deleted. */
    Version(List<HistoryFile> files, List<MemTable> memTables, long deletedTick) {
        this.files = files.stream()
                .sorted(Comparator.comparingLong(HistoryFile::getStartOffset))
                .toList();
        this.memTables = List.copyOf(memTables);
        this.deletedTick = deletedTick;
        this.frameSources = Stream.concat(getFiles(DataFile.class).stream(), memTables.stream())
                .toArray(FrameSource[]::new);
        this.postingSources = Stream.concat(getFiles(IndexRun.class).stream(), memTables.stream())
                .toArray(PostingSource[]::new);
    }

    List<HistoryFile> getFiles() {
        return files;
    }

    <T extends HistoryFile> List<T> getFiles(Class<T> type) {
        return files.stream().filter(type::isInstance).map(type::cast).toList();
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
        FrameSource source = frameSources[OffsetRange.findRange(frameSources, offset)];
        return source.getStartOffset() <= offset ? source : null;
    }

    void findPostings(Lookup lookup) {
        int index = OffsetRange.findRange(postingSources, lookup.fromOffset);
        for (; index < postingSources.length && !lookup.isFull(); index++) {
            if (postingSources[index].getStartOffset() >= lookup.toOffset) {
                return;
            }
            postingSources[index].findPostings(lookup);
        }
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
