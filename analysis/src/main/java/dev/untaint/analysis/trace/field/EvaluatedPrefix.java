package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.fold.WritePosition;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of the older operations of a symbolic value. When a request joins whose operation the feed has, the next
 * compensation starts from it. Otherwise each round would have the shard evaluate the field's whole history again. Not
 * thread-safe.
 */
final class EvaluatedPrefix {
    /** The prefix ends this many events before the removed step, since the next one may be a little older. */
    private static final int MARGIN_EVENTS = 1_024;

    /** Fewer events are sent again, instead of being added to the prefix. */
    private static final int MIN_ADDED_EVENTS = 4_096;

    private final WritePosition start;
    private final Value base;
    private WritePosition end;
    private Value value;
    private long targetOffset;
    private @Nullable PendingEvaluation request;
    private long requestEndOffset;

    /** Creates the empty prefix of a symbolic {@code state}. */
    EvaluatedPrefix(FoldState state) {
        start = state.getPendingWrites().start();
        base = state.getClean();
        end = start;
        value = base;
    }

    boolean isPrefixOf(FoldState state) {
        return start.equals(state.getPendingWrites().start()) && base.equals(state.getClean());
    }

    /** Returns whether the prefix, or the extension that it has requested, has the step at {@code offset}. */
    boolean dependsOn(long offset) {
        return offset < Math.max(end.offset(), requestEndOffset);
    }

    WritePosition getEnd() {
        return end;
    }

    Value getValue() {
        return value;
    }

    /** Lets the prefix grow up to shortly before {@code removedOffset}, if that saves enough. */
    void setTarget(List<EventBlock> blocks, long removedOffset) {
        long eventCount = 0;
        long offset = 0;
        for (EventBlock block : blocks.reversed()) {
            if (block.fromOffset < end.offset() || eventCount >= MARGIN_EVENTS + MIN_ADDED_EVENTS) {
                break;
            }
            if (block.toOffset <= removedOffset) {
                offset = eventCount < MARGIN_EVENTS ? block.fromOffset : offset;
                eventCount += block.size();
            }
        }
        targetOffset = eventCount >= MARGIN_EVENTS + MIN_ADDED_EVENTS ? offset : targetOffset;
    }

    /** Takes the result of the last request. Returns the next one, or null if the prefix has reached its target. */
    @Nullable PendingEvaluation advance(Timeline timeline) {
        Evaluation.Result result = request == null ? null : request.findResult();
        request = null;
        if (result != null && result.values().isEmpty()) {
            targetOffset = 0; // Staging reports the operation that fails.
        } else if (result != null) {
            value = result.values().getFirst();
            end = WritePosition.ofStep(requestEndOffset);
        }
        if (end.offset() >= targetOffset) {
            return null;
        }
        List<FeedItem.OperationCall> operations = new ArrayList<>();
        requestEndOffset =
                timeline.collectOperations(end, targetOffset, PendingEvaluation.MAX_OPERATION_BYTES, operations);
        if (!operations.isEmpty()) {
            request = new PendingEvaluation(
                    timeline.getShardId(), new Evaluation(value, operations, operations.size() - 1));
        }
        return request;
    }
}
