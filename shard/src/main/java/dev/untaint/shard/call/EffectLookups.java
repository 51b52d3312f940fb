package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.store.RunEffects;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Holds a step back until the store has the earlier effects and pairings that {@link EmitPairing} needs for its key,
 * and answers the questions of {@link DeferredEffects} about all keys of this shard. Owner thread only.
 */
public final class EffectLookups {
    /** A shard has one lookup at a time for each request. */
    private record QueryKey(int senderId, long requestId) {}

    /** The questions about one run. One scan at a time answers all that arrived before it was queued. */
    private static final class RunQueries {
        Map<QueryKey, CallMessage.FindUnpairedEffects> scanning = Map.of();
        Map<QueryKey, CallMessage.FindUnpairedEffects> waiting = new LinkedHashMap<>();
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    /** The last step with paired emits of each run, in position order, until it is stored. */
    private final SequencedMap<Long, Long> positionsByRun = new LinkedHashMap<>();

    /** Has the runs with a scan in progress. */
    private final Map<KeyedRun, RunQueries> queriesByRun = new HashMap<>();

    /** The store gets the records up to this position as soon as they are durable. */
    private long flushPosition;

    private int statusEpoch;
    /** With this position, the store has the statuses of the repair of {@link #statusEpoch}. */
    private long statusPosition;

    EffectLookups(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Returns false if the next step of {@code call} must wait. Admission asks again at each tick. */
    boolean canPairEmits(Call call, Attempt attempt) {
        if (call.queryHandler) {
            return true;
        }
        // The first step of a new run has no request id yet.
        KeyedRun run = call.keyedRun == null ? new KeyedRun(attempt.abortedRunId, Ids.NONE) : call.keyedRun;
        return !run.followsAbortedRun() || (hasStoredStatuses() && hasStoredPairings(run.requestId()));
    }

    void onEmitsPaired(long runId, long position) {
        positionsByRun.putLast(runId, position);
        while (!positionsByRun.isEmpty()
                && session.isStored(positionsByRun.firstEntry().getValue())) {
            positionsByRun.pollFirstEntry();
        }
    }

    private boolean hasStoredPairings(long runId) {
        Long position = positionsByRun.get(runId);
        return position == null || requestStored(position);
    }

    /** Returns whether the store has the record at {@code position}. If not, it is flushed without the usual delay. */
    private boolean requestStored(long position) {
        if (session.isStored(position)) {
            return true;
        }
        if (position > flushPosition) {
            flushPosition = position;
            session.stream.awaitDurable(
                    position,
                    () -> session.storeWriter.submit(
                            () -> position, session.guard(_ -> parts.admission.retryParkedCalls())));
        }
        return false;
    }

    /** Returns whether the store has all that repairs and sign-offs have done to effects. */
    boolean hasStoredStatuses() {
        if (!session.isRepairFinished()) {
            return false;
        } else if (statusEpoch != parts.repair.getEpoch()) {
            statusEpoch = parts.repair.getEpoch();
            statusPosition = session.stream.getLastPosition();
        }
        return requestStored(Math.max(statusPosition, parts.repair.pairings.getOutcomePosition()));
    }

    /** Answers only from a store that has all effects of the keys that the sender expects here. */
    public void onQuery(int senderId, CallMessage.FindUnpairedEffects query) {
        ShardInfo sender = context.topology.findShard(senderId);
        if (sender == null || !session.isServing(context.getMonotonicMillis())) {
            return;
        }
        if (!sender.service().equals(context.info.service())) {
            sendResponse(senderId, query, Map.of());
        } else if (query.layoutVersion() == context.topology.getVersion()
                && query.epoch() <= parts.repair.getEpoch()
                && session.isRepairFinished()) {
            RunQueries queries = queriesByRun.computeIfAbsent(query.run(), _ -> new RunQueries());
            var key = new QueryKey(senderId, query.requestId());
            if (!query.equals(queries.scanning.get(key))) {
                queries.waiting.put(key, query);
            }
            if (queries.scanning.isEmpty()) {
                startScan(query.run(), queries);
            }
        }
    }

    private void startScan(KeyedRun run, RunQueries queries) {
        queries.scanning = queries.waiting;
        queries.waiting = new LinkedHashMap<>();
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(
                        () -> RunEffects.findUnpairedRunIds(context.store, run, context::ownsKey),
                        session.guard(runIdsByType -> KeyedCommandExpiry.checkEffectsExpired(
                                parts,
                                run,
                                mayLackEffects -> finishScan(
                                        run,
                                        queries,
                                        mayLackEffects
                                                ? Map.of(CallMessage.UnpairedType.EXPIRED_TYPE, Long.MAX_VALUE)
                                                : runIdsByType)))));
    }

    private void finishScan(KeyedRun run, RunQueries queries, Map<String, Long> runIdsByType) {
        queries.scanning.forEach((key, query) -> sendResponse(key.senderId, query, runIdsByType));
        if (queries.waiting.isEmpty()) {
            queriesByRun.remove(run);
        } else {
            startScan(run, queries);
        }
    }

    private void sendResponse(int senderId, CallMessage.FindUnpairedEffects query, Map<String, Long> runIdsByType) {
        if (query.layoutVersion() != context.topology.getVersion()) {
            return;
        }
        boolean running;
        try {
            running = parts.outbox.isPending(query.requestId())
                    || parts.journal.isOpen(new CallId(query.run().requestId(), ""));
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return;
        }
        List<CallMessage.UnpairedType> types = runIdsByType.entrySet().stream()
                .map(entry -> new CallMessage.UnpairedType(entry.getKey(), entry.getValue()))
                .toList();
        session.send(senderId, new CallMessage.UnpairedEffects(query.lookupId(), query.requestId(), types, running));
    }
}
