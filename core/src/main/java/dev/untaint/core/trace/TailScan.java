package dev.untaint.core.trace;

import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Moves the end offset forward. It scans the new records, which costs less than a lookup for each member and field.
 * Only the tracer's thread calls it, when no member is pending.
 */
final class TailScan {
    private static final int MAX_PAGE_RECORDS = 8_192;

    private final TraceContext context;
    private final Partitions partitions;
    private final MemberLoader memberLoader;
    private final MarkedSearch markedSearch;
    private final LongArrayList memberStepOffsets = new LongArrayList();
    private int recordCount;
    private long nextOffset;

    TailScan(TraceContext context, Partitions partitions, MemberLoader memberLoader, MarkedSearch markedSearch) {
        this.context = context;
        this.partitions = partitions;
        this.memberLoader = memberLoader;
        this.markedSearch = markedSearch;
    }

    /** Scans the next records before {@code toOffset}. Returns the work done. */
    long scanPage(long toOffset) {
        recordCount = 0;
        context.history.scan(context.endOffset, toOffset, stored -> {
            visitRecord(stored);
            nextOffset = stored.offset() + 1;
            return ++recordCount < MAX_PAGE_RECORDS;
        });
        context.endOffset = recordCount < MAX_PAGE_RECORDS ? toOffset : nextOffset;
        markedSearch.addMembers();
        long work = 2L * recordCount + 1 + memberLoader.loadSteps(memberStepOffsets);
        memberStepOffsets.clear();
        return work;
    }

    private void visitRecord(StoredRecord stored) {
        if (stored.record() instanceof StreamRecord.Step step) {
            markedSearch.checkStep(step, stored.offset());
            if (context.members.contains(step.request().id())) {
                memberStepOffsets.add(stored.offset());
            }
            partitions.visitKey(
                    stored.shardId(),
                    step.key(),
                    (partition, keyRow) -> partition.addTailStep(keyRow, stored.offset(), step.ops()));
        } else if (stored.record() instanceof StreamRecord.Compensated compensated) {
            partitions.visitKey(
                    stored.shardId(),
                    compensated.key(),
                    (partition, keyRow) ->
                            partition.addTailCompensation(keyRow, stored.offset(), compensated.changes()));
        }
    }
}
