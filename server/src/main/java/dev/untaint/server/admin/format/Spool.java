package dev.untaint.server.admin.format;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that must be complete before the first is sent. A few stay in memory, and more go to a file that is unlinked
 * when it is opened, so a crash leaves nothing behind. One thread uses it at a time.
 */
public final class Spool implements Closeable {
    private static final int MAX_MEMORY_BYTES = 256 << 10;

    /** For all spools of the process, which share their disk with the log. */
    private static final long MAX_TOTAL_FILE_BYTES = 4L << 30;

    /** Above the free space at which a log replica stops. */
    private static final long MIN_FREE_BYTES = 128 << 20;

    private static final AtomicLong TOTAL_FILE_BYTES = new AtomicLong();

    private final Path directory;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private @Nullable FileChannel file;
    private long fileBytes;

    public Spool(Path directory) {
        this.directory = directory;
    }

    static FileChannel openTemporaryFile(Path directory) throws IOException {
        return FileChannel.open(
                directory.resolve("report-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    public long getByteCount() {
        return fileBytes + buffer.size();
    }

    public void append(byte[] bytes, int offset, int length) {
        buffer.write(bytes, offset, length);
        if (buffer.size() < MAX_MEMORY_BYTES) {
            return;
        }
        fileBytes += buffer.size();
        if (TOTAL_FILE_BYTES.addAndGet(buffer.size()) > MAX_TOTAL_FILE_BYTES) {
            throw ApiException.createConflict("the responses that this node buffers exceed the limit of "
                    + MAX_TOTAL_FILE_BYTES + " bytes; export one list at a time, and a long one over HTTP/1.1");
        }
        try {
            if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
                throw ApiException.createUnavailable("this node has no disk space to buffer the response");
            }
            file = file == null ? openTemporaryFile(directory) : file;
            buffer.writeTo(Channels.newOutputStream(file));
            buffer.reset();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns a stream that appends. */
    public OutputStream openOutput() {
        return new OutputStream() {
            @Override
            public void write(int value) {
                append(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                append(bytes, offset, length);
            }
        };
    }

    /** Returns all bytes, and may be called again. Nothing may be appended afterwards. */
    public InputStream openInput() throws IOException {
        InputStream tail = new ByteArrayInputStream(buffer.toByteArray());
        return file == null
                ? tail
                : new SequenceInputStream(CloseShieldInputStream.wrap(Channels.newInputStream(file.position(0))), tail);
    }

    /** Discards all bytes. The spool can then be used again. */
    @Override
    public void close() {
        TOTAL_FILE_BYTES.addAndGet(-fileBytes);
        fileBytes = 0;
        buffer.reset();
        IOUtils.closeQuietly(file);
        file = null;
    }
}
