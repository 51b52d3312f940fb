package dev.untaint.core.report.worklist;

import dev.untaint.core.cluster.SpillFile;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.trace.collection.PageAllocator;
import dev.untaint.core.trace.collection.PagedLongs;
import dev.untaint.core.trace.collection.RequestSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;

/**
 * Holds the sets of effect ids of one worklist: on the heap up to half of the free budget, and beyond that in a spill
 * file. Calls may still read a worklist that has been replaced, so the file ends only once it is unreachable.
 */
public final class EffectIdStorage {
    private static final int MAX_SMALL_SET_SIZE = 1_024;

    private final ReportMemory memory;
    private final PageAllocator allocator;
    private final ReportMemory.Allocation allocation;
    private final long maxHeapBytes;
    private long totalBytes;

    public EffectIdStorage(ReportMemory memory) {
        this.memory = memory;
        SpillFile file = memory.createSpillFile();
        allocator = new PageAllocator(file);
        allocation = memory.createAllocation();
        maxHeapBytes = file == null ? Long.MAX_VALUE : memory.getFreeBytes() / 2;
        allocator.setHeapAllowance(maxHeapBytes);
    }

    /** Only a set that {@code isListed} supports {@link IdSet#streamIds}. */
    public IdSet createSet(boolean isListed) {
        return new IdSet(isListed);
    }

    /** For a structure that cannot spill. */
    ReportMemory.Allocation createAllocation() {
        return memory.createAllocation();
    }

    /** Returns an array with one element for each id of a set. */
    PagedLongs createValues() {
        return new PagedLongs(allocator);
    }

    /** Threads may read while none writes. */
    public final class IdSet {
        private final RequestSet ids = new RequestSet(allocator);
        private final PagedLongs listedIds = new PagedLongs(allocator);
        private final LongArrayList firstIds = new LongArrayList();
        private final boolean isListed;
        private int size;

        private IdSet(boolean isListed) {
            this.isListed = isListed;
        }

        /** Returns false if the set already has {@code id}. */
        public boolean add(long id) {
            if (!ids.add(id)) {
                return false;
            }
            if (isListed) {
                listedIds.ensureCapacity(size + 1L);
                listedIds.set(size, id);
            } else if (size < MAX_SMALL_SET_SIZE) {
                firstIds.add(id);
            }
            size++;
            totalBytes += RequestSet.BYTES_PER_ID + (isListed ? Long.BYTES : 0);
            allocation.growTo(Math.min(totalBytes, maxHeapBytes));
            return true;
        }

        public boolean contains(long id) {
            return ids.contains(id);
        }

        public int size() {
            return size;
        }

        boolean isListed() {
            return isListed;
        }

        /** Returns no id if the set {@link #isListed}, or has more than {@link #MAX_SMALL_SET_SIZE}. */
        LongStream streamIdsIfSmall() {
            return size <= MAX_SMALL_SET_SIZE ? firstIds.longStream() : LongStream.empty();
        }

        /** Returns no id unless the set {@link #isListed}. */
        LongStream streamIds() {
            return LongStream.range(0, isListed ? size : 0).map(listedIds::get);
        }
    }
}
