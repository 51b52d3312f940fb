package dev.untaint.core.trace.fold;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Value;

/**
 * The real and the clean value of a field at one point of its history. The clean value leaves out the writes of members
 * and of earlier closures. No other class computes it: summaries and counters only combine adds. Not thread-safe.
 */
public final class FoldState {
    /** The removal epoch of a request that no repair removes. */
    public static final int SURVIVES = 0;
    /** The removal epoch of a member, which is later than that of every committed repair. */
    public static final int CURRENT_EPOCH = Integer.MAX_VALUE;

    private static final long CONCRETE = -1;

    /** False until the first write, which supplies the value before it. */
    private boolean initialized;

    private Value real = Value.ABSENT;
    private Value clean = Value.ABSENT;
    /** The value without the earlier closures only. It is meaningless while the clean value is symbolic. */
    private Value current = Value.ABSENT;
    /** If not {@link #CONCRETE}, the clean value is {@code clean} after the surviving operations from this offset. */
    private long symbolicOffset = CONCRETE;
    /** The last member whose write was skipped since the last surviving put, or {@link Ids#NONE}. */
    private long cause;
    /** The latest removal epoch among the writes skipped since the last surviving put. */
    private int skippedEpoch;

    /** Returns the state of a field that only earlier closures have changed from {@code clean} to {@code real}. */
    public static FoldState createUntainted(Value real, Value clean, int skippedEpoch) {
        FoldState state = new FoldState();
        state.initialize(clean);
        state.real = real;
        state.skippedEpoch = skippedEpoch;
        return state;
    }

    public FoldState copy() {
        FoldState copy = new FoldState();
        copy.initialized = initialized;
        copy.real = real;
        copy.clean = clean;
        copy.current = current;
        copy.symbolicOffset = symbolicOffset;
        copy.cause = cause;
        copy.skippedEpoch = skippedEpoch;
        return copy;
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

    public int getSkippedEpoch() {
        return skippedEpoch;
    }

    public boolean isSymbolic() {
        return symbolicOffset != CONCRETE;
    }

    public long getSymbolicOffset() {
        return symbolicOffset;
    }

    /** Returns whether a member's write precedes this point, without a surviving put in between. */
    public boolean isTainted() {
        return cause != Ids.NONE;
    }

    /** Returns whether a get observes a difference. */
    public boolean isDirty() {
        return isTainted() && (isSymbolic() || !clean.equals(real));
    }

    public boolean changesAtLeast(long threshold) {
        return isTainted() && (isSymbolic() || clean.isAtLeast(threshold) != real.isAtLeast(threshold));
    }

    boolean changesAdd(long delta) {
        return isTainted() && (isSymbolic() || clean.add(delta) == null);
    }

    /** Returns whether the rest of a fold is the same from both states. Any member serves as the cause. */
    public boolean isEquivalent(FoldState other) {
        return isSameWithoutMembers(other)
                && skippedEpoch == other.skippedEpoch
                && symbolicOffset == other.symbolicOffset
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
        symbolicOffset = CONCRETE;
        cause = Ids.NONE;
        skippedEpoch = SURVIVES;
    }

    public void add(long delta) {
        Value sum = addIfApplicable(real, delta);
        current = current.equals(real) ? sum : addIfApplicable(current, delta);
        real = sum;
        clean = addIfApplicable(clean, delta);
    }

    void applyOperation(long offset, Value after) {
        if (!isSymbolic() && clean.equals(real) && clean.equals(current)) {
            clean = after;
        } else if (!isSymbolic()) {
            symbolicOffset = offset;
        }
        real = after;
        current = after;
    }

    /**
     * A member's put of the clean value ends the taint, as when an attack writes a whole configuration back. Like
     * an add of 0, it is no skip in later repairs either: the steps that survive it need a concrete value.
     */
    void skipPut(long requestId, int removalEpoch, Value after) {
        if (skippedEpoch <= removalEpoch && !isSymbolic() && clean.equals(after)) {
            put(after);
        } else {
            skipWrite(requestId, removalEpoch, after);
        }
    }

    void skipAdd(long requestId, int removalEpoch, long delta) {
        if (delta == 0 && skippedEpoch <= removalEpoch && !isSymbolic() && clean instanceof Value.Int) {
            add(delta);
        } else {
            real = addIfApplicable(real, delta);
            current = removalEpoch == CURRENT_EPOCH ? addIfApplicable(current, delta) : current;
            recordSkip(requestId, removalEpoch);
        }
    }

    /** An operation of an earlier closure is not part of this repair's history, so only a member's counts as lost. */
    void skipOperation(long offset, long requestId, int removalEpoch, Value after) {
        skipWrite(requestId, removalEpoch, after);
        if (removalEpoch == CURRENT_EPOCH && !isSymbolic()) {
            symbolicOffset = offset;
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
    void skipBlock(FoldState previousExit, long survivingSum, long lastMemberId, int maxRemovalEpoch) {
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
