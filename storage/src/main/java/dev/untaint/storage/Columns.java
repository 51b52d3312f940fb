package dev.untaint.storage;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.StepColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The timelines and the step columns of a run, each as partitions in key order. Thread-safe. */
final class Columns {
    /** A part of the run's header. */
    record Header(List<TimelinePartition> timelines, List<List<WritePartition>> steps) {}

    /**
     * What a run's header has about its columns.
     *
     * @param revisitCounts one for each timeline partition, or none in a run of an earlier release
     */
    record Layout(Header header, List<Integer> revisitCounts) {
        private static final Codec<Header> HEADER_CODEC = Codecs.get(Header.class);
        private static final Codec<List<Integer>> COUNTS_CODEC = Codecs.createListCodec(Codecs.get(Integer.class));

        /** An earlier release has written nothing after the header, or padding, which reads as an empty list. */
        static Layout readFrom(ByteReader reader) {
            return new Layout(HEADER_CODEC.read(reader), reader.hasRemaining() ? COUNTS_CODEC.read(reader) : List.of());
        }

        void writeTo(ByteWriter writer) {
            HEADER_CODEC.write(writer, header);
            COUNTS_CODEC.write(writer, revisitCounts);
        }
    }

    /** One {@link StepColumn}. {@code lastIds} has the last request id of each partition. */
    record Steps(MappedFile file, WritePartition[] partitions, long[] lastIds) {
        Steps(MappedFile file, List<WritePartition> partitions) {
            this(
                    file,
                    partitions.toArray(WritePartition[]::new),
                    partitions.stream().mapToLong(WritePartition::lastId).toArray());
        }
    }

    /** Supplies the content of a new run. */
    interface Input {
        /** Adds the events in the order of (term, offset). */
        void writeEvents(TimelineWriter writer) throws IOException;

        /** Adds the rows in the order of (request id, offset). */
        void writeRows(StepColumn column, WriteColumnWriter writer) throws IOException;
    }

    final MappedFile file;
    final TimelinePartition[] timelines;

    private final long[] lastTerms;
    private final int[] revisitCounts;
    private final List<Steps> steps;

    Columns(MappedFile file, Layout layout) {
        Header header = layout.header;
        revisitCounts =
                layout.revisitCounts.stream().mapToInt(Integer::intValue).toArray();
        this.file = file;
        timelines = header.timelines.toArray(TimelinePartition[]::new);
        steps = header.steps.stream()
                .map(partitions -> new Steps(file, partitions))
                .toList();
        lastTerms = Stream.of(timelines).mapToLong(TimelinePartition::lastTerm).toArray();
    }

    static Layout write(FileOutput.Section output, Input input) throws IOException {
        TimelineWriter timelines = new TimelineWriter(output);
        input.writeEvents(timelines);
        List<TimelinePartition> timelinePartitions = timelines.finish();
        List<List<WritePartition>> stepPartitions = new ArrayList<>();
        for (StepColumn column : StepColumn.values()) {
            WriteColumnWriter rows = new WriteColumnWriter(output);
            input.writeRows(column, rows);
            stepPartitions.add(rows.finish());
        }
        return new Layout(new Header(timelinePartitions, stepPartitions), timelines.getRevisitCounts());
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

    /** Returns false only if {@code term} has no timeline, or one that ends with its only write, a creation. */
    boolean mayHaveRevisit(long term) {
        int index = findLowerBound(lastTerms, term);
        return index < timelines.length
                && timelines[index].firstTerm() <= term
                && (revisitCounts.length == 0 || timelines[index].mayHaveRevisit(file, term, revisitCounts[index]));
    }

    Steps getSteps(StepColumn column) {
        return steps.get(column.ordinal());
    }
}
