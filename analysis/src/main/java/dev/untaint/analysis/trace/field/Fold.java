package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.KeyScans;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Folds timelines, and accepts the requests that observe a difference as members. A fold is suspended at an observation
 * after the horizon, so that members join in about time order, and when the budget of the phase is used. One thread
 * uses it at a time.
 */
public final class Fold {
    /** The result of a fold that is not suspended. */
    static final long COMPLETE = -1;
    /** A horizon that accepts nothing. */
    static final long NO_HORIZON = -1;

    private static final int MIN_PAGE_RECORDS = 8;
    private static final int MAX_PAGE_RECORDS = 1024;

    /** The page after skipped reads, which shows whether further reads follow its write. */
    private static final int PAGE_RECORDS_AFTER_SKIP = 64;
    /** A timeline with this many records is loaded by all threads. */
    private static final int PARALLEL_LOAD_RECORDS = 8 * MAX_PAGE_RECORDS;
    /** One unit of work is a lookup or a record read, or this many events or blocks in memory. */
    private static final int EVENTS_PER_UNIT = 16;

    /** Loading this much counts as a unit too, which bounds the memory that a phase adds. */
    private static final int BYTES_PER_UNIT = 256;

    private static final int NO_INDEX = -1;

    final Candidates candidates = new Candidates();
    public final EventLoader loader;
    final KeyScans keyScans;

    private final TraceContext context;
    private final LongArrayList offsets = new LongArrayList();
    private LongOpenHashSet acceptedIds = new LongOpenHashSet(0);
    private long horizonOffset;
    private long scanHorizonOffset;
    private int maxAcceptedCount;
    private long eventCount;
    private long maxWork;
    private boolean needsParallelLoad;
    private boolean repeatsLegacyOperation;
    private int keyRow;

    /** The first state of the current fold whose value an observation needs, and no shard has evaluated. */
    private @Nullable FoldState unevaluated;

    /** The index of the derived read that needs an evaluation on the known value of {@link #unevaluated}, if any. */
    private int derivedReadIndex = NO_INDEX;

    private @Nullable EvaluatedValues evaluatedValues;
    private final Consumer<FoldState> evaluator = this::evaluateState;

    Fold(TraceContext context) {
        this.context = context;
        this.loader = new EventLoader(context);
        this.keyScans = new KeyScans(context, loader);
    }

    /** Starts a phase. The candidates of the last one must have become members. */
    void startPhase(long horizon, int maxAccepted, long maxWorkUnits) {
        horizonOffset = horizon;
        maxAcceptedCount = maxAccepted;
        maxWork = maxWorkUnits;
        eventCount = 0;
        acceptedIds = acceptedIds.isEmpty() ? acceptedIds : new LongOpenHashSet(0);
    }

    long getWork() {
        return eventCount / EVENTS_PER_UNIT;
    }

    void addWork(long units) {
        eventCount += units * EVENTS_PER_UNIT;
    }

    boolean hasBudget() {
        return getWork() < maxWork && candidates.size() < maxAcceptedCount;
    }

    /** Returns whether the last fold was suspended before a gap that is too large for one thread. */
    boolean needsParallelLoad() {
        return needsParallelLoad;
    }

    /** Returns whether the last fold has made an operation on legacy JSON a part of a symbolic value. */
    boolean repeatsLegacyOperation() {
        return repeatsLegacyOperation;
    }

    /**
     * Continues the fold of {@code timeline} to the end offset, or until it is untainted after {@code lastTaintOffset}.
     *
     * @param acceptsAllScans ignores the horizon for get_alls, which would otherwise suspend every field of the key
     * @param stopsAtHorizon suspends before any block after the horizon, whose members are probably not known yet
     * @return {@link #COMPLETE}, or the offset at which the fold is suspended
     */
    public long advance(
            Timeline timeline,
            int timelineKeyRow,
            long lastTaintOffset,
            boolean acceptsAllScans,
            boolean stopsAtHorizon) {
        keyRow = timelineKeyRow;
        scanHorizonOffset = acceptsAllScans && horizonOffset != NO_HORIZON ? Long.MAX_VALUE : horizonOffset;
        needsParallelLoad = false;
        repeatsLegacyOperation = false;
        derivedReadIndex = NO_INDEX;
        unevaluated = null;
        int pageCount = 0;
        int maxPageRecords = MAX_PAGE_RECORDS;
        addWork(1);
        while (true) {
            long offset = timeline.getResumeOffset();
            FoldState state = timeline.getResumeState();
            if (offset >= context.endOffset || (offset > lastTaintOffset && !state.isTainted())) {
                finishEvaluations(timeline, state);
                return COMPLETE;
            }
            if (stopsAtHorizon && offset > horizonOffset) {
                return offset;
            }
            long gapEndOffset = timeline.getGapEndOffset(context.endOffset);
            if (offset < gapEndOffset && !state.isTainted() && skipReads(timeline, gapEndOffset)) {
                if (!hasBudget() && timeline.getResumeOffset() < context.endOffset) {
                    return timeline.getResumeOffset();
                }
                pageCount = 0;
                maxPageRecords = PAGE_RECORDS_AFTER_SKIP;
                continue;
            }
            if (offset < gapEndOffset) {
                needsParallelLoad = pageCount > 0
                        && loader.largeRecords.isWindowEmpty()
                        && timeline.getRecordCount() >= PARALLEL_LOAD_RECORDS
                        && timeline.getAllocatedBytes() < timeline.getRecordCount() * BYTES_PER_UNIT;
                if (needsParallelLoad || (pageCount > 0 && (!hasBudget() || loader.largeRecords.isWindowFull()))) {
                    return offset;
                }
                int pageRecords = Math.clamp(timeline.getRecordCount() * 3, MIN_PAGE_RECORDS, maxPageRecords);
                maxPageRecords = MAX_PAGE_RECORDS;
                long previousBytes = timeline.getAllocatedBytes();
                timeline.load(
                        loader, offsets, loader.findOffsets(timeline.name, offset, gapEndOffset, pageRecords, offsets));
                addWork(offsets.size() + 1 + (timeline.getAllocatedBytes() - previousBytes) / BYTES_PER_UNIT);
                pageCount++;
                continue;
            }
            EventBlock block = timeline.blocks.get(timeline.resumeIndex);
            if (!reuseBlock(timeline.name, block, state)) {
                if (block.isEvicted()) {
                    timeline.discardBlock(timeline.resumeIndex);
                    continue;
                }
                evaluatedValues = timeline.evaluatedValues;
                if (evaluatedValues != null) {
                    evaluatedValues.storeResult();
                }
                long suspendedOffset = foldBlock(timeline.name, block, state);
                evaluatedValues = null;
                if (suspendedOffset != COMPLETE) {
                    return suspendedOffset;
                }
                timeline.countEvaluatedBytes(block);
                if (timeline.evaluatedValues != null) {
                    timeline.evaluatedValues.derivedReads.finishBlock(block);
                }
                finishEvaluations(timeline, Objects.requireNonNull(block.exit));
            }
            timeline.resumeIndex++;
        }
    }

    private static void finishEvaluations(Timeline timeline, FoldState exit) {
        if (timeline.evaluatedValues != null) {
            timeline.evaluatedValues.finishBlock(exit);
        }
    }

    /** Returns the evaluations for which the last fold, that of {@code timeline}, was suspended. */
    List<PendingEvaluation> requestEvaluation(Timeline timeline) {
        if (unevaluated == null) {
            return List.of();
        }
        if (timeline.evaluatedValues == null) {
            timeline.evaluatedValues = new EvaluatedValues();
        }
        EvaluatedValues values = timeline.evaluatedValues;
        List<PendingEvaluation> requests = derivedReadIndex == NO_INDEX
                ? List.of(values.createRequest(timeline, unevaluated))
                : values.derivedReads.createRequests(timeline, derivedReadIndex, unevaluated, values);
        requests.forEach(request -> addWork(request.byteCount / BYTES_PER_UNIT));
        return requests;
    }

    private void evaluateState(FoldState state) {
        if (context.job.evaluatesOperations() && (evaluatedValues == null || !evaluatedValues.tryEvaluate(state))) {
            unevaluated = state.copy();
        }
    }

    /** No read of an untainted field observes a difference. Returns whether the timeline has advanced. */
    private boolean skipReads(Timeline timeline, long gapEndOffset) {
        if (!timeline.endsWithReads()) {
            return false;
        }
        addWork(1);
        long writeOffset =
                loader.reader.findNextWrite(timeline.name.fieldTerm, timeline.getResumeOffset(), gapEndOffset);
        boolean moves = writeOffset > timeline.getResumeOffset();
        if (moves) {
            timeline.skipReads(writeOffset);
        }
        return moves;
    }

    /** Updates the exit of an unchanged block in constant time, if that is possible. */
    private boolean reuseBlock(FieldName name, EventBlock block, FoldState entry) {
        eventCount++;
        if (block.exit == null || block.entry == null) {
            return false;
        }
        if (block.entry.isEquivalent(entry)) {
            return true;
        }
        if (!entry.isInitialized() || !entry.isSameWithoutMembers(block.entry)) {
            return false;
        }
        FoldState exit = block.getSummary().apply(entry, block.exit);
        if (exit == null
                || (!context.job.frozen() && keyScans.findNext(keyRow, name, block.fromOffset) < block.toOffset)) {
            return false;
        }
        repeatsLegacyOperation |= block.getSummary().hasLegacyOperation();
        block.entry = entry;
        block.exit = exit;
        return true;
    }

    private long foldBlock(FieldName name, EventBlock block, FoldState entry) {
        block.invalidate();
        block.entry = entry;
        FoldState state = entry.copy();
        long gapOffset = block.fromOffset;
        for (int start = 0, end; start < block.size(); start = end) {
            end = block.findStepEnd(start);
            eventCount += end - start;
            long offset = block.getOffset(start);
            long suspendedOffset = checkScans(name, gapOffset, offset, state);
            if (suspendedOffset != COMPLETE) {
                return suspendedOffset;
            }
            if (block.getRemovalEpoch(start) == FoldState.SURVIVES && !checkStep(block, start, end, state)) {
                return offset;
            }
            block.applyStep(start, end, state);
            repeatsLegacyOperation |= state.isSymbolic() && block.hasLegacyOperation(start, end);
            if (evaluatedValues != null && state.needsEvaluation()) {
                evaluatedValues.tryEvaluate(state); // The next request then starts here.
            }
            gapOffset = offset + 1;
        }
        long suspendedOffset = checkScans(name, gapOffset, block.toOffset, state);
        if (suspendedOffset == COMPLETE) {
            block.setFolded(state);
        }
        return suspendedOffset;
    }

    /** Removes a surviving step if it observes a difference. Returns false if the fold must be suspended before it. */
    private boolean checkStep(EventBlock block, int start, int end, FoldState state) {
        long requestId = block.getRequestId(start);
        if (!acceptedIds.isEmpty() && acceptedIds.contains(requestId)) {
            block.removeStep(start);
        } else if (state.isTainted() && !context.job.frozen() && observesDifference(block, start, end, state)) {
            if (!context.members.contains(requestId)
                    && (unevaluated != null || !accept(requestId, block.getOffset(start) <= horizonOffset, state))) {
                return false;
            }
            derivedReadIndex = NO_INDEX;
            unevaluated = null;
            block.removeStep(start);
        }
        return true;
    }

    /** Returns true also if it sets {@link #unevaluated}. */
    private boolean observesDifference(EventBlock block, int start, int end, FoldState state) {
        // Only a step that would join is read from the history, since a field can have millions of other operations.
        return hasDifferingEvent(block, start, end, state)
                && !(state.isOpaque()
                        && block.getKind(start) != EventBlock.Kind.GET
                        && isReconciler(block.getOffset(start)));
    }

    private boolean hasDifferingEvent(EventBlock block, int start, int end, FoldState state) {
        Op.DerivedRead read = context.job.evaluatesOperations() ? block.findDerivedRead(end - 1) : null;
        if (read == null) {
            return block.observesDifference(start, end, state, evaluator);
        }
        // The step has failed, so none of its events changes the state.
        return block.observesDifference(start, end - 1, state, evaluator)
                || (block.observesDifference(end - 1, end, state, evaluator)
                        && changesDerivedRead(read, block.getOffset(start), end - 1, state));
    }

    /** A reconciler reads nothing. If its add does not apply to the clean value, staging refuses the repair. */
    private boolean isReconciler(long offset) {
        RecordView step = loader.reader.read(offset);
        return step != null && step.decodeRequest().isReconciler();
    }

    private boolean changesDerivedRead(Op.DerivedRead read, long offset, int index, FoldState state) {
        if (state.findCleanValue() == null && state.hasDifferingBytes() && evaluatedValues != null) {
            evaluatedValues.tryEvaluate(state);
        }
        Value cleanValue = state.findCleanValue();
        if (cleanValue == null) {
            if (state.hasDifferingBytes()) {
                unevaluated = state.copy(); // The updates need the value, not its checksum.
            }
            return true;
        }
        DerivedReadCheck.Result result = evaluatedValues == null
                ? DerivedReadCheck.Result.UNKNOWN
                : evaluatedValues.derivedReads.getCheck(offset, cleanValue).compareResults(read);
        if (result == DerivedReadCheck.Result.UNKNOWN) {
            unevaluated = state.copy();
            derivedReadIndex = index;
        }
        return result != DerivedReadCheck.Result.EQUAL;
    }

    /** Checks the get_alls of the steps between two events of the field. */
    private long checkScans(FieldName name, long fromOffset, long toOffset, FoldState state) {
        if (context.job.frozen() || !state.changesGet()) {
            return COMPLETE;
        }
        for (long offset; (offset = keyScans.findNext(keyRow, name, fromOffset)) < toOffset; ) {
            long requestId = keyScans.readSurvivor(name, offset);
            addWork(2);
            if (requestId != Ids.NONE && !acceptedIds.contains(requestId)) {
                if (state.needsEvaluation()) {
                    evaluateState(state);
                }
                if (!state.changesGet()) {
                    return COMPLETE;
                }
                if (unevaluated != null || !accept(requestId, offset <= scanHorizonOffset, state)) {
                    return offset;
                }
            }
            keyScans.removeLast();
        }
        return COMPLETE;
    }

    private boolean accept(long requestId, boolean isWithinHorizon, FoldState state) {
        if (!isWithinHorizon || candidates.size() >= maxAcceptedCount) {
            return false;
        }
        acceptedIds.add(requestId);
        candidates.add(requestId, state.getCause());
        return true;
    }
}
