package dev.untaint.core.shard.repair;

import dev.untaint.core.effect.IrreversibleIndex;
import dev.untaint.core.effect.PairingDecision;
import dev.untaint.core.effect.PairingPlanner;
import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectResult;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.shard.outbox.Effects;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.StoredEffect;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends pairings, atomically with what they do to the outbox, and starts their reconcilers. Owner thread only. */
public final class PairingRecorder {
    private static final long INDEX_IDLE_MILLIS = 60_000;

    final PairedKeys keys;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final PairingExpiry expiry;
    private @Nullable IrreversibleIndex index;
    private long indexExpiryMillis;
    private long lastPosition;

    PairingRecorder(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        expiry = new PairingExpiry(repair);
        keys = new PairedKeys(session, context);
    }

    /** A crash keeps or loses {@code record} together with the one just appended. Returns its position. */
    public long appendAttached(StreamRecord.PairingRecord record) {
        long position = session.stream.appendAttached(record);
        onAppended(record);
        return position;
    }

    /** Runs {@code action} once the store has all records so far. */
    void awaitStore(Runnable action) {
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(() -> action, session.guard(Runnable::run)));
    }

    /** The store must have all records of the repairs before {@code epoch}. */
    PairingPlanner createPlanner(int epoch) {
        if (index == null || index.getEpoch() != epoch) {
            index = new IrreversibleIndex(context.store, epoch);
        }
        indexExpiryMillis = context.getMonotonicMillis() + INDEX_IDLE_MILLIS;
        return new PairingPlanner(context.store, context.code, index, context.getDueClockMillis());
    }

    /** Returns the position of the last pairings that this session has appended, or 0. */
    long getLastPosition() {
        return lastPosition;
    }

    void onTick(long nowMillis, long expiredBeforeMillis) {
        expiry.onTick(nowMillis, expiredBeforeMillis);
        if (nowMillis >= indexExpiryMillis) {
            index = null;
        }
    }

    /** Returns false, and records nothing, if the shard has run out of ids. */
    boolean recordDecisions(int epoch, List<PairingDecision> decisions) {
        LongArrayFIFOQueue ids = new LongArrayFIFOQueue();
        for (int count = decisions.stream().mapToInt(PairingRecorder::countIds).sum(); count > 0; count--) {
            ids.enqueue(context.ids.createId(context.getClusterMillis(), false));
            if (ids.lastLong() == Ids.NONE) {
                return false;
            }
        }
        List<EffectPairing> pairings = new ArrayList<>();
        decisions.forEach(decision -> pairings.add(assignId(decision.pairing(), ids)));
        var record = new StreamRecord.EffectsPaired(epoch, pairings);
        long position = session.stream.append(record);
        for (PairingDecision decision : decisions) {
            updateOutbox(decision.pairing(), position);
            EffectResult result = decision.undeliveredResult();
            if (result != null) {
                EffectPairing.Emit emit =
                        Objects.requireNonNull(decision.pairing().emit());
                repair.effects.results.sendResult(result, emit.request(), ids.dequeueLong());
            }
        }
        onAppended(record);
        return true;
    }

    private static int countIds(PairingDecision decision) {
        EffectPairing pairing = decision.pairing();
        return (pairing.status() == EffectStatus.HELD || pairing.isReconciliationDue() ? 1 : 0)
                + (decision.undeliveredResult() == null ? 0 : 1);
    }

    private static EffectPairing assignId(EffectPairing pairing, LongArrayFIFOQueue ids) {
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        if (reconciliation != null) {
            return pairing.withReconciliation(
                    new EffectPairing.Reconciliation(ids.dequeueLong(), reconciliation.previousPayload()));
        }
        return pairing.status() == EffectStatus.HELD
                ? pairing.withEmit(Objects.requireNonNull(pairing.emit()).withHeldId(ids.dequeueLong()))
                : pairing;
    }

    private void updateOutbox(EffectPairing pairing, long position) {
        EffectPairing.Effect effect = pairing.effect();
        EffectPairing.Emit emit = pairing.emit();
        if (effect == null
                || (emit == null && !pairing.status().endsPendingEffect())
                || repair.effects.getState(effect.id()) == Effects.State.EXECUTED) {
            return;
        }
        if (emit == null) {
            repair.effects.remove(effect.id(), position);
        } else {
            long delayMillis = emit.createOp(effect.id(), pairing.type()).delayMillis();
            var op = new Op.Emit(effect.id(), pairing.type(), effect.payload(), delayMillis);
            repair.effects.replace(new StoredEffect(pairing.key(), emit.request(), op));
        }
    }

    private void onAppended(StreamRecord.PairingRecord record) {
        lastPosition = session.stream.getLastPosition();
        for (EffectPairing pairing : record.pairings()) {
            if (pairing.emit() != null || pairing.status() != EffectStatus.UNCHANGED) {
                keys.add(pairing.key());
            }
            if (pairing.isReconciliationDue()) {
                repair.host.addReconciliation(pairing);
            }
        }
    }
}
