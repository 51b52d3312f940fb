package dev.untaint.history;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.untaint.core.history.CorruptHistoryException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, memory-mapped file that verifies each page before its first use. It holds one mapping and no file
 * descriptor. Any thread may read without a lock; after {@link #close}, reads throw {@link IllegalStateException}.
 *
 * <pre>
 * | body | CRC32C of each 4 KiB of the body | body length (8) | magic (4) | version (4) | CRC32C of these three (4) |
 * </pre>
 */
final class MappedFile implements AutoCloseable {
    static final int PAGE_SHIFT = 12;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;
    static final int FOOTER_BYTES = 20;

    private static final int MAGIC = 0x53484E55;
    private static final int FORMAT_VERSION = 1;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ThreadLocal<byte[]> PAGE_BUFFER = ThreadLocal.withInitial(() -> new byte[PAGE_BYTES]);

    private final Path path;
    private final Arena arena;
    private final MemorySegment mapping;
    private final long bodyBytes;
    private final Consumer<CorruptHistoryException> corruptionListener;

    /** One bit per page, allocated at the first read. A race can only lose a bit, which repeats a verification. */
    private long @Nullable [] verifiedPages;

    private MappedFile(Path path, Arena arena, MemorySegment mapping, Consumer<CorruptHistoryException> listener)
            throws IOException {
        this.path = path;
        this.arena = arena;
        this.mapping = mapping;
        this.corruptionListener = listener;
        this.bodyBytes = readFooter(path, mapping);
    }

    /** Verifies the footer only, and throws {@link IOException} if it is invalid. */
    @SuppressWarnings("MustBeClosedChecker") // The returned file owns the arena.
    static MappedFile open(Path path, Consumer<CorruptHistoryException> corruptionListener) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            return new MappedFile(path, arena, mapping, corruptionListener);
        } catch (IOException error) {
            arena.close();
            throw error;
        }
    }

    static byte[] createFooter(long bodyBytes) {
        ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES).order(LITTLE_ENDIAN);
        footer.putLong(bodyBytes).putInt(MAGIC).putInt(FORMAT_VERSION);
        return footer.putInt(computeChecksum(footer.array(), 0, footer.position()))
                .array();
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /**
     * Call it after a read has failed because its file was unmapped. The JVM aborts an access that is in progress with
     * an asynchronous exception, and sets the thread's interrupt status, which would fail its next file operation.
     */
    static void clearUnmapInterrupt() {
        var _ = Thread.interrupted();
    }

    private static long countPages(long byteCount) {
        return Math.ceilDiv(byteCount, PAGE_BYTES);
    }

    private static long readFooter(Path path, MemorySegment mapping) throws IOException {
        long footerPosition = mapping.byteSize() - FOOTER_BYTES;
        if (footerPosition >= 0) {
            long bodyBytes = mapping.get(LONG, footerPosition);
            byte[] footer = mapping.asSlice(footerPosition).toArray(ValueLayout.JAVA_BYTE);
            if (Arrays.equals(footer, createFooter(bodyBytes))
                    && bodyBytes + countPages(bodyBytes) * Integer.BYTES == footerPosition) {
                return bodyBytes;
            }
        }
        throw new IOException(path + " is truncated, corrupt, or not a history file of version " + FORMAT_VERSION);
    }

    Path getPath() {
        return path;
    }

    long getBodyBytes() {
        return bodyBytes;
    }

    long getFileBytes() {
        return mapping.byteSize();
    }

    boolean isOpen() {
        return arena.scope().isAlive();
    }

    /** {@code position} is a multiple of 8, so the value lies within one page. */
    long getLong(long position) {
        verifyOnce(position >>> PAGE_SHIFT);
        return mapping.get(LONG, position);
    }

    /** {@code position} is a multiple of 4. */
    int getInt(long position) {
        verifyOnce(position >>> PAGE_SHIFT);
        return mapping.get(INT, position);
    }

    /** Returns a byte without verifying it. Its only use is to load a cache line. */
    int touchByte(long position) {
        return mapping.get(ValueLayout.JAVA_BYTE, position);
    }

    void copyTo(long position, byte[] target, int targetOffset, int length) {
        for (long page = position >>> PAGE_SHIFT; page << PAGE_SHIFT < position + length; page++) {
            verifyOnce(page);
        }
        MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, position, target, targetOffset, length);
    }

    /** Returns the body from {@code position} to {@code limit}. */
    byte[] readBytes(long position, long limit) {
        byte[] bytes = new byte[Math.toIntExact(limit - position)];
        copyTo(position, bytes, 0, bytes.length);
        return bytes;
    }

    /** Verifies the pages of a range of the body, even those that were verified before. */
    void scrub(long position, long limit) {
        for (long page = position >>> PAGE_SHIFT; page < countPages(Math.min(limit, bodyBytes)); page++) {
            verifyPage(page);
        }
    }

    /** Makes the next read of each page verify it again, and frees the bitmap until then. */
    void clearVerifiedPages() {
        verifiedPages = null;
    }

    @Override
    public void close() {
        arena.close();
    }

    private void verifyOnce(long page) {
        long[] bitmap = verifiedPages;
        if (bitmap == null || (bitmap[(int) (page / Long.SIZE)] & 1L << page) == 0) {
            verifyAndMark(page);
        }
    }

    private void verifyAndMark(long page) {
        verifyPage(page);
        long[] bitmap = verifiedPages;
        if (bitmap == null) {
            bitmap = new long[(int) (countPages(bodyBytes) / Long.SIZE + 1)];
            verifiedPages = bitmap;
        }
        bitmap[(int) (page / Long.SIZE)] |= 1L << page;
    }

    private void verifyPage(long page) {
        // CRC32C pins the arena of a direct buffer, which would make a concurrent close fail, so it gets a copy.
        byte[] buffer = PAGE_BUFFER.get();
        long position = page << PAGE_SHIFT;
        int length = (int) Math.min(PAGE_BYTES, bodyBytes - position);
        MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, position, buffer, 0, length);
        if (computeChecksum(buffer, 0, length) != mapping.get(INT, bodyBytes + page * Integer.BYTES)) {
            CorruptHistoryException error =
                    new CorruptHistoryException("checksum mismatch in " + path + " at byte " + position);
            corruptionListener.accept(error);
            throw error;
        }
    }
}
