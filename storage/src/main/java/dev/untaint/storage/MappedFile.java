package dev.untaint.storage;

import static dev.untaint.storage.BlockLayout.CURRENT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.untaint.protocol.environment.CorruptHistoryException;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * An immutable, memory-mapped file in a {@link BlockLayout}. It holds one mapping and no file descriptor. Any thread
 * may read without a lock; after {@link #close}, reads throw {@link IllegalStateException}.
 *
 * <p>A mapped page can change whenever the kernel loads it again, so every byte that is returned comes from a verified
 * copy of its block. If the {@link FileRepairer} cannot restore a block, the failure listener gets, and the read
 * throws, a {@link CorruptHistoryException} or an {@link UnreadableHistoryException}.
 */
final class MappedFile implements AutoCloseable {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final ValueLayout.OfInt CHECKSUM = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final int ACCESSES_PER_CLOCK_READ = 32;
    private static final int SCRUB_BLOCK_COUNT = 2_048;

    private final Path path;
    private final BlockLayout layout;
    private final long bodyBytes;
    private final int salt;
    private final ThreadLocal<BlockCache> caches;
    private final long firstBlockId;
    private final Arena arena;
    private final MemorySegment mapping;
    private final Readahead readahead;
    private final DirectReads directReads;
    private final FileRepairer repairer;
    private final Consumer<Throwable> failureListener;

    @SuppressWarnings("MustBeClosedChecker") // The file owns the arena, which holds nothing if the mapping fails.
    private MappedFile(Path path, FileChannel channel, FileRepairer repairer, Consumer<Throwable> failureListener)
            throws IOException {
        this.path = path;
        this.repairer = repairer;
        this.failureListener = failureListener;
        long footerPosition = Math.max(0, channel.size() - BlockLayout.FOOTER_BYTES);
        ByteBuffer footer = readFully(channel, footerPosition, BlockLayout.FOOTER_BYTES);
        bodyBytes = footer.getLong(0);
        int version = footer.getInt(Long.BYTES + Integer.BYTES);
        if (!footer.rewind().equals(ByteBuffer.wrap(BlockLayout.createFooter(bodyBytes, version)))) {
            throw new CorruptHistoryException("checksum mismatch in the footer of " + path);
        }
        layout = version == BlockLayout.VERSION_1.version() ? BlockLayout.VERSION_1 : CURRENT;
        if (version != layout.version()) {
            throw new IOException(path + " has the format version " + version + ", expected 1 to " + layout.version());
        }
        if (layout.getFooterPosition(bodyBytes) != footerPosition) {
            throw new CorruptHistoryException(
                    path + " does not have the " + bodyBytes + " bytes that its footer names");
        }
        salt = BlockLayout.computeSalt(path);
        caches = BlockCache.getCaches(layout);
        firstBlockId = BlockCache.reserveBlockIds(layout.countBlocks(bodyBytes));
        arena = Arena.ofShared();
        mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, footerPosition + BlockLayout.FOOTER_BYTES, arena);
        readahead = new Readahead(mapping);
        directReads = new DirectReads(path, mapping, firstBlockId);
    }

    /** Verifies the footer only, and throws {@link CorruptHistoryException} if it is invalid. */
    static MappedFile open(Path path, Consumer<Throwable> failureListener) throws IOException {
        return open(path, FileRepairer.NONE, failureListener);
    }

    static MappedFile open(Path path, FileRepairer repairer, Consumer<Throwable> failureListener) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return new MappedFile(path, channel, repairer, failureListener);
        }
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

    /** {@code position} is a multiple of 8, so the value lies within one block. */
    long getLong(long position) {
        BlockCache cache = caches.get();
        return (long) LONG.get(cache.bytes, findCachedByte(cache, position));
    }

    /** {@code position} is a multiple of 4. */
    int getInt(long position) {
        BlockCache cache = caches.get();
        return (int) INT.get(cache.bytes, findCachedByte(cache, position));
    }

    /** Starts reading the body from {@code position} to {@code limit} from the disk, without waiting for it. */
    void prefetch(long position, long limit) {
        if (position < limit) {
            countAccess(caches.get());
            readahead.requestRange(getFilePosition(position), getFileLimit(limit));
        }
    }

    /** See {@link DirectReads#selectMode}. The range is one of the body. */
    DirectReads.Mode selectReadMode(long position, long limit, int lookupCount) {
        return directReads.selectMode(getFilePosition(position), getFileLimit(limit), lookupCount);
    }

    /** Reads a range of the body past the page cache. This thread's reads use it until its next call on any file. */
    void readDirect(long position, long limit) {
        caches.get().window = directReads.readRange(getFilePosition(position), getFileLimit(limit));
    }

    /** See {@link DirectReads#readUncached}. The range is one of the body. */
    RangeCache.Range readUncached(long position, long limit, IntFunction<byte[]> allocator) {
        return directReads.readUncached(getFilePosition(position), getFileLimit(limit), allocator);
    }

    /** Like {@link #copyTo}, but takes the blocks from {@code window} as far as it has them intact. */
    void copyFromWindow(RangeCache.Range window, long position, byte[] target, int length) {
        BlockCache cache = caches.get();
        RangeCache.Range previousWindow = cache.window;
        cache.window = window;
        try {
            copyTo(position, target, 0, length);
        } finally {
            cache.window = previousWindow;
        }
    }

    void copyTo(long position, byte[] target, int targetOffset, int length) {
        Objects.checkFromIndexSize(position, length, bodyBytes);
        BlockCache cache = caches.get();
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, layout.getBlockBytes() - layout.getBlockOffset(position + copied));
            System.arraycopy(
                    cache.bytes, findCachedByte(cache, position + copied), target, targetOffset + copied, count);
            copied += count;
        }
    }

    /** Returns the body from {@code position} to {@code limit}. */
    byte[] readBytes(long position, long limit) {
        byte[] bytes = new byte[Math.toIntExact(limit - position)];
        copyTo(position, bytes, 0, bytes.length);
        return bytes;
    }

    /**
     * Verifies the blocks of a range of the body, even those of which this thread has a copy. It reads with system
     * calls, since pages that were read through the mapping would keep their page tables.
     */
    void scrub(long position, long limit) {
        BlockCache cache = caches.get();
        long endBlock = layout.countBlocks(Math.min(limit, bodyBytes));
        RangeCache.Range previousWindow = cache.window;
        try {
            for (long block = position >>> layout.blockShift(); block < endBlock; ) {
                long windowEndBlock = Math.min(endBlock, block + SCRUB_BLOCK_COUNT);
                cache.window = readWindow(block, windowEndBlock);
                for (; block < windowEndBlock; block++) {
                    if (!loadFromWindow(cache, 0, block)) {
                        loadBlock(cache, 0, block);
                    }
                }
            }
        } finally {
            cache.window = previousWindow;
        }
    }

    /** Returns an empty range after an error, which the read of the mapping then reports. */
    private RangeCache.Range readWindow(long firstBlock, long endBlock) {
        long position = layout.getBlockPosition(firstBlock);
        long limit = Math.min(layout.getBlockPosition(endBlock), mapping.byteSize());
        try (FileChannel channel = FileChannel.open(path)) {
            byte[] bytes =
                    readFully(channel, position, (int) (limit - position)).array();
            return new RangeCache.Range(firstBlockId, position, limit, bytes, 0);
        } catch (IOException | CorruptHistoryException _) {
            return RangeCache.Range.EMPTY;
        }
    }

    /** Removes the pages from this process's page tables, and drops its direct reads. Later reads load them again. */
    void dropCaches() {
        try {
            mapping.unload();
        } catch (IllegalStateException _) {
            clearUnmapInterrupt(); // The file has been closed.
        }
        directReads.releaseRanges();
    }

    @Override
    public void close() {
        arena.close();
        directReads.releaseRanges();
    }

    /**
     * Call it after a read has failed because its file was unmapped. The JVM aborts an access that is in progress with
     * an asynchronous exception, and sets the thread's interrupt status, which would fail its next file operation.
     */
    static void clearUnmapInterrupt() {
        var _ = Thread.interrupted();
    }

    private long getFilePosition(long bodyPosition) {
        return layout.getBlockPosition(bodyPosition >>> layout.blockShift());
    }

    private long getFileLimit(long bodyLimit) {
        return Math.min(layout.getBlockPosition(layout.countBlocks(bodyLimit)), mapping.byteSize());
    }

    /** Returns the index in {@code cache.bytes} of the body's byte at {@code position}. */
    private int findCachedByte(BlockCache cache, long position) {
        long block = position >>> layout.blockShift();
        int slot = cache.getSlot(firstBlockId + block);
        if (cache.blockIds[slot] != firstBlockId + block
                && !(cache.window.fileId() == firstBlockId && loadFromWindow(cache, slot, block))) {
            loadBlock(cache, slot, block);
        }
        return (slot << layout.blockShift()) + layout.getBlockOffset(position);
    }

    /** Reading the clock at every access would cost as much as verifying a block. */
    private void countAccess(BlockCache cache) {
        if (cache.accessCount++ % ACCESSES_PER_CLOCK_READ == 0) {
            Readahead.updatePeriod();
        }
    }

    /** Returns false unless the window has the block intact. The mapping's block is then repaired if necessary. */
    private boolean loadFromWindow(BlockCache cache, int slot, long block) {
        RangeCache.Range window = cache.window;
        int length = CURRENT.getBlockBytes();
        long position = CURRENT.getBlockPosition(block);
        if (layout.version() != CURRENT.version()
                || position < window.position()
                || position + length + Integer.BYTES > window.limit()
                || block >= bodyBytes >>> CURRENT.blockShift()) {
            return false;
        }
        int offset = slot << CURRENT.blockShift();
        int index = window.index() + (int) (position - window.position());
        cache.blockIds[slot] = 0;
        System.arraycopy(window.bytes(), index, cache.bytes, offset, length);
        boolean isIntact = CURRENT.computeBlockChecksum(salt, block, cache.bytes, offset, length)
                == (int) INT.get(window.bytes(), index + length);
        cache.blockIds[slot] = isIntact ? firstBlockId + block : 0;
        return isIntact;
    }

    private void loadBlock(BlockCache cache, int slot, long block) {
        countAccess(cache);
        readahead.recordAccess(layout.getBlockPosition(block));
        // The usual case has constant arguments, for which the compiler shortens the copy and the checksum.
        if (layout.version() == CURRENT.version() && block < bodyBytes >>> CURRENT.blockShift()) {
            copyAndVerify(cache, slot, block, CURRENT, CURRENT.getBlockBytes());
        } else {
            copyAndVerify(cache, slot, block, layout, layout.getBlockLength(block, bodyBytes));
        }
    }

    private void copyAndVerify(BlockCache cache, int slot, long block, BlockLayout layout, int length) {
        cache.blockIds[slot] = 0;
        try {
            if (!copyBlock(cache, slot, block, layout, length) && !repairBlock(cache, slot, block, length)) {
                throw reportFailure(block, new IOException("the mapping differs from the file"));
            }
        } catch (InternalError busError) {
            throw reportFailure(block, busError);
        }
        cache.blockIds[slot] = firstBlockId + block;
    }

    /** Returns whether the copy matches its checksum. */
    private boolean copyBlock(BlockCache cache, int slot, long block, BlockLayout layout, int length) {
        int offset = slot << layout.blockShift();
        MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, layout.getBlockPosition(block), cache.bytes, offset, length);
        int checksum = mapping.get(CHECKSUM, layout.getChecksumPosition(block, bodyBytes));
        return layout.computeBlockChecksum(salt, block, cache.bytes, offset, length) == checksum;
    }

    /** Returns whether the block is restored and copied. The mapping shows what the repairer writes. */
    private boolean repairBlock(BlockCache cache, int slot, long block, int length) {
        return repairer.repairRange(path, layout.getBlockPosition(block), length)
                && repairer.repairRange(path, layout.getChecksumPosition(block, bodyBytes), Integer.BYTES)
                && copyBlock(cache, slot, block, layout, length);
    }

    /**
     * Reads the block again with a system call, which tells an I/O error from wrong bytes. The mapping does not: after
     * SIGBUS, the JVM continues with arbitrary bytes, and throws {@link InternalError} later.
     */
    private RuntimeException reportFailure(long block, Throwable cause) {
        String location = path + " at byte " + layout.getBlockPosition(block);
        RuntimeException failure;
        try (FileChannel channel = FileChannel.open(path)) {
            int length = layout.getBlockLength(block, bodyBytes);
            byte[] bytes =
                    readFully(channel, layout.getBlockPosition(block), length).array();
            int checksum = readFully(channel, layout.getChecksumPosition(block, bodyBytes), Integer.BYTES)
                    .getInt(0);
            failure = layout.computeBlockChecksum(salt, block, bytes, 0, length) == checksum
                    ? new UnreadableHistoryException("cannot read the mapping of " + location, cause)
                    : new CorruptHistoryException("checksum mismatch in " + location);
        } catch (CorruptHistoryException truncated) {
            failure = truncated;
        } catch (IOException error) {
            if (!isOpen()) {
                return new IllegalStateException(path + " is closed", error);
            }
            failure = new UnreadableHistoryException("cannot read " + location + ": " + error.getMessage(), error);
        }
        failureListener.accept(failure);
        return failure;
    }

    private ByteBuffer readFully(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length).order(LITTLE_ENDIAN);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new CorruptHistoryException(path + " is truncated before byte " + (position + length));
            }
        }
        return buffer;
    }
}
