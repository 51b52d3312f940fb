package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.faults.FaultyDisk;
import dev.untaint.faults.FileOperation;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritebackOutputStreamTest {
    private final byte[] content = new byte[WritebackOutputStream.SYNC_INTERVAL_BYTES + 1];

    @Test
    void writesAllBytesAcrossABackgroundFsync(@TempDir Path directory) throws IOException {
        new SplittableRandom(1).nextBytes(content);
        Path path = directory.resolve("file");
        try (OutputStream output = new WritebackOutputStream(path, Thread.ofPlatform())) {
            output.write(content, 0, content.length - 1);
            output.write(content[content.length - 1]);
        }

        assertThat(path).hasBinaryContent(content);
    }

    @Test
    void closeThrowsTheErrorOfABackgroundFsync(@TempDir Path directory) throws IOException {
        try (FaultyDisk disk = FaultyDisk.mount(directory.resolve("disk"), 1)) {
            disk.scheduleFault(FaultyDisk.Fault.ERROR, 0, (operation, _) -> operation == FileOperation.SYNC);
            OutputStream output = new WritebackOutputStream(directory.resolve("disk/file"), Thread.ofPlatform());
            output.write(content);

            assertThatThrownBy(output::close)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("Input/output error");
        }
    }
}
