package dev.untaint.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.untaint.model.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes a file in the current {@link BlockLayout}. Several sections may be written at once, and positions are those of
 * the body. Checksums are computed from memory, never from what the disk returns. Closing an output that was not
 * finished deletes the file. Not thread-safe.
 */
final class FileOutput implements AutoCloseable {
    static final int BUFFER_BYTES = 256 << 10;

    private static final BlockLayout LAYOUT = BlockLayout.CURRENT;

    /**
     * A file system with large folios caches an aligned write of this size as one huge page. Random reads of the
     * mapping then miss the TLB less often.
     */
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    /** Bounds the dirty pages that an fsync of the Raft log, on the same disk, may have to wait for. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    private final Path path;
    private final FileChannel channel;
    private final int salt;

    /** By index, the blocks at the ends of sections, which {@link #finish} writes. */
    private final Map<Long, byte[]> partialBlocks = new TreeMap<>();

    private long bodyBytes;
    private long blockCount;
    private long unsyncedBytes;
    private boolean finished;

    FileOutput(Path path) throws IOException {
        this.path = path;
        this.salt = BlockLayout.computeSalt(path);
        this.channel = FileChannel.open(path, CREATE_NEW, WRITE);
    }

    Section createSection(long position) {
        return new Section(position);
    }

    void write(long position, byte[] bytes, int length) throws IOException {
        Section section = createSection(position);
        section.getWriter().writeRaw(bytes, 0, length);
        section.flush();
    }

    private void writeToChannel(long position, byte[] bytes, int length) throws IOException {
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

    /** Writes the partial blocks and the footer, and syncs the file. */
    void finish() throws IOException {
        for (Map.Entry<Long, byte[]> partial : partialBlocks.entrySet()) {
            long block = partial.getKey();
            ByteWriter encoded = new ByteWriter();
            encodeBlock(encoded, block, partial.getValue(), 0, LAYOUT.getBlockLength(block, bodyBytes));
            writeToChannel(LAYOUT.getBlockPosition(block), encoded.getArray(), encoded.size());
        }
        if (blockCount != LAYOUT.countBlocks(bodyBytes)) {
            throw new IllegalStateException(path + " has " + blockCount + " blocks for " + bodyBytes + " bytes");
        }
        byte[] footer = BlockLayout.createFooter(bodyBytes, LAYOUT.version());
        writeToChannel(LAYOUT.getFooterPosition(bodyBytes), footer, footer.length);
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

    private void encodeBlock(ByteWriter encoded, long block, byte[] bytes, int offset, int length) {
        encoded.writeRaw(bytes, offset, length);
        encoded.writeFixed(LAYOUT.computeBlockChecksum(salt, block, bytes, offset, length), Integer.BYTES);
        blockCount++;
    }

    /** A buffered, sequential writer of a range of the body. */
    final class Section {
        private final ByteWriter writer = new ByteWriter();

        /** The whole blocks that precede {@link #writer}, with their checksums. */
        private final ByteWriter encoded = new ByteWriter();

        private long writerPosition;
        private long encodedFilePosition;

        private Section(long position) {
            writerPosition = position;
            encodedFilePosition = LAYOUT.getBlockPosition(LAYOUT.countBlocks(position));
        }

        long getPosition() {
            return writerPosition + writer.size();
        }

        ByteWriter getWriter() throws IOException {
            if (writer.size() >= BUFFER_BYTES) {
                encodeBlocks(writer.size() - LAYOUT.getBlockOffset(getPosition()));
            }
            return writer;
        }

        void write(ByteWriter content) throws IOException {
            getWriter().writeRaw(content.getArray(), 0, content.size());
        }

        /** Writes zeros up to the next multiple of 8. */
        void padToLong() throws IOException {
            getWriter().writeFixed(0, (int) -getPosition() & (Long.BYTES - 1));
        }

        void writeLong(long value) throws IOException {
            getWriter().writeFixedLong(value);
        }

        void writeInt(int value) throws IOException {
            getWriter().writeFixed(value, Integer.BYTES);
        }

        /** Ends the section. */
        void flush() throws IOException {
            bodyBytes = Math.max(bodyBytes, getPosition());
            encodeBlocks(writer.size());
            writeEncoded(encoded.size());
        }

        /** Takes the first {@code byteCount} bytes of the writer, and writes up to each boundary of a huge page. */
        private void encodeBlocks(int byteCount) throws IOException {
            for (int offset = 0; offset < byteCount; ) {
                long block = writerPosition >>> LAYOUT.blockShift();
                int blockOffset = LAYOUT.getBlockOffset(writerPosition);
                int length = Math.min(byteCount - offset, LAYOUT.getBlockBytes() - blockOffset);
                if (length == LAYOUT.getBlockBytes()) {
                    encodeBlock(encoded, block, writer.getArray(), offset, length);
                } else {
                    byte[] partial = partialBlocks.computeIfAbsent(block, _ -> new byte[LAYOUT.getBlockBytes()]);
                    System.arraycopy(writer.getArray(), offset, partial, blockOffset, length);
                }
                offset += length;
                writerPosition += length;
                int chunkBytes = HUGE_PAGE_BYTES - (int) (encodedFilePosition & (HUGE_PAGE_BYTES - 1));
                if (encoded.size() >= chunkBytes) {
                    writeEncoded(chunkBytes);
                }
            }
            removePrefix(writer, byteCount);
        }

        private void writeEncoded(int byteCount) throws IOException {
            writeToChannel(encodedFilePosition, encoded.getArray(), byteCount);
            encodedFilePosition += byteCount;
            removePrefix(encoded, byteCount);
        }

        private static void removePrefix(ByteWriter buffer, int byteCount) {
            byte[] remainder = Arrays.copyOfRange(buffer.getArray(), byteCount, buffer.size());
            buffer.clear();
            buffer.writeRaw(remainder, 0, remainder.length);
        }
    }
}
