package dev.untaint.transport;

import dev.untaint.model.spill.SpillException;
import dev.untaint.model.spill.SpillFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A memory-mapped file, which the kernel pages out as needed. It is created at the first allocation and unlinked at
 * once, so a crash leaves nothing behind.
 */
public final class MappedSpillFile implements SpillFile {
    private static final Logger LOG = LoggerFactory.getLogger(MappedSpillFile.class);
    private static final int ALIGNMENT_BYTES = 4 << 10;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10).asReadOnlyBuffer();

    private final Path directory;
    private final long minFreeBytes;
    private @Nullable FileChannel channel;
    private long fileBytes;

    public MappedSpillFile(Path directory) {
        this(directory, 0);
    }

    /** An allocation fails if it would leave less than {@code minFreeBytes} on the disk. */
    public MappedSpillFile(Path directory, long minFreeBytes) {
        this.directory = directory;
        this.minFreeBytes = minFreeBytes;
    }

    @Override
    public synchronized ByteBuffer allocate(int byteCount) {
        try {
            if (minFreeBytes > 0 && directory.toFile().getUsableSpace() - byteCount < minFreeBytes) {
                throw new IOException("its disk must keep " + (minFreeBytes >> 20) + " MiB free");
            }
            if (channel == null) {
                channel = FileChannel.open(
                        Files.createTempFile(directory, "spill-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            // In a sparse file, a full disk would fail a later access to the mapping instead.
            for (int writtenBytes = 0; writtenBytes < byteCount; ) {
                writtenBytes += channel.write(
                        ZEROS.slice(0, Math.min(ZEROS.capacity(), byteCount - writtenBytes)), fileBytes + writtenBytes);
            }
            ByteBuffer buffer = channel.map(FileChannel.MapMode.READ_WRITE, fileBytes, byteCount);
            fileBytes += Math.ceilDiv((long) byteCount, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
            return buffer;
        } catch (IOException error) {
            throw new SpillException(
                    directory + " cannot take " + byteCount + " more bytes: " + error.getMessage(), error);
        }
    }

    @Override
    public synchronized void delete() {
        try (FileChannel file = channel) {
            channel = null;
            if (file != null) {
                file.truncate(0); // The mappings would keep the blocks until they are collected.
            }
        } catch (IOException error) {
            LOG.warn("Cannot truncate a spill file in {}", directory, error);
        }
    }
}
