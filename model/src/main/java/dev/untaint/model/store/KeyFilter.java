package dev.untaint.model.store;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the parts of a stream that concern some of its keys. Thread-safe if {@code isSelected} is. */
public record KeyFilter(Predicate<String> isSelected) {
    /** Returns {@code record} without the steps, compensations and reads of other keys, or null if nothing is left. */
    public @Nullable StreamRecord filterRecord(StreamRecord record) {
        return switch (record) {
            case StreamRecord.Step step -> isSelected.test(step.key()) ? step : null;
            case StreamRecord.Compensated compensated -> isSelected.test(compensated.key()) ? compensated : null;
            case StreamRecord.EmitsDeferred deferred -> isSelected.test(deferred.key()) ? deferred : null;
            case StreamRecord.EffectsDeferred deferred -> isSelected.test(deferred.key()) ? deferred : null;
            case StreamRecord.EffectAdmitted admitted -> isSelected.test(admitted.key()) ? admitted : null;
            case StreamRecord.EmitHeld held -> isSelected.test(held.pairing().key()) ? held : null;
            case StreamRecord.SendHeld held -> isSelected.test(held.child().key()) ? held : null;
            case StreamRecord.EmitListed listed -> isSelected.test(listed.emit().key()) ? listed : null;
            case StreamRecord.EmitReleased released -> isSelected.test(released.key()) ? released : null;
            case StreamRecord.ReplayRecord replayed -> isSelected.test(replayed.key()) ? replayed : null;
            case StreamRecord.QueryBatch batch ->
                new StreamRecord.QueryBatch(
                        QueryReads.encode(QueryReads.decode(batch.compressedReads()).stream()
                                .filter(read -> isSelected.test(read.key()))
                                .toList()),
                        batch.lostCount());
            default -> record;
        };
    }

    /** Returns what the stream of a new shard with the selected keys has in place of {@code record}, or null. */
    public @Nullable StreamRecord convertForNewShard(StreamRecord record) {
        return switch (record) {
            // The source keeps its lines in the reports of earlier repairs.
            case StreamRecord.EffectResolved resolved ->
                new StreamRecord.EffectStatusCopied(resolved.epoch(), resolved.effectId(), resolved.status());
            case StreamRecord.IrreversibleEffects batch ->
                new StreamRecord.BaseEntries(
                        List.of(PairingLayout.createBatchEntry(batch).key()), List.of(batch.batch()));
            case StreamRecord.EffectsPaired paired ->
                new StreamRecord.EffectsPaired(
                        paired.epoch(),
                        paired.pairings().stream()
                                .filter(pairing -> isSelected.test(pairing.key()))
                                .map(EffectPairing::withoutListing)
                                .toList());
            case StreamRecord.EffectReleased released ->
                isSelected.test(released.pairing().key()) ? released : null;
            case StreamRecord.Resubmitted _,
                    StreamRecord.Withheld _,
                    StreamRecord.EffectOutcomeRecorded _,
                    StreamRecord.MissedCommand _,
                    StreamRecord.HeldChildResolved _,
                    StreamRecord.CommandTimedOut _,
                    StreamRecord.ReplyLost _ -> null;
            case StreamRecord.RepairFinished finished -> new StreamRecord.RepairFinished(finished.epoch(), new long[0]);
            case StreamRecord.BaseEntries entries -> filterEntries(entries);
            default -> filterRecord(record);
        };
    }

    private StreamRecord filterEntries(StreamRecord.BaseEntries entries) {
        var selected = new StreamRecord.BaseEntries(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < entries.keys().size(); index++) {
            String key = StoreLayout.findKey(
                    entries.keys().get(index), entries.values().get(index));
            if (key == null || isSelected.test(key)) {
                selected.keys().add(entries.keys().get(index));
                selected.values().add(entries.values().get(index));
            }
        }
        return selected;
    }
}
