package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.fold.WritePosition;
import dev.untaint.analysis.trace.closure.EarlierClosures;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The loaded history of one field from its first tainted write, as blocks in offset order. Gaps between blocks are
 * loaded when a fold reaches them. The blocks before {@link #resumeIndex} have no gap and are folded. Not thread-safe.
 */
final class Timeline {
    private static final int MIN_BLOCK_EVENTS = 32;
    static final int MAX_BLOCK_EVENTS = 4_096;

    final FieldName name;
    final List<EventBlock> blocks = new ArrayList<>(1);
    int resumeIndex;
    /** The field's feed has the surviving operations before this offset, or 0 if it needs a whole compensation. */
    long sentEndOffset;

    /** The last fold used up its phase. If the timeline were dropped, the next fold might get no further. */
    boolean isLoading;

    /** Present while the fold of a block has needed evaluations, and is not complete. */
    @Nullable EvaluatedValues evaluatedValues;

    private @Nullable EvaluatedPrefix prefix;

    /** The first step that the feed had when it was removed, since the last complete fold. */
    private long resentOffset = Long.MAX_VALUE;

    private final EarlierClosures earlierClosures;
    private long startOffset;
    private long recordCount;
    private long allocatedBytes;

    Timeline(FieldName name, EarlierClosures earlierClosures, long startOffset) {
        this.earlierClosures = earlierClosures;
        this.name = name;
        this.startOffset = startOffset;
    }

    /** Skips the member's step at {@code offset}, and extends the timeline back to {@code cleanOffset}. */
    void removeStep(long offset, long cleanOffset) {
        if (cleanOffset < startOffset) {
            startOffset = cleanOffset;
            resumeIndex = 0;
        }
        if (offset < sentEndOffset) {
            sentEndOffset = 0;
            resentOffset = offset;
        } else if (resentOffset != Long.MAX_VALUE) {
            resentOffset = Math.min(resentOffset, offset);
        }
        prefix = prefix != null && prefix.dependsOn(offset) ? null : prefix;
        int blockIndex = findBlock(offset);
        if (blockIndex < blocks.size() && blocks.get(blockIndex).fromOffset <= offset) {
            EventBlock block = blocks.get(blockIndex);
            int index = block.findIndex(offset);
            if (block.isEvicted()) {
                discardBlock(blockIndex);
            } else if (block.getRemovalEpoch(index) == FoldState.SURVIVES) {
                block.removeStep(index);
                resumeIndex = Math.min(resumeIndex, blockIndex);
            }
        }
    }

    /** Returns the prefix of the symbolic value of a complete fold, which may be empty. */
    EvaluatedPrefix getPrefix() {
        FoldState state = getResumeState();
        if (prefix == null || !prefix.isPrefixOf(state)) {
            prefix = new EvaluatedPrefix(state);
        }
        return prefix;
    }

    /** Requires a complete fold. Returns what a shard must evaluate before the compensation is sent again, or null. */
    @Nullable PendingEvaluation extendPrefix() {
        long removedOffset = resentOffset;
        resentOffset = Long.MAX_VALUE;
        if (!getResumeState().isSymbolic() || !getResumeState().isDirty()) {
            prefix = null;
        } else if (removedOffset != Long.MAX_VALUE || prefix != null) {
            if (removedOffset != Long.MAX_VALUE) {
                getPrefix().setTarget(blocks, removedOffset);
            }
            return getPrefix().advance(this);
        }
        return null;
    }

    /** Frees the events of the folded blocks but the last, which the tail of the history extends. */
    void evictEvents() {
        if (evaluatedValues != null && !evaluatedValues.hasRequest()) {
            evaluatedValues = null;
        }
        for (int index = 0; index < resumeIndex - 1; index++) {
            EventBlock block = blocks.get(index);
            if (!block.isEvicted()) {
                blocks.set(index, block.createEvictedCopy());
                allocatedBytes += blocks.get(index).getAllocatedBytes() - block.getAllocatedBytes();
            }
        }
        // The feed starts from the last folded block's exit, and a fold of that block's extension from its entry.
        dropEvaluatedStates(resumeIndex - 1);
    }

    /** Frees all evaluated values but those for which the fold waits. */
    void dropEvaluatedValues() {
        if (evaluatedValues != null) {
            evaluatedValues.dropValues();
        }
        dropEvaluatedStates(-1);
    }

    /** Makes the next fold and the next compensation start from the base. */
    void discardEvaluations() {
        evaluatedValues = null;
        prefix = null;
        dropEvaluatedStates(-1);
    }

    /** Frees the evaluated values of all states but the entry and the exit of the block at {@code keptIndex}. */
    private void dropEvaluatedStates(int keptIndex) {
        for (int index = 0; index < blocks.size(); index++) {
            EventBlock block = blocks.get(index);
            if (block.entry != null && index != keptIndex && (keptIndex < 0 || index != keptIndex + 1)) {
                block.entry.dropEvaluated();
            }
            if (block.exit != null && index != keptIndex && index != keptIndex - 1) {
                block.exit.dropEvaluated();
            }
            countEvaluatedBytes(block);
        }
    }

    /** Call it after a complete fold of {@code block}. */
    void countEvaluatedBytes(EventBlock block) {
        allocatedBytes += block.updateEvaluatedBytes();
    }

    /** Discards the blocks after the next one to be folded. */
    void discardLaterBlocks() {
        while (blocks.size() > resumeIndex + 1) {
            discardBlock(blocks.size() - 1);
        }
    }

    /** Replaces a block with a gap. */
    void discardBlock(int blockIndex) {
        allocatedBytes -= blocks.remove(blockIndex).getAllocatedBytes();
        resumeIndex = Math.min(resumeIndex, blockIndex);
    }

    /** Returns the offset up to which the timeline is folded. */
    long getResumeOffset() {
        return resumeIndex == 0 ? startOffset : blocks.get(resumeIndex - 1).toOffset;
    }

    /** Returns the state at {@link #getResumeOffset}, which the caller must not change. */
    FoldState getResumeState() {
        return resumeIndex == 0
                ? earlierClosures.createInitialState(startOffset, name.field)
                : Objects.requireNonNull(blocks.get(resumeIndex - 1).exit);
    }

    /** Returns where the gap after the resume offset ends. If there is none, that is the resume offset. */
    long getGapEndOffset(long endOffset) {
        return resumeIndex < blocks.size() ? blocks.get(resumeIndex).fromOffset : endOffset;
    }

    long getRecordCount() {
        return recordCount;
    }

    long getAllocatedBytes() {
        return allocatedBytes + (evaluatedValues == null ? 0 : evaluatedValues.getAllocatedBytes());
    }

    /**
     * Loads the records at {@code offsets}, which are all those from the resume offset to {@code toOffset}. It stops
     * after a block with large values, so that a phase stays within the memory budget, and after a full window.
     */
    void load(EventLoader loader, LongArrayList offsets, long toOffset) {
        int blockEvents = Math.clamp(recordCount / MIN_BLOCK_EVENTS, MIN_BLOCK_EVENTS, MAX_BLOCK_EVENTS);
        int blockIndex = resumeIndex;
        EventBlock block;
        if (resumeIndex > 0 && hasRoom(blocks.get(resumeIndex - 1), blockEvents, offsets.size())) {
            block = blocks.get(--resumeIndex);
            allocatedBytes -= block.getAllocatedBytes();
            block.invalidate();
        } else {
            block = new EventBlock(getResumeOffset(), Math.min(offsets.size(), blockEvents));
            blocks.add(blockIndex++, block);
        }
        for (int index = 0; index < offsets.size(); ) {
            long offset = offsets.getLong(index);
            if (block.isOversized() || (index > 0 && loader.largeRecords.isWindowFull())) {
                closeBlock(block, offset);
                recordCount += index;
                return;
            }
            if (block.size() >= blockEvents) {
                closeBlock(block, offset);
                block = new EventBlock(offset, Math.min(offsets.size() - index, blockEvents));
                blocks.add(blockIndex++, block);
            }
            int toIndex = Math.min(offsets.size(), index + blockEvents - block.size());
            index = loader.loadRecords(name, offsets, index, toIndex, block);
        }
        closeBlock(block, toOffset);
        recordCount += offsets.size();
    }

    /** Returns whether the last folded block has reads and no write, so that many more reads may follow. */
    boolean endsWithReads() {
        return resumeIndex > 0
                && blocks.get(resumeIndex - 1).lastWritePosition == 0
                && blocks.get(resumeIndex - 1).lastShardId != EventBlock.NO_SHARD;
    }

    /** Moves the resume offset to {@code toOffset}. The field must be untainted, and have no write in between. */
    void skipReads(long toOffset) {
        insertBlocks(List.of(EventBlock.createSkipped(getResumeOffset(), toOffset, getResumeState())), 0);
        resumeIndex++;
    }

    /** Inserts consecutive blocks that start at the resume offset. */
    void insertBlocks(List<EventBlock> loadedBlocks, int loadedRecordCount) {
        blocks.addAll(resumeIndex, loadedBlocks);
        loadedBlocks.forEach(block -> allocatedBytes += block.getAllocatedBytes());
        recordCount += loadedRecordCount;
    }

    /** Returns the shard of the last record that is loaded. */
    int getShardId() {
        int index = blocks.size() - 1;
        while (blocks.get(index).lastShardId == EventBlock.NO_SHARD) {
            index--;
        }
        return blocks.get(index).lastShardId;
    }

    /** Returns the position of the last write or compensation, or 0 if the field is absent. The fold is complete. */
    long getVersion() {
        int index = blocks.size() - 1;
        while (blocks.get(index).lastWritePosition == 0) {
            index--;
        }
        return getResumeState().getReal() instanceof Value.Absent ? 0 : blocks.get(index).lastWritePosition;
    }

    /**
     * Adds the surviving adds and operations from {@code from} to {@code toOffset}, in whole steps, until they have
     * about {@code maxBytes}.
     *
     * @return the offset at which to continue, which is {@code toOffset} if none is left
     */
    long collectOperations(WritePosition from, long toOffset, long maxBytes, List<FeedItem.OperationCall> operations) {
        long[] byteCount = {0};
        long[] nextOffset = {toOffset};
        visitSurvivingUpdates(from, blocks.size(), (position, call) -> {
            if (position.offset() >= toOffset || (byteCount[0] >= maxBytes && position.ordinal() == 0)) {
                nextOffset[0] = Math.min(position.offset(), toOffset);
                return false;
            }
            operations.add(call);
            byteCount[0] += EventBlock.getCallBytes(call);
            return true;
        });
        return nextOffset[0];
    }

    /** Applies {@link EventBlock#visitSurvivingUpdates} to the blocks before {@code toIndex}. */
    void visitSurvivingUpdates(WritePosition from, int toIndex, EventBlock.UpdateVisitor visitor) {
        int index = findBlock(from.offset());
        while (index < toIndex && blocks.get(index).visitSurvivingUpdates(from, visitor)) {
            index++;
        }
    }

    private static boolean hasRoom(EventBlock block, int blockEvents, int recordCount) {
        return !block.isEvicted() && (recordCount == 0 || (block.size() < blockEvents && !block.isOversized()));
    }

    private void closeBlock(EventBlock block, long toOffset) {
        block.toOffset = toOffset;
        allocatedBytes += block.getAllocatedBytes();
    }

    /** Returns the index of the first block that ends after {@code offset}, or the block count. */
    private int findBlock(long offset) {
        int low = 0;
        int high = blocks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (blocks.get(middle).toOffset <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
