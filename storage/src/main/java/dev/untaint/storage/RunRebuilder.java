package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes an index run whose columns it derives from the data files, as the sealer does, in parts that it merges. So
 * they depend only on the records and on {@code partBytes}. Thread-safe.
 */
final class RunRebuilder {
    private static final int MERGED_PART_COUNT = 16;

    /** A temporary run that has only columns, and results from {@code level} merges. */
    private record Part(IndexRun run, int level) {}

    private record Range(long getStartOffset, long getEndOffset) implements OffsetRange {}

    private final Catalog catalog;
    private final FileDirectory directory;
    private final @Nullable RecordIndexer indexer;
    private final int partBytes;
    private volatile boolean enabled;

    RunRebuilder(Catalog catalog, FileDirectory directory, @Nullable RecordIndexer indexer, int partBytes) {
        this.catalog = catalog;
        this.directory = directory;
        this.indexer = indexer;
        this.partBytes = partBytes;
    }

    /** A record's terms depend on the service of its stream, so the indexer must know all streams. */
    void enable() {
        enabled = indexer != null;
    }

    boolean isEnabled() {
        return enabled;
    }

    /**
     * Returns a run for the range of the consecutive {@code runs}, or null if some of its records have expired.
     * Requires {@link #isEnabled}.
     */
    @Nullable IndexRun rebuildRuns(List<IndexRun> runs, Function<IndexType, SortedPostings> index) throws IOException {
        List<Part> parts = new ArrayList<>();
        try {
            return writeParts(runs.getFirst().getStartOffset(), runs.getLast().getEndOffset(), parts)
                    ? directory.createIndexRun(runs, index, MergedColumns.of(listRuns(parts)))
                    : null;
        } finally {
            deleteParts(parts);
        }
    }

    private boolean writeParts(long startOffset, long endOffset, List<Part> parts) throws IOException {
        SegmentReader reader = new SegmentReader(catalog);
        ByteWriter frames = new ByteWriter();
        for (long offset = startOffset; offset < endOffset; offset += frames.size()) {
            mergeParts(parts);
            frames.clear();
            while (frames.size() < partBytes && offset + frames.size() < endOffset) {
                if (!reader.readFrame(offset + frames.size())) {
                    return false;
                }
                reader.writeFrame(frames);
            }
            var columns = new FrameColumns(
                    frames.getArray(), frames.size(), offset, Objects.requireNonNull(indexer)::getServiceHash);
            parts.add(new Part(directory.createPart(List.of(new Range(offset, offset + frames.size())), columns), 0));
        }
        return true;
    }

    private void mergeParts(List<Part> parts) throws IOException {
        while (parts.size() >= MERGED_PART_COUNT
                && parts.get(parts.size() - MERGED_PART_COUNT).level == parts.getLast().level) {
            List<Part> inputs = parts.subList(parts.size() - MERGED_PART_COUNT, parts.size());
            List<IndexRun> runs = listRuns(inputs);
            Part merged = new Part(directory.createPart(runs, MergedColumns.of(runs)), parts.getLast().level + 1);
            try {
                deleteParts(inputs);
            } finally {
                parts.add(merged);
            }
        }
    }

    private static List<IndexRun> listRuns(List<Part> parts) {
        return parts.stream().map(Part::run).toList();
    }

    private static void deleteParts(List<Part> parts) throws IOException {
        while (!parts.isEmpty()) {
            FileDirectory.delete(parts.removeLast().run);
        }
    }
}
