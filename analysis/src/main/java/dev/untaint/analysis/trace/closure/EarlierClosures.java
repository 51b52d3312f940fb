package dev.untaint.analysis.trace.closure;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.analysis.trace.collection.RequestSet;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.MemberBatch;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the committed repair that has undone a request. Thread-safe. */
public final class EarlierClosures {
    private record BaseKey(int epoch, long serviceHash, String key, String field) {}

    private record FoldStart(long offset, String field) {}

    private final Map<BaseKey, FieldBase> bases = new HashMap<>();
    private final Map<FoldStart, FieldBase> basesByStart = new ConcurrentHashMap<>();
    private final List<Closure> closures;
    private final List<Lookup> lookups;

    /** See {@link FoldState#coverSubsets}. */
    private final boolean coversSubsets;

    EarlierClosures(List<Closure> closures, PageAllocator allocator, boolean coversSubsets) {
        this.coversSubsets = coversSubsets;
        for (Closure closure : closures) {
            for (FieldBase base : closure.getBases().fields()) {
                bases.put(new BaseKey(closure.epoch(), base.serviceHash(), base.key(), base.field()), base);
            }
        }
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
                Closure closure = closures.get(index);
                return closure.engineRun() == null || closure.contains(requestId) ? closure.epoch() : 0;
            }
        }
        return 0;
    }

    /** Returns the offset from which no step belongs to an earlier closure. */
    public long getEndOffset() {
        return closures.isEmpty() ? 0 : closures.getLast().endOffset();
    }

    /** See {@link Closure#findFirstOverlap}. */
    public long findFirstOverlap(long offset) {
        return offset >= getEndOffset() ? offset : Closure.findFirstOverlap(closures, offset);
    }

    public boolean hasBases(int epoch, int shardId) {
        return closures.stream()
                .anyMatch(closure -> closure.epoch() == epoch
                        && closure.getBases().shardIds().contains(shardId));
    }

    /** Notes that the closure of {@code epoch} has its first write of a field at {@code offset}. */
    public void addFoldStart(int epoch, long serviceHash, String key, String field, long offset) {
        FieldBase base = bases.get(new BaseKey(epoch, serviceHash, key, field));
        if (base != null) {
            basesByStart.put(new FoldStart(offset, field), base);
        }
    }

    /** Returns the state in which a fold starts at {@code offset}. {@code field} is UTF-8. */
    public FoldState createInitialState(long offset, byte[] field) {
        FieldBase base = basesByStart.isEmpty()
                ? null
                : basesByStart.get(new FoldStart(offset, new String(field, StandardCharsets.UTF_8)));
        FoldState state = base == null ? new FoldState() : FoldState.createUntainted(base.recorded(), base.clean());
        if (coversSubsets) {
            state.coverSubsets();
        }
        return state;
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
            return closure.findCause(requestId) != Closure.NO_CAUSE;
        }
    }
}
