package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.analysis.trace.collection.PagedLongs;
import dev.untaint.analysis.trace.collection.RequestSet;
import dev.untaint.model.spill.SpillFile;
import java.util.stream.LongStream;

/**
 * Holds the sets of effect ids of one worklist: on the heap up to half of the free budget, and beyond that in a spill
 * file. Calls may still read a worklist that has been replaced, so the file ends only once it is unreachable.
 */
final class EffectIdStorage {
    private final PageAllocator allocator;
    private final ReportMemory.Allocation allocation;
    private final long maxHeapBytes;
    private long totalBytes;

    EffectIdStorage(ReportMemory memory) {
        SpillFile file = memory.createSpillFile();
        allocator = new PageAllocator(file);
        allocation = memory.createAllocation();
        maxHeapBytes = file == null ? Long.MAX_VALUE : memory.getFreeBytes() / 2;
        allocator.setHeapAllowance(maxHeapBytes);
    }

    IdSet createSet() {
        return new IdSet();
    }

    /** Threads may read while none writes. */
    final class IdSet {
        private final RequestSet ids = new RequestSet(allocator);
        private final PagedLongs listedIds = new PagedLongs(allocator);
        private int size;

        /** Returns false if the set already has {@code id}. */
        boolean add(long id) {
            if (!ids.add(id)) {
                return false;
            }
            listedIds.ensureCapacity(size + 1L);
            listedIds.set(size++, id);
            totalBytes += RequestSet.BYTES_PER_ID + Long.BYTES;
            allocation.growTo(Math.min(totalBytes, maxHeapBytes));
            return true;
        }

        boolean contains(long id) {
            return ids.contains(id);
        }

        int size() {
            return size;
        }

        LongStream streamIds() {
            return LongStream.range(0, size).map(listedIds::get);
        }
    }
}
