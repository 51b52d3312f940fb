package dev.untaint.core.resubmission;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Policy;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists one group's {@link PlanEntry entries} for a resubmission. They cover the members of its repair, those of later
 * repairs, whose writes a member may have read, and their descendants. It belongs on a background thread.
 */
public final class PlanEntryLister {
    private record ShardKey(int shardId, String key) {}

    private final SurvivorHistory history;
    private final HistoryReader reader;
    private final Policy.ResubmissionOrder order;
    private final IntFunction<ServiceTraits> traitsByShard;
    private final List<PlanEntry> entries = new ArrayList<>();
    private final Map<ShardKey, LongArrayList> offsetsByKey = new LinkedHashMap<>();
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
                        entries.subList(replacementCount, entries.size()).clear();
                        entries.add(new PlanEntry.Overflow());
                        return entries;
                    }
                }
            }
        }
        offsetsByKey.forEach(this::addKey);
        return entries;
    }

    private void addMember(long requestId, int epoch) {
        history.getRecords().find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, stored -> {
            if (!(stored.record() instanceof StreamRecord.Step step)) {
                return true;
            }
            boolean ownStep = step.request().id() == requestId;
            RequestInfo request = ownStep ? step.request() : step.request().createChild(requestId);
            if (epoch < order.epoch() && !history.isUndone(request.parentId())) {
                return false;
            }
            if (!ownStep || step.input() != null) {
                entries.add(describeMember(request, stored, ownStep));
            }
            if (ownStep
                    && !step.callPath().equals(Rerun.SENDER_PATH)
                    && (step.input() != null || !step.ops().isEmpty())) {
                offsetsByKey
                        .computeIfAbsent(new ShardKey(stored.shardId(), step.key()), _ -> new LongArrayList(1))
                        .add(stored.offset());
                accessCount += 1 + step.ops().size();
            }
            return true;
        });
    }

    private PlanEntry.Member describeMember(RequestInfo request, StoredRecord stored, boolean started) {
        var step = (StreamRecord.Step) stored.record();
        // A later repair does not list a request that is already undone, but its selector may still match it.
        List<Closure> marking = history.getClosures().stream()
                .filter(closure ->
                        closure.epoch() > step.epoch() && closure.selector().matches(request))
                .toList();
        boolean retryable = marking.size() == 1 && isSelectedForRetry(marking.getFirst(), request);
        SkipReason reason = null;
        if (!marking.isEmpty()) {
            reason = SkipReason.MARKED;
        } else if (started
                && !traitsByShard
                        .apply(stored.shardId())
                        .resubmittableHandlers()
                        .contains(step.handler())) {
            reason = SkipReason.NOT_RESUBMITTABLE;
        } else if (request.parentId() == Ids.NONE) {
            reason = checkOutcome(request.id());
        }
        return new PlanEntry.Member(request.id(), request.parentId(), stored.shardId(), started, reason, retryable);
    }

    private boolean isSelectedForRetry(Closure closure, RequestInfo request) {
        return order.retryFailed()
                && closure.epoch() == order.epoch()
                && closure.selector().matchesOnlyByOwnId(request);
    }

    /** A client that got no success may have sent its request again. */
    private @Nullable SkipReason checkOutcome(long requestId) {
        StreamRecord.Step last = history.findStep(requestId, step -> step.outcome() != null);
        if (last == null) {
            return SkipReason.ORIGINAL_INTERRUPTED;
        }
        return last.outcome() == Outcome.OK ? null : SkipReason.ORIGINAL_FAILED;
    }

    /** Merges the steps at {@code offsets} with the key's other writes. */
    private void addKey(ShardKey key, LongArrayList offsets) {
        if (offsets.size() < 2) {
            return;
        }
        offsets.sort(null);
        KeyAccesses accesses = new KeyAccesses(traitsByShard.apply(key.shardId));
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
        history.visitKeyWrites(history.getService(key.shardId), key.key, offsets.getLong(0), Long.MAX_VALUE, stored -> {
            addStepsUpTo.accept(stored.offset());
            if (offsets.getLong(nextIndex[0] - 1) != stored.offset()) {
                accesses.addOtherRecord(stored.record(), history::isUndone);
            }
        });
        addStepsUpTo.accept(Long.MAX_VALUE);
        accesses.appendEntries(entries);
    }
}
