package dev.untaint.analysis.fold;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The real and the clean value of a field at one point of its history. The clean value leaves out the writes of members
 * and of earlier closures. No other class computes it: summaries and counters only combine adds. Not thread-safe.
 */
public final class FoldState {
    /** The removal epoch of a request that no repair removes. */
    public static final int SURVIVES = 0;
    /** The removal epoch of a member, which is later than that of every committed repair. */
    public static final int CURRENT_EPOCH = Integer.MAX_VALUE;

    /** A shard's result for the base after {@code writes}. */
    public record Evaluated(PendingWrites writes, Value value) {}

    /** The base after {@code writes} is a {@link Value.Bytes} that differs from {@code real}. */
    private record Difference(PendingWrites writes, Value real) {}

    /** False until the first write, which supplies the value before it. */
    private boolean initialized;

    private Value real = Value.ABSENT;
    private Value clean = Value.ABSENT;
    /** The value without the earlier closures only. It is meaningless while the clean value is symbolic. */
    private Value current = Value.ABSENT;
    /** If present, the clean value is symbolic: {@code clean} after the surviving writes from their start. */
    private @Nullable PendingWrites pending;

    /**
     * A member's operation was skipped, so every observation differs. Then only the start of {@link #pending} is kept.
     */
    private boolean opaque;

    /** The result of the longest prefix of {@link #pending} that is known. */
    private @Nullable Evaluated evaluated;

    private @Nullable Difference difference;
    /** The last member whose write was skipped since the last surviving put, or {@link Ids#NONE}. */
    private long cause;
    /** The latest removal epoch among the writes skipped since the last surviving put. */
    private int skippedEpoch;

    /** Present if an observation differs as soon as it would without some of the members. */
    private @Nullable SubsetRange subsetRange;

    /** Returns the state of a field that only earlier closures have changed from {@code clean} to {@code real}. */
    public static FoldState createUntainted(Value real, Value clean) {
        FoldState state = new FoldState();
        state.initialize(clean);
        state.real = real;
        return state;
    }

    public FoldState copy() {
        FoldState copy = new FoldState();
        copy.initialized = initialized;
        copy.real = real;
        copy.clean = clean;
        copy.current = current;
        copy.pending = pending;
        copy.opaque = opaque;
        copy.evaluated = evaluated;
        copy.difference = difference;
        copy.cause = cause;
        copy.skippedEpoch = skippedEpoch;
        copy.subsetRange = subsetRange;
        return copy;
    }

    /** Makes an initial state that of a containment, since the repair may exclude any of the principal's requests. */
    public void coverSubsets() {
        subsetRange = SubsetRange.EMPTY;
    }

    @Nullable SubsetRange getSubsetRange() {
        return subsetRange;
    }

    public boolean isInitialized() {
        return initialized;
    }

    public Value getReal() {
        return real;
    }

    public Value getClean() {
        return clean;
    }

    public long getCause() {
        return cause;
    }

    public boolean isOpaque() {
        return opaque;
    }

    public boolean isSymbolic() {
        return pending != null;
    }

    /** Requires a symbolic value. */
    public PendingWrites getPendingWrites() {
        return Objects.requireNonNull(pending);
    }

    /** Returns whether only a shard can tell if an observation differs. */
    public boolean needsEvaluation() {
        return isTainted() && !opaque && findCleanValue() == null && !hasDifferingBytes();
    }

    /** Notes that the symbolic value's result is a {@link Value.Bytes} that differs from the real value. */
    public void setDifferingBytes() {
        difference = new Difference(getPendingWrites(), real);
    }

    /** Returns whether only a checksum of the symbolic value's result is known. */
    public boolean hasDifferingBytes() {
        return difference != null && difference.writes.equals(pending) && difference.real.equals(real);
    }

    /** Returns the point from which an evaluation of the symbolic value starts. */
    public Evaluated getEvaluatedPrefix() {
        return evaluated != null
                ? evaluated
                : new Evaluated(PendingWrites.createEmpty(getPendingWrites().start()), clean);
    }

    /** Takes the symbolic value's result, or null if an operation failed. */
    public void setEvaluated(@Nullable Value value) {
        if (value == null) {
            makeOpaque();
        } else {
            evaluated = new Evaluated(getPendingWrites(), value);
        }
    }

    /** Frees the evaluated prefix. The next evaluation, or the feed, then starts from the base. */
    public void dropEvaluated() {
        evaluated = null;
    }

    /** Returns the size of the evaluated prefix, or 0 if {@code earlier} has the same one. */
    int getAddedEvaluatedBytes(FoldState earlier) {
        return evaluated == null || (earlier.evaluated != null && earlier.evaluated.writes.equals(evaluated.writes))
                ? 0
                : EventBlock.getValueBytes(evaluated.value);
    }

    void makeOpaque() {
        opaque = true;
        pending = PendingWrites.createEmpty(getPendingWrites().start());
        evaluated = null;
        difference = null;
    }

    /** Returns null if the value is symbolic, and has not been evaluated. */
    public @Nullable Value findCleanValue() {
        return pending == null ? clean : evaluated != null && evaluated.writes.equals(pending) ? evaluated.value : null;
    }

    /** Returns whether a member's write precedes this point, without a surviving put in between. */
    public boolean isTainted() {
        return cause != Ids.NONE;
    }

    /** Returns whether the field needs a compensation. That does not depend on what has been evaluated. */
    public boolean isDirty() {
        return isTainted() && (isSymbolic() || subsetRange != null || !clean.equals(real));
    }

    public boolean changesGet() {
        return isTainted() && (subsetRange != null || !real.equals(findCleanValue()));
    }

    public boolean changesAtLeast(long threshold) {
        SubsetRange range = findCleanRange();
        // The content of bytes does not affect the comparison.
        Value value = hasDifferingBytes() ? new Value.Bytes(new byte[0]) : findCleanValue();
        return isTainted()
                && (value == null
                        || value.isAtLeast(threshold) != real.isAtLeast(threshold)
                        || (range != null && range.changesAtLeast(value, threshold)));
    }

    boolean changesAdd(long delta) {
        Value value = findCleanValue();
        SubsetRange range = findCleanRange();
        return isTainted()
                && (value == null || value.add(delta) == null || (range != null && range.changesAdd(value, delta)));
    }

    /** Returns the range around {@link #findCleanValue}. An operation can map other inputs to any value. */
    private @Nullable SubsetRange findCleanRange() {
        return subsetRange != null && isSymbolic() ? SubsetRange.UNBOUNDED : subsetRange;
    }

    /** Returns whether the rest of a fold is the same from both states. Any member serves as the cause. */
    public boolean isEquivalent(FoldState other) {
        return isSameWithoutMembers(other)
                && skippedEpoch == other.skippedEpoch
                && Objects.equals(pending, other.pending)
                && opaque == other.opaque
                && Objects.equals(subsetRange, other.subsetRange)
                && clean.equals(other.clean);
    }

    /** Returns whether the states agree in all that does not depend on the members. */
    public boolean isSameWithoutMembers(FoldState other) {
        return initialized == other.initialized && current.equals(other.current);
    }

    void initialize(Value before) {
        initialized = true;
        real = before;
        clean = before;
        current = before;
    }

    public void put(Value after) {
        initialize(after);
        pending = null;
        opaque = false;
        evaluated = null;
        difference = null;
        cause = Ids.NONE;
        skippedEpoch = SURVIVES;
        subsetRange = subsetRange == null ? null : SubsetRange.EMPTY;
    }

    /** In a symbolic state, {@link #appendWrites} must follow. */
    public void add(long delta) {
        Value sum = addIfApplicable(real, delta);
        current = current.equals(real) ? sum : addIfApplicable(current, delta);
        real = sum;
        clean = isSymbolic() ? clean : addIfApplicable(clean, delta);
    }

    /** Adds {@code count} surviving writes to a symbolic value, the last of which is at {@code last}. */
    void appendWrites(WritePosition last, long count) {
        pending = opaque ? pending : getPendingWrites().withWrites(last, count);
    }

    void applyOperation(WritePosition position, Value after) {
        if (!isSymbolic() && clean.equals(real) && clean.equals(current)) {
            clean = after;
            subsetRange = subsetRange != null && isTainted() ? SubsetRange.UNBOUNDED : subsetRange;
        } else {
            pending = isSymbolic() ? pending : PendingWrites.createEmpty(position);
            appendWrites(position, 1);
        }
        real = after;
        current = after;
    }

    /** A member's put of the clean value ends the taint, as when an attack writes a whole configuration back. */
    void skipPut(long requestId, int removalEpoch, Value after) {
        if (removalEpoch == CURRENT_EPOCH
                && !isSymbolic()
                && clean.equals(after)
                && (subsetRange == null || !isTainted())) {
            put(after);
        } else {
            if (subsetRange != null && removalEpoch == CURRENT_EPOCH) {
                subsetRange = subsetRange.includePut(clean, after);
            }
            skipWrite(requestId, removalEpoch, after);
        }
    }

    void skipAdd(long requestId, int removalEpoch, long delta) {
        if (delta == 0 && removalEpoch == CURRENT_EPOCH && !isSymbolic() && clean instanceof Value.Int) {
            add(delta);
        } else {
            real = addIfApplicable(real, delta);
            current = removalEpoch == CURRENT_EPOCH ? addIfApplicable(current, delta) : current;
            if (subsetRange != null && removalEpoch == CURRENT_EPOCH) {
                subsetRange = subsetRange.includeAdd(delta);
            }
            recordSkip(requestId, removalEpoch);
        }
    }

    /** An operation of an earlier closure is not part of this repair's history, so only a member's counts as lost. */
    void skipOperation(long offset, long requestId, int removalEpoch, Value after) {
        skipWrite(requestId, removalEpoch, after);
        if (removalEpoch == CURRENT_EPOCH) {
            pending = isSymbolic() ? pending : PendingWrites.createEmpty(WritePosition.ofStep(offset));
            makeOpaque();
        }
    }

    /** Applies an earlier repair's compensation, which is the clean value unless a later repair's write was skipped. */
    void compensate(int epoch, Value after) {
        if (skippedEpoch <= epoch) {
            put(after);
        } else {
            real = after;
        }
    }

    /** Moves over a summarized block. What does not depend on the members is taken from its {@code previousExit}. */
    void skipBlock(
            FoldState previousExit, long survivingSum, SubsetRange memberAdds, long lastMemberId, int maxRemovalEpoch) {
        subsetRange = subsetRange == null ? null : subsetRange.includeAdds(memberAdds);
        real = previousExit.real;
        current = previousExit.current;
        clean = survivingSum == 0 ? clean : addIfApplicable(clean, survivingSum);
        recordSkip(lastMemberId, maxRemovalEpoch);
    }

    private void skipWrite(long requestId, int removalEpoch, Value after) {
        real = after;
        current = removalEpoch == CURRENT_EPOCH ? after : current;
        recordSkip(requestId, removalEpoch);
    }

    private void recordSkip(long requestId, int removalEpoch) {
        skippedEpoch = Math.max(skippedEpoch, removalEpoch);
        cause = removalEpoch == CURRENT_EPOCH ? requestId : cause;
    }

    /** An add that does not apply makes its request a member, which a frozen job may not have received yet. */
    private static Value addIfApplicable(Value value, long delta) {
        Value sum = value.add(delta);
        return sum == null ? value : sum;
    }
}
