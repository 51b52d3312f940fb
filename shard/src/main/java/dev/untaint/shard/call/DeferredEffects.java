package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.EmitsDeferred;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the emits of new runs after their steps, so that no step waits for another shard. An emit is executed
 * once all shards of the service report that its run has repeated the attempted effects of its type. It goes on the
 * worklist if its request ends without that. A repair that undoes its request first cancels it.
 *
 * <p>An emit is in {@link Table#DEFERRED_EMIT} from its step until the append that has its decision, so there is
 * exactly one. Until then, all other runs treat it as listed. Memory has no payloads. Owner thread only.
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
    private record Entry(long effectId, String key, String type, long partnerRunId, long dueMillis, long position) {}

    private record Decision(Entry entry, boolean executable, boolean hasOtherAttempts) {}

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
        /** The repairs up to this one are known to {@code undone}. */
        int epoch;

        boolean checkingEpoch;
        /** Also if a repair that is past retention may have undone the request. */
        boolean undone;

        boolean isMember;

        RequestState(RequestInfo request, KeyedRun run) {
            this.request = request;
            this.run = run;
            runningShardIds.add(Ids.getShardId(request.id()));
            runningShardIds.add(Ids.getShardId(run.requestId()));
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Long, RequestState> statesByRequest = new LinkedHashMap<>();
    private long pendingCount;

    DeferredEffects(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public long getPendingCount() {
        return pendingCount;
    }

    /** Returns the number of overdue emits, which a containment has had no chance to check. */
    long countOverdueEmits() {
        long beforeMillis = context.getDueClockMillis() - OVERDUE_MILLIS;
        return statesByRequest.values().stream()
                .flatMap(state -> Stream.concat(
                        state.waiting.stream(), state.lookup == null ? Stream.empty() : state.lookup.entries.stream()))
                .filter(entry -> entry.dueMillis < beforeMillis)
                .count();
    }

    /** Returns whether the activated repair may have to cancel an emit. */
    public boolean hasUnresolvedEmits() {
        return statesByRequest.values().stream()
                .anyMatch(state -> state.undone || state.epoch < parts.repair.getEpoch());
    }

    public void restore(Runnable onDone) {
        new TableScan<>(session, context.store, Table.DEFERRED_EMIT, (_, value) -> JournalLayout.parseDeferred(value))
                .readAll(page -> page.forEach(record -> addEmits(record, 0)), onDone);
    }

    void addEmits(EmitsDeferred record, long position) {
        RequestState state = statesByRequest.computeIfAbsent(
                record.request().id(), _ -> new RequestState(record.request(), record.run()));
        state.epoch = Math.max(state.epoch, record.epoch());
        for (StreamRecord.DeferredEmit deferred : record.emits()) {
            Op.Emit emit = deferred.emit();
            state.waiting.add(new Entry(
                    emit.effectId(),
                    record.key(),
                    emit.type(),
                    deferred.partnerRunId(),
                    emit.getDueMillis(),
                    position));
            pendingCount++;
        }
    }

    public void onTick(long nowMillis) {
        if (!statesByRequest.isEmpty()) {
            List.copyOf(statesByRequest.values()).forEach(state -> advanceRequest(state, nowMillis));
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
        if (!session.isRecovered() || parts.repair.isLoadingEpoch()) {
            return;
        }
        if (!state.undone && state.epoch < parts.repair.getEpoch()) {
            checkEpoch(state);
            return;
        }
        // A repair's work waits for the emits of undone requests, and both conditions can wait for that work.
        if (!state.undone && (!session.isDispatching(nowMillis) || parts.repair.isHoldingCommands())) {
            return;
        }
        Lookup lookup = state.lookup;
        if (lookup != null && (state.undone || lookup.message.layoutVersion() != context.topology.getVersion())) {
            state.waiting.addAll(0, lookup.entries);
            state.lookup = null;
        }
        if (state.undone) {
            state.waiting.forEach(entry -> state.decisions.add(new Decision(entry, false, false)));
            state.waiting.clear();
        }
        recordDecisions(state);
        if (state.lookup == null && state.waiting.isEmpty()) {
            if (state.decisions.isEmpty()) {
                statesByRequest.remove(state.request.id());
            }
        } else if (nowMillis >= state.sendMillis) {
            sendQueries(state, state.lookup == null ? startLookup(state) : state.lookup, nowMillis);
        }
    }

    private void checkEpoch(RequestState state) {
        if (!state.checkingEpoch) {
            state.checkingEpoch = true;
            parts.repair.lookups.add(state.request, state.epoch, (undone, epoch) -> {
                state.checkingEpoch = false;
                state.isMember = undone;
                state.undone = undone || state.epoch < parts.repair.lookups.getExpiredEpoch();
                state.epoch = Math.max(state.epoch, epoch);
            });
        }
    }

    private Lookup startLookup(RequestState state) {
        var lookup = new Lookup(
                new CallMessage.FindUnpairedEffects(
                        context.createMessageId(),
                        context.topology.getVersion(),
                        state.epoch,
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
        boolean mayLackEffects = KeyedCommandExpiry.mayHaveExpiredEffects(state.run, clusterMillis);
        boolean needsLookup = !state.waiting.isEmpty() || state.runningShardIds.isEmpty();
        for (Entry entry : lookup.entries) {
            long lastRunId = lookup.runIdsByType.getOrDefault(entry.type, Ids.NONE);
            boolean executable = !mayLackEffects && lastRunId <= entry.partnerRunId;
            if (executable
                    || mayLackEffects
                    || lookup.followsEnd
                    || clusterMillis - Ids.getTimeMillis(entry.effectId) >= MAX_WAIT_MILLIS) {
                state.decisions.add(new Decision(entry, executable, lastRunId != Ids.NONE));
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
            if (context.ownsKey(entry.key)
                    && (session.isBacklogFull()
                            || parts.handover.isDraining(entry.key)
                            || !session.isStored(entry.position)
                            || !appendDecision(state, decision))) {
                return;
            }
            state.decisions.removeFirst();
            pendingCount--;
        }
    }

    /** Returns false if the store cannot be read. */
    private boolean appendDecision(RequestState state, Decision decision) {
        byte[] entryKey = Table.DEFERRED_EMIT.createKey(decision.entry.effectId);
        EmitsDeferred record;
        try {
            record = JournalLayout.parseDeferred(Objects.requireNonNull(context.store.get(entryKey)));
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return false;
        }
        Op.Emit emit = record.emits().getFirst().emit();
        session.stream.append(new StreamRecord.EntriesDeleted(List.of(entryKey), 0));
        if (state.isMember) {
            appendResolution(record, emit);
        } else if (decision.executable && !state.undone) {
            appendEmitStep(record, emit, decision.hasOtherAttempts);
        } else {
            Rerun rerun = record.request().rerun();
            context.count(Counter.EFFECTS_NOT_REPEATED);
            session.stream.appendAttached(new StreamRecord.Withheld(
                    rerun == null ? record.epoch() : rerun.epoch(),
                    rerun == null ? record.run().firstRequestId() : rerun.originalId(),
                    record.request().id(),
                    record.key(),
                    WithheldKind.CHANGED_EFFECT,
                    emit.type(),
                    emit.effectId(),
                    emit.payload()));
            if (!state.undone) {
                session.stream.appendAttached(new StreamRecord.EmitListed(record));
            }
        }
        session.execute(session.stream::flush);
        return true;
    }

    /** Creates the effect of a listed emit, whose request no activated repair may have undone. */
    public void releaseEmit(EmitsDeferred record) {
        Op.Emit emit = record.emits().getFirst().emit();
        session.stream.append(new StreamRecord.EmitReleased(parts.repair.getEpoch(), record.key(), emit.effectId()));
        appendEmitStep(record, emit, true);
    }

    /** A later run must not know a cancelled emit, because it would execute an equal one without a decision. */
    private void appendResolution(EmitsDeferred record, Op.Emit emit) {
        EffectStatus status = parts.effects.mayHaveLostAttempt(emit) ? EffectStatus.UNKNOWN : EffectStatus.CANCELLED;
        session.stream.appendAttached(new StreamRecord.EffectResolved(
                parts.repair.getEpoch(), emit.effectId(), record.request().id(), emit.type(), emit.payload(), status));
        if (status == EffectStatus.CANCELLED) {
            session.stream.appendAttached(new StreamRecord.EntriesDeleted(
                    List.of(JournalLayout.createEffectKey(record.run(), record.key(), emit.effectId())), 0));
        }
    }

    /** The step belongs to the emit's request, so containments and repairs treat the effect like any other. */
    private void appendEmitStep(EmitsDeferred record, Op.Emit emit, boolean hasOtherAttempts) {
        var pairing = new StepDetails.PairedEmit.Pairing(
                emit.type(), Rerun.PriorEffect.computeDigest(emit.payload()), Ids.NONE, 0, hasOtherAttempts);
        long timeMillis = context.getClusterMillis();
        RequestInfo request = record.request();
        long position = session.stream.appendAttached(new StreamRecord.Step(
                request,
                EmitsDeferred.EMIT_PATH,
                record.key(),
                record.handler(),
                timeMillis,
                parts.repair.getEpoch(),
                List.of(emit),
                null,
                0,
                null,
                session.clock.createTimestamp(timeMillis),
                StepDetails.create(
                        record.run(), List.of(new StepDetails.PairedEmit(0, emit.effectId(), false, false, pairing)))));
        parts.effects.add(new StoredEffect(record.key(), request, emit, parts.repair.getEpoch()), position);
    }
}
