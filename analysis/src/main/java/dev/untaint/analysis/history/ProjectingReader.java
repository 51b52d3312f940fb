package dev.untaint.analysis.history;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.FieldSplitter;
import dev.untaint.model.record.RecordTemplate;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WriteProjection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives from whole records what a sealed history reads from its timelines and its write column. A test on a
 * {@link MemoryHistory} therefore fails if its subject needs more than those have.
 */
final class ProjectingReader extends ForwardingReader {
    /** Splitting a larger record for each of its fields would take quadratic time. */
    private static final int MAX_SPLIT_OPS = 32;
    /** A summary of an earlier event is offered if that is at most this many offsets before the range. */
    private static final int EARLIER_OFFSETS = 16;

    private final IntToLongFunction serviceHashes;
    private final FieldSplitter splitter = new FieldSplitter();
    private final FieldEvent event = new FieldEvent();
    private final RecordView view = new RecordView();

    ProjectingReader(HistoryReader reader, IntToLongFunction serviceHashes) {
        super(reader);
        this.serviceHashes = serviceHashes;
    }

    @Override
    public WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
        RecordTemplate row = new RecordTemplate();
        ByteWriter record = new ByteWriter();
        return new ForwardingWriteCursor(super.findSteps(column, requestIds, fromOffset, toOffset)) {
            @Override
            public @Nullable RecordView readNext() {
                RecordView step = source.readNext();
                if (step == null) {
                    return null;
                }
                WriteProjection.projectStep(step, column, row);
                RecordTemplate.expand(
                        new ByteReader(row.getTemplate().toByteArray()),
                        new ByteReader(row.getValues().toByteArray()),
                        step.getRequestId(),
                        record);
                return view.wrap(record.getArray(), 0, record.size());
            }
        };
    }

    @Override
    public @Nullable RecordView readEvent(long term, long offset) {
        RecordView record = read(offset);
        return record != null && findEvent(record, term) ? view.wrapEvent(event) : record;
    }

    /** Offers a summary of each event with an even offset, so that its caller sees both summaries and events. */
    @Override
    public void summarizeField(
            long term, long fromOffset, long toOffset, int maxCount, LongArrayList offsets, SummaryConsumer consumer) {
        if (consumer.acceptsEarlierEvents()) {
            LongArrayList earlier = new LongArrayList();
            findOffsets(Index.FIELD, term, false, fromOffset - EARLIER_OFFSETS, fromOffset, EARLIER_OFFSETS, earlier);
            var _ = !earlier.isEmpty() && offerSummary(term, earlier.topLong(), consumer);
        }
        long maxSize = (long) offsets.size() + maxCount;
        visitOffsets(Index.FIELD, term, false, fromOffset, toOffset, offset -> {
            if (offset % 2 != 0 || !offerSummary(term, offset, consumer)) {
                offsets.add(offset);
            }
            return offsets.size() < maxSize;
        });
    }

    /** Answers as if each record were a run of its own, whose filter has no false positives. */
    @Override
    public boolean mayBeRevisited(long keyTerm, long fieldTerm, long offset) {
        LongArrayList scanOffsets = new LongArrayList();
        findOffsets(Index.KEY_SCAN, keyTerm, false, offset, Long.MAX_VALUE, 1, scanOffsets);
        boolean[] isRevisited = {!scanOffsets.isEmpty()};
        visitOffsets(Index.FIELD, fieldTerm, false, offset, Long.MAX_VALUE, eventOffset -> {
            RecordView record = read(eventOffset);
            isRevisited[0] |= record == null || !findEvent(record, fieldTerm) || !event.isCreation(view);
            return !isRevisited[0];
        });
        return isRevisited[0];
    }

    private boolean offerSummary(long term, long offset, SummaryConsumer consumer) {
        RecordView record = read(offset);
        if (record == null || !findEvent(record, term)) {
            return false;
        }
        event.offset = offset;
        event.streamId = getShardId();
        event.position = getPosition();
        CounterSummary summary = new CounterSummary();
        summary.addEvent(event, view);
        return summary.isCounter && consumer.acceptSummary(event.key, event.field, summary);
    }

    private boolean findEvent(RecordView record, long term) {
        if (record.getOpCount() == 0 || record.getOpCount() > MAX_SPLIT_OPS) {
            return false;
        }
        long keyTerm = Terms.ofKey(serviceHashes.applyAsLong(getShardId()), record.getKey());
        splitter.reset(record, field -> Terms.ofField(keyTerm, field), Terms.ofKeyScans(keyTerm), event);
        while (splitter.hasNext()) {
            if (splitter.readNext(event) == term) {
                return event.opCount > 0;
            }
        }
        return false;
    }
}
