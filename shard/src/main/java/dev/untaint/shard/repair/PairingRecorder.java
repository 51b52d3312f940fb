package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.effect.IrreversibleIndex;
import dev.untaint.shard.effect.PairingDecision;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Appends pairings, atomically with what they do to the outbox, and starts their reconcilers. Owner thread only. */
public final class PairingRecorder {
    private static final long INDEX_IDLE_MILLIS = 60_000;

    public final HeldEmits heldEmits;

    final PairedKeys keys;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final PairingExpiry expiry;

    private @Nullable IrreversibleIndex index;
    private long indexExpiryMillis;
    private long recordCount;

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
        if (index == null || index.getEpoch() != epoch) {
            index = new IrreversibleIndex(context.store, epoch);
        }
        indexExpiryMillis = context.getMonotonicMillis() + INDEX_IDLE_MILLIS;
        return new PairingPlanner(
                context.store, context.code, index, repair.effects::mayHaveLostAttempt, context.getDueClockMillis());
    }

    /** Returns the number of pairings that this session has recorded. */
    long getRecordCount() {
        return recordCount;
    }

    void onTick(long nowMillis, int expiredEpoch) {
        expiry.onTick(nowMillis, expiredEpoch);
        if (nowMillis >= indexExpiryMillis) {
            index = null;
        }
    }

    /** Returns false, and records nothing, if the shard has run out of ids. */
    boolean recordDecisions(Commit commit, List<PairingDecision> decisions) {
        LongArrayFIFOQueue ids = new LongArrayFIFOQueue();
        for (int count = decisions.stream().mapToInt(PairingRecorder::countIds).sum(); count > 0; count--) {
            ids.enqueue(context.ids.createId(context.getClusterMillis(), false));
            if (ids.lastLong() == Ids.NONE) {
                return false;
            }
        }
        List<EffectPairing> pairings = new ArrayList<>();
        decisions.forEach(decision -> pairings.add(assignId(decision.pairing(), ids)));
        var record = new StreamRecord.EffectsPaired(commit.epoch(), pairings);
        long position = session.stream.append(record);
        for (PairingDecision decision : decisions) {
            updateOutbox(decision.pairing(), position);
        }
        onAppended(record);
        for (EffectPairing pairing : pairings) {
            if (commit.releasesHeld() && pairing.status() == EffectStatus.HELD) {
                releaseEffect(pairing, session.stream::appendAttached);
            }
        }
        return true;
    }

    private static int countIds(PairingDecision decision) {
        EffectPairing pairing = decision.pairing();
        return pairing.status() == EffectStatus.HELD || pairing.isReconciliationDue() ? 1 : 0;
    }

    private EffectPairing assignId(EffectPairing pairing, LongArrayFIFOQueue ids) {
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        if (reconciliation != null) {
            return pairing.withReconciliation(
                    new EffectPairing.Reconciliation(ids.dequeueLong(), reconciliation.previousPayload()));
        }
        return pairing.status() == EffectStatus.HELD
                ? pairing.withEmit(
                        Objects.requireNonNull(pairing.emit()).withHeldId(context.ids.toEffectId(ids.dequeueLong())))
                : pairing;
    }

    private void updateOutbox(EffectPairing pairing, long position) {
        if (pairing.effect() != null
                && pairing.status().endsPendingEffect()
                && repair.effects.getState(pairing.getEffectId()) != Effects.State.EXECUTED) {
            repair.effects.remove(pairing.getEffectId(), position);
        }
    }

    /** Turns the emit of a held or changed pairing into a pending effect, unless the shard has run out of ids. */
    void releaseEffect(EffectPairing pairing) {
        if (pairing.status() == EffectStatus.HELD) {
            releaseEffect(pairing, session.stream::append);
            return;
        }
        long id = context.ids.toEffectId(context.ids.createId(context.getClusterMillis(), false));
        if (id != Ids.NONE) {
            var source = new EffectPairing.Source(repair.getEpoch(), context.getDueClockMillis(), true);
            var record = new StreamRecord.EffectsPaired(source.epoch(), List.of(pairing.replaceByRelease(source)));
            session.stream.append(record);
            onAppended(record);
            releaseEffect(
                    pairing.withEmit(Objects.requireNonNull(pairing.emit()).withHeldId(id)),
                    session.stream::appendAttached);
        }
    }

    private void releaseEffect(EffectPairing held, ToLongFunction<StreamRecord> appender) {
        StreamRecord.EffectReleased record = createRelease(held);
        long position = appender.applyAsLong(record);
        repair.effects.add(PairingLayout.createReleasedEffect(record.pairing()), position);
        onRecorded(record.pairing());
    }

    private StreamRecord.EffectReleased createRelease(EffectPairing held) {
        EffectPairing.Emit emit = Objects.requireNonNull(held.emit());
        return new StreamRecord.EffectReleased(
                held.source().epoch(),
                new EffectPairing(
                        held.key(),
                        new EffectPairing.Source(repair.getEpoch(), context.getDueClockMillis(), true),
                        held.kind(),
                        emit.toHeldEffect(),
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
