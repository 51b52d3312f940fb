package dev.untaint.core.resubmission;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.repair.Selector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists one group's {@link PlanEntry entries} for a resubmission. They cover the members of its repair, those of later
 * repairs, whose writes a member may have read, and their descendants. Of earlier repairs they cover the writes that
 * were read before they were undone. It belongs on a background thread.
 */
public final class PlanEntryLister {
    private record ShardKey(int shardId, String key) {}

    private record KeyEpoch(ShardKey key, int epoch) {}

    private final SurvivorHistory history;
    private final HistoryReader reader;
    private final Policy.ResubmissionOrder order;
    private final IntFunction<ServiceTraits> traitsByShard;
    private final List<PlanEntry> entries = new ArrayList<>();
    private final Map<ShardKey, LongArrayList> offsetsByKey = new LinkedHashMap<>();

    /** The reading steps that precede the commit of an earlier repair. */
    private final Map<KeyEpoch, LongArrayList> earlyReadOffsets = new LinkedHashMap<>();

    /** The epoch of each member of an earlier repair. */
    private final Long2IntOpenHashMap earlierEpochs = new Long2IntOpenHashMap();

    private long accessCount;

    public PlanEntryLister(
            SurvivorHistory history, Policy.ResubmissionOrder order, IntFunction<ServiceTraits> traitsByShard) {
        this.history = history;
        this.order = order;
        this.traitsByShard = traitsByShard;
        reader = history.getRecords().createReader();
    }

    /** {@code maxEntries} limits the members, their steps and their ops together. */
    public List<PlanEntry> listEntries(long maxEntries) {
        entries.addAll(history.getRepairRecords().getReplacements());
        int replacementCount = entries.size();
        for (Closure closure : history.getClosures()) {
            for (MemberBatch batch : closure.batches()) {
                for (long requestId : batch.ids()) {
                    addMember(requestId, closure.epoch());
                    if (entries.size() + accessCount > maxEntries) {
                        return createOverflow(replacementCount);
                    }
                }
            }
        }
        for (Map.Entry<KeyEpoch, LongArrayList> reads : earlyReadOffsets.entrySet()) {
            reads.getValue().sort(null);
            addEarlierWrites(reads.getKey().key, reads.getKey().epoch, reads.getValue());
            if (entries.size() + accessCount > maxEntries) {
                return createOverflow(replacementCount);
            }
        }
        offsetsByKey.forEach(this::addKey);
        return entries;
    }

    private List<PlanEntry> createOverflow(int replacementCount) {
        entries.subList(replacementCount, entries.size()).clear();
        entries.add(new PlanEntry.Overflow());
        return entries;
    }

    private void addMember(long requestId, int epoch) {
        if (epoch < order.epoch()) {
            earlierEpochs.putIfAbsent(requestId, epoch);
        }
        history.getRecords().find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, stored -> {
            if (!(stored.record() instanceof StreamRecord.Step step)) {
                return true;
            }
            boolean ownStep = step.request().id() == requestId;
            RequestInfo request = ownStep ? step.request() : step.request().createChild(requestId);
            if (!ownStep) {
                addDetachedDescendant(request);
            }
            if (epoch < order.epoch() && !history.isUndone(request.parentId())) {
                // The closure tells only whether its own repair marked the request.
                if (!listMarkingClosures(request, stored, epoch).isEmpty()) {
                    entries.add(describeMember(request, epoch, stored, false));
                    return false;
                }
                // A child can still match by its first step.
                return request.parentId() != Ids.NONE && !isChildStart(request, step);
            }
            if (!ownStep || step.input() != null) {
                entries.add(describeMember(request, epoch, stored, ownStep));
            }
            if (ownStep
                    && step.hasHandlerRun()
                    && (step.input() != null || !step.ops().isEmpty())) {
                var key = new ShardKey(stored.shardId(), step.key());
                offsetsByKey.computeIfAbsent(key, _ -> new LongArrayList(1)).add(stored.offset());
                if (step.epoch() + 1 < order.epoch() && step.ops().stream().anyMatch(PlanEntryLister::isRead)) {
                    earlyReadOffsets
                            .computeIfAbsent(new KeyEpoch(key, step.epoch()), _ -> new LongArrayList(1))
                            .add(stored.offset());
                }
                accessCount += 1 + step.ops().size();
            }
            return true;
        });
    }

    private void addDetachedDescendant(RequestInfo request) {
        Rerun rerun = request.rerun();
        if (rerun != null && !request.isResubmitted() && !history.isUndone(request.parentId())) {
            entries.add(new PlanEntry.DetachedDescendant(rerun.originalId(), request.id()));
        }
    }

    private static boolean isRead(Op op) {
        return op instanceof Op.Get
                || op instanceof Op.AtLeast
                || op instanceof Op.GetAll
                || op instanceof Op.DerivedRead;
    }

    /**
     * A later repair does not list a request that is already undone, but its selector may still match it. A child that
     * was sent before a default start matches only if {@code stored} is its first step, so only in one log group.
     */
    private List<Closure> listMarkingClosures(RequestInfo request, StoredRecord stored, int afterEpoch) {
        var step = (StreamRecord.Step) stored.record();
        String service = history.getService(stored.shardId());
        Predicate<Selector> isMarking = selector -> selector.matches(request)
                || (isChildStart(request, step)
                        && selector.matchesDelayedChild(request, step.timeMillis(), service, step.handler()));
        return history.getClosures().stream()
                .filter(closure -> closure.epoch() > afterEpoch && isMarking.test(closure.selector()))
                .toList();
    }

    private static boolean isChildStart(RequestInfo request, StreamRecord.Step step) {
        return step.request().id() == request.id() && step.childDueMillis() != 0;
    }

    /** {@code epoch} is that of the repair that undid {@code request}. */
    private PlanEntry.Member describeMember(RequestInfo request, int epoch, StoredRecord stored, boolean started) {
        var step = (StreamRecord.Step) stored.record();
        List<Closure> marking = listMarkingClosures(request, stored, step.epoch());
        List<Long> retryIds = listRetryIds(request, epoch, marking);
        boolean awaitsRetry = !marking.stream().allMatch(this::isRetry);
        SkipReason reason = null;
        if (!marking.isEmpty()) {
            reason = SkipReason.MARKED;
        } else if (started
                && !history.isUndone(request.parentId())
                && !traitsByShard
                        .apply(stored.shardId())
                        .resubmittableHandlers()
                        .contains(step.handler())) {
            reason = SkipReason.NOT_RESUBMITTABLE;
        } else if (started) {
            reason = checkOutcome(step);
        }
        return new PlanEntry.Member(
                request.id(), request.parentId(), stored.shardId(), started, reason, retryIds, awaitsRetry);
    }

    private boolean isRetry(Closure closure) {
        return closure.epoch() == order.epoch()
                ? order.retryFailed()
                : order.retryRepairIds().contains(closure.repairId());
    }

    /**
     * Returns an empty list unless each of {@code marking} selects {@code request} by named ids, and is a retry or
     * follows {@code undoingEpoch}.
     */
    private List<Long> listRetryIds(RequestInfo request, int undoingEpoch, List<Closure> marking) {
        List<Long> retryIds = new ArrayList<>();
        for (Closure closure : marking) {
            List<Long> selectingIds = isRetry(closure) || closure.epoch() > undoingEpoch
                    ? closure.selector().listSelectingIds(request)
                    : List.of();
            if (selectingIds.isEmpty()) {
                return List.of();
            }
            retryIds.addAll(selectingIds);
        }
        return List.copyOf(retryIds);
    }

    /** A client that got no success may have sent its request again, and an operator may have completed a child. */
    private @Nullable SkipReason checkOutcome(StreamRecord.Step first) {
        RequestInfo request = first.request();
        boolean isChild = request.parentId() != Ids.NONE;
        StreamRecord.Step last =
                first.outcome() != null ? first : history.findStep(request.id(), step -> step.outcome() != null);
        Outcome outcome = last == null ? null : last.outcome();
        if (outcome == null) {
            // A resumable child records each failure and interruption, so a cutover has aborted this one.
            return isChild && first.details().resumePoint() != null ? null : SkipReason.ORIGINAL_INTERRUPTED;
        } else if (isChild && outcome.isInterruption()) {
            return SkipReason.ORIGINAL_INTERRUPTED;
        }
        // A failed rerun is listed as such, and its remedy is to undo it and run it again.
        return outcome == Outcome.OK || request.rerun() != null ? null : SkipReason.ORIGINAL_FAILED;
    }

    /** Merges the steps at {@code offsets} with the key's other writes. */
    private void addKey(ShardKey key, LongArrayList offsets) {
        if (offsets.size() < 2) {
            return;
        }
        offsets.sort(null);
        KeyAccesses accesses = new KeyAccesses(traitsByShard.apply(key.shardId));
        mergeSteps(
                key,
                offsets,
                offsets.getLong(0),
                accesses,
                record -> accesses.addOtherRecord(record, history::isUndone));
        accesses.appendEntries(entries);
    }

    /**
     * Merges the reading steps at {@code offsets}, which ran in {@code readEpoch}, with the writes that they could see.
     * Those include the writes that a repair between {@code readEpoch} and the resubmitted one has undone.
     */
    private void addEarlierWrites(ShardKey key, int readEpoch, LongArrayList offsets) {
        long fromOffset = history.getClosures().stream()
                .filter(closure -> closure.epoch() > readEpoch)
                .mapToLong(Closure::firstOffset)
                .reduce(offsets.getLong(0), Math::min);
        KeyAccesses accesses = new KeyAccesses(traitsByShard.apply(key.shardId));
        mergeSteps(key, offsets, fromOffset, accesses, record -> {
            if (record instanceof StreamRecord.Step step
                    && step.epoch() <= readEpoch
                    && history.isUndone(step.request().id())
                    && earlierEpochs.getOrDefault(step.request().id(), order.epoch()) > readEpoch) {
                accesses.addUndoneWrites(step);
            } else {
                accesses.addOtherRecord(record, history::isUndone);
            }
        });
        accesses.appendEarlierEntries(entries, earlierEpochs::containsKey);
    }

    /** Adds the steps at the sorted {@code offsets}, and passes the key's other writing records to {@code onOther}. */
    private void mergeSteps(
            ShardKey key,
            LongArrayList offsets,
            long fromOffset,
            KeyAccesses accesses,
            Consumer<StreamRecord> onOther) {
        int[] nextIndex = {0};
        LongConsumer addStepsUpTo = offset -> {
            for (; nextIndex[0] < offsets.size() && offsets.getLong(nextIndex[0]) <= offset; nextIndex[0]++) {
                StoredRecord stored = reader.readRecord(offsets.getLong(nextIndex[0]));
                if (stored != null && stored.record() instanceof StreamRecord.Step step) {
                    accesses.addUndoneStep(
                            step,
                            step.input() != null
                                    && !history.isUndone(step.request().parentId()));
                }
            }
        };
        history.visitKeyWrites(history.getService(key.shardId), key.key, fromOffset, Long.MAX_VALUE, stored -> {
            addStepsUpTo.accept(stored.offset());
            if (nextIndex[0] == 0 || offsets.getLong(nextIndex[0] - 1) != stored.offset()) {
                onOther.accept(stored.record());
            }
        });
        addStepsUpTo.accept(Long.MAX_VALUE);
    }
}
