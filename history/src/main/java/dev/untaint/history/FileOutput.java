package dev.untaint.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.untaint.core.codec.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Writes a file in the format of {@link MappedFile}. Several sections may be written at once. Closing an output that
 * was not finished deletes the file. Not thread-safe.
 */
final class FileOutput implements AutoCloseable {
    static final int BUFFER_BYTES = 64 * MappedFile.PAGE_BYTES;

    /**
     * A file system with large folios caches an aligned write of this size as one huge page. Random reads of the
     * mapping then miss the TLB less often.
     */
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    /** Bounds the dirty pages that an fsync of the Raft log, on the same disk, may have to wait for. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    private final Path path;
    private final FileChannel channel;
    private long unsyncedBytes;
    private boolean finished;

    FileOutput(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
    }

    Section createSection(long position) {
        return new Section(position);
    }

    void write(long position, byte[] bytes, int length) throws IOException {
        // The JDK copies each write into a cached direct buffer of the same size, so writes stay small.
        for (int written = 0; written < length; ) {
            ByteBuffer chunk = ByteBuffer.wrap(bytes, written, Math.min(HUGE_PAGE_BYTES, length - written));
            written += channel.write(chunk, position + written);
        }
        unsyncedBytes += length;
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
            channel.force(false);
            unsyncedBytes = 0;
        }
    }

    /** Appends the checksums and the footer to all that was written, and syncs the file. */
    void finish() throws IOException {
        long bodyBytes = channel.size();
        Section trailer = createSection(bodyBytes);
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(bodyBytes, 1, BUFFER_BYTES));
        for (long position = 0; position < bodyBytes; position += buffer.limit()) {
            buffer.clear().limit((int) Math.min(buffer.capacity(), bodyBytes - position));
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, position + buffer.position()) < 0) {
                    throw new EOFException(path + " was truncated while it was written");
                }
            }
            for (int offset = 0; offset < buffer.limit(); offset += MappedFile.PAGE_BYTES) {
                int length = Math.min(MappedFile.PAGE_BYTES, buffer.limit() - offset);
                trailer.writeInt(MappedFile.computeChecksum(buffer.array(), offset, length));
            }
        }
        trailer.getWriter().writeRaw(MappedFile.createFooter(bodyBytes), 0, MappedFile.FOOTER_BYTES);
        trailer.flush();
        channel.force(false);
        finished = true;
    }

    @Override
    public void close() throws IOException {
        channel.close();
        if (!finished) {
            Files.delete(path);
        }
    }

    /** A buffered, sequential writer of a range of the file. */
    final class Section {
        private final ByteWriter writer = new ByteWriter();
        private long flushedPosition;

        private Section(long position) {
            flushedPosition = position;
        }

        long getPosition() {
            return flushedPosition + writer.size();
        }

        /** Returns the buffer, after writing what it has up to the next boundary of a huge page. */
        ByteWriter getWriter() throws IOException {
            int byteCount = HUGE_PAGE_BYTES - (int) (flushedPosition & (HUGE_PAGE_BYTES - 1));
            if (writer.size() >= byteCount) {
                write(flushedPosition, writer.getArray(), byteCount);
                flushedPosition += byteCount;
                byte[] remainder = Arrays.copyOfRange(writer.getArray(), byteCount, writer.size());
                writer.clear();
                writer.writeRaw(remainder, 0, remainder.length);
            }
            return writer;
        }

        void writeLong(long value) throws IOException {
            getWriter().writeFixedLong(value);
        }

        void writeInt(int value) throws IOException {
            getWriter().writeFixed(value, Integer.BYTES);
        }

        void flush() throws IOException {
            write(flushedPosition, writer.getArray(), writer.size());
            flushedPosition += writer.size();
            writer.clear();
        }
    }
}
