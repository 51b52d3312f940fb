package dev.untaint.replication;

import static dev.untaint.replication.ParityLayout.PAGE_BYTES;
import static dev.untaint.replication.ParityLayout.PARITY_BYTES;
import static dev.untaint.replication.ParityLayout.STRIPE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.replication.CheckpointManifest.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityStoreTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, PAGE_BYTES, PAGE_BYTES + 1, PARITY_BYTES + 5, 300_000, STRIPE_BYTES, STRIPE_BYTES + 70_001})
    void restoresConsecutivePagesAndATruncatedEnd(int sizeBytes) throws IOException {
        byte[] content = createContent(sizeBytes);
        StateFile file = addFile(content);
        assertThat(getParityFile(file)).hasSize(new ParityLayout(sizeBytes).getParityFileBytes());
        int burstBytes = Math.min(sizeBytes, PARITY_BYTES - PAGE_BYTES);
        for (int start : new int[] {0, random.nextInt(sizeBytes - burstBytes + 1), sizeBytes - burstBytes}) {
            byte[] corrupt = content.clone();
            System.arraycopy(createContent(burstBytes), 0, corrupt, start, burstBytes);
            assertThat(repairContent(file, corrupt)).isTrue();
            assertThat(Arrays.mismatch(Files.readAllBytes(getPath()), content)).isEqualTo(-1);
        }
        assertThat(repairContent(file, Arrays.copyOf(content, sizeBytes - burstBytes)))
                .isTrue();
        assertThat(Arrays.mismatch(Files.readAllBytes(getPath()), content)).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesNothingThatItCannotVerify(boolean isParityCorrupt) throws IOException {
        byte[] content = createContent(200_000);
        StateFile file = addFile(content);
        content[7] ^= 1;
        if (isParityCorrupt) {
            TestReplica.flipBit(getParityFile(file), new ParityLayout(content.length).getParityPosition(0));
        } else {
            content[PARITY_BYTES + 9] ^= 1;
        }
        assertThat(repairContent(file, content)).isFalse();
        assertThat(getPath()).hasBinaryContent(content);
    }

    @Test
    void keepsTheParityOfExactlyTheFilesOfTheCheckpoint() throws IOException {
        addFile(createContent(10));
        StateFile file = addFile(createContent(20));
        Files.write(getParityFile(file), new byte[0]);
        new ParityStore(directory)
                .retainFiles(new CheckpointManifest(TermIndex.valueOf(1, 1), List.of(file)), directory);
        assertThat(DurableFiles.listChildren(directory.resolve("parity-1"))).containsExactly(getParityFile(file));
        assertThat(repairContent(file, new byte[20])).isTrue();
    }

    private byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        return content;
    }

    private StateFile addFile(byte[] content) throws IOException {
        return new StateFile(
                "file", content.length, new ParityStore(directory).addFile(Files.write(getPath(), content)));
    }

    private boolean repairContent(StateFile file, byte[] content) throws IOException {
        return new ParityStore(directory).repairRange(Files.write(getPath(), content), file, 0, file.sizeBytes());
    }

    private Path getPath() {
        return directory.resolve("file");
    }

    private Path getParityFile(StateFile file) {
        return directory.resolve("parity-1").resolve(file.digest());
    }
}
