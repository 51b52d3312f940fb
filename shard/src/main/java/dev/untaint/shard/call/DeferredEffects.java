package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the effects of new runs after their steps, so that no step waits for another shard. An effect is
 * admitted once all shards of the service report that its run has repeated the attempted effects of its type. Its emit
 * is held, on a worklist, if its request ends without that.
 *
 * <p>Until then it is pending in the outbox, where repairs treat it like any other, but is not attempted. It is in
 * {@link Table#DEFERRED_EFFECT} until the append that has its decision or its cancellation, so there is exactly one.
 * Memory has no payloads. Owner thread only.
 */
public final class DeferredEffects {
    private static final long FIRST_RESEND_MILLIS = 100;
    private static final long MAX_RESEND_MILLIS = 800;
    private static final long POLL_MILLIS = 250;

    /** An emit waits this long for a request that has not ended to repeat an attempted effect. */
    private static final long MAX_WAIT_MILLIS = 60_000;

    /** An emit counts as held once it has been due for this long, like an effect that waits for a verdict. */
    private static final long OVERDUE_MILLIS = 1_000;

    private static final int MAX_RECORDS_PER_PASS = 1_024;

    /** {@code position} is that of its record, or 0 if the store has that. */
    private record Entry(StreamRecord.DeferredEffect effect, String key, KeyedRun run, long position) {}

    private record Decision(Entry entry, boolean executable) {}

    /** One question to all shards, whose answers cover the steps of {@code entries}. */
    private static final class Lookup {
        final CallMessage.FindUnpairedEffects message;
        final List<Entry> entries;
        /** The request had ended before the question, so the answers cover all its steps. */
        final boolean followsEnd;

        final Set<Integer> pendingShardIds = new TreeSet<>();
        final Map<String, Long> runIdsByType = new HashMap<>();
        long backoffMillis = FIRST_RESEND_MILLIS;

        Lookup(CallMessage.FindUnpairedEffects message, List<Entry> entries, boolean followsEnd) {
            this.message = message;
            this.entries = entries;
            this.followsEnd = followsEnd;
        }
    }

    /** The emits of one request. Each is in {@code waiting}, in {@code lookup} or in {@code decisions}. */
    private static final class RequestState {
        final RequestInfo request;
        final KeyedRun run;
        final List<Entry> waiting = new ArrayList<>();
        final ArrayDeque<Decision> decisions = new ArrayDeque<>();
        /** Those that have not reported the end of the request, or of its run's root. */
        final Set<Integer> runningShardIds = new TreeSet<>();

        @Nullable Lookup lookup;

        long sendMillis = Long.MIN_VALUE;

        RequestState(RequestInfo request, KeyedRun run) {
            this.request = request;
            this.run = run;
            runningShardIds.add(Ids.getShardId(request.id()));
            runningShardIds.add(Ids.getShardId(run.requestId()));
        }
    }

    public final LegacyEmits legacyEmits;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Long, RequestState> statesByRequest = new LinkedHashMap<>();
    /** The undecided effects. The lists of a {@link RequestState} may still have others. */
    private final Long2ObjectMap<Entry> entriesById = new Long2ObjectOpenHashMap<>();

    private boolean hasAdmitted;

    DeferredEffects(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        legacyEmits = new LegacyEmits(parts);
    }

    public boolean isDeferred(long effectId) {
        return entriesById.containsKey(effectId);
    }

    /** Returns the number of overdue emits, which a containment has had no chance to check. */
    long countOverdueEmits() {
        long beforeMillis = context.getDueClockMillis() - OVERDUE_MILLIS;
        return entriesById.values().stream()
                .filter(entry -> entry.effect.toEmit().getDueMillis() < beforeMillis)
                .count();
    }

    public void restore(Runnable onDone) {
        new TableScan<>(
                        session,
                        context.store,
                        Table.DEFERRED_EFFECT,
                        (_, value) -> JournalLayout.DEFERRED_EFFECT_CODEC.decode(value))
                .readAll(page -> page.forEach(record -> addEffects(record, 0)), () -> legacyEmits.restore(onDone));
    }

    void addEffects(StreamRecord.EffectsDeferred record, long position) {
        RequestState state = statesByRequest.computeIfAbsent(
                record.request().id(), _ -> new RequestState(record.request(), record.run()));
        parts.repair.pairings.onEffectDeferred(record.key());
        for (StreamRecord.DeferredEffect effect : record.effects()) {
            var entry = new Entry(effect, record.key(), record.run(), position);
            entriesById.put(effect.effectId(), entry);
            if (effect.isListed()) {
                state.decisions.add(new Decision(entry, false));
            } else {
                state.waiting.add(entry);
            }
        }
    }

    /**
     * A repair has ended the effect. If it is cancelled, a later run must not know it, because that would execute an
     * equal one without a decision.
     */
    public void onEffectRemoved(long effectId) {
        Entry entry = entriesById.remove(effectId);
        if (entry != null) {
            List<byte[]> keys = new ArrayList<>(List.of(Table.DEFERRED_EFFECT.createKey(effectId)));
            if (!parts.effects.mayHaveLostAttempt(entry.effect.toEmit())) {
                keys.add(JournalLayout.createEffectKey(entry.run, entry.key, effectId));
            }
            session.stream.appendAttached(new StreamRecord.EntriesDeleted(keys, 0));
        }
    }

    public void onTick(long nowMillis) {
        legacyEmits.onTick(nowMillis);
        if (!statesByRequest.isEmpty()) {
            List.copyOf(statesByRequest.values()).forEach(state -> advanceRequest(state, nowMillis));
        }
        if (hasAdmitted) {
            hasAdmitted = false;
            parts.effects.requeueUndecidedEffects();
        }
    }

    public void onResponse(int senderId, CallMessage.UnpairedEffects response) {
        RequestState state = statesByRequest.get(response.requestId());
        if (state == null) {
            return;
        }
        if (!response.running() && state.runningShardIds.remove(senderId) && state.runningShardIds.isEmpty()) {
            state.sendMillis = Long.MIN_VALUE;
        }
        Lookup lookup = state.lookup;
        if (lookup != null
                && lookup.message.lookupId() == response.lookupId()
                && lookup.pendingShardIds.remove(senderId)) {

            response.types()
                    .forEach(unpaired -> lookup.runIdsByType.merge(unpaired.type(), unpaired.runId(), Math::max));
            if (lookup.pendingShardIds.isEmpty()) {
                finishLookup(state, lookup);
                advanceRequest(state, context.getMonotonicMillis());
            }
        }
    }

    private void advanceRequest(RequestState state, long nowMillis) {
        if (!session.isDispatching(nowMillis) || parts.repair.isHoldingCommands() || !session.isRepairFinished()) {
            return;
        }
        Lookup lookup = state.lookup;
        if (lookup != null && lookup.message.layoutVersion() != context.topology.getVersion()) {
            state.waiting.addAll(0, lookup.entries);
            state.lookup = null;
        }
        state.waiting.removeIf(entry -> !isDeferred(entry.effect.effectId()));
        recordDecisions(state);
        if (state.lookup == null && state.waiting.isEmpty()) {
            if (state.decisions.isEmpty()) {
                statesByRequest.remove(state.request.id());
            }
        } else if (nowMillis >= state.sendMillis) {
            sendQueries(state, state.lookup == null ? startLookup(state) : state.lookup, nowMillis);
        }
    }

    private Lookup startLookup(RequestState state) {
        var lookup = new Lookup(
                new CallMessage.FindUnpairedEffects(
                        context.createMessageId(),
                        context.topology.getVersion(),
                        parts.repair.getEpoch(),
                        state.run,
                        state.request.id()),
                List.copyOf(state.waiting),
                state.runningShardIds.isEmpty());
        for (ShardInfo shard : context.topology.getShards()) {
            if (shard.service().equals(context.info.service())) {
                lookup.pendingShardIds.add(shard.id());
            }
        }
        state.waiting.clear();
        state.lookup = lookup;
        return lookup;
    }

    private void sendQueries(RequestState state, Lookup lookup, long nowMillis) {
        state.sendMillis = nowMillis + lookup.backoffMillis;
        lookup.backoffMillis = Math.min(MAX_RESEND_MILLIS, 2 * lookup.backoffMillis);
        for (ShardInfo shard : context.topology.getShards()) {
            if (lookup.pendingShardIds.contains(shard.id()) || state.runningShardIds.contains(shard.id())) {
                session.send(shard.id(), lookup.message);
            }
        }
    }

    private void finishLookup(RequestState state, Lookup lookup) {
        long clusterMillis = context.getClusterMillis();
        boolean mayLackEffects = lookup.runIdsByType.containsKey(CallMessage.UnpairedType.EXPIRED_TYPE);
        boolean needsLookup = !state.waiting.isEmpty() || state.runningShardIds.isEmpty();
        for (Entry entry : lookup.entries) {
            long lastRunId = lookup.runIdsByType.getOrDefault(entry.effect.type(), Ids.NONE);
            boolean executable = !mayLackEffects && lastRunId <= entry.effect.partnerRunId();
            if (executable
                    || mayLackEffects
                    || lookup.followsEnd
                    || clusterMillis - Ids.getTimeMillis(entry.effect.effectId()) >= MAX_WAIT_MILLIS) {
                state.decisions.add(new Decision(entry, executable));
            } else {
                state.waiting.add(entry);
            }
        }
        state.lookup = null;
        state.sendMillis = context.getMonotonicMillis() + (needsLookup ? 0 : POLL_MILLIS);
    }

    /** After a split, the stores of both shards may have an entry. */
    private void recordDecisions(RequestState state) {
        for (int count = 0; count < MAX_RECORDS_PER_PASS && !state.decisions.isEmpty(); count++) {
            Decision decision = state.decisions.getFirst();
            Entry entry = decision.entry;
            if (context.ownsKey(entry.key) && isDeferred(entry.effect.effectId())) {
                if (session.isBacklogFull()
                        || parts.handover.isDraining(entry.key)
                        || !session.isStored(entry.position)
                        || (!decision.executable && !parts.effectLookups.hasStoredStatuses())
                        || !appendDecision(decision)) {
                    return;
                }
                session.execute(session.stream::flush);
            }
            entriesById.remove(entry.effect.effectId());
            state.decisions.removeFirst();
        }
    }

    /** Returns false if the store cannot be read. */
    private boolean appendDecision(Decision decision) {
        long id = decision.entry.effect.effectId();
        entriesById.remove(id);
        if (decision.executable) {
            session.stream.append(new StreamRecord.EffectAdmitted(decision.entry.key, id));
            hasAdmitted = true;
            return true;
        }
        try {
            byte[] value = Objects.requireNonNull(context.store.get(Table.DEFERRED_EFFECT.createKey(id)));
            parts.repair.pairings.holdDeferredEffect(JournalLayout.DEFERRED_EFFECT_CODEC.decode(value));
        } catch (RuntimeException error) {
            entriesById.put(id, decision.entry);
            session.onStoreError(error);
            return false;
        }
        context.count(Counter.EFFECTS_NOT_REPEATED);
        return true;
    }
}
