package dev.untaint.storage;

import dev.untaint.model.record.StepColumn;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges the columns of consecutive runs. Events and rows of equal keys keep the order of the runs. */
record MergedColumns(List<Columns> inputs) implements Columns.Input {
    static MergedColumns of(List<IndexRun> runs) {
        return new MergedColumns(runs.stream()
                .map(run -> Objects.requireNonNull(run.getColumns()))
                .toList());
    }

    @Override
    public void writeEvents(TimelineWriter writer) throws IOException {
        merge(inputs.stream().map(columns -> new TimelineScan(columns, writer)).toArray(Scan[]::new));
    }

    @Override
    public void writeRows(StepColumn column, WriteColumnWriter writer) throws IOException {
        merge(inputs.stream()
                .map(columns -> new RowScan(columns.getSteps(column), writer))
                .toArray(Scan[]::new));
    }

    private static void merge(Scan[] scans) throws IOException {
        long[] keys = new long[scans.length];
        int count = 0;
        for (Scan scan : scans) {
            if (scan.next()) {
                keys[count] = scan.getKey();
                scans[count++] = scan;
            }
        }
        while (count > 0) {
            int smallest = MergingCursor.findSmallest(keys, count);
            boolean isLast = true;
            for (int index = smallest + 1; index < count; index++) {
                isLast &= keys[index] != keys[smallest];
            }
            scans[smallest].writeCurrent(isLast);
            if (scans[smallest].next()) {
                keys[smallest] = scans[smallest].getKey();
            } else {
                count--;
                System.arraycopy(scans, smallest + 1, scans, smallest, count - smallest);
                System.arraycopy(keys, smallest + 1, keys, smallest, count - smallest);
            }
        }
    }

    /** Iterates over the timelines or the rows of one run, in key order. It starts before the first. */
    private interface Scan {
        boolean next();

        long getKey();

        /** {@code isLast} tells that no later run has the key. */
        void writeCurrent(boolean isLast) throws IOException;
    }

    private static final class TimelineScan implements Scan {
        private final Columns columns;
        private final TimelineWriter writer;
        private final TimelineCursor cursor = new TimelineCursor();
        private int nextPartition;
        private long position;
        private long limit;

        TimelineScan(Columns columns, TimelineWriter writer) {
            this.columns = columns;
            this.writer = writer;
        }

        @Override
        public boolean next() {
            if (position == limit) {
                if (nextPartition == columns.timelines.length) {
                    return false;
                }
                TimelinePartition partition = columns.timelines[nextPartition++];
                position = partition.position();
                limit = position + partition.entryBytes();
                columns.file.prefetch(position, limit);
            }
            cursor.openEntry(columns.file, position);
            position = cursor.getEntryEndPosition();
            return true;
        }

        @Override
        public long getKey() {
            return cursor.getTerm();
        }

        @Override
        public void writeCurrent(boolean isLast) throws IOException {
            writer.addTimeline(cursor, isLast);
        }
    }

    private static final class RowScan implements Scan {
        private final Columns.Steps column;
        private final WriteColumnWriter writer;
        private @Nullable RowCursor rows;
        private int nextPartition;
        private int nextBlock;

        RowScan(Columns.Steps column, WriteColumnWriter writer) {
            this.column = column;
            this.writer = writer;
        }

        @Override
        public boolean next() {
            while (rows == null || !rows.next()) {
                if (rows == null || nextBlock == rows.partition.blockCount()) {
                    if (nextPartition == column.partitions().length) {
                        return false;
                    }
                    rows = new RowCursor(column.file(), column.partitions()[nextPartition++]);
                    column.file().prefetch(rows.partition.position(), rows.partition.getEndPosition());
                    nextBlock = 0;
                }
                rows.loadBlock(nextBlock++);
            }
            return true;
        }

        @Override
        public long getKey() {
            return Objects.requireNonNull(rows).row.requestId;
        }

        @Override
        public void writeCurrent(boolean isLast) throws IOException {
            writer.addRow(Objects.requireNonNull(rows).completeRow());
        }
    }
}
