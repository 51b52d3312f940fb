package dev.untaint.cli.incident;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** One attempt of {@code untaint state import}: it sends a file's lines in batches, and knows where to resume. */
final class FileImport {
    private static final int MAX_LINE_BYTES = 12 << 20;

    /** Gets the lines from {@code firstLine} up to, but not including, {@code endLine}. */
    @FunctionalInterface
    interface BatchSink {
        void accept(byte[] lines, long firstLine, long endLine) throws IOException, InterruptedException;
    }

    private final Path file;
    private final long firstLine;
    private final int fullBatchBytes;
    private long resumeLine;

    /** The {@code file} {@code -} is the standard input. */
    FileImport(Path file, long firstLine, int fullBatchBytes) {
        this.file = file;
        this.firstLine = firstLine;
        this.fullBatchBytes = fullBatchBytes;
        resumeLine = firstLine;
    }

    /** Returns the first line of which some field may not have been imported. */
    long getResumeLine() {
        return resumeLine;
    }

    /** Sends all lines of a new import. Returns false if there is none. */
    boolean sendAllFields(BatchSink sink) throws IOException, InterruptedException {
        return readBatches(file, (lines, startLine, endLine) -> {
            sink.accept(lines, startLine, endLine);
            resumeLine = endLine;
        });
    }

    /**
     * Sends only the last value of each field, for which it reads the file twice. Returns false without a line. The
     * lines before {@code firstLine} go first, without their fields, which fails if a repair has undone their import.
     */
    boolean sendLastValues(BatchSink sink) throws IOException, InterruptedException {
        try (var directory = new TemporaryDirectory("untaint-import-");
                var superseded = new SupersededFields(directory.getPath().resolve("index"))) {
            Path source = !isStandardInput(file) && Files.isRegularFile(file) ? file : copyInput(directory.getPath());
            readBatches(
                    source,
                    1,
                    firstLine,
                    (lines, startLine, endLine) ->
                            sink.accept(SupersededFields.removeAllFields(lines), startLine, endLine));
            readBatches(source, (lines, startLine, _) -> superseded.indexLines(lines, startLine));
            return readBatches(source, (lines, startLine, endLine) -> {
                sink.accept(superseded.removeFields(lines, startLine), startLine, endLine);
                // A correction may delete the line that supersedes a field.
                resumeLine = Math.min(endLine, superseded.getFirstChangedLine());
            });
        }
    }

    private Path copyInput(Path directory) throws IOException {
        Path copy = directory.resolve("input");
        try (InputStream input = openInput(file)) {
            Files.copy(input, copy);
        }
        return copy;
    }

    private boolean readBatches(Path source, BatchSink sink) throws IOException, InterruptedException {
        return readBatches(source, firstLine, Long.MAX_VALUE, sink);
    }

    private boolean readBatches(Path source, long fromLine, long endLine, BatchSink sink)
            throws IOException, InterruptedException {
        try (InputStream input = openInput(source)) {
            var batches = new LineBatches(input, fromLine, endLine, fullBatchBytes, MAX_LINE_BYTES);
            long startLine = fromLine;
            for (byte[] batch = batches.readBatch(); batch.length > 0; batch = batches.readBatch()) {
                sink.accept(batch, startLine, batches.getNextLine());
                startLine = batches.getNextLine();
            }
            return startLine > fromLine;
        }
    }

    private static InputStream openInput(Path source) throws IOException {
        return isStandardInput(source) ? System.in : Files.newInputStream(source);
    }

    private static boolean isStandardInput(Path source) {
        return source.toString().equals("-");
    }
}
