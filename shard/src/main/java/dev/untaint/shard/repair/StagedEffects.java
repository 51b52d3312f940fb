package dev.untaint.shard.repair;

import dev.untaint.model.record.Op;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.shard.outbox.Effects;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members' effects of a feed, compressed in batches. An effect that has been executed and has no compensator can
 * only become irreversible, so its batch is already what the repair will append. Only the owner thread changes them.
 */
final class StagedEffects {
    private static final int BYTES_PER_ID = 24;

    /** Has the effects that cannot be resolved one by one. */
    final StagedEmits emits = new StagedEmits();

    private final ServiceCode code;
    private final BatchQueue irreversible = new BatchQueue(SpilledFeed.Table.IRREVERSIBLE_EFFECTS);
    private final BatchQueue undecided = new BatchQueue(SpilledFeed.Table.UNDECIDED_EFFECTS);
    /** Each element is one encoded effect, which is too large for a batch. */
    private final BatchQueue large = new BatchQueue(SpilledFeed.Table.LARGE_EFFECT);
    /** The rest of the last batch of undecided effects that was taken. */
    private final ArrayDeque<MemberEffect> decoded = new ArrayDeque<>();

    private LongOpenHashSet unexecutedIds = new LongOpenHashSet();
    /** Has the earlier batches and ids, if the feed is on disk. */
    private @Nullable SpilledFeed disk;

    private long batchBytes;
    private String error = "";

    StagedEffects(ServiceCode code) {
        this.code = code;
    }

    /** {@code mayHavePairings} says whether the store may have pairings of the item's key. */
    void addItem(
            FeedItem.EffectItem item,
            boolean mayHavePairings,
            LongFunction<Effects.State> getState,
            FeedFindings findings) {
        // An attempted effect of an unknown type may have a reconciler.
        boolean mayBeAttempted = true;
        if (item instanceof MemberEffect effect) {
            Effects.State state = getState.apply(effect.effectId());
            mayBeAttempted = state != Effects.State.NOT_ATTEMPTED;
            if (!mayHavePairings
                    && !code.hasReconciler(effect.type())
                    && (!mayBeAttempted || code.hasEffectType(effect.type()))) {
                add(effect, state == Effects.State.EXECUTED);
                findings.addUnpairedEffect(effect, state);
                return;
            }
        }
        List<String> types = switch (item) {
            case MemberEffect effect -> List.of(effect.type());
            case FeedItem.CallEmits call ->
                Stream.concat(
                                call.originals().stream().map(Op.Emit::type),
                                call.emits().stream().map(FeedItem.CorrectedEmit::type))
                        .toList();
            case FeedItem.CallEmitsWithdrawal _ -> List.of();
        };
        boolean mayNeedReconciler =
                mayHavePairings && !code.getReconciledTypes().isEmpty();
        for (String type : types) {
            boolean isBlocked = mayBeAttempted && !code.hasEffectType(type);
            mayNeedReconciler |= isBlocked || code.hasReconciler(type);
            if (isBlocked) {
                blockOnType(type);
            }
        }
        emits.add(item, mayNeedReconciler);
        findings.addPairedItem(item, types, mayHavePairings);
    }

    /** A feed has each effect once. {@code isExecuted} may be false in doubt. */
    void add(MemberEffect effect, boolean isExecuted) {
        if (!isExecuted) {
            unexecutedIds.add(effect.effectId());
        }
        if (!EffectBatch.accepts(effect)) {
            large.addBatch(EncodedCompensations.ITEM_CODEC.encode(effect));
        } else if (isExecuted && !code.hasCompensator(effect.type())) {
            irreversible.addEffect(effect);
        } else {
            undecided.addEffect(effect);
        }
    }

    /** Only a version of the service that has an executed effect's {@code type} knows whether it has a compensator. */
    void blockOnType(String type) {
        error = "the service has no effect type " + type;
    }

    /** Returns why the repair must wait for a deployment, or an empty string. */
    String getError() {
        return error;
    }

    /** Only before the activation. */
    long getAllocatedBytes() {
        return batchBytes + emits.getAllocatedBytes() + (long) unexecutedIds.size() * BYTES_PER_ID;
    }

    /** Writes the full batches, the ids and the emits. A background thread calls it, while nothing changes. */
    void writeTo(SpilledFeed target, SpilledFeed.Writer writer) {
        emits.writeTo(target, writer);
        for (BatchQueue queue : List.of(irreversible, undecided, large)) {
            long index = queue.writtenCount;
            for (byte[] batch : queue.fullBatches) {
                writer.put(target.createKey(queue.table, index++), batch);
            }
        }
        unexecutedIds
                .longStream()
                .forEach(id -> writer.put(target.createKey(SpilledFeed.Table.PENDING_EFFECT, id), new byte[0]));
    }

    /** Frees what {@link #writeTo} has written. */
    void onWritten(SpilledFeed target) {
        emits.onWritten(target);
        disk = target;
        for (BatchQueue queue : List.of(irreversible, undecided, large)) {
            queue.writtenCount += queue.fullBatches.size();
            queue.fullBatches.clear();
        }
        unexecutedIds = new LongOpenHashSet();
        batchBytes = 0;
    }

    /** Returns whether {@code effectId} is a member's, and was not known as executed when it was staged. */
    boolean wasPending(long effectId) {
        return unexecutedIds.contains(effectId)
                || (disk != null && disk.store.get(disk.createKey(SpilledFeed.Table.PENDING_EFFECT, effectId)) != null);
    }

    boolean hasIrreversible() {
        return !irreversible.isEmpty();
    }

    byte[] takeIrreversibleBatch() {
        return irreversible.takeBatch();
    }

    boolean hasUndecided() {
        return !decoded.isEmpty() || !large.isEmpty() || !undecided.isEmpty();
    }

    MemberEffect takeUndecided() {
        if (!large.isEmpty()) {
            return (MemberEffect) EncodedCompensations.ITEM_CODEC.decode(large.takeBatch());
        }
        if (decoded.isEmpty()) {
            EffectBatch.forEachEffect(undecided.takeBatch(), decoded::add);
        }
        return decoded.removeFirst();
    }

    private final class BatchQueue {
        private final SpilledFeed.Table table;
        private final ArrayDeque<byte[]> fullBatches = new ArrayDeque<>();
        private final EffectBatch last = new EffectBatch();
        private long writtenCount;
        private long readCount;

        BatchQueue(SpilledFeed.Table table) {
            this.table = table;
        }

        void addEffect(MemberEffect effect) {
            last.add(effect);
            if (last.isFull()) {
                addBatch(last.drain());
            }
        }

        void addBatch(byte[] batch) {
            fullBatches.add(batch);
            batchBytes += batch.length;
        }

        boolean isEmpty() {
            return readCount == writtenCount && fullBatches.isEmpty() && last.isEmpty();
        }

        byte[] takeBatch() {
            if (disk != null && readCount < writtenCount) {
                return disk.readEntry(disk.createKey(table, readCount++));
            }
            return fullBatches.isEmpty() ? last.drain() : fullBatches.removeFirst();
        }
    }
}
