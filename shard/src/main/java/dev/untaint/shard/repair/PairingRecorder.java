package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.effect.IrreversibleIndex;
import dev.untaint.shard.effect.PairingDecision;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Appends pairings, atomically with what they do to the outbox, and starts their reconcilers. Owner thread only. */
public final class PairingRecorder {
    private static final long INDEX_IDLE_MILLIS = 60_000;
    private static final long MAX_KEY_HEAP_BYTES = 32 << 20;

    /** Several keys can be paired at once, beside the feed. */
    private static final int KEY_HEAP_DIVISOR = 8;

    public final HeldEmits heldEmits;

    final PairedKeys keys;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final PairingExpiry expiry;

    private @Nullable IrreversibleIndex index;
    private long indexExpiryMillis;
    private long recordCount;
    private long outcomePosition;

    PairingRecorder(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;

        keys = new PairedKeys(session, context);
        heldEmits = new HeldEmits(session, context);
        expiry = new PairingExpiry(repair);
    }

    /** A crash keeps or loses {@code record} together with the one just appended. Returns its position. */
    public long appendAttached(StreamRecord.EffectsPaired record) {
        long position = session.stream.appendAttached(record);
        onAppended(record);
        return position;
    }

    /** Runs {@code action} once the store has all records so far. */
    public void awaitStore(Runnable action) {
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(() -> action, session.guard(Runnable::run)));
    }

    /** The store must have all records of the repairs before {@code epoch}. */
    PairingPlanner createPlanner(int epoch) {
        int expiredEpoch = Math.min(repair.getExpiredEpoch(), epoch - 1);
        if (index == null || index.getEpoch() != epoch || index.getExpiredEpoch() != expiredEpoch) {
            index = new IrreversibleIndex(context.store, expiredEpoch, epoch);
        }
        indexExpiryMillis = context.getMonotonicMillis() + INDEX_IDLE_MILLIS;
        return new PairingPlanner(
                context.store,
                context.code,
                index,
                repair.effects::mayHaveLostAttempt,
                repair.effects::mayHaveLostRelease,
                context.getDueClockMillis(),
                Math.min(MAX_KEY_HEAP_BYTES, context.options.feedMemoryBytes() / KEY_HEAP_DIVISOR));
    }

    /** Returns the number of pairings that this session has recorded. */
    long getRecordCount() {
        return recordCount;
    }

    /** Returns the position of the last outcome that this session has recorded, or 0. */
    public long getOutcomePosition() {
        return outcomePosition;
    }

    /** A deferred effect of {@code key} can be held at any time, so no repair may resolve it without a pairing. */
    public void onEffectDeferred(String key) {
        keys.add(key);
    }

    /** Replaces a deferred effect, which the store must have, by its held emit. */
    public void holdDeferredEffect(StreamRecord.EffectsDeferred deferred) {
        long id = deferred.effects().getFirst().effectId();
        Op.Emit op = StoredEffect.CODEC
                .decode(Objects.requireNonNull(context.store.get(Table.EFFECT.createKey(id))))
                .emit();
        EffectPairing stored = PairingLayout.readEffectPairing(context.store, deferred.key(), id);
        EffectPairing.Emit paired = stored == null ? null : stored.emit();
        // A repair may have paired it with the emit of another call, or of another request.
        EffectPairing.Emit emit = paired == null
                ? new EffectPairing.Emit(
                        deferred.request(),
                        deferred.callPath(),
                        id,
                        op.payload(),
                        deferred.timestamp(),
                        new byte[0],
                        id,
                        deferred.run())
                : new EffectPairing.Emit(
                        paired.request(),
                        paired.callId(),
                        paired.index(),
                        paired.payload(),
                        paired.timestamp(),
                        paired.tieOrder(),
                        id,
                        deferred.run());
        var pairing = new EffectPairing(
                deferred.key(),
                createLateSource(),
                new EffectPairing.Kind(op.type(), op.delayMillis()),
                null,
                emit,
                EffectStatus.HELD,
                false,
                null);
        repair.effects.remove(id, session.stream.append(new StreamRecord.EmitHeld(pairing)));
        onRecorded(pairing);
    }

    void onTick(long nowMillis) {
        expiry.onTick(nowMillis, repair.getExpiredEpoch());
        if (nowMillis >= indexExpiryMillis) {
            index = null;
        }
    }

    /** Returns false, and records nothing, if the shard has run out of ids. */
    boolean recordDecisions(Commit commit, List<PairingDecision> decisions) {
        List<EffectPairing> pairings =
                assignIds(decisions.stream().map(PairingDecision::pairing).toList());
        if (pairings == null) {
            return false;
        }
        var record = new StreamRecord.EffectsPaired(commit.epoch(), pairings);
        long position = session.stream.append(record);
        pairings.forEach(pairing -> updateOutbox(pairing, position));
        onAppended(record);
        for (EffectPairing pairing : pairings) {
            if (repair.releasesHeldWork(commit) && pairing.status() == EffectStatus.HELD && pairing.isListed()) {
                releaseEffect(pairing, session.stream::appendAttached);
            }
        }
        return true;
    }

    /**
     * Records whether the effect of {@code stored}, which has an unknown outcome, was executed. If not, its emit is
     * held on the worklist of {@code worklistEpoch}. It records nothing if the shard has run out of ids.
     */
    void recordOutcome(EffectPairing stored, boolean isExecuted, int worklistEpoch) {
        List<EffectPairing> pairings =
                isExecuted ? List.of(stored.confirmExecution()) : assignIds(planCancellation(stored));
        if (pairings != null) {
            var record =
                    new StreamRecord.EffectsPaired(isExecuted ? stored.source().epoch() : worklistEpoch, pairings);
            session.stream.append(record);
            outcomePosition = session.stream.appendAttached(new StreamRecord.EffectOutcomeRecorded(
                    repair.getEpoch(), stored.key(), stored.getEffectId(), isExecuted));
            onAppended(record);
        }
    }

    private List<EffectPairing> planCancellation(EffectPairing stored) {
        EffectPairing.Source source = createLateSource();
        EffectPairing.Effect effect = Objects.requireNonNull(stored.effect()).withAbandoned(false);
        EffectPairing.Emit emit = stored.emit();
        // A pairing with an emit may have kept the payload that an earlier one had booked.
        boolean isBooked = stored.status() != EffectStatus.UNCHANGED
                && (stored.reconciliation() != null
                        || (emit != null && !effect.isUnbooked() && context.code.hasReconciler(stored.type())));
        var reversal = isBooked ? new EffectPairing.Reconciliation(Ids.NONE, stored.getEmitPayload()) : null;
        var cancelled = new EffectPairing(
                stored.key(), source, stored.kind(), effect, null, EffectStatus.CANCELLED, false, reversal);
        return emit == null
                ? List.of(cancelled)
                : List.of(
                        cancelled,
                        new EffectPairing(
                                stored.key(),
                                source,
                                stored.kind(),
                                null,
                                emit.withHeldId(Ids.NONE),
                                EffectStatus.HELD,
                                false,
                                null));
    }

    private EffectPairing.Source createLateSource() {
        return new EffectPairing.Source(repair.getEpoch(), context.getDueClockMillis(), true);
    }

    /** Returns null if the shard has run out of ids. */
    private @Nullable List<EffectPairing> assignIds(List<EffectPairing> pairings) {
        LongArrayFIFOQueue ids = new LongArrayFIFOQueue();
        for (int count = pairings.stream().mapToInt(PairingRecorder::countIds).sum(); count > 0; count--) {
            ids.enqueue(context.ids.createId(context.getClusterMillis(), false));
            if (ids.lastLong() == Ids.NONE) {
                return null;
            }
        }
        return pairings.stream().map(pairing -> assignId(pairing, ids)).toList();
    }

    private static int countIds(EffectPairing pairing) {
        return needsHeldId(pairing) || pairing.isReconciliationDue() ? 1 : 0;
    }

    private static boolean needsHeldId(EffectPairing pairing) {
        return pairing.status() == EffectStatus.HELD && pairing.getEffectId() == Ids.NONE;
    }

    private EffectPairing assignId(EffectPairing pairing, LongArrayFIFOQueue ids) {
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        if (reconciliation != null) {
            return pairing.withReconciliation(
                    new EffectPairing.Reconciliation(ids.dequeueLong(), reconciliation.previousPayload()));
        }
        return needsHeldId(pairing)
                ? pairing.withEmit(
                        Objects.requireNonNull(pairing.emit()).withHeldId(context.ids.toEffectId(ids.dequeueLong())))
                : pairing;
    }

    private void updateOutbox(EffectPairing pairing, long position) {
        if (pairing.effect() != null
                && (pairing.status().endsPendingEffect() || pairing.effect().isAbandoned())
                && repair.effects.getState(pairing.getEffectId()) != Effects.State.EXECUTED) {
            repair.effects.remove(pairing.getEffectId(), position);
        }
    }

    /**
     * Turns the emit of a held or changed pairing into a pending effect, unless the shard has run out of ids. An
     * unchanged effect, which must be abandoned, is attempted again under its own id.
     */
    void releaseEffect(EffectPairing pairing) {
        if (pairing.status() == EffectStatus.HELD) {
            releaseEffect(pairing, session.stream::append);
            return;
        } else if (pairing.status() == EffectStatus.UNCHANGED) {
            StreamRecord.EffectReleased record = createRelease(
                    pairing, Objects.requireNonNull(pairing.effect()).withAbandoned(false));
            session.stream.append(record);
            repair.effects.resumeAttempts(StoredEffect.createReleased(record));
            onRecorded(record.pairing());
            return;
        }
        long id = context.ids.toEffectId(context.ids.createId(context.getClusterMillis(), false));
        if (id != Ids.NONE) {
            EffectPairing.Source source = createLateSource();
            var record = new StreamRecord.EffectsPaired(source.epoch(), List.of(pairing.replaceByRelease(source)));
            session.stream.append(record);
            onAppended(record);
            releaseEffect(
                    pairing.withEmit(Objects.requireNonNull(pairing.emit()).withHeldId(id)),
                    session.stream::appendAttached);
        }
    }

    private void releaseEffect(EffectPairing held, ToLongFunction<StreamRecord> appender) {
        StreamRecord.EffectReleased record =
                createRelease(held, Objects.requireNonNull(held.emit()).toHeldEffect());
        long position = appender.applyAsLong(record);
        repair.effects.add(StoredEffect.createReleased(record), position, true);
        onRecorded(record.pairing());
    }

    private StreamRecord.EffectReleased createRelease(EffectPairing held, EffectPairing.Effect effect) {
        EffectPairing.Emit emit = Objects.requireNonNull(held.emit());
        return new StreamRecord.EffectReleased(
                held.source().epoch(),
                new EffectPairing(
                        held.key(),
                        createLateSource(),
                        held.kind(),
                        effect,
                        emit.withHeldId(Ids.NONE),
                        EffectStatus.UNCHANGED,
                        false,
                        null));
    }

    private void onAppended(StreamRecord.EffectsPaired record) {

        for (EffectPairing pairing : record.pairings()) {
            if (pairing.emit() != null || pairing.status() != EffectStatus.UNCHANGED) {
                keys.add(pairing.key());
            }
            if (pairing.isReconciliationDue()) {
                repair.host.addReconciliation(pairing);
            }
            onRecorded(pairing);
        }
    }

    private void onRecorded(EffectPairing pairing) {
        recordCount++;
        heldEmits.onRecorded(pairing);
        repair.onPairingChanged(pairing.key());
    }
}
