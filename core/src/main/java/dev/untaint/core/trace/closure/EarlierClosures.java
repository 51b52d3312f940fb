package dev.untaint.core.trace.closure;

import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.collection.PageAllocator;
import dev.untaint.core.trace.collection.RequestSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the committed repair that has undone a request. Thread-safe. */
public final class EarlierClosures {
    private final List<Closure> closures;
    private final List<Lookup> lookups;

    EarlierClosures(List<Closure> closures, PageAllocator allocator) {
        this.closures = List.copyOf(closures);
        this.lookups =
                closures.stream().map(closure -> new Lookup(closure, allocator)).toList();
    }

    /** Returns the epoch that removed the request which has a step or a send at {@code offset}, or 0. */
    public int findRemovalEpoch(long requestId, long offset) {
        for (int index = closures.size() - 1;
                index >= 0 && offset < closures.get(index).endOffset();
                index--) {
            if (lookups.get(index).contains(requestId)) {
                return closures.get(index).epoch();
            }
        }
        return 0;
    }

    /** Returns the offset from which no step belongs to an earlier closure. */
    public long getEndOffset() {
        return closures.isEmpty() ? 0 : closures.getLast().endOffset();
    }

    public long findCleanOffset(long offset) {
        return closures.isEmpty() ? offset : Closure.findCleanOffset(closures, offset);
    }

    public long getAllocatedBytes() {
        long byteCount = 0;
        for (Lookup lookup : lookups) {
            RequestSet set = lookup.set;
            byteCount += set == null ? 0 : set.getHeapBytes();
        }
        return byteCount;
    }

    /** Searches a closure's batches until that has cost about as much as building a hash set, and then builds one. */
    private static final class Lookup {
        private final Closure closure;
        private final PageAllocator allocator;
        private final long minId;
        private final long maxId;
        private long remainingSearches;
        private volatile @Nullable RequestSet set;

        Lookup(Closure closure, PageAllocator allocator) {
            this.closure = closure;
            this.allocator = allocator;
            List<MemberBatch> batches =
                    closure.batches().stream().filter(batch -> batch.size() > 0).toList();
            minId = batches.stream().mapToLong(batch -> batch.getId(0)).min().orElse(Long.MAX_VALUE);
            maxId = batches.stream()
                    .mapToLong(batch -> batch.getId(batch.size() - 1))
                    .max()
                    .orElse(Ids.NONE);
            remainingSearches = batches.stream().mapToLong(MemberBatch::size).sum();
        }

        boolean contains(long requestId) {
            if (requestId < minId || requestId > maxId) {
                return false;
            }
            RequestSet builtSet = set;
            return builtSet != null ? builtSet.contains(requestId) : search(requestId);
        }

        private synchronized boolean search(long requestId) {
            remainingSearches -= closure.batches().size();
            if (remainingSearches < 0 && set == null) {
                set = RequestSet.of(closure.batches(), allocator);
            }
            return closure.contains(requestId);
        }
    }
}
