package dev.untaint.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntFunction;

/**
 * The body of a data file of version 2. The frames are cut into <b>pages</b> at each offset that is a multiple of the
 * page size, so a merge copies all but the pages at the ends of its inputs without compressing them again. Thread-safe.
 *
 * <pre>
 * body: | the position of each page, and the end of the last (8 bytes each) | pages, each one zstd frame |
 * </pre>
 */
final class CompressedFrames {
    private static final int PAGE_SHIFT = 14;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;
    private static final int COMPRESSION_LEVEL = 1;

    private static final ThreadLocal<byte[]> COMPRESSED =
            ThreadLocal.withInitial(CompressedFrames::createCompressedBuffer);

    /** Creating one costs more than decompressing a page. There are as many as threads have needed at once. */
    private static final Deque<ZstdDecompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

    private final MappedFile file;
    private final long startOffset;
    private final long endOffset;
    private final long firstPageId;

    CompressedFrames(MappedFile file, long startOffset, long endOffset) {
        this.file = file;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
        firstPageId = BlockCache.reserveBlockIds(countPages(startOffset, endOffset));
    }

    /** Concatenates consecutive sources. */
    static void write(FileOutput output, List<? extends FrameSource> sources) throws IOException {
        long endOffset = sources.getLast().getEndOffset();
        FileOutput.Section table = output.createSection(0);
        FileOutput.Section pages =
                output.createSection((countPages(sources.getFirst().getStartOffset(), endOffset) + 1) * Long.BYTES);
        byte[] page = new byte[PAGE_BYTES];
        byte[] compressed = createCompressedBuffer();
        int pageLength = 0;
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            for (FrameSource source : sources) {
                CompressedFrames stored = source instanceof DataFile dataFile ? dataFile.getCompressedFrames() : null;
                for (long offset = source.getStartOffset(); offset < source.getEndOffset(); ) {
                    long pageEnd = Math.min(endOffset, getPageStart(offset) + PAGE_BYTES);
                    int length = (int) (Math.min(pageEnd, source.getEndOffset()) - offset);
                    int compressedLength = 0;
                    if (stored != null && length == PAGE_BYTES) {
                        compressedLength = stored.copyCompressedPage(offset, compressed, RangeCache.Range.EMPTY);
                    } else {
                        source.copyTo(offset, page, pageLength, length);
                        pageLength += length;
                    }
                    offset += length;
                    if (pageLength > 0 && offset == pageEnd) {
                        compressedLength =
                                compressor.compressByteArray(compressed, 0, compressed.length, page, 0, pageLength);
                        pageLength = 0;
                    }
                    if (compressedLength > 0) {
                        table.writeLong(pages.getPosition());
                        pages.getWriter().writeRaw(compressed, 0, compressedLength);
                    }
                }
            }
        }
        table.writeLong(pages.getPosition());
        table.flush();
        pages.flush();
    }

    /** Starts reading the table's entries for the page with {@code offset}, which {@link #prefetchPage} waits for. */
    void prefetchEntries(long offset) {
        file.prefetch(getEntryPosition(offset), getEntryPosition(offset) + 2 * Long.BYTES);
    }

    void prefetchPage(long offset) {
        file.prefetch(getPagePosition(offset), getPagePosition(offset + PAGE_BYTES));
    }

    void copyTo(long offset, byte[] target, int targetOffset, int length, SegmentExtentCache extents) {
        Objects.checkFromIndexSize(offset - startOffset, length, endOffset - startOffset);
        for (int copied = 0; copied < length; ) {
            int index = (int) (offset + copied) & (PAGE_BYTES - 1);
            int count = Math.min(length - copied, PAGE_BYTES - index);
            long pageId = getPageId(offset + copied);
            DecompressedPage page = DecompressedPage.selectBuffer(pageId);
            synchronized (page) {
                if (page.pageId != pageId) {
                    decompressPage(offset + copied, pageId, page, extents);
                }
                System.arraycopy(page.getBytes(), index, target, targetOffset + copied, count);
            }
            copied += count;
        }
    }

    /** Requires the monitor of {@code page}. The low bits of an offset are its index, also in a partial page. */
    private void decompressPage(long offset, long pageId, DecompressedPage page, SegmentExtentCache extents) {
        page.pageId = 0;
        byte[] compressed = COMPRESSED.get();
        int length = extents.copyPage(this, offset, compressed);
        int start = (int) Math.max(0, startOffset - getPageStart(offset));
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdDecompressCtx::new);
        try {
            context.decompressByteArray(page.getBytes(), start, PAGE_BYTES - start, compressed, 0, length);
        } finally {
            IDLE_CONTEXTS.push(context);
        }
        page.pageId = pageId;
    }

    /** Returns the id of the page with {@code offset}, or of the first page if the file starts later. */
    long getPageId(long offset) {
        return firstPageId + getEntryPosition(Math.max(offset, startOffset)) / Long.BYTES;
    }

    /** Passes the file's pages of a range of offsets to {@link MappedFile#readUncached}. */
    RangeCache.Range readUncached(long fromOffset, long toOffset, IntFunction<byte[]> allocator) {
        return file.readUncached(
                getPagePosition(Math.max(fromOffset, startOffset)),
                getPagePosition(Math.min(toOffset, endOffset) - 1 + PAGE_BYTES),
                allocator);
    }

    /** Returns the page's length. It prefers {@code window} to the mapping. */
    int copyCompressedPage(long offset, byte[] target, RangeCache.Range window) {
        long position = getPagePosition(offset);
        int length = (int) (getPagePosition(offset + PAGE_BYTES) - position);
        file.copyFromWindow(window, position, target, length);
        return length;
    }

    private long getPagePosition(long offset) {
        return file.getLong(getEntryPosition(offset));
    }

    private long getEntryPosition(long offset) {
        return ((offset >>> PAGE_SHIFT) - (startOffset >>> PAGE_SHIFT)) * Long.BYTES;
    }

    private static byte[] createCompressedBuffer() {
        return new byte[(int) Zstd.compressBound(PAGE_BYTES)];
    }

    private static long getPageStart(long offset) {
        return offset & -PAGE_BYTES;
    }

    private static long countPages(long startOffset, long endOffset) {
        return Math.ceilDiv(endOffset, PAGE_BYTES) - (startOffset >>> PAGE_SHIFT);
    }
}
