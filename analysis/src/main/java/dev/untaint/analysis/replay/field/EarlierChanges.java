package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.read.EarlierRepairs;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.replay.StepOrder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the fold of a field must start. A recorded value is obsolete if a repair has committed after it, and has
 * changed an earlier write. The fold then starts at that write. Not thread-safe.
 */
final class EarlierChanges {
    /** {@code value} is the field's there, or null if that is the recorded one. */
    record Start(StepOrder order, @Nullable Value value) {}

    private final FieldState field;

    /** By epoch, for the repairs whose removed writes and compensation have nodes. */
    private final Map<Integer, StepOrder> firstChanges = new HashMap<>();

    EarlierChanges(FieldState field) {
        this.field = field;
    }

    /** Returns a start that is not after {@code order}. All earlier repairs' changes after it then have nodes. */
    Start findStart(StepOrder order) {
        EarlierRepairs earlier = field.scope.context.earlier;
        Start start = new Start(order, null);
        boolean hasBase = false;
        for (EarlierRepairs.Members repair : earlier.listNewestFirst()) {
            int epoch = repair.closure.epoch();
            if (epoch <= start.order.epoch()) {
                break;
            }
            StepOrder change = firstChanges.computeIfAbsent(epoch, _ -> addNodes(repair));
            if (!hasBase && change.compareTo(start.order) <= 0) {
                hasBase = repair.closure.getBases().shardIds().contains(field.key.name.shardId());
                start = new Start(change, hasBase ? earlier.findBase(epoch, field.key.name, field.name) : null);
            }
        }
        return start;
    }

    /** Returns the order of the repair's first change. The steps of its revised calls have nodes already. */
    private StepOrder addNodes(EarlierRepairs.Members repair) {
        FieldScope scope = field.scope;
        int epoch = repair.closure.epoch();
        StepOrder[] first = {field.key.findRevisedOrder(epoch, field.name)};
        EngineRun run = repair.closure.engineRun();
        boolean hasRevisions = run != null && run.hasRevisions();
        HistoryReader reader = scope.records.reader;
        reader.visitOffsets(
                Index.FIELD, field.term, true, repair.closure.firstOffset(), scope.context.endOffset, offset -> {
                    RecordView event = reader.readEvent(field.term, offset);
                    if (event == null
                            || (event.getEpoch() < epoch
                                    && event.isStep()
                                    && repair.findCause(event.getRequestId()) == Closure.NO_CAUSE)) {
                        return true;
                    }
                    LoadedRecord record = scope.records.findRecord(field.key.name, offset);
                    if (record != null
                            && (record.step == null || record.order.epoch() < epoch)
                            && Access.hasWrite(record.getAccesses().findAccess(field.name))) {
                        field.addEarlierChange(record);
                        first[0] =
                                record.step == null || hasRevisions ? first[0] : StepOrder.min(first[0], record.order);
                    }
                    return record == null || record.step == null || record.order.epoch() < epoch;
                });
        return first[0];
    }
}
