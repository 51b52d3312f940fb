package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a shard apply the updates of one {@link Op.DerivedRead} to a clean value, and compares the results. Not
 * thread-safe.
 */
final class DerivedReadCheck {
    enum Result {
        UNKNOWN,
        EQUAL,
        DIFFERENT
    }

    /** Identifies the clean value, which may be too large to keep for each step of a block. */
    final Value baseDigest;

    /** The result of the first {@link #appliedCount} updates, while there are more. */
    private Value value = Value.ABSENT;

    private int appliedCount;
    private boolean differs;
    private @Nullable PendingEvaluation request;

    DerivedReadCheck(Value baseDigest) {
        this.baseDigest = baseDigest;
    }

    /** Takes the response to the last request, which may cover only some of its updates. */
    Result compareResults(Op.DerivedRead read) {
        Evaluation.Result response = request == null ? null : request.findResult();
        request = null;
        if (response != null) {
            // An operation has thrown, or an add does not apply.
            differs |= response.values().isEmpty();
            for (Value result : response.values()) {
                differs |= !read.updates().get(appliedCount++).matchesReads(result);
                value = result;
            }
        }
        if (!differs && appliedCount < read.updates().size()) {
            return Result.UNKNOWN;
        }
        value = Value.ABSENT;
        return differs ? Result.DIFFERENT : Result.EQUAL;
    }

    /** Requires that {@link #compareResults} has returned {@link Result#UNKNOWN}. */
    PendingEvaluation createRequest(int shardId, Op.DerivedRead read, Value base) {
        List<FeedItem.OperationCall> calls = new ArrayList<>();
        List<FeedItem.OperationCall> allCalls = FeedItem.OperationCall.listRepetitions(read.updates());
        long byteCount = 0;
        for (int index = appliedCount;
                index < read.updates().size() && byteCount < PendingEvaluation.MAX_OPERATION_BYTES;
                index++) {
            calls.add(allCalls.get(index));
            byteCount += EventBlock.getCallBytes(calls.getLast());
        }
        request = new PendingEvaluation(shardId, new Evaluation(appliedCount == 0 ? base : value, calls, 0));
        return request;
    }
}
