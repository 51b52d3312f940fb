package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.EmitsDeferred;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;

/**
 * The emits that new runs have deferred or listed up to schema version 11, and that the ops of their steps lack. One
 * that is still deferred is listed. Owner thread only.
 */
public final class LegacyEmits {
    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final ArrayDeque<Long> deferredIds = new ArrayDeque<>();

    LegacyEmits(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public long getPendingCount() {
        return deferredIds.size();
    }

    void restore(Runnable onDone) {
        new TableScan<>(session, context.store, Table.DEFERRED_EMIT, (id, _) -> id)
                .readAll(deferredIds::addAll, onDone);
    }

    void onTick(long nowMillis) {
        try {
            while (!deferredIds.isEmpty() && session.isDispatching(nowMillis) && !session.isBacklogFull()) {
                byte[] entryKey = Table.DEFERRED_EMIT.createKey(deferredIds.getFirst());
                EmitsDeferred record = JournalLayout.parseDeferred(Objects.requireNonNull(context.store.get(entryKey)));
                if (parts.handover.isDraining(record.key())) {
                    return;
                } else if (context.ownsKey(record.key())) {
                    session.stream.append(new StreamRecord.EntriesDeleted(List.of(entryKey), 0));
                    listEmit(record);
                }
                deferredIds.removeFirst();
            }
        } catch (RuntimeException error) {
            session.onStoreError(error);
        }
    }

    private void listEmit(EmitsDeferred record) {
        Op.Emit emit = record.emits().getFirst().emit();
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
        // No worklist would know that a repair past the retention has undone the request.
        if (record.epoch() >= parts.repair.getExpiredEpoch()) {
            session.stream.appendAttached(new StreamRecord.EmitListed(record));
        }
    }

    /**
     * Creates the effect of a listed emit, whose request no activated repair may have undone. Its step belongs to that
     * request, so containments and repairs treat the effect like any other.
     */
    public void releaseEmit(EmitsDeferred record) {
        Op.Emit emit = record.emits().getFirst().emit();
        int epoch = parts.repair.getEpoch();
        session.stream.append(new StreamRecord.EmitReleased(epoch, record.key(), emit.effectId()));
        var pairing = new StepDetails.PairedEmit.Pairing(
                emit.type(), Rerun.PriorEffect.computeDigest(emit.payload()), Ids.NONE, 0, true);
        long timeMillis = context.getClusterMillis();
        var step = new StreamRecord.Step(
                record.request(),
                EmitsDeferred.EMIT_PATH,
                record.key(),
                record.handler(),
                timeMillis,
                epoch,
                List.of(emit),
                null,
                0,
                null,
                session.clock.createTimestamp(timeMillis),
                StepDetails.create(
                        record.run(), List.of(new StepDetails.PairedEmit(0, emit.effectId(), false, false, pairing))));
        parts.effects.add(new StoredEffect(step, emit), session.stream.appendAttached(step), true);
    }
}
