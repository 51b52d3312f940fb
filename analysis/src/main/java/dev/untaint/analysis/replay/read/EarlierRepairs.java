package dev.untaint.analysis.replay.read;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what the committed repairs have decided about a request. Thread-safe. */
public final class EarlierRepairs {
    private static final int BYTES_PER_MEMBER = 40;

    private record BaseKey(int epoch, long serviceHash, String key, String field) {}

    /** The newest first. */
    private final List<Members> repairs;

    private final Map<BaseKey, Value> bases = new HashMap<>();
    private final int lastEngineEpoch;

    /** {@code ranges} may have a closure again, or without its members, for a range of copied records. */
    EarlierRepairs(List<Closure> ranges) {
        long copiedOffset = Long.MAX_VALUE;
        Map<Integer, Closure> closuresByEpoch = new TreeMap<>();
        for (Closure range : ranges) {
            Closure other = closuresByEpoch.get(range.epoch());
            if (other != null) {
                copiedOffset = Math.min(copiedOffset, Math.min(range.firstOffset(), other.firstOffset()));
            }
            closuresByEpoch.put(range.epoch(), other != null && range.batches().isEmpty() ? other : range);
        }
        List<Closure> closures = new ArrayList<>();
        for (Closure closure : closuresByEpoch.values()) {
            closures.add(closure.withContent(
                    closure.batches(), Math.min(copiedOffset, closure.firstOffset()), closure.endOffset()));
        }
        repairs = closures.reversed().stream().map(Members::new).toList();
        lastEngineEpoch = closures.stream()
                .filter(closure -> closure.engineRun() != null)
                .mapToInt(Closure::epoch)
                .max()
                .orElse(0);
        for (Closure closure : closures) {
            for (FieldBase base : closure.getBases().fields()) {
                bases.put(new BaseKey(closure.epoch(), base.serviceHash(), base.key(), base.field()), base.clean());
            }
        }
    }

    public List<Members> listNewestFirst() {
        return repairs;
    }

    /**
     * Returns whether a repair has committed after the steps of {@code epoch}, so that their values may be
     * obsolete.
     */
    public boolean hasRepairAfter(int epoch) {
        return !repairs.isEmpty() && epoch < repairs.getFirst().closure.epoch();
    }

    /** Returns whether calls with a step of {@code epoch} may have revisions. */
    public boolean hasRevisionsAfter(int epoch) {
        return epoch < lastEngineEpoch;
    }

    /** Returns that of the repair that has started {@code epoch}, or 0 if its closure has expired. */
    long getCutoverTimestamp(int epoch) {
        return repairs.stream()
                .filter(repair -> repair.closure.epoch() == epoch)
                .mapToLong(repair -> repair.closure.getCutoverTimestamp())
                .findFirst()
                .orElse(0);
    }

    /** Returns the epoch of a step at {@code timestamp} that follows one of {@code firstEpoch}. */
    public int findEpochAt(long timestamp, int firstEpoch) {
        int epoch = firstEpoch;
        for (Members repair : repairs.reversed()) {
            if (repair.closure.epoch() > epoch) {
                if (repair.closure.getCutoverTimestamp() > timestamp) {
                    break;
                }
                epoch = repair.closure.epoch();
            }
        }
        return epoch;
    }

    /** Returns the cause with which the request is removed, or {@link Closure#NO_CAUSE}. */
    public long findCause(long requestId) {
        return findCauseAt(requestId, Integer.MAX_VALUE);
    }

    /** Like {@link #findCause}, without the repairs after {@code epoch}. */
    private long findCauseAt(long requestId, int epoch) {
        for (int index = 0; index < repairs.size(); index++) {
            Members repair = repairs.get(index);
            long cause = repair.closure.epoch() > epoch ? Closure.NO_CAUSE : repair.findCause(requestId);
            if (cause != Closure.NO_CAUSE) {
                return MemberBatch.isKept(cause) ? Closure.NO_CAUSE : cause;
            }
        }
        return Closure.NO_CAUSE;
    }

    /** Returns whether the closure of one of {@code epochs} has the request, with any cause. */
    public boolean isInClosure(long requestId, List<Integer> epochs) {
        return repairs.stream()
                .anyMatch(repair ->
                        epochs.contains(repair.closure.epoch()) && repair.findCause(requestId) != Closure.NO_CAUSE);
    }

    /** Returns the epoch of the last repair that has decided on the request if that has kept it, and else 0. */
    public int findRestoringEpoch(long requestId) {
        for (Members repair : repairs) {
            long cause = repair.findCause(requestId);
            if (cause != Closure.NO_CAUSE) {
                return MemberBatch.isKept(cause) ? repair.closure.epoch() : 0;
            }
        }
        return 0;
    }

    public boolean isRemoved(long requestId) {
        return findCause(requestId) != Closure.NO_CAUSE;
    }

    /** Returns whether {@code sourceId} is removed, or the repair that restored it left {@code requestId} removed. */
    public boolean wereRemovedTogether(long requestId, long sourceId) {
        int restoringEpoch = findRestoringEpoch(sourceId);
        return restoringEpoch == 0 ? isRemoved(sourceId) : findCauseAt(requestId, restoringEpoch) != Closure.NO_CAUSE;
    }

    /** Returns the clean value of a {@link FieldBase} of the closure of {@code epoch}, or null. */
    public @Nullable Value findBase(int epoch, KeyName key, String field) {
        return bases.get(new BaseKey(epoch, Terms.hashService(key.service()), key.key(), field));
    }

    public long getAllocatedBytes() {
        return repairs.stream()
                .mapToLong(members -> members.causes == null ? 0 : members.count * BYTES_PER_MEMBER)
                .sum();
    }

    /** Searches a closure's batches until that has cost about as much as building a map, and then builds one. */
    public static final class Members {
        public final Closure closure;

        private final long count;
        private final long maxId;
        private long searchCount;
        private volatile @Nullable Long2LongOpenHashMap causes;

        private Members(Closure closure) {
            this.closure = closure;
            count = closure.batches().stream().mapToLong(MemberBatch::size).sum();
            maxId = closure.batches().stream()
                    .filter(batch -> batch.size() > 0)
                    .mapToLong(batch -> batch.getId(batch.size() - 1))
                    .max()
                    .orElse(Ids.NONE);
        }

        /** Like {@link Closure#findCause}. */
        public long findCause(long requestId) {
            if (requestId > maxId) {
                return Closure.NO_CAUSE;
            }
            Long2LongOpenHashMap built = causes;
            return built != null ? built.getOrDefault(requestId, Closure.NO_CAUSE) : search(requestId);
        }

        private synchronized long search(long requestId) {
            searchCount += closure.batches().size();
            if (searchCount > count && causes == null) {
                Long2LongOpenHashMap built = new Long2LongOpenHashMap(Math.toIntExact(count));
                for (MemberBatch batch : closure.batches()) {
                    for (int index = 0; index < batch.size(); index++) {
                        built.put(batch.getId(index), batch.getCause(index));
                    }
                }
                causes = built;
            }
            return closure.findCause(requestId);
        }
    }
}
