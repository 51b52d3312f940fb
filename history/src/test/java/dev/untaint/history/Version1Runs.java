package dev.untaint.history;

import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.RecordIndexer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Rewrites the index runs of a checkpoint in version 1, which indexes fields and has no columns. */
final class Version1Runs {
    private Version1Runs() {}

    static void convertCheckpoint(Path checkpoint) throws IOException {
        Path work = Files.createTempDirectory(checkpoint.getParent(), "conversion");
        Manifest manifest = Manifest.read(checkpoint);
        List<HistoryFile> files = new ArrayList<>();
        new FileDirectory(work, _ -> {}).linkFiles(checkpoint, manifest, files);
        Catalog catalog = new Catalog(manifest, files, new MemTable(manifest.getEndOffset(), 0));
        for (IndexRun run : catalog.getVersion().getIndexRuns()) {
            PostingSorter sorter = new PostingSorter(indexRecords(new SegmentReader(catalog), run));
            Function<IndexType, SortedPostings> stored = MergingCursor.mergeRuns(List.of(run));
            String name =
                    HistoryFile.createName(IndexRun.VERSION_1_EXTENSION, run.getStartOffset(), run.getEndOffset());
            try (FileOutput output = new FileOutput(checkpoint.resolve(name))) {
                IndexRun.write(
                        output,
                        run.getStartOffset(),
                        run.getEndOffset(),
                        type -> type.isInTimelines() ? sorter.sort(type) : stored.apply(type),
                        null);
                output.finish();
            }
            Files.delete(checkpoint.resolve(run.getFile().getPath().getFileName()));
        }
        files.forEach(file -> file.getFile().close());
    }

    private static MemTable indexRecords(SegmentReader reader, IndexRun run) {
        MemTable table = new MemTable(run.getStartOffset(), 8 * (int) (run.getEndOffset() - run.getStartOffset()));
        RecordIndexer indexer = new RecordIndexer(() -> RandomRecords.TOPOLOGY);
        reader.visitFrames(run.getStartOffset(), run.getEndOffset(), _ -> {
            indexer.listTerms(reader.getShardId(), reader.wrapRecord());
            for (int index = 0; index < indexer.getTermCount(); index++) {
                table.addPosting(
                        IndexType.get(indexer.getIndexOrdinal(index)), indexer.getTerm(index), indexer.isWrite());
            }
            ByteWriter frame = new ByteWriter();
            reader.writeFrame(frame);
            table.addFrame(frame, new byte[0], 0, 0);
            return true;
        });
        return table;
    }
}
