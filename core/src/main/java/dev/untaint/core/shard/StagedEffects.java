package dev.untaint.core.shard;

import dev.untaint.core.repair.EffectBatch;
import dev.untaint.core.repair.FeedItem.MemberEffect;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * The members' effects of a feed, compressed in batches. An effect that has been executed and has no compensator can
 * only become irreversible, so its batch is already what the repair will append. Owner thread only.
 */
final class StagedEffects {
    private final ServiceCode code;
    private final BatchQueue irreversible = new BatchQueue();
    private final BatchQueue undecided = new BatchQueue();

    /** Undecided effects that are too large for a batch, or whose batch has been decoded. */
    private final ArrayDeque<MemberEffect> decoded = new ArrayDeque<>();

    private final LongOpenHashSet unexecutedIds = new LongOpenHashSet();

    StagedEffects(ServiceCode code) {
        this.code = code;
    }

    /** A feed has each effect once. {@code isExecuted} may be false in doubt. */
    void add(MemberEffect effect, LongPredicate isExecuted) {
        boolean executed = isExecuted.test(effect.effectId());
        if (!executed) {
            unexecutedIds.add(effect.effectId());
        }
        if (!EffectBatch.accepts(effect)) {
            decoded.add(effect);
        } else if (executed && !code.hasCompensator(effect.type())) {
            irreversible.add(effect);
        } else {
            undecided.add(effect);
        }
    }

    /** Returns whether {@code effectId} is a member's, and was not known as executed when it was staged. */
    boolean wasPending(long effectId) {
        return unexecutedIds.contains(effectId);
    }

    boolean hasIrreversible() {
        return !irreversible.isEmpty();
    }

    byte[] takeIrreversibleBatch() {
        return irreversible.takeBatch();
    }

    boolean hasUndecided() {
        return !decoded.isEmpty() || !undecided.isEmpty();
    }

    MemberEffect takeUndecided() {
        if (decoded.isEmpty()) {
            EffectBatch.forEachEffect(undecided.takeBatch(), decoded::add);
        }
        return decoded.removeFirst();
    }

    private static final class BatchQueue {
        private final ArrayDeque<byte[]> fullBatches = new ArrayDeque<>();
        private final EffectBatch last = new EffectBatch();

        void add(MemberEffect effect) {
            last.add(effect);
            if (last.isFull()) {
                fullBatches.add(last.drain());
            }
        }

        boolean isEmpty() {
            return fullBatches.isEmpty() && last.isEmpty();
        }

        byte[] takeBatch() {
            return fullBatches.isEmpty() ? last.drain() : fullBatches.removeFirst();
        }
    }
}
