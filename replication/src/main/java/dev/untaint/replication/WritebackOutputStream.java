package dev.untaint.replication;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file, and fsyncs it in the background as it grows. Otherwise the disk would idle while the page cache fills,
 * and the writer during the final fsync, which remains the caller's task. Not thread-safe.
 */
final class WritebackOutputStream extends OutputStream {
    static final int SYNC_INTERVAL_BYTES = 16 << 20;

    private final FileChannel channel;
    private final Thread.Builder threadBuilder;
    private long unsyncedBytes;
    private @Nullable Thread syncThread;

    /** The kernel reports a failed writeback only once, so the final fsync could succeed after it. */
    private volatile @Nullable IOException syncError;

    WritebackOutputStream(Path path, Thread.Builder threadBuilder) throws IOException {
        this.threadBuilder = threadBuilder;
        channel = FileChannel.open(
                path, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
        while (buffer.hasRemaining()) {
            unsyncedBytes += channel.write(buffer);
        }
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES && (syncThread == null || !syncThread.isAlive())) {
            unsyncedBytes = 0;
            syncThread = threadBuilder.start(this::syncData);
        }
    }

    /** Throws if a background fsync has failed. */
    @Override
    public void close() throws IOException {
        if (syncThread != null) {
            Threads.joinThread(syncThread);
        }
        channel.close();
        IOException error = syncError;
        if (error != null) {
            throw error;
        }
    }

    private void syncData() {
        try {
            channel.force(false);
        } catch (IOException error) {
            syncError = error;
        }
    }
}
