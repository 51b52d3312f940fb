package dev.untaint.benchmarks.micro;

import dev.untaint.model.topology.Topology;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The histories of all groups, opened from the checkpoints in a directory. Owned by one thread. */
final class SavedHistories implements AutoCloseable {
    final List<SegmentHistory> histories = new ArrayList<>();

    private final Path directory;
    private final Path workingDirectory;

    /** A group without a checkpoint gets an empty history. */
    SavedHistories(Path directory, Topology topology) throws IOException {
        this.directory = directory;
        workingDirectory = Files.createTempDirectory(directory, "working-");
        for (int group = 0; group < topology.getGroupCount(); group++) {
            histories.add(SegmentHistory.open(
                    workingDirectory.resolve(Integer.toString(group)),
                    Files.exists(getCheckpoint(group)) ? getCheckpoint(group) : null,
                    () -> topology,
                    true,
                    error -> {
                        throw new IllegalStateException(error);
                    }));
        }
    }

    void save() throws IOException, InterruptedException {
        for (SegmentHistory history : histories) {
            // Sealing the last memtable can make a merge due, which would otherwise run during every trace.
            history.captureCheckpoint().writeTo(Files.createTempDirectory(workingDirectory, "checkpoint-"));
            history.waitUntilSettled();
        }
        for (int group = 0; group < histories.size(); group++) {
            histories.get(group).captureCheckpoint().writeTo(Files.createDirectory(getCheckpoint(group)));
        }
    }

    @Override
    public void close() throws IOException {
        histories.forEach(SegmentHistory::close);
        try (Stream<Path> files = Files.walk(workingDirectory)) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        }
    }

    private Path getCheckpoint(int group) {
        return directory.resolve("checkpoint-" + group);
    }
}
