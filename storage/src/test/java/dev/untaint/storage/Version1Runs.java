package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Rewrites the bodies of a checkpoint's files in version 1, which has no compression and no columns. */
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
            try (FileOutput output = replaceFile(checkpoint, run)) {
                IndexRun.write(
                        output,
                        run.getStartOffset(),
                        run.getEndOffset(),
                        type -> type.isInTimelines() ? sorter.sort(type) : stored.apply(type),
                        null);
                output.finish();
            }
        }
        for (DataFile file : catalog.getVersion().getFiles(DataFile.class)) {
            byte[] frames = new byte[(int) (file.getEndOffset() - file.getStartOffset())];
            file.copyTo(file.getStartOffset(), frames, 0, frames.length);
            try (FileOutput output = replaceFile(checkpoint, file)) {
                output.write(0, frames, frames.length);
                output.finish();
            }
        }
        files.forEach(file -> file.getFile().close());
    }

    private static FileOutput replaceFile(Path checkpoint, HistoryFile file) throws IOException {
        String name = file.getFile().getPath().getFileName().toString();
        Files.delete(checkpoint.resolve(name));
        return new FileOutput(checkpoint.resolve(HistoryFile.createVersion1Name(name)));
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
