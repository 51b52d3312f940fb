package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The members of the committed closures, as trees of requests and their descendants. Immutable once it is built. */
public final class UndoneRequests {
    private final int epoch;
    private final long expiredBeforeMillis;
    private final Long2IntOpenHashMap epochs = new Long2IntOpenHashMap();
    private final LongOpenHashSet markedIds = new LongOpenHashSet();
    private final Long2ObjectOpenHashMap<PlanEntry.Member> members = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap replacementIds = new Long2LongOpenHashMap();
    private final LongOpenHashSet failedIds = new LongOpenHashSet();
    private final LongOpenHashSet ancestorsOfMarked = new LongOpenHashSet();
    private final Long2LongOpenHashMap rootIds = new Long2LongOpenHashMap();
    private final Long2ObjectOpenHashMap<SkipReason> descendantReasonsByRoot = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<LongArrayList> detachedIdsByOriginal = new Long2ObjectOpenHashMap<>();
    private boolean overflow;

    /** {@code entries} are those of all groups, for the resubmission of {@code epoch}. */
    public UndoneRequests(int epoch, List<Closure> closures, List<PlanEntry> entries, long expiredBeforeMillis) {
        this.epoch = epoch;
        this.expiredBeforeMillis = expiredBeforeMillis;
        for (Closure closure : closures) {
            for (MemberBatch batch : closure.batches()) {
                for (int index = 0; index < batch.size(); index++) {
                    epochs.putIfAbsent(batch.ids()[index], closure.epoch());
                    if (batch.causes()[index] == MemberBatch.MARKED) {
                        markedIds.add(batch.ids()[index]);
                    }
                }
            }
        }
        entries.forEach(this::addEntry);
        for (PlanEntry.Member member : members.values()) {
            if (isMarkedForRetry(member)) {
                markedIds.remove(member.id());
            } else if (member.skipReason() == SkipReason.MARKED) {
                markedIds.add(member.id());
                addAncestorsOfMarked(member);
            }
            addRootIds(member.id());
            addDescendantReason(member);
        }
    }

    /**
     * The id of a failed request also selects the request of an earlier retry, which must then run again too. Until the
     * retry is ordered, a request that has run again or whose sender would run it again counts as marked.
     */
    private boolean isMarkedForRetry(PlanEntry.Member member) {
        return !member.retryIds().isEmpty()
                && failedIds.containsAll(member.retryIds())
                && !(member.awaitsRetry() && (isUndone(member.parentId()) || replacementIds.containsKey(member.id())));
    }

    private void addEntry(PlanEntry entry) {
        switch (entry) {
            case PlanEntry.Member member ->
                members.merge(member.id(), member, (old, next) -> old.started() ? old : next);
            case PlanEntry.Replacement(long originalId, long requestId, boolean failed) -> {
                replacementIds.put(originalId, requestId);
                if (failed) {
                    failedIds.add(requestId);
                }
            }
            case PlanEntry.DetachedDescendant(long originalId, long requestId) ->
                detachedIdsByOriginal
                        .computeIfAbsent(originalId, _ -> new LongArrayList(1))
                        .add(requestId);
            case PlanEntry.Overflow _ -> overflow = true;
            case PlanEntry.SequenceStart _, PlanEntry.Access _, PlanEntry.EarlierAccess _, PlanEntry.CheckAccess _ -> {}
        }
    }

    private void addAncestorsOfMarked(PlanEntry.Member marked) {
        long id = marked.parentId();
        while (isUndone(id) && ancestorsOfMarked.add(id)) {
            id = getParentId(id);
        }
    }

    /** The root would send a failed or interrupted descendant again. */
    private void addDescendantReason(PlanEntry.Member member) {
        SkipReason reason = member.skipReason();
        if (isUndone(member.parentId())
                && (reason == SkipReason.ORIGINAL_FAILED || reason == SkipReason.ORIGINAL_INTERRUPTED)) {
            descendantReasonsByRoot.merge(
                    findRootId(member.id()), reason, (old, next) -> old == SkipReason.ORIGINAL_FAILED ? next : old);
        }
    }

    private void addRootIds(long requestId) {
        LongArrayList path = new LongArrayList();
        long id = requestId;
        while (!rootIds.containsKey(id) && isUndone(getParentId(id)) && !replacementIds.containsKey(id)) {
            path.add(id);
            id = getParentId(id);
        }
        long rootId = rootIds.getOrDefault(id, isUndone(getParentId(id)) ? Ids.NONE : id);
        path.add(id);
        path.forEach(memberId -> rootIds.put(memberId, rootId));
    }

    private long getParentId(long requestId) {
        PlanEntry.Member member = members.get(requestId);
        return member == null ? Ids.NONE : member.parentId();
    }

    /** Returns {@link Ids#NONE} below a descendant that was resubmitted itself, since its replacement stands for it. */
    long findRootId(long requestId) {
        return rootIds.getOrDefault(requestId, requestId);
    }

    /** Returns the sorted members of the resubmitted repair and of later ones. */
    long[] listIds() {
        return epochs.keySet()
                .longStream()
                .filter(id -> epochs.get(id) >= epoch)
                .sorted()
                .toArray();
    }

    boolean isUndone(long requestId) {
        return epochs.containsKey(requestId);
    }

    /** Returns false for a member of another repair, which this resubmission neither runs nor lists. */
    public boolean isInScope(long requestId) {
        return epochs.get(requestId) == epoch;
    }

    boolean hasFailed(long replacementId) {
        return failedIds.contains(replacementId);
    }

    boolean isInEarlierRepair(long requestId) {
        return epochs.getOrDefault(requestId, epoch) < epoch;
    }

    /** Returns {@link Ids#NONE} unless the request had run again when the entries were listed. */
    public long findReplacementId(long originalId) {
        return replacementIds.getOrDefault(originalId, Ids.NONE);
    }

    /** Follows the replacements of {@code requestId} to one that survives, or has not run again. */
    long findLastReplacementId(long requestId) {
        long id = requestId;
        while (isUndone(id) && findReplacementId(id) != Ids.NONE) {
            id = findReplacementId(id);
        }
        return id;
    }

    /** Returns the roots of the undone parts of the replacements of {@code originalId} that have not run again. */
    LongList listUndoneReplacementRootIds(long originalId) {
        LongList undoneRootIds = new LongArrayList();
        LongArrayList unvisitedIds = LongArrayList.of(originalId);
        while (!unvisitedIds.isEmpty()) {
            long id = unvisitedIds.popLong();
            long replacementId = findReplacementId(id);
            if (replacementId == Ids.NONE && id != originalId) {
                undoneRootIds.add(findRootId(id));
            } else if (isUndone(replacementId)) {
                unvisitedIds.add(replacementId);
            } else if (detachedIdsByOriginal.containsKey(id)) {
                unvisitedIds.addAll(detachedIdsByOriginal.get(id));
            }
        }
        return undoneRootIds;
    }

    /** Visits the requests in scope that had run again, with whether their replacement had failed. */
    public void forEachReplaced(BiConsumer<Long, Boolean> action) {
        replacementIds.forEach((originalId, requestId) -> {
            if (isInScope(originalId)) {
                action.accept(originalId, failedIds.contains((long) requestId));
            }
        });
    }

    /** Returns the shard of the request's first step, or else the one that assigned its id. */
    int getShardId(long requestId) {
        PlanEntry.Member member = members.get(requestId);
        return member != null && member.started() ? member.shardId() : Ids.getShardId(requestId);
    }

    /** Returns why the request must not run again, whatever becomes of the others, or null. */
    @Nullable SkipReason findSkipReason(long requestId) {
        PlanEntry.Member member = members.get(requestId);
        if (markedIds.contains(requestId)) {
            return SkipReason.MARKED;
        } else if (overflow) {
            return SkipReason.TOO_LARGE;
        } else if (isUndone(getParentId(requestId))) {
            return SkipReason.PARENT_UNDONE;
        } else if (member == null || !member.started()) {
            return TreeFootprint.mayHaveExpired(Ids.getTimeMillis(requestId), expiredBeforeMillis)
                    ? SkipReason.HISTORY_EXPIRED
                    : SkipReason.ORIGINAL_INTERRUPTED;
        } else if (ancestorsOfMarked.contains(requestId)) {
            return SkipReason.DESCENDANT_MARKED;
        } else if (isMarkedForRetry(member)) {
            return member.awaitsRetry() ? SkipReason.RETRY_PENDING : null;
        }
        return member.skipReason() != null ? member.skipReason() : descendantReasonsByRoot.get(requestId);
    }
}
