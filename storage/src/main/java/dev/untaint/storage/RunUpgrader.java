package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the index runs of earlier releases, newest first, with runs that have columns. It derives those from the
 * data files as the sealer does, in parts, which it merges. Until then, lookups in such a run use its field index and
 * read records. One background thread runs it.
 */
final class RunUpgrader {
    private static final int MERGED_PART_COUNT = 16;
    /** The parts and the new run together take up to this multiple of the old run's size, with a margin. */
    private static final int SPACE_FACTOR = 10;

    /** A temporary run that has only columns, and results from {@code level} merges. */
    private record Part(IndexRun run, int level) {}

    private record Range(long getStartOffset, long getEndOffset) implements OffsetRange {}

    private final Catalog catalog;
    private final FileDirectory directory;
    private final @Nullable RecordIndexer indexer;
    private final int partBytes;
    private volatile boolean enabled;

    RunUpgrader(Catalog catalog, FileDirectory directory, @Nullable RecordIndexer indexer, int partBytes) {
        this.catalog = catalog;
        this.directory = directory;
        this.indexer = indexer;
        this.partBytes = partBytes;
    }

    void enable() {
        enabled = indexer != null;
    }

    /** Returns whether it has upgraded a run. A run that has begun to expire stays as it is. */
    boolean upgradeNextRun() throws IOException {
        for (IndexRun run : catalog.getVersion().getIndexRuns().reversed()) {
            List<IndexRun> runs = List.of(run);
            if (enabled
                    && run.getColumns() == null
                    && catalog.isMergeable(run)
                    && SPACE_FACTOR * MergePolicy.sumBytes(runs) <= directory.getUsableBytes()
                    && catalog.claimFiles(runs)) {
                List<Part> parts = new ArrayList<>();
                try {
                    return upgradeRun(run, parts);
                } finally {
                    catalog.releaseFiles(runs);
                    deleteParts(parts);
                }
            }
        }
        return false;
    }

    private boolean upgradeRun(IndexRun run, List<Part> parts) throws IOException {
        SegmentReader reader = new SegmentReader(catalog);
        ByteWriter frames = new ByteWriter();
        for (long offset = run.getStartOffset(); offset < run.getEndOffset(); offset += frames.size()) {
            frames.clear();
            while (frames.size() < partBytes && offset + frames.size() < run.getEndOffset()) {
                if (!reader.readFrame(offset + frames.size())) {
                    return false;
                }
                reader.writeFrame(frames);
            }
            var columns = new FrameColumns(
                    frames.getArray(), frames.size(), offset, Objects.requireNonNull(indexer)::getServiceHash);
            parts.add(new Part(directory.createPart(List.of(new Range(offset, offset + frames.size())), columns), 0));
            mergeParts(parts);
        }
        List<IndexRun> runs = List.of(run);
        catalog.replaceFiles(
                runs, directory.createIndexRun(runs, MergingCursor.mergeRuns(runs), MergedColumns.of(listRuns(parts))));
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
