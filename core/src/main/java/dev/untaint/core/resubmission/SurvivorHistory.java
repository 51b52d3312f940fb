package dev.untaint.core.resubmission;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.EffectBatch;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Policy;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a resubmission's questions from one group's history, for one set of committed closures. One background thread
 * uses it at a time. It caches what it has read, and nothing in it is durable.
 */
public final class SurvivorHistory {
    /** Beyond this many fields, the least recently used keys leave the cache. */
    private static final long MAX_CACHED_FIELDS = 500_000;

    private record ServiceKey(String service, String key) {}

    private static final class CachedKey {
        final KeyWrites writes;
        long scannedOffset;

        CachedKey(ServiceKey key) {
            writes = new KeyWrites(key.service, key.key);
        }
    }

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final LongOpenHashSet undoneIds = new LongOpenHashSet();
    private final Long2ObjectOpenHashMap<List<Rerun.PriorEffect>> effectsByRequest = new Long2ObjectOpenHashMap<>();
    private final LinkedHashMap<ServiceKey, CachedKey> keys = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedFieldCount;
    private int statusEpoch;

    public SurvivorHistory(History history, Topology topology, List<Closure> closures) {
        this.history = history;
        this.topology = topology;
        this.closures = closures;
        for (Closure closure : closures) {
            for (MemberBatch batch : closure.batches()) {
                Arrays.stream(batch.ids()).forEach(undoneIds::add);
            }
        }
    }

    /** Returns why the request of {@code firstStep} must not run again, whatever it did, or null. */
    public @Nullable SkipReason findSkipReason(StoredRecord firstStep, Policy.ResubmissionOrder order) {
        RequestInfo request = ((StreamRecord.Step) firstStep.record()).request();
        boolean retried = order.retryFailed() && request.isResubmitted() && !hasSucceeded(request, firstStep);
        // A later repair does not list a request that is already undone, but its selector may still match it.
        if (closures.stream()
                .anyMatch(closure -> closure.selector().matches(request)
                        && !(retried
                                && closure.epoch() == order.epoch()
                                && closure.selector().requestIds() != null))) {
            return SkipReason.MARKED;
        }
        if (request.parentId() != Ids.NONE) {
            return undoneIds.contains(request.parentId()) ? SkipReason.PARENT_UNDONE : null;
        }
        return hasSucceeded(request, firstStep) ? null : SkipReason.ORIGINAL_FAILED;
    }

    private boolean hasSucceeded(RequestInfo request, StoredRecord firstStep) {
        boolean[] succeeded = {false};
        history.find(Index.REQUEST, Terms.ofRequest(request.id()), firstStep.offset(), Long.MAX_VALUE, stored -> {
            succeeded[0] = stored.record() instanceof StreamRecord.Step step && step.outcome() == Outcome.OK;
            return !succeeded[0];
        });
        return succeeded[0];
    }

    /** Returns the surviving writes to a key, up to the end of the history. It is valid until the next call. */
    public KeyWrites getKeyWrites(String service, String key) {
        CachedKey cached = keys.computeIfAbsent(new ServiceKey(service, key), CachedKey::new);
        cachedFieldCount -= cached.scannedOffset == 0 ? 0 : 1 + cached.writes.getFieldCount();
        long endOffset = history.getEndOffset();
        HistoryReader reader = history.createReader();
        reader.visitOffsets(Index.KEY, Terms.ofKey(service, key), true, cached.scannedOffset, endOffset, offset -> {
            RecordView view = reader.read(offset);
            if (view != null
                    && view.isStep()
                    && !undoneIds.contains(view.getRequestId())
                    && view.decode() instanceof StreamRecord.Step step
                    && step.key().equals(key)
                    && getService(reader.getShardId()).equals(service)) {
                cached.writes.addStep(step, reader.getPosition());
            }
            return true;
        });
        cached.scannedOffset = endOffset;
        cachedFieldCount += 1 + cached.writes.getFieldCount();
        while (cachedFieldCount > MAX_CACHED_FIELDS && keys.size() > 1) {
            cachedFieldCount -= 1 + keys.pollFirstEntry().getValue().writes.getFieldCount();
        }
        return cached.writes;
    }

    /** Returns the footprints of those of {@code requestIds} that this group knows. Repair {@code epoch} is done. */
    public List<Footprint> describeRequests(int epoch, long[] requestIds) {
        loadEffectStatuses(epoch);
        List<Footprint> footprints = new ArrayList<>();
        for (long requestId : requestIds) {
            FootprintBuilder builder = new FootprintBuilder(this, requestId);
            history.find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, builder::addRecord);
            if (!builder.isEmpty()) {
                footprints.add(builder.build());
            }
        }
        return footprints;
    }

    /** A repair resolves every effect of its members. After a split, that record and the emit may be in two groups. */
    private void loadEffectStatuses(int epoch) {
        for (; statusEpoch < epoch; statusEpoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(statusEpoch + 1), 0, Long.MAX_VALUE, stored -> {
                EffectBatch.forEachStatus(
                        stored.record(),
                        resolved -> effectsByRequest
                                .computeIfAbsent(resolved.requestId(), _ -> new ArrayList<>(1))
                                .add(EffectRule.describeEffect(
                                        getService(stored.shardId()),
                                        resolved.type(),
                                        resolved.payload(),
                                        resolved.status())));
                return true;
            });
        }
    }

    List<Rerun.PriorEffect> getEffects(long requestId) {
        return effectsByRequest.getOrDefault(requestId, List.of());
    }

    String getService(int shardId) {
        return topology.getShard(shardId).service();
    }
}
