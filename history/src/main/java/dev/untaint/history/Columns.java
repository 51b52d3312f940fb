package dev.untaint.history;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The timelines and the write column of a run, each as partitions in key order. Thread-safe. */
final class Columns {
    /** A part of the run's header. */
    record Header(List<TimelinePartition> timelines, List<WritePartition> writes) {}

    /** Supplies the content of a new run. */
    interface Input {
        /** Adds the events in the order of (term, offset). */
        void writeEvents(TimelineWriter writer) throws IOException;

        /** Adds the rows in the order of (request id, offset). */
        void writeRows(WriteColumnWriter writer) throws IOException;
    }

    final MappedFile file;
    final TimelinePartition[] timelines;
    final WritePartition[] writes;

    private final long[] lastTerms;
    private final long[] lastIds;

    Columns(MappedFile file, Header header) {
        this.file = file;
        timelines = header.timelines.toArray(TimelinePartition[]::new);
        writes = header.writes.toArray(WritePartition[]::new);
        lastTerms = Stream.of(timelines).mapToLong(TimelinePartition::lastTerm).toArray();
        lastIds = Stream.of(writes).mapToLong(WritePartition::lastId).toArray();
    }

    static Header write(FileOutput.Section output, Input input) throws IOException {
        TimelineWriter timelines = new TimelineWriter(output);
        input.writeEvents(timelines);
        List<TimelinePartition> timelinePartitions = timelines.finish();
        WriteColumnWriter writes = new WriteColumnWriter(output);
        input.writeRows(writes);
        return new Header(timelinePartitions, writes.finish());
    }

    /** Returns the index of the first of the {@code sorted} values that is at least {@code value}, or their count. */
    static int findLowerBound(long[] sorted, long value) {
        int low = 0;
        int high = sorted.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Nullable TimelinePartition findTimelinePartition(long term) {
        int index = findLowerBound(lastTerms, term);
        return index < timelines.length && timelines[index].firstTerm() <= term ? timelines[index] : null;
    }

    /** Returns the index of the first write partition that ends with {@code requestId} or a later one. */
    int findWritePartition(long requestId) {
        return findLowerBound(lastIds, requestId);
    }
}
