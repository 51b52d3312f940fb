package dev.untaint.analysis.report.explain;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the last member of a closure that wrote a field. It reads the field's newest writes first, and beyond a limit
 * the members' writes instead, so its work is bounded by the closure however long the field's history is. One thread
 * uses it, once.
 */
final class LastWriterSearch {
    static final int MAX_SCANNED_WRITES = 16_384;

    private final GroupClosure source;
    private final Closure closure;
    private final HistoryReader reader;
    private final String service;
    private final String key;
    private final String field;
    private final byte[] keyBytes;
    private final Predicate<StreamRecord.Step> isCandidate;
    private final long endOffset;
    private long writerId = Ids.NONE;
    private long writerTimestamp;
    private int scannedCount;

    LastWriterSearch(GroupClosure source, String service, String key, String field) {
        this(
                source,
                service,
                key,
                field,
                step -> source.closure().contains(step.request().id()),
                source.closure().endOffset());
    }

    /** Searches before {@code endOffset} for the steps that {@code isCandidate} accepts, instead of the members. */
    LastWriterSearch(
            GroupClosure source,
            String service,
            String key,
            String field,
            Predicate<StreamRecord.Step> isCandidate,
            long endOffset) {
        this.endOffset = endOffset;
        this.isCandidate = isCandidate;
        this.source = source;
        this.service = service;
        this.key = key;
        this.field = field;
        closure = source.closure();
        reader = source.history().createReader();
        keyBytes = key.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the member's id, or {@link Ids#NONE}. */
    long findWriter() {
        new GroupHistory(source.history(), source.topology())
                .visitBackward(
                        Map.of(Index.FIELD, Terms.ofField(service, key, field)),
                        true,
                        closure.firstOffset(),
                        endOffset,
                        stored -> !recordIfWriter(stored.shardId(), stored.record())
                                && ++scannedCount < MAX_SCANNED_WRITES);
        if (scannedCount == MAX_SCANNED_WRITES) {
            searchMembers();
        }
        return writerId;
    }

    long getWriterTimestamp() {
        return writerTimestamp;
    }

    /** Batches with later ids come first, because each writer that is found narrows the range for the others. */
    private void searchMembers() {
        long fromOffset = Math.max(closure.firstOffset(), source.history().getStartOffset());
        List<MemberBatch> batches = closure.batches().stream()
                .filter(batch -> batch.size() > 0)
                .sorted(Comparator.comparingLong(batch -> -batch.ids()[batch.size() - 1]))
                .toList();
        for (MemberBatch batch : batches) {
            WriteCursor steps = reader.findWrites(batch.ids(), fromOffset, endOffset);
            for (RecordView step; (step = steps.readNext()) != null; ) {
                if (steps.getOffset() >= fromOffset
                        && step.getKey().contentEquals(keyBytes)
                        && recordIfWriter(steps.getShardId(), step.decode())) {
                    fromOffset = steps.getOffset() + 1;
                }
            }
        }
    }

    private boolean recordIfWriter(int shardId, StreamRecord record) {
        if (record instanceof StreamRecord.Step step
                && step.key().equals(key)
                && source.topology().getShard(shardId).service().equals(service)
                && step.ops().stream()
                        .anyMatch(op ->
                                op instanceof Op.Write write && write.field().equals(field))
                && isCandidate.test(step)) {
            writerTimestamp = step.timestamp();
            writerId = step.request().id();
            return true;
        }
        return false;
    }
}
