package dev.untaint.analysis.trace.member;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.analysis.trace.field.TailAccesses;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Moves the end offset forward. It scans the new records without decoding them, which costs less than a lookup for each
 * member and field. Only the tracer's thread calls it, when no member is pending.
 */
public final class TailScan {
    private static final int MAX_PAGE_RECORDS = 8_192;
    /** Bounds the memory of a page's {@link TailAccesses}, which is outside the budget. */
    private static final int MAX_PAGE_OPS = 16 * MAX_PAGE_RECORDS;
    /** Queueing the fields of this many operations costs about one unit of work. */
    private static final int OPS_PER_UNIT = 16;

    private final TraceContext context;
    private final Partitions partitions;
    private final MemberLoader memberLoader;
    private final MarkedSearch markedSearch;
    private final HistoryReader reader;
    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList memberStepOffsets = new LongArrayList();
    private final Candidates consequences = new Candidates();

    public TailScan(TraceContext context, Partitions partitions, MemberLoader memberLoader, MarkedSearch markedSearch) {
        this.context = context;
        this.partitions = partitions;
        this.memberLoader = memberLoader;
        this.markedSearch = markedSearch;
        this.reader = context.history.createReader();
    }

    /** Scans the next records before {@code toOffset}. Returns the work done. */
    public long scanPage(long toOffset) {
        offsets.clear();
        reader.findRecords(context.endOffset, toOffset, MAX_PAGE_RECORDS + 1, offsets);
        TailAccesses[] accesses = new TailAccesses[Partitions.COUNT];
        Arrays.setAll(accesses, _ -> new TailAccesses());
        int recordCount = 0;
        long opCount = 0;
        while (recordCount < Math.min(offsets.size(), MAX_PAGE_RECORDS) && opCount < MAX_PAGE_OPS) {
            opCount += scanRecord(offsets.getLong(recordCount++), accesses);
        }
        reader.clearCache();
        context.endOffset = recordCount < offsets.size() ? offsets.getLong(recordCount) : toOffset;
        partitions.addTail(accesses, opCount / OPS_PER_UNIT);
        markedSearch.addMembers();
        context.members.addFound(consequences);
        long work = recordCount + 1 + memberLoader.loadSteps(memberStepOffsets);
        memberStepOffsets.clear();
        return work;
    }

    /** Returns the number of the record's operations. */
    private int scanRecord(long offset, TailAccesses[] accesses) {
        RecordView record = reader.read(offset);
        if (record == null || !(record.isStep() || record.isCompensated())) {
            return 0;
        }
        if (record.isStep()) {
            markedSearch.checkStepAndPins(record, offset, reader.getShardId());
            if (context.members.contains(record.getRequestId())) {
                memberStepOffsets.add(offset);
            }
            Cause cause = record.findCause();
            if (cause != null && context.members.contains(cause.requestId())) {
                context.addConsequence(record.getRequestId(), offset, cause, consequences);
            }
        }
        long keyTerm = Terms.ofKey(context.getServiceHash(reader.getShardId()), record.getKey());
        accesses[Partitions.getIndex(keyTerm)].addRecord(offset, keyTerm, record);
        return record.getOpCount();
    }
}
