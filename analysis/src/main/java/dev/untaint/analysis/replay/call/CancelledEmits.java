package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the emits that a step up to schema version 11 has deferred, and that a repair has cancelled before their
 * decision. No op has them, but a restored request needs them. Not thread-safe.
 */
final class CancelledEmits {
    private static final int PAGE_RECORDS = 64;

    private final CallScope scope;
    private final RecordReader records;

    CancelledEmits(CallScope scope) {
        this.scope = scope;
        records = scope.fields.records;
    }

    /** Returns false, without a read, unless the step of {@code record} has deferred an emit in that way. */
    static boolean mayHaveEmits(@Nullable LoadedRecord record) {
        return record != null
                && !record.getStep().details().pairedEmits().isEmpty()
                && record.getStep().listOmittedEmits().stream().anyMatch(StepDetails.PairedEmit::isListed);
    }

    List<Op.Emit> listEmits(@Nullable LoadedRecord record) {
        if (record == null || !mayHaveEmits(record)) {
            return List.of();
        }
        StreamRecord.Step step = record.getStep();
        HistoryReader reader = scope.context.history.createReader();
        Map<Long, Op.Emit> emitsById = new LinkedHashMap<>();
        findDeferredEmits(reader, record.offset)
                .forEach(deferred -> emitsById.put(deferred.emit().effectId(), deferred.emit()));
        // An emit that was executed has a later step, and one that was listed a record.
        for (LongArrayList offsets :
                records.getIndex(step.request().id()).offsetsByPath().values()) {
            LoadedRecord other = records.getRecord(offsets.getLong(0));
            if (other.lacksHandler() && !other.ops.isEmpty() && other.ops.getFirst() instanceof Op.Emit emit) {
                emitsById.remove(emit.effectId());
            }
        }
        Rerun rerun = step.request().rerun();
        long term = Terms.ofRepair(rerun == null ? step.epoch() : rerun.epoch());
        reader.visitOffsets(Index.REPAIR, term, false, record.offset, scope.context.endOffset, offset -> {
            StoredRecord stored = emitsById.isEmpty() ? null : reader.readRecord(offset);
            if (stored != null && stored.record() instanceof StreamRecord.Withheld withheld) {
                emitsById.remove(withheld.effectId());
            }
            return !emitsById.isEmpty();
        });
        return List.copyOf(emitsById.values());
    }

    /** Their record precedes the stream's next step. */
    private List<StreamRecord.DeferredEmit> findDeferredEmits(HistoryReader reader, long stepOffset) {
        int shardId = Objects.requireNonNull(reader.readRecord(stepOffset)).shardId();
        LongArrayList offsets = LongArrayList.of(stepOffset);
        while (!offsets.isEmpty()) {
            long fromOffset = offsets.popLong() + 1;
            offsets.clear();
            reader.findRecords(fromOffset, scope.context.endOffset, PAGE_RECORDS, offsets);
            for (int index = 0; index < offsets.size(); index++) {
                StoredRecord stored = reader.readRecord(offsets.getLong(index));
                StreamRecord next = stored != null && stored.shardId() == shardId ? stored.record() : null;
                if (next instanceof StreamRecord.EmitsDeferred deferred) {
                    return deferred.emits();
                } else if (next instanceof StreamRecord.Step) {
                    return List.of();
                }
            }
        }
        return List.of();
    }
}
