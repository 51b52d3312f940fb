package dev.untaint.analysis.trace.collection;

import dev.untaint.model.spill.SpillArena;
import dev.untaint.model.spill.SpillFile;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the pages of one tracer's collections: on the heap within an allowance, and else in a spill file. A page
 * never moves. Thread-safe.
 */
public final class PageAllocator {
    /** Allocates every page on the heap. */
    public static final PageAllocator HEAP = new PageAllocator(null);

    private final @Nullable SpillArena arena;
    private final AtomicLong heapAllowanceBytes = new AtomicLong();

    /** Without {@code file}, the allowance has no effect. */
    public PageAllocator(@Nullable SpillFile file) {
        arena = file == null ? null : new SpillArena(file);
    }

    /** Sets the size of the further pages that the heap may take. */
    public void setHeapAllowance(long byteCount) {
        heapAllowanceBytes.set(byteCount);
    }

    /** Deducts {@code byteCount} from the allowance, and returns whether those bytes belong on the heap. */
    public boolean tryReserveHeap(long byteCount) {
        return arena == null || heapAllowanceBytes.addAndGet(-byteCount) >= 0 || byteCount <= Page.OVERHEAD_BYTES;
    }

    public long getSpilledBytes() {
        return arena == null ? 0 : arena.getFileBytes();
    }

    /** No page may be accessed afterwards. */
    public void deleteSpillFile() {
        if (arena != null) {
            arena.deleteFile();
        }
    }

    Page allocate(int byteCount) {
        return arena == null || tryReserveHeap(byteCount) ? new Page(byteCount) : new Page(arena.allocate(byteCount));
    }
}
