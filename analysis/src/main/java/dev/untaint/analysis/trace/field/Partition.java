package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.history.TimelineCache;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.field.FieldTable.Column;
import dev.untaint.analysis.trace.read.FoldStarts;
import dev.untaint.analysis.trace.read.KeyScans;
import dev.untaint.analysis.trace.read.LargeRecordCache;
import dev.untaint.analysis.trace.read.TimelinePrefetch;
import dev.untaint.model.repair.LegacyOperationFields;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The tainted fields of the keys with one range of hashes. Partitions share nothing that changes during a phase, so
 * they run in parallel, each on one thread at a time.
 *
 * <p>A field that a member has created, and that nothing has used since, gets its compensation without a timeline.
 * Any other is one of the {@link Counters} for as long as it can be, and else is folded. Most such fields have a few
 * records, so their timelines are transient, and are loaded again for each fold. A timeline is retained once the reads
 * for its field exceed {@link #MAX_TRANSIENT_RECORDS}. A field is either in the queue, or its compensation is current
 * and no surviving step observes a difference in it.
 */
public final class Partition implements MemberWrites.Visitor {
    private static final int MAX_TRANSIENT_RECORDS = 40;
    /** A symbolic compensation of a larger timeline may need several feed items, so the timeline is retained. */
    private static final int MAX_TRANSIENT_SYMBOLIC_BYTES = 16 << 10;
    /** Under memory pressure, a symbolic compensation up to this size becomes one feed item. */
    private static final int MAX_ENCODED_SYMBOLIC_BYTES = 1 << 20;

    /** The get_alls of a key with more fields are accepted regardless of the horizon. */
    private static final int MAX_ORDERED_KEY_FIELDS = 8;

    public final FieldTable table;
    public final Fold fold;
    public final Compensations compensations;
    public final LegacyOperationFields legacyOperationFields = new LegacyOperationFields();
    final Counters counters;
    final FieldBases bases;

    /** The fields whose timelines {@link Partitions} looks up after {@link #addWrites}. */
    final TimelinePrefetch prefetch = new TimelinePrefetch();
    /** Retained timelines that the last phase suspended before a large gap. */
    final List<Timeline> unloadedTimelines = new ArrayList<>();

    /** What suspended folds wait for. No phase starts until all have results. */
    final List<PendingEvaluation> evaluations = new ArrayList<>();

    /** The rows and offsets of those folds. They are queued when the phase ends, so that it does not repeat them. */
    private final Int2LongLinkedOpenHashMap evaluatingRows = new Int2LongLinkedOpenHashMap(2);

    private final TraceContext context;
    private final FieldQueue queue;
    private final FoldStarts foldStarts;
    private final Int2ObjectOpenHashMap<Timeline> timelines = new Int2ObjectOpenHashMap<>();
    /** By key row: the first get_all in the tail that has not been compared with the key's dirty fields. */
    private final Int2LongLinkedOpenHashMap uncheckedScans = new Int2LongLinkedOpenHashMap();

    /** The rows whose start offset the current call of {@link #addWrites} has set or lowered. */
    private final IntArrayList extendedRows = new IntArrayList();

    /** The rows that {@link #legacyOperationFields} has counted. */
    private final BitSet legacyRows = new BitSet(0);

    private long timelineBytes;
    /** The first row that the last call of {@link #addWrites} has added. */
    private int firstNewRow;

    Partition(TraceContext context, TimelineCache cache) {
        this.context = context;
        table = new FieldTable(context.allocator);
        queue = new FieldQueue(context.allocator);
        fold = new Fold(context);
        fold.loader.reader.useTimelineCache(cache);
        compensations = new Compensations(table, queue, timelines, context.allocator);
        bases = new FieldBases(context, table, fold.loader);
        foldStarts = new FoldStarts(context.earlierClosures, fold.loader);
        counters = new Counters(context, table, queue, fold, compensations);
    }

    /** Returns the offset of the first pending work, or {@link FieldQueue#EMPTY}. */
    public long getFirstOffset() {
        return uncheckedScans.isEmpty()
                ? queue.getFirstOffset()
                : Math.min(queue.getFirstOffset(), uncheckedScans.get(uncheckedScans.firstIntKey()));
    }

    int getQueuedCount() {
        return queue.getEntryCount();
    }

    /**
     * Registers the writes of members' steps. Known fields are queued, so that several writes cause one fold. {@link
     * #foldNewFields} must follow.
     */
    void addWrites(List<MemberWrites> buffers) {
        firstNewRow = table.getFieldCount();
        for (MemberWrites writes : buffers) {
            writes.prefetchRows(table);
            writes.drain(this);
        }
        collectExtendedFields();
        fold.loader.reader.clearCache();
    }

    /** Folds the new fields without accepting a member. Most are never observed, and so never enter the queue. */
    void foldNewFields(long maxWork) {
        fold.startPhase(Fold.NO_HORIZON, Integer.MAX_VALUE, maxWork);
        for (int row = firstNewRow; row < table.getFieldCount(); row++) {
            // A dirty row is a creation that needs no fold.
            if (!compensations.isDirty(row)) {
                if (fold.hasBudget()) {
                    foldField(row);
                } else {
                    queue.add(row, table.get(row, Column.START_OFFSET));
                }
            }
        }
        finishPhase();
    }

    @Override
    public int visitKey(long serviceHash, long keyTerm, byte[] key) {
        return table.findOrAddKey(keyTerm, serviceHash, key);
    }

    /** If no later step has used the field, nothing has observed it, and its clean value is absent. */
    @Override
    public void visitCreation(long offset, int keyRow, long fieldTerm, byte[] field, MemberWrites.Creation creation) {
        int fieldCount = table.getFieldCount();
        if (offset < context.earlierClosures.getEndOffset()
                || ObservationIndex.SKIPS_UNOBSERVED
                || fold.loader.reader.mayBeRevisited(table.getKeyTerm(keyRow), fieldTerm, offset)
                || table.findOrAddField(keyRow, fieldTerm, field) != fieldCount) {
            visitWrite(offset, keyRow, fieldTerm, field, MemberWrites.NO_DELTA);
            return;
        }
        table.set(fieldCount, Column.START_OFFSET, offset);
        table.set(fieldCount, Column.LAST_TAINT_OFFSET, offset);
        compensations.undoCreation(fieldCount, creation);
    }

    @Override
    public void visitWrite(long offset, int keyRow, long fieldTerm, byte[] field, long delta) {
        int fieldCount = table.getFieldCount();
        int row = table.findOrAddField(keyRow, fieldTerm, field);
        if (ObservationIndex.SKIPS_UNOBSERVED && !ObservationIndex.lastReads.containsKey(fieldTerm)) {
            compensations.undoCreation(row, new MemberWrites.Creation(0, offset, 0));
            return;
        }
        long cleanOffset = offset;
        if (offset < context.earlierClosures.getEndOffset()) {
            bases.addWrite(row, offset);
            if (offset < table.get(row, Column.START_OFFSET)) {
                cleanOffset = foldStarts.findStartOffset(table.getName(row), offset);
            }
        }
        if (cleanOffset < table.get(row, Column.START_OFFSET)) {
            table.set(row, Column.START_OFFSET, cleanOffset);
            extendedRows.add(row);
        }
        table.set(row, Column.LAST_TAINT_OFFSET, Math.max(offset, table.get(row, Column.LAST_TAINT_OFFSET)));
        if (row == fieldCount) {
            counters.addField(row, offset, delta);
        } else if (!counters.addWrite(row, offset, delta) && (row < firstNewRow || compensations.isDirty(row))) {
            Timeline timeline = timelines.get(row);
            if (timeline != null) {
                timelineBytes -= timeline.getAllocatedBytes();
                timeline.removeStep(offset, cleanOffset);
                timelineBytes += timeline.getAllocatedBytes();
            }
            queue.add(row, offset);
        }
    }

    /** Folds the fields that are queued up to {@code horizonOffset}, and accepts their readers up to it. */
    public void sweep(long horizonOffset, int maxAcceptedCount, long maxWork) {
        fold.startPhase(horizonOffset, maxAcceptedCount, maxWork);
        while (queue.getFirstOffset() <= horizonOffset
                && fold.hasBudget()
                && unloadedTimelines.isEmpty()
                && counters.unloaded.isEmpty()) {
            foldField(queue.removeFirst());
        }
        while (!uncheckedScans.isEmpty()
                && evaluatingRows.isEmpty()
                && uncheckedScans.get(uncheckedScans.firstIntKey()) <= horizonOffset
                && fold.hasBudget()) {
            int keyRow = uncheckedScans.firstIntKey();
            if (checkScans(keyRow, uncheckedScans.get(keyRow))) {
                uncheckedScans.remove(keyRow);
            }
        }
        finishPhase();
    }

    private void finishPhase() {
        evaluatingRows.int2LongEntrySet().fastForEach(entry -> queue.add(entry.getIntKey(), entry.getLongValue()));
        evaluatingRows.clear();
        fold.loader.reader.clearCache();
    }

    /** Queues the fields in the tail. A clean field stays clean, unless an earlier repair or its member changed it. */
    public void addTail(TailAccesses accesses) {
        table.visitFields(accesses.fields.terms(), (index, row) -> {
            long offset = accesses.fields.offsets().getLong(index);
            if (compensations.isDirty(row) || offset < context.earlierClosures.getEndOffset()) {
                queue.add(row, offset);
            }
        });
        table.visitFields(
                accesses.compensatedFields.terms(),
                (index, row) ->
                        queue.add(row, accesses.compensatedFields.offsets().getLong(index)));
        if (!context.job.frozen()) {
            table.visitKeys(
                    accesses.scannedKeys.terms(),
                    (index, keyRow) -> uncheckedScans.putIfAbsent(
                            keyRow, accesses.scannedKeys.offsets().getLong(index)));
        }
    }

    void insertBlocks(Timeline timeline, List<EventBlock> blocks, int recordCount) {
        timelineBytes -= timeline.getAllocatedBytes();
        timeline.insertBlocks(blocks, recordCount);
        timelineBytes += timeline.getAllocatedBytes();
    }

    public void evictEvents() {
        fold.loader.clearLargeRecords();
        timelineBytes = 0;
        for (Timeline timeline : timelines.values()) {
            timeline.evictEvents();
            timelineBytes += timeline.getAllocatedBytes();
        }
    }

    /** Discards all that the shards in {@code shardIds} have evaluated for the fields that are in their feeds. */
    public void discardEvaluations(BitSet shardIds) {
        timelines.int2ObjectEntrySet().fastForEach(entry -> {
            if (shardIds.get(compensations.getShardId(entry.getIntKey()))) {
                timelineBytes -= entry.getValue().getAllocatedBytes();
                entry.getValue().discardEvaluations();
                timelineBytes += entry.getValue().getAllocatedBytes();
            }
        });
    }

    /** Drops the timelines, counters and ranges that a later fold can compute again from the history. */
    void dropCaches() {
        timelines.int2ObjectEntrySet().removeIf(entry -> tryRelease(entry.getIntKey(), entry.getValue()));
        timelines.trim();
        timelines.values().forEach(Timeline::dropEvaluatedValues);
        counters.dropSmallCounters();
        fold.keyScans.clearRanges();
        evictEvents();
    }

    public long getAllocatedBytes() {
        return table.getAllocatedBytes()
                + queue.getAllocatedBytes()
                + compensations.getAllocatedBytes()
                + fold.keyScans.getAllocatedBytes()
                + counters.getAllocatedBytes()
                + fold.loader.getAllocatedBytes()
                + timelineBytes;
    }

    private void collectExtendedFields() {
        for (int index = 0; index < extendedRows.size(); index++) {
            int row = extendedRows.getInt(index);
            prefetch.addField(
                    table.getKeyTerm(table.getKeyRow(row)),
                    table.computeFieldTerm(row),
                    table.get(row, Column.START_OFFSET),
                    counters.contains(row));
        }
        extendedRows.clear();
    }

    private static List<PendingEvaluation> extendPrefix(Timeline timeline) {
        PendingEvaluation request = timeline.extendPrefix();
        return request == null ? List.of() : List.of(request);
    }

    /** Returns whether the fold is complete. Otherwise the field is queued again. */
    private boolean foldField(int row) {
        LargeRecordCache largeRecords = fold.loader.largeRecords;
        largeRecords.startWindow();
        if (counters.advance(row)) {
            return !queue.contains(row);
        }
        largeRecords.startWindow();
        Timeline timeline = timelines.get(row);
        boolean isRetained = timeline != null;
        if (timeline == null) {
            timeline = new Timeline(table.getName(row), context.earlierClosures, table.get(row, Column.START_OFFSET));
        }
        timelineBytes -= timeline.getAllocatedBytes();
        int keyRow = table.getKeyRow(row);
        long suspendedOffset = fold.advance(
                timeline,
                keyRow,
                table.get(row, Column.LAST_TAINT_OFFSET),
                table.getKeyFieldCount(keyRow) > MAX_ORDERED_KEY_FIELDS,
                isRetained);
        if (fold.repeatsLegacyOperation() && !legacyRows.get(row)) {
            legacyRows.set(row);
            legacyOperationFields.addField(
                    context.topology.getShard(timeline.getShardId()).service(), timeline.name.getField());
        }
        boolean awaitsNextWindow = suspendedOffset != Fold.COMPLETE && largeRecords.isWindowFull();
        List<PendingEvaluation> requests = suspendedOffset == Fold.COMPLETE && context.job.evaluatesOperations()
                ? extendPrefix(timeline)
                : fold.requestEvaluation(timeline);
        if (suspendedOffset == Fold.COMPLETE && !requests.isEmpty()) {
            suspendedOffset = timeline.getResumeOffset();
        }
        if (!isRetained && (shouldRetain(row, timeline) || awaitsNextWindow || !requests.isEmpty())) {
            timelines.put(row, timeline);
            isRetained = true;
        }
        timeline.isLoading = suspendedOffset != Fold.COMPLETE
                && (awaitsNextWindow
                        || !requests.isEmpty()
                        || (timeline.evaluatedValues != null && timeline.evaluatedValues.hasRequest())
                        || fold.needsParallelLoad()
                        || !fold.hasBudget());
        timelineBytes += isRetained ? timeline.getAllocatedBytes() : 0;
        if (suspendedOffset == Fold.COMPLETE) {
            compensations.update(row, timeline, isRetained);
            return true;
        }
        if (!requests.isEmpty()) {
            evaluations.addAll(requests);
            evaluatingRows.put(row, suspendedOffset);
            return false;
        }
        queue.add(row, suspendedOffset);
        if (fold.needsParallelLoad()) {
            unloadedTimelines.add(timeline);
        }
        return false;
    }

    /** Returns whether neither a fold in progress nor the feed needs {@code timeline} any longer. */
    private boolean tryRelease(int row, Timeline timeline) {
        if (queue.contains(row)) {
            timeline.discardLaterBlocks();
            return !timeline.isLoading;
        }
        if (timeline.getResumeState().isSymbolic() && timeline.getAllocatedBytes() > MAX_ENCODED_SYMBOLIC_BYTES) {
            return false;
        }
        compensations.update(row, timeline, false);
        return true;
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
