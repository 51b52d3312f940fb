package dev.untaint.analysis.fold;

import dev.untaint.model.record.Value;
import org.jspecify.annotations.Nullable;

/**
 * The effect of an {@link EventBlock} on the clean value, for any state at its start. When a member's add is removed
 * from a counter, each later block then costs a constant time, whatever its size. Immutable after construction.
 */
public final class BlockSummary {
    /** Larger operands and sums are folded event by event, so no arithmetic here overflows. */
    private static final long MAX_MAGNITUDE = 1L << 60;

    /** The block has a surviving get or put, or a compensation, which can add a member or end the difference. */
    private boolean requiresFold;

    private boolean requiresSymbolic;
    private boolean requiresInteger;
    private long deltaSum;
    /** The clean values at the start for which every surviving add applies and every at_least keeps its result. */
    private long minEntry = -MAX_MAGNITUDE;

    private long maxEntry = MAX_MAGNITUDE;
    /** A member's put of the clean value ends the taint. For integers, the entry is then in this range. */
    private long minRestoredEntry = Long.MAX_VALUE;

    private long maxRestoredEntry = Long.MIN_VALUE;
    private SubsetRange memberAdds = SubsetRange.EMPTY;
    private boolean hasMemberPut;
    private boolean hasMemberOperation;
    private boolean hasLegacyOperation;
    private int operationCount;
    private @Nullable WritePosition lastOperation;
    private long cause;
    private int skippedEpoch;

    BlockSummary(EventBlock block) {
        requiresFold = block.isEvicted();
        for (int index = 0; index < block.size() && !requiresFold; index++) {
            if (block.getRemovalEpoch(index) == FoldState.SURVIVES) {
                addSurvivingEvent(block.getKind(index), block.getOperand(index));
                if (block.getKind(index) == EventBlock.Kind.APPLY) {
                    addOperation(block.getOffset(index));
                    hasLegacyOperation |= block.hasLegacyOperation(index, index + 1);
                }
            } else {
                addRemovedEvent(block, index);
            }
        }
    }

    /** If {@link #apply} has a result, that repeats the block's surviving operations. */
    public boolean hasLegacyOperation() {
        return hasLegacyOperation;
    }

    /** Returns the state after the block, or null if only a fold of its events can tell. */
    public @Nullable FoldState apply(FoldState entry, FoldState previousExit) {
        if (requiresFold || (entry.isSymbolic() ? requiresInteger : requiresSymbolic)) {
            return null;
        }
        Value clean = entry.getClean();
        if (hasMemberPut
                && !entry.isSymbolic()
                && (!(clean instanceof Value.Int(long value))
                        || (minRestoredEntry <= value && value <= maxRestoredEntry))) {
            return null;
        }
        if (requiresInteger && (!(clean instanceof Value.Int(long value)) || value < minEntry || value > maxEntry)) {
            return null;
        }
        SubsetRange range = entry.getSubsetRange();
        if (range != null
                && (hasMemberPut
                        || (requiresInteger && !range.includeAdds(memberAdds).isWithin(clean, minEntry, maxEntry)))) {
            return null;
        }
        FoldState exit = entry.copy();
        exit.skipBlock(previousExit, deltaSum, memberAdds, cause, skippedEpoch);
        if (hasMemberOperation) {
            exit.makeOpaque();
        } else if (lastOperation != null) {
            exit.appendWrites(lastOperation, operationCount);
        }
        return exit;
    }

    /** The ordinals ignore adds, since a block that has both is folded from every state. */
    private void addOperation(long offset) {
        operationCount++;
        lastOperation = lastOperation != null && lastOperation.offset() == offset
                ? lastOperation.getSuccessor()
                : WritePosition.ofStep(offset);
    }

    private void addSurvivingEvent(EventBlock.Kind kind, long operand) {
        switch (kind) {
            case GET, PUT, COMPENSATION -> requiresFold = true;
            case APPLY -> requiresSymbolic = true;
            case ADD -> {
                requiresInteger = true;
                deltaSum += operand;
            }
            case AT_LEAST_TRUE -> {
                requiresInteger = true;
                minEntry = Math.max(minEntry, operand - deltaSum);
            }
            case AT_LEAST_FALSE -> {
                requiresInteger = true;
                maxEntry = Math.min(maxEntry, operand - deltaSum - 1);
            }
        }
        requiresFold |= isLarge(operand) || isLarge(deltaSum);
    }

    private void addRemovedEvent(EventBlock block, int index) {
        EventBlock.Kind kind = block.getKind(index);
        if (kind.isRead()) {
            return;
        }
        boolean isMember = block.getRemovalEpoch(index) == FoldState.CURRENT_EPOCH;
        if (isMember && kind == EventBlock.Kind.ADD && block.getOperand(index) == 0) {
            requiresInteger = true;
            return;
        }
        skippedEpoch = Math.max(skippedEpoch, block.getRemovalEpoch(index));
        if (isMember) {
            if (kind == EventBlock.Kind.PUT) {
                addMemberPut(block, index);
            } else if (kind == EventBlock.Kind.ADD) {
                memberAdds = memberAdds.includeAdd(block.getOperand(index));
            }
            cause = block.getRequestId(index);
            hasMemberOperation |= kind == EventBlock.Kind.APPLY;
            requiresSymbolic |= hasMemberOperation;
        }
    }

    private void addMemberPut(EventBlock block, int index) {
        hasMemberPut = true;
        if (block.isIntegerPut(index)) {
            long value = block.getOperand(index);
            requiresFold |= isLarge(value);
            minRestoredEntry = Math.min(minRestoredEntry, value - deltaSum);
            maxRestoredEntry = Math.max(maxRestoredEntry, value - deltaSum);
        }
    }

    private static boolean isLarge(long value) {
        return value < -MAX_MAGNITUDE || value > MAX_MAGNITUDE;
    }
}
