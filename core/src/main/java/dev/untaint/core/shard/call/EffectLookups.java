package dev.untaint.core.shard.call;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.RunEffects;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Holds a step back until {@link EmitPairing} can know all earlier effects of its request. A command that runs anew may
 * emit on other keys than its aborted runs did, so each of its steps first asks all shards of the service for the
 * effects on those. If a shard does not answer in time, a client's step runs, and assumes that the shard has such
 * effects of every type. A child request waits. Owner thread only.
 */
public final class EffectLookups {
    private static final long RESEND_MILLIS = 100;
    private static final long TIMEOUT_MILLIS = 2_000;
    /** After a timeout, no step waits for the shard for this long, unless it answers meanwhile. */
    private static final long BACKOFF_MILLIS = 10_000;

    /** The {@link RunEffects#findUnpairedRunIds} of all keys but the call's. */
    record Result(Map<String, Long> runIdsByType, boolean isComplete) {
        static final Result EMPTY = new Result(Map.of(), true);

        /** Returns the last run that may have an attempted, unconsumed effect of {@code type}, or {@link Ids#NONE}. */
        long findLastRunId(String type) {
            return isComplete ? runIdsByType.getOrDefault(type, Ids.NONE) : Long.MAX_VALUE;
        }
    }

    private static final class Lookup {
        final CallMessage.FindUnpairedEffects message;
        final Set<Integer> pendingShardIds = new TreeSet<>();
        final Map<String, Long> runIdsByType = new HashMap<>();
        final long deadlineMillis;
        long resendMillis = Long.MIN_VALUE;

        Lookup(CallMessage.FindUnpairedEffects message, long deadlineMillis) {
            this.deadlineMillis = deadlineMillis;
            this.message = message;
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Call, Lookup> lookupsByCall = new HashMap<>();
    private final Map<Long, Lookup> lookupsById = new HashMap<>();
    private final Map<Integer, Long> backoffEndMillisByShard = new HashMap<>();

    /** The last step with paired emits of each run or resubmitted request, in position order, until it is stored. */
    private final SequencedMap<Long, Long> positionsByRun = new LinkedHashMap<>();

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
        } else if (call.request.rerun() != null) {
            return hasStoredPairings(call.request.id());
        }
        // The first step of a new run has no request id yet.
        KeyedRun run = call.keyedRun == null ? new KeyedRun(attempt.abortedRunId, Ids.NONE) : call.keyedRun;
        return !run.followsAbortedRun() || (hasStoredEffects(run) && isLookupDone(call, run));
    }

    /** Ends the lookup of {@code call}, and returns what it has found. */
    Result takeResult(Call call) {
        Lookup lookup = lookupsByCall.isEmpty() ? null : lookupsByCall.remove(call);
        if (lookup == null) {
            return Result.EMPTY;
        }
        lookupsById.remove(lookup.message.lookupId());
        return new Result(lookup.runIdsByType, lookup.pendingShardIds.isEmpty());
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

    private boolean hasStoredEffects(KeyedRun run) {
        if (!session.isRepairFinished()) {
            return false;
        } else if (statusEpoch != parts.repair.getEpoch()) {
            statusEpoch = parts.repair.getEpoch();
            statusPosition = session.stream.getLastPosition();
        }
        return requestStored(statusPosition) && hasStoredPairings(run.requestId());
    }

    private boolean isLookupDone(Call call, KeyedRun run) {
        Lookup lookup = lookupsByCall.get(call);
        if (lookup == null || lookup.message.layoutVersion() != context.topology.getVersion()) {
            takeResult(call);
            lookup = startLookup(call, run);
        }
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis >= lookup.resendMillis) {
            lookup.resendMillis = nowMillis + RESEND_MILLIS;
            for (int shardId : lookup.pendingShardIds) {
                session.send(shardId, lookup.message);
            }
        }
        if (call.isInChildRequest()) {
            return lookup.pendingShardIds.isEmpty();
        }
        if (nowMillis >= lookup.deadlineMillis) {
            for (int shardId : lookup.pendingShardIds) {
                backoffEndMillisByShard.put(shardId, nowMillis + BACKOFF_MILLIS);
            }
        }
        return !needsAnswers(lookup, nowMillis);
    }

    private boolean needsAnswers(Lookup lookup, long nowMillis) {
        return lookup.pendingShardIds.stream()
                .anyMatch(shardId -> nowMillis >= backoffEndMillisByShard.getOrDefault(shardId, Long.MIN_VALUE));
    }

    private Lookup startLookup(Call call, KeyedRun run) {
        var lookup = new Lookup(
                new CallMessage.FindUnpairedEffects(
                        context.createMessageId(), context.topology.getVersion(), statusEpoch, run, call.key),
                context.getMonotonicMillis() + TIMEOUT_MILLIS);
        for (ShardInfo shard : context.topology.getShards()) {
            if (shard.service().equals(context.info.service())) {
                lookup.pendingShardIds.add(shard.id());
            }
        }
        lookupsByCall.put(call, lookup);
        lookupsById.put(lookup.message.lookupId(), lookup);
        return lookup;
    }

    /** Answers only from a store that has all effects of the keys that the sender expects here. */
    public void onQuestion(int senderId, CallMessage.FindUnpairedEffects question) {
        if (!session.isServing(context.getMonotonicMillis())
                || question.layoutVersion() != context.topology.getVersion()
                || question.epoch() > parts.repair.getEpoch()
                || !hasStoredEffects(question.run())) {
            return;
        }
        session.submit(
                () -> RunEffects.findUnpairedRunIds(
                                context.store,
                                question.run(),
                                key -> !key.equals(question.key()) && context.ownsKey(key))
                        .entrySet()
                        .stream()
                        .map(entry -> new CallMessage.UnpairedType(entry.getKey(), entry.getValue()))
                        .toList(),
                types -> {
                    if (question.layoutVersion() == context.topology.getVersion()) {
                        session.send(senderId, new CallMessage.UnpairedEffects(question.lookupId(), types));
                    }
                },
                session::onStoreError);
    }

    public void onAnswer(int senderId, CallMessage.UnpairedEffects answer) {
        backoffEndMillisByShard.remove(senderId);
        Lookup lookup = lookupsById.get(answer.lookupId());
        if (lookup != null && lookup.pendingShardIds.remove(senderId)) {
            answer.types().forEach(unpaired -> lookup.runIdsByType.merge(unpaired.type(), unpaired.runId(), Math::max));
            if (!needsAnswers(lookup, context.getMonotonicMillis())) {
                parts.admission.retryParkedCalls();
            }
        }
    }
}
