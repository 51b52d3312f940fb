package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records the id at the start of each command. Like the history store, it seals its new ids into one more checksummed
 * file at each checkpoint, and hard-links the older files.
 */
final class RecordingMachine implements CheckpointedStateMachine {
    private final Path workingDirectory;
    private final Thread ownerThread;
    private final List<Long> ids = Collections.synchronizedList(new ArrayList<>());
    private int sealedIdCount;
    private volatile long leaderTerm;
    private volatile boolean shouldFailNextApply;
    private volatile boolean shouldCorruptNextFile;
    private volatile boolean isLeaderIdle;
    private volatile boolean isSuspended;
    private volatile boolean isReadyToLead = true;

    RecordingMachine(Thread ownerThread, Path workingDirectory, @Nullable Path checkpointDirectory) throws IOException {
        this.ownerThread = ownerThread;
        this.workingDirectory = workingDirectory;
        assertThat(workingDirectory).isEmptyDirectory();
        if (checkpointDirectory != null) {
            for (Path file : linkFiles(checkpointDirectory, workingDirectory)) {
                ids.addAll(readIds(file));
            }
        }
        sealedIdCount = ids.size();
    }

    static byte[] createCommand(long id, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putLong(id).array();
    }

    List<Long> getIds() {
        return List.copyOf(ids);
    }

    boolean hasLastId(long id) {
        synchronized (ids) {
            return !ids.isEmpty() && ids.getLast() == id;
        }
    }

    /** Returns 0 on a follower. */
    long getLeaderTerm() {
        return leaderTerm;
    }

    void corruptNextFile() {
        shouldCorruptNextFile = true;
    }

    void failNextApply() {
        shouldFailNextApply = true;
    }

    void setLeaderIdle(boolean isLeaderIdle) {
        this.isLeaderIdle = isLeaderIdle;
    }

    void setReadyToLead(boolean isReadyToLead) {
        this.isReadyToLead = isReadyToLead;
    }

    @Override
    public boolean isLeaderIdle() {
        return isLeaderIdle;
    }

    @Override
    public boolean isReadyToLead() {
        return isReadyToLead;
    }

    @Override
    public void apply(List<byte[]> commands) {
        assertThat(Thread.currentThread()).isSameAs(ownerThread);
        if (shouldFailNextApply) {
            throw new IllegalStateException("injected failure");
        }
        commands.forEach(command -> ids.add(ByteBuffer.wrap(command).getLong()));
    }

    @Override
    public void onLeadershipGained(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeadershipLost() {
        leaderTerm = 0;
    }

    @Override
    public Checkpoint captureCheckpoint() {
        ByteBuffer content = ByteBuffer.allocate((ids.size() - sealedIdCount + 1) * Long.BYTES);
        ids.subList(sealedIdCount, ids.size()).forEach(content::putLong);
        content.putLong(computeChecksum(content.array()));
        Path file = workingDirectory.resolve("ids-%012d".formatted(sealedIdCount));
        sealedIdCount = ids.size();
        return new Checkpoint() {
            @Override
            public void writeTo(Path directory) throws IOException {
                if (content.capacity() > Long.BYTES) {
                    Files.write(file, content.array());
                    if (shouldCorruptNextFile) {
                        TestReplica.flipBit(file, 3);
                    }
                }
                linkFiles(workingDirectory, directory);
            }

            @Override
            public void verifyFile(Path added) throws IOException {
                readIds(added);
            }
        };
    }

    @Override
    public void close() {
        assertThat(leaderTerm).isZero();
    }

    private static List<Long> readIds(Path file) throws IOException {
        List<Long> ids = new ArrayList<>();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        while (content.remaining() > Long.BYTES) {
            ids.add(content.getLong());
        }
        if (content.getLong() != computeChecksum(content.array())) {
            throw new CorruptStateException("checksum mismatch in " + file);
        }
        return ids;
    }

    private static long computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, 0, content.length - Long.BYTES);
        return checksum.getValue();
    }

    private static List<Path> linkFiles(Path source, Path target) throws IOException {
        List<Path> links = new ArrayList<>();
        for (Path file : DurableFiles.listChildren(source)) {
            links.add(Files.createLink(target.resolve(file.getFileName()), file));
        }
        return links.stream().sorted().toList();
    }

    /** Ids ascend across all histories of a test, so the last one serves as a time. */
    @Override
    public long getLastUseMillis() {
        List<Long> applied = getIds();
        return applied.isEmpty() ? 0 : applied.getLast() + 1;
    }

    void suspend() {
        isSuspended = true;
    }

    @Override
    public boolean isSuspended() {
        return isSuspended;
    }
}
