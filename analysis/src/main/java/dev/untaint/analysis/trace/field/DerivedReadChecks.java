package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Sha256;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The checks of a timeline's derived reads, in the block that it folds and in the one that it folded last. Not
 * thread-safe.
 */
final class DerivedReadChecks {
    /** A new member invalidates the requests for later steps, so their number is limited. */
    private static final int MAX_REQUEST_COUNT = 64;

    private static final int CHECK_BYTES = 256;

    private final Map<Long, DerivedReadCheck> checksByOffset = new HashMap<>();
    private boolean hasRequest;

    /** Consecutive steps often have the same clean value, whose digest is then computed once. */
    private Value lastValue = Value.ABSENT;

    private Value lastDigest = Value.ABSENT;

    /** Returns the check of the step at {@code offset} for {@code cleanValue}. It replaces one for another value. */
    DerivedReadCheck getCheck(long offset, Value cleanValue) {
        if (!cleanValue.equals(lastValue)) {
            lastValue = cleanValue;
            lastDigest = cleanValue instanceof Value.Bytes(byte[] bytes) && bytes.length >= Sha256.DIGEST_BYTES
                    ? new Value.Bytes(Sha256.computeDigest(bytes))
                    : cleanValue;
        }
        DerivedReadCheck previous = checksByOffset.get(offset);
        if (previous != null && previous.baseDigest.equals(lastDigest)) {
            return previous;
        }
        var check = new DerivedReadCheck(lastDigest);
        checksByOffset.put(offset, check);
        return check;
    }

    /**
     * Requests the unknown results from the step at {@code firstIndex} on, assuming that all steps survive.
     *
     * @param state the state before that step, which this method changes
     */
    List<PendingEvaluation> createRequests(Timeline timeline, int firstIndex, FoldState state, EvaluatedValues values) {
        EventBlock block = timeline.blocks.get(timeline.resumeIndex);
        List<PendingEvaluation> requests = new ArrayList<>();
        long requestBytes = 0;
        for (int start = firstIndex, end;
                start < block.size()
                        && requests.size() < MAX_REQUEST_COUNT
                        && requestBytes < PendingEvaluation.MAX_OPERATION_BYTES;
                start = end) {
            end = block.findStepEnd(start);
            if (state.needsEvaluation()) {
                values.tryEvaluate(state);
            }
            Op.DerivedRead read = block.findDerivedRead(end - 1);
            Value cleanValue = state.findCleanValue();
            if (read != null
                    && cleanValue != null
                    && state.changesGet()
                    && block.getRemovalEpoch(start) == FoldState.SURVIVES) {
                DerivedReadCheck check = getCheck(block.getOffset(start), cleanValue);
                if (check.compareResults(read) == DerivedReadCheck.Result.UNKNOWN) {
                    requests.add(check.createRequest(timeline.getShardId(), read, cleanValue));
                    requestBytes += requests.getLast().byteCount;
                }
            }
            block.applyStep(start, end, state);
        }
        hasRequest = true;
        return requests;
    }

    /** Keeps only the checks of the folded {@code block}, which is folded again when the history extends it. */
    void finishBlock(EventBlock block) {
        checksByOffset.keySet().removeIf(offset -> offset < block.fromOffset || offset >= block.toOffset);
        hasRequest = false;
        lastValue = Value.ABSENT;
        lastDigest = Value.ABSENT;
    }

    /** Returns whether the unfinished block has needed a request. */
    boolean hasRequest() {
        return hasRequest;
    }

    long getAllocatedBytes() {
        return (long) CHECK_BYTES * checksByOffset.size();
    }
}
