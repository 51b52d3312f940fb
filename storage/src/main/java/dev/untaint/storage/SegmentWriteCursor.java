package dev.untaint.storage;

import dev.untaint.analysis.history.IndexedWriteCursor;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.RecordTemplate;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import org.jspecify.annotations.Nullable;

/**
 * Reads the steps of requests from one range of offsets after the other: from the write column of a run, and else
 * through the request index. If a merge replaces the run, it continues after the last row in the merged run.
 */
final class SegmentWriteCursor implements WriteCursor {
    private final Catalog catalog;
    private final SegmentReader reader;
    private final StepColumn column;
    private final long[] requestIds;
    private final long toOffset;

    private final ByteReader template = new ByteReader(new byte[0]);
    private final ByteReader values = new ByteReader(new byte[0]);
    private final ByteWriter record = new ByteWriter();
    private final RecordView view = new RecordView();

    private Version version;
    /** The current range of offsets, which at most one of the two following fields reads. */
    private long rangeStart;

    private long rangeEnd;
    private @Nullable WriteJoin join;
    private @Nullable WriteCursor indexedCursor;

    private long requestId;
    private long offset;
    private int shardId;
    private long minPosition;
    private long position;

    SegmentWriteCursor(
            Catalog catalog,
            SegmentReader reader,
            StepColumn column,
            long[] requestIds,
            long fromOffset,
            long toOffset) {
        this.catalog = catalog;
        this.reader = reader;
        this.column = column;
        this.requestIds = requestIds;
        this.toOffset = Math.min(toOffset, catalog.getEndOffset());
        this.version = catalog.getVersion();
        this.rangeEnd = fromOffset;
    }

    @Override
    public @Nullable RecordView readNext() {
        while (true) {
            RecordView step = indexedCursor != null ? readIndexedStep(indexedCursor) : readRow();
            if (step != null || rangeEnd >= toOffset) {
                return step;
            }
            requestId = Long.MIN_VALUE;
            rangeStart = rangeEnd;
            rangeEnd = toOffset;
            openRange();
        }
    }

    @Override
    public long getOffset() {
        return offset;
    }

    @Override
    public int getShardId() {
        return shardId;
    }

    @Override
    public long getMinPosition() {
        return minPosition;
    }

    @Override
    public long findPosition() {
        return position;
    }

    /** Shortens the range to what is retained and lies in one source. */
    private void openRange() {
        join = null;
        indexedCursor = null;
        version = catalog.getVersion();
        rangeStart = Math.max(rangeStart, catalog.getStartOffset());
        if (rangeStart >= rangeEnd) {
            return;
        }
        IndexRun run = version.findIndexRun(rangeStart);
        Columns columns = run == null ? null : run.getColumns();
        rangeEnd = run == null ? rangeEnd : Math.min(rangeEnd, run.getEndOffset());
        if (columns == null) {
            indexedCursor = new IndexedWriteCursor(reader, column, requestIds, rangeStart, rangeEnd);
        } else {
            join = new WriteJoin(columns.getSteps(column), requestIds);
        }
    }

    private @Nullable RecordView readIndexedStep(WriteCursor source) {
        RecordView step = source.readNext();
        if (step != null) {
            offset = source.getOffset();
            shardId = source.getShardId();
            minPosition = source.getMinPosition();
            position = source.findPosition();
        }
        return step;
    }

    private @Nullable RecordView readRow() {
        for (WriteRow row; (row = findNextRow()) != null; ) {
            boolean isNew = row.requestId > requestId || (row.requestId == requestId && row.offset > offset);
            if (isNew && row.offset >= rangeStart && row.offset < rangeEnd) {
                requestId = row.requestId;
                offset = row.offset;
                shardId = row.streamId;
                minPosition = row.minPosition;
                RecordView step = row.template.getLength() == 0 ? readRecord() : expandRow(row);
                if (step != null) {
                    return step;
                }
            }
        }
        return null;
    }

    private @Nullable WriteRow findNextRow() {
        while (join != null) {
            try {
                return join.readNext();
            } catch (IllegalStateException error) {
                catalog.requireNewVersion(version, error);
                openRange();
            }
        }
        return null;
    }

    private @Nullable RecordView readRecord() {
        RecordView step = reader.read(offset);
        position = reader.getPosition();
        return step;
    }

    /** The values of a row with a creation end with its position. */
    private RecordView expandRow(WriteRow row) {
        template.reset(row.template.getArray(), row.template.getOffset(), row.template.getLength());
        values.reset(row.values.getArray(), row.values.getOffset(), row.values.getLength());
        RecordTemplate.expand(template, values, row.requestId, record);
        position = values.hasRemaining() ? values.readUnsigned() : 0;
        return view.wrap(record.getArray(), 0, record.size());
    }
}
