package dev.untaint.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Creates and opens the files of a history's working directory. Thread-safe. */
final class FileDirectory {
    private interface Content {
        void writeTo(FileOutput output) throws IOException;
    }

    private interface Constructor<T extends HistoryFile> {
        T create(MappedFile file, long startOffset, long endOffset);
    }

    private final Path directory;
    private final FileRepairer repairer;
    private final Consumer<Throwable> failureListener;

    FileDirectory(Path directory, Consumer<Throwable> failureListener) {
        this(directory, FileRepairer.NONE, failureListener);
    }

    FileDirectory(Path directory, FileRepairer repairer, Consumer<Throwable> failureListener) {
        this.directory = directory;
        this.repairer = repairer;
        this.failureListener = failureListener;
    }

    static void delete(HistoryFile file) throws IOException {
        file.getFile().close();
        Files.delete(file.getFile().getPath());
    }

    long getUsableBytes() throws IOException {
        return Files.getFileStore(directory).getUsableSpace();
    }

    DataFile createDataFile(List<? extends FrameSource> sources) throws IOException {
        return create(DataFile.EXTENSION, sources, output -> CompressedFrames.write(output, sources), DataFile::new);
    }

    /** {@code inputs} gives the postings of the consecutive {@code ranges}. */
    IndexRun createIndexRun(
            List<? extends OffsetRange> ranges, Function<IndexType, SortedPostings> inputs, Columns.Input columns)
            throws IOException {
        return createRun(IndexRun.EXTENSION, ranges, inputs, columns);
    }

    /** Creates a temporary run that has only columns. */
    IndexRun createPart(List<? extends OffsetRange> ranges, Columns.Input columns) throws IOException {
        return createRun("part", ranges, _ -> SortedPostings.createEmpty(), columns);
    }

    private IndexRun createRun(
            String extension,
            List<? extends OffsetRange> ranges,
            Function<IndexType, SortedPostings> inputs,
            Columns.Input columns)
            throws IOException {
        long startOffset = ranges.getFirst().getStartOffset();
        long endOffset = ranges.getLast().getEndOffset();
        Content content = output -> IndexRun.write(output, startOffset, endOffset, inputs, columns);
        return create(extension, ranges, content, IndexRun::new);
    }

    /** Hard-links the files of a checkpoint into this directory, and adds them to {@code files} as it opens them. */
    void linkFiles(Path checkpointDirectory, Manifest manifest, List<HistoryFile> files) throws IOException {
        linkRanges(checkpointDirectory, DataFile.EXTENSION, manifest.dataBoundaries(), DataFile::new, files);
        linkRanges(checkpointDirectory, IndexRun.EXTENSION, manifest.indexBoundaries(), IndexRun::new, files);
    }

    private void linkRanges(
            Path source, String extension, long[] boundaries, Constructor<?> constructor, List<HistoryFile> files)
            throws IOException {
        for (int index = 1; index < boundaries.length; index++) {
            String name = HistoryFile.createName(extension, boundaries[index - 1], boundaries[index]);
            name = Files.notExists(source.resolve(name)) ? HistoryFile.createVersion1Name(name) : name;
            Path path = Files.createLink(directory.resolve(name), source.resolve(name));
            files.add(open(path, boundaries[index - 1], boundaries[index], constructor));
        }
    }

    private <T extends HistoryFile> T create(
            String extension, List<? extends OffsetRange> ranges, Content content, Constructor<T> constructor)
            throws IOException {
        long startOffset = ranges.getFirst().getStartOffset();
        long endOffset = ranges.getLast().getEndOffset();
        Path path = directory.resolve(HistoryFile.createName(extension, startOffset, endOffset));
        // An earlier attempt may have failed after it had written the file.
        Files.deleteIfExists(path);
        try (FileOutput output = new FileOutput(path)) {
            content.writeTo(output);
            output.finish();
        }
        return open(path, startOffset, endOffset, constructor);
    }

    private <T extends HistoryFile> T open(Path path, long startOffset, long endOffset, Constructor<T> constructor)
            throws IOException {
        MappedFile file = MappedFile.open(path, repairer, failureListener);
        try {
            return constructor.create(file, startOffset, endOffset);
        } catch (RuntimeException error) {
            file.close();
            throw error;
        }
    }
}
