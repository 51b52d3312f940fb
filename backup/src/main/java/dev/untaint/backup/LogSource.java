package dev.untaint.backup;

import dev.untaint.backup.format.Base;
import dev.untaint.backup.format.Blob;
import dev.untaint.backup.format.Manifest;
import dev.untaint.backup.format.Repository;
import dev.untaint.replication.LogPosition;
import dev.untaint.server.replica.LogRestorer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads one log of a backup, and verifies each file as it does so. */
record LogSource(Repository repository, Manifest.Log log, List<Manifest.Batch> batches) implements LogRestorer.Source {
    private record Chunk(Path file, long offset, Blob blob) {}

    @Override
    public void readCheckpoint(Path directory) throws IOException {
        List<Chunk> chunks = new ArrayList<>();
        for (Base.BaseFile file : repository.readBase(log.base()).files()) {
            Path path = directory.resolve(file.name());
            Files.createDirectories(path.resolveSibling(""));
            Files.createFile(path);
            long offset = 0;
            for (Blob blob : file.chunks()) {
                chunks.add(new Chunk(path, offset, blob));
                offset += blob.sizeBytes();
            }
        }
        try {
            Tasks.runAll(chunks, Tasks.MAX_TRANSFERS, this::writeChunk);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing " + directory);
        }
    }

    private Chunk writeChunk(Chunk chunk) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(chunk.file.toFile(), "rw")) {
            file.seek(chunk.offset);
            file.write(repository.readBlob(chunk.blob));
        }
        return chunk;
    }

    @Override
    public void readCommands(Consumer<byte[]> consumer) throws IOException {
        for (Manifest.Batch batch : batches) {
            repository.readBatch(batch).commands().forEach(consumer);
        }
    }

    @Override
    public LogPosition getEnd() {
        return log.end();
    }
}
