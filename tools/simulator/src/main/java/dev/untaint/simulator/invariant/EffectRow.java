package dev.untaint.simulator.invariant;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.simulator.cluster.DurableRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a record says about an effect, or about an emit without one.
 *
 * @param isLate it follows the repair of {@code epoch}: a new run of an aborted request, or a release, has made it
 * @param pairing null for the plain status of a removed request's effect
 */
record EffectRow(
        long timestamp,
        String service,
        int epoch,
        boolean isLate,
        long effectId,
        EffectStatus status,
        @Nullable EffectPairing pairing) {
    /** Returns the rows in commit order. */
    static List<EffectRow> listAll(RunRecord run) {
        List<EffectRow> rows = new ArrayList<>();
        run.forEachRecord(StreamRecord.class, (durable, record) -> {
            if (record instanceof StreamRecord.EffectsPaired paired) {
                paired.pairings().forEach(pairing -> rows.add(create(durable, pairing)));
            } else if (record instanceof StreamRecord.EmitHeld held) {
                rows.add(create(durable, held.pairing()));
            } else if (record instanceof StreamRecord.EffectReleased released) {
                rows.add(create(durable, released.pairing()));
            } else {
                EffectBatch.forEachStatus(
                        record,
                        resolved -> rows.add(new EffectRow(
                                durable.timestamp(),
                                durable.shard().service(),
                                resolved.epoch(),
                                false,
                                resolved.effectId(),
                                resolved.status(),
                                null)));
            }
        });
        return rows;
    }

    private static EffectRow create(DurableRecord durable, EffectPairing pairing) {
        return new EffectRow(
                durable.timestamp(),
                durable.shard().service(),
                pairing.source().epoch(),
                pairing.source().isLate(),
                pairing.getEffectId(),
                pairing.status(),
                pairing);
    }

    /** Returns whether it repeats an earlier row, whose reconciler has run. A later row may have replaced that. */
    boolean endsReconciliation() {
        return pairing != null
                && pairing.reconciliation() != null
                && pairing.reconciliation().hasEnded();
    }

    boolean hasEffect() {
        return pairing == null || pairing.effect() != null;
    }

    boolean hasUnknownOutcome() {
        return pairing == null ? status == EffectStatus.UNKNOWN : pairing.hasUnknownOutcome();
    }

    boolean isListed() {
        return pairing == null || pairing.isListed();
    }

    /** Returns whether the repair of {@code repairEpoch} has made the row, or has started from it. */
    boolean isKnownTo(int repairEpoch) {
        return epoch < repairEpoch || (epoch == repairEpoch && !isLate);
    }
}
