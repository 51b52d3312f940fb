package dev.untaint.core.trace;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.trace.FieldTable.Column;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The tainted fields of the keys with one range of hashes. Partitions share nothing that changes during a phase, so
 * they run in parallel, each on one thread at a time.
 *
 * <p>Most fields have a few records, so their timelines are transient, and are loaded again for each fold. A timeline
 * is retained once the reads for its field exceed {@link #MAX_TRANSIENT_RECORDS}. A field is either in the queue, or
 * its compensation is current and no surviving step observes a difference in it.
 */
final class Partition {
    private static final int MAX_TRANSIENT_RECORDS = 40;
    /** A symbolic compensation of a larger timeline may need several feed items, so the timeline is retained. */
    private static final int MAX_TRANSIENT_SYMBOLIC_BYTES = 16 << 10;
    /** The get_alls of a key with more fields are accepted regardless of the horizon. */
    private static final int MAX_ORDERED_KEY_FIELDS = 8;

    final FieldTable table = new FieldTable();
    final Fold fold;
    final Compensations compensations;
    /** Retained timelines that the last phase suspended before a large gap. */
    final List<Timeline> unloadedTimelines = new ArrayList<>();

    private final TraceContext context;
    private final FieldQueue queue = new FieldQueue();
    private final Int2ObjectOpenHashMap<Timeline> timelines = new Int2ObjectOpenHashMap<>();
    /** By key row: the first get_all in the tail that has not been compared with the key's dirty fields. */
    private final Int2LongLinkedOpenHashMap uncheckedScans = new Int2LongLinkedOpenHashMap();

    private long timelineBytes;

    Partition(TraceContext context) {
        this.context = context;
        fold = new Fold(context);
        compensations = new Compensations(table, queue, timelines);
    }

    /** Returns the offset of the first pending work, or {@link FieldQueue#EMPTY}. */
    long getFirstOffset() {
        return uncheckedScans.isEmpty()
                ? queue.getFirstOffset()
                : Math.min(queue.getFirstOffset(), uncheckedScans.get(uncheckedScans.firstIntKey()));
    }

    /**
     * Registers the writes of members' steps. New fields are folded at once, while their records are in the processor's
     * cache. Other fields are queued, so that several writes cause one fold.
     */
    void addWrites(LongArrayList stepOffsets, long maxWork) {
        fold.startPhase(Fold.NO_HORIZON, Integer.MAX_VALUE, maxWork);
        int firstNewRow = table.getFieldCount();
        for (int index = 0; index < stepOffsets.size(); index++) {
            addStepWrites(stepOffsets.getLong(index), firstNewRow);
        }
        for (int row = firstNewRow; row < table.getFieldCount(); row++) {
            if (fold.hasBudget()) {
                if (continuesKey(row + 1) && (row == firstNewRow || !continuesKey(row))) {
                    fold.loader.shareOffsets(
                            table.getKeyTerm(table.getKeyRow(row)), table.get(row, Column.START_OFFSET));
                }
                foldField(row);
            } else {
                queue.add(row, table.get(row, Column.START_OFFSET));
            }
        }
        fold.loader.clearSharedOffsets();
        fold.addWork(stepOffsets.size());
    }

    /** Folds the fields that are queued up to {@code horizonOffset}, and accepts their readers up to it. */
    void sweep(long horizonOffset, int maxAcceptedCount, long maxWork) {
        fold.startPhase(horizonOffset, maxAcceptedCount, maxWork);
        int unloadedCount = unloadedTimelines.size();
        while (queue.getFirstOffset() <= horizonOffset
                && fold.hasBudget()
                && unloadedTimelines.size() == unloadedCount) {
            foldField(queue.removeFirst());
        }
        while (!uncheckedScans.isEmpty()
                && uncheckedScans.get(uncheckedScans.firstIntKey()) <= horizonOffset
                && fold.hasBudget()) {
            int keyRow = uncheckedScans.firstIntKey();
            if (checkScans(keyRow, uncheckedScans.get(keyRow))) {
                uncheckedScans.remove(keyRow);
            }
        }
    }

    /** Queues the fields of a step in the tail. A clean field stays clean, unless the step is an earlier member's. */
    void addTailStep(int keyRow, long offset, List<Op> ops) {
        boolean mayBeUndone = offset < context.earlierClosures.getEndOffset();
        for (Op op : ops) {
            if (op instanceof Op.FieldOp fieldOp) {
                int row = table.findField(keyRow, fieldOp.field());
                if (row != NameTable.NOT_FOUND && (compensations.isDirty(row) || mayBeUndone)) {
                    queue.add(row, offset);
                }
            } else if (op instanceof Op.GetAll && !context.job.frozen()) {
                uncheckedScans.putIfAbsent(keyRow, offset);
            }
        }
    }

    /** Queues the fields that an earlier repair compensated in the tail. */
    void addTailCompensation(int keyRow, long offset, List<StreamRecord.FieldChange> changes) {
        for (StreamRecord.FieldChange change : changes) {
            int row = table.findField(keyRow, change.field());
            if (row != NameTable.NOT_FOUND) {
                queue.add(row, offset);
            }
        }
    }

    void insertBlocks(Timeline timeline, List<EventBlock> blocks, int recordCount) {
        timelineBytes -= timeline.getAllocatedBytes();
        timeline.insertBlocks(blocks, recordCount);
        timelineBytes += timeline.getAllocatedBytes();
    }

    long getAllocatedBytes() {
        return table.getAllocatedBytes()
                + queue.getAllocatedBytes()
                + compensations.getAllocatedBytes()
                + fold.keyScans.getAllocatedBytes()
                + timelineBytes;
    }

    private void addStepWrites(long offset, int firstNewRow) {
        HistoryReader reader = fold.loader.reader;
        RecordView step = Objects.requireNonNull(reader.read(offset), "the history of an open repair does not expire");
        long serviceHash = context.getServiceHash(reader.getShardId());
        int keyRow = table.findOrAddKey(
                Terms.ofKey(serviceHash, step.getKey()),
                serviceHash,
                step.getKey().toByteArray());
        long cleanOffset = context.earlierClosures.findCleanOffset(offset);
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind().hasField() && !op.getKind().isRead()) {
                int row = table.findOrAddField(keyRow, op.getField());
                table.set(row, Column.START_OFFSET, Math.min(cleanOffset, table.get(row, Column.START_OFFSET)));
                table.set(row, Column.LAST_TAINT_OFFSET, Math.max(offset, table.get(row, Column.LAST_TAINT_OFFSET)));
                if (row < firstNewRow) {
                    Timeline timeline = timelines.get(row);
                    if (timeline != null) {
                        timeline.removeStep(offset, cleanOffset);
                    }
                    queue.add(row, offset);
                }
            }
        }
    }

    private boolean continuesKey(int row) {
        return row < table.getFieldCount() && table.getKeyRow(row) == table.getKeyRow(row - 1);
    }

    /** Returns whether the fold is complete. Otherwise the field is queued again. */
    private boolean foldField(int row) {
        Timeline timeline = timelines.get(row);
        boolean isRetained = timeline != null;
        if (timeline == null) {
            timeline = new Timeline(table.getName(row), table.get(row, Column.START_OFFSET));
        }
        timelineBytes -= timeline.getAllocatedBytes();
        int keyRow = table.getKeyRow(row);
        long suspendedOffset = fold.advance(
                timeline,
                keyRow,
                table.get(row, Column.LAST_TAINT_OFFSET),
                table.getKeyFieldCount(keyRow) > MAX_ORDERED_KEY_FIELDS,
                isRetained);
        if (!isRetained && shouldRetain(row, timeline)) {
            timelines.put(row, timeline);
            isRetained = true;
        }
        timelineBytes += isRetained ? timeline.getAllocatedBytes() : 0;
        if (suspendedOffset == Fold.COMPLETE) {
            compensations.update(row, timeline, isRetained);
            return true;
        }
        queue.add(row, suspendedOffset);
        if (fold.needsParallelLoad()) {
            unloadedTimelines.add(timeline);
        }
        return false;
    }

    private boolean shouldRetain(int row, Timeline timeline) {
        return table.addReadCount(row, timeline.getRecordCount()) > MAX_TRANSIENT_RECORDS
                || (timeline.getAllocatedBytes() > MAX_TRANSIENT_SYMBOLIC_BYTES
                        && timeline.getResumeState().isSymbolic());
    }

    /**
     * Folds dirty fields of a key until no get_all from {@code fromOffset} survives, which mostly takes one field.
     * Queued fields are left to their own folds. Returns false if a fold was suspended, so the check must be repeated.
     */
    private boolean checkScans(int keyRow, long fromOffset) {
        for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
            if (compensations.isDirty(row) && !queue.contains(row)) {
                if (fold.keyScans.findNext(keyRow, table.getName(row), fromOffset) == KeyScans.NONE) {
                    return true;
                }
                if (!foldField(row)) {
                    return false;
                }
            }
        }
        return true;
    }
}
