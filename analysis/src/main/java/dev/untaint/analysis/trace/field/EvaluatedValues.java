package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.fold.FoldState.Evaluated;
import dev.untaint.analysis.fold.PendingWrites;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The symbolic values that a shard has evaluated for the block at which a timeline's fold is suspended. A request also
 * covers the block's later writes, on the assumption that they survive. Not thread-safe.
 */
final class EvaluatedValues {

    private static final int ENTRY_BYTES = 160;

    /** {@code value} is null if an operation failed. */
    private record Entry(Value base, @Nullable Value value) {}

    private record Checksum(Value base, long value) {}

    /**
     * @param results names the values that the shard may return, in order
     * @param byteCount omits {@code base}, which the timeline's blocks count
     */
    private record Request(
            PendingEvaluation pending, Value base, PendingWrites target, List<PendingWrites> results, long byteCount) {}

    final DerivedReadChecks derivedReads = new DerivedReadChecks();

    private final Map<PendingWrites, Entry> entries = new HashMap<>();
    private final Map<PendingWrites, Checksum> checksums = new HashMap<>();
    private @Nullable Request request;
    /** The fold has not resumed since {@link #request} was created. */
    private boolean isAwaitingResult;

    private long byteCount;

    /** Gives {@code state} its value, or the fact that it differs. Returns false if neither is known. */
    boolean tryEvaluate(FoldState state) {
        Entry entry = entries.get(state.getPendingWrites());
        if (entry == null || !entry.base.equals(state.getClean())) {
            return tryProveDifference(state);
        }
        state.setEvaluated(entry.value);
        return true;
    }

    private boolean tryProveDifference(FoldState state) {
        Checksum checksum = checksums.get(state.getPendingWrites());
        if (checksum == null
                || !checksum.base.equals(state.getClean())
                || (state.getReal() instanceof Value.Bytes real
                        && Evaluation.computeChecksum(real) == checksum.value)) {
            return false;
        }
        state.setDifferingBytes();
        return true;
    }

    /** Stores the result of the last request, if it has one. */
    void storeResult() {
        Evaluation.Result result = request == null ? null : request.pending.findResult();
        if (request == null || result == null) {
            return;
        }
        isAwaitingResult = false;
        if (result.values().isEmpty()) {
            putEntry(request.target, new Entry(request.base, null));
        }
        if (request.results.getFirst().count() < request.target.count()) {
            return; // The next request continues from it.
        }
        for (int index = 0; index < Math.min(result.values().size(), request.results.size()); index++) {
            putEntry(
                    request.results.get(index),
                    new Entry(request.base, result.values().get(index)));
        }
        int firstIndex = result.values().size();
        for (int index = 0; index < Math.min(result.checksums().size(), request.results.size() - firstIndex); index++) {
            checksums.put(
                    request.results.get(firstIndex + index),
                    new Checksum(request.base, result.checksums().get(index)));
        }
        int lastIndex = firstIndex + result.checksums().size() - 1;
        if (result.lastValue() != null && lastIndex < request.results.size()) {
            putEntry(request.results.get(lastIndex), new Entry(request.base, result.lastValue()));
        }
    }

    /** Keeps only the value that {@code exit} holds anyway. A fold of the extended block continues from it. */
    void finishBlock(FoldState exit) {
        entries.clear();
        checksums.clear();
        request = null;
        isAwaitingResult = false;
        byteCount = 0;
        if (exit.isSymbolic() && exit.getEvaluatedPrefix().writes().count() > 0) {
            Evaluated prefix = exit.getEvaluatedPrefix();
            putEntry(prefix.writes(), new Entry(exit.getClean(), prefix.value()));
        }
    }

    /**
     * Replaces the values with checksums, which still prove the differences. It keeps those of a fold that waits for a
     * result, since that fold might otherwise never have all the values that it needs at once.
     */
    void dropValues() {
        if (request == null || isAwaitingResult) {
            return;
        }
        entries.forEach((writes, entry) -> {
            if (entry.value instanceof Value.Bytes bytes) {
                checksums.put(writes, new Checksum(entry.base, Evaluation.computeChecksum(bytes)));
            }
        });
        entries.clear();
        request = null;
        byteCount = 0;
    }

    /** Returns whether the unfinished block has a request, or the checksums of one. */
    boolean hasRequest() {
        return request != null || !checksums.isEmpty() || derivedReads.hasRequest();
    }

    /** Requests the value of {@code state}, or a prefix of it if it has too many writes for one request. */
    PendingEvaluation createRequest(Timeline timeline, FoldState state) {
        PendingWrites target = state.getPendingWrites();
        Evaluated start = Objects.requireNonNullElse(findPartialResult(state), state.getEvaluatedPrefix());
        List<FeedItem.OperationCall> operations = new ArrayList<>();
        List<PendingWrites> results = new ArrayList<>();
        long[] operationBytes = {0};
        timeline.visitSurvivingUpdates(start.writes().end(), timeline.resumeIndex + 1, (position, call) -> {
            operations.add(call);
            results.add(start.writes().withWrites(position, operations.size()));
            operationBytes[0] += EventBlock.getCallBytes(call);
            return operationBytes[0] < PendingEvaluation.MAX_OPERATION_BYTES;
        });
        int firstIndex = (int) Math.min(target.count() - start.writes().count(), operations.size()) - 1;
        var pending =
                new PendingEvaluation(timeline.getShardId(), new Evaluation(start.value(), operations, firstIndex));
        request = new Request(
                pending,
                state.getClean(),
                target,
                List.copyOf(results.subList(firstIndex, results.size())),
                pending.byteCount - (start.writes().count() == 0 ? EventBlock.getValueBytes(start.value()) : 0));
        isAwaitingResult = true;
        return pending;
    }

    long getAllocatedBytes() {
        return byteCount
                + derivedReads.getAllocatedBytes()
                + (long) ENTRY_BYTES * checksums.size()
                + (request == null ? 0 : request.byteCount);
    }

    /** Returns the prefix that the last request reached, if that was for the same value. */
    private @Nullable Evaluated findPartialResult(FoldState state) {
        if (request == null
                || !request.target.equals(state.getPendingWrites())
                || !request.base.equals(state.getClean())) {
            return null;
        }
        Evaluation.Result result = request.pending.findResult();
        return result == null || result.values().isEmpty()
                ? null
                : new Evaluated(request.results.getFirst(), result.values().getFirst());
    }

    private void putEntry(PendingWrites writes, Entry entry) {
        byteCount += getBytes(entry) - getBytes(entries.put(writes, entry));
    }

    private static long getBytes(@Nullable Entry entry) {
        return entry == null
                ? 0
                : (long) ENTRY_BYTES + (entry.value == null ? 0 : EventBlock.getValueBytes(entry.value));
    }
}
