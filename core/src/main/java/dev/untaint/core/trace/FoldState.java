package dev.untaint.core.trace;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Value;
import java.util.Objects;

/**
 * The real and the clean value of a field at one point of its history. The clean value leaves out the writes of members
 * and of earlier closures. Not thread-safe.
 */
final class FoldState {
    /** The removal epoch of a request that no repair removes. */
    static final int SURVIVES = 0;
    /** The removal epoch of a member, which is later than that of every committed repair. */
    static final int CURRENT_EPOCH = Integer.MAX_VALUE;

    private static final long CONCRETE = -1;

    /** False until the first write, which supplies the value before it. */
    private boolean initialized;

    private Value real = Value.ABSENT;
    private Value clean = Value.ABSENT;
    /** If not {@link #CONCRETE}, the clean value is {@code clean} after the surviving operations from this offset. */
    private long symbolicOffset = CONCRETE;
    /** The last member whose write was skipped since the last surviving put, or {@link Ids#NONE}. */
    private long cause;
    /** The latest removal epoch among the writes skipped since the last surviving put. */
    private int skippedEpoch;

    FoldState copy() {
        FoldState copy = new FoldState();
        copy.initialized = initialized;
        copy.real = real;
        copy.clean = clean;
        copy.symbolicOffset = symbolicOffset;
        copy.cause = cause;
        copy.skippedEpoch = skippedEpoch;
        return copy;
    }

    boolean isInitialized() {
        return initialized;
    }

    Value getReal() {
        return real;
    }

    Value getClean() {
        return clean;
    }

    long getCause() {
        return cause;
    }

    boolean isSymbolic() {
        return symbolicOffset != CONCRETE;
    }

    long getSymbolicOffset() {
        return symbolicOffset;
    }

    /** Returns whether a member's write precedes this point, without a surviving put in between. */
    boolean isTainted() {
        return cause != Ids.NONE;
    }

    /** Returns whether a get observes a difference. */
    boolean isDirty() {
        return isTainted() && (isSymbolic() || !clean.equals(real));
    }

    boolean changesAtLeast(long threshold) {
        return isTainted() && (isSymbolic() || clean.isAtLeast(threshold) != real.isAtLeast(threshold));
    }

    boolean changesAdd(long delta) {
        return isTainted() && (isSymbolic() || clean.add(delta) == null);
    }

    /** Returns whether the rest of a fold is the same from both states. Any member serves as the cause. */
    boolean isEquivalent(FoldState other) {
        return initialized == other.initialized
                && skippedEpoch == other.skippedEpoch
                && symbolicOffset == other.symbolicOffset
                && clean.equals(other.clean);
    }

    void initialize(Value before) {
        initialized = true;
        real = before;
        clean = before;
    }

    void put(Value after) {
        initialize(after);
        symbolicOffset = CONCRETE;
        cause = Ids.NONE;
        skippedEpoch = SURVIVES;
    }

    void add(long delta) {
        real = getRealSum(delta);
        Value sum = clean.add(delta);
        // The sum is null only while a frozen job has not received all members.
        clean = sum == null ? clean : sum;
    }

    Value getRealSum(long delta) {
        return Objects.requireNonNull(real.add(delta), "a recorded add applies");
    }

    void applyOperation(long offset, Value after) {
        if (!isSymbolic() && clean.equals(real)) {
            clean = after;
        } else if (!isSymbolic()) {
            symbolicOffset = offset;
        }
        real = after;
    }

    void skipWrite(long requestId, int removalEpoch, Value after) {
        real = after;
        skippedEpoch = Math.max(skippedEpoch, removalEpoch);
        cause = removalEpoch == CURRENT_EPOCH ? requestId : cause;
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

    /** Replaces the clean value, for a summary of the surviving adds. */
    void setClean(Value value) {
        clean = value;
    }
}
