package dev.untaint.storage;

import java.util.stream.Stream;

/**
 * A reusable buffer for one page of {@link CompressedFrames}. Its monitor guards it.
 *
 * <p>A replay reads the records of a time range in any order, and on many threads. So such reads share direct-mapped
 * buffers, which are allocated at their first use. A scan uses those of its thread, and evicts nothing.
 */
final class DecompressedPage {
    private static final int HEAP_DIVISOR = 16;
    private static final int MAX_SHARED_COUNT = 1 << 15;
    private static final int THREAD_COUNT = 16;
    private static final byte[] UNALLOCATED = new byte[0];

    private static final class ThreadPages {
        final DecompressedPage[] pages = createPages(THREAD_COUNT);
        long lastPageId;
    }

    private static final DecompressedPage[] SHARED = createPages(Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / CompressedFrames.PAGE_BYTES, 1, MAX_SHARED_COUNT));
    private static final ThreadLocal<ThreadPages> THREAD_PAGES = ThreadLocal.withInitial(ThreadPages::new);

    /** The page in the buffer, or 0. */
    volatile long pageId;

    private byte[] bytes = UNALLOCATED;

    /** Returns the buffer that has the page, or else the one that should get it. */
    static DecompressedPage selectBuffer(long pageId) {
        ThreadPages thread = THREAD_PAGES.get();
        DecompressedPage own = thread.pages[(int) (pageId % THREAD_COUNT)];
        boolean isScan = pageId == thread.lastPageId + 1;
        thread.lastPageId = pageId;
        if (own.pageId == pageId) {
            return own;
        }
        DecompressedPage shared = SHARED[(int) (pageId % SHARED.length)];
        return isScan && shared.pageId != pageId ? own : shared;
    }

    byte[] getBytes() {
        if (bytes.length == 0) {
            bytes = new byte[CompressedFrames.PAGE_BYTES];
        }
        return bytes;
    }

    private static DecompressedPage[] createPages(int count) {
        return Stream.generate(DecompressedPage::new).limit(count).toArray(DecompressedPage[]::new);
    }
}
