package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordTemplate;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.WriteProjection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns what a reader answers from timelines and from the write column into values that tests can compare. */
final class ColumnResponses {
    private ColumnResponses() {}

    /** Returns the projected steps by request id. */
    static Map<Long, List<String>> listRows(WriteCursor steps, StepColumn column, LongUnaryOperator offsetMapping) {
        Map<Long, List<String>> rowsById = new TreeMap<>();
        for (RecordView step; (step = steps.readNext()) != null; ) {
            RecordTemplate row = new RecordTemplate(); // A reused one depends on the order of the rows.
            WriteProjection.projectStep(step, column, row);
            rowsById.computeIfAbsent(step.getRequestId(), _ -> new ArrayList<>())
                    .add("%d %d %s %s"
                            .formatted(
                                    offsetMapping.applyAsLong(steps.getOffset()),
                                    steps.getShardId(),
                                    formatBytes(row.getTemplate()),
                                    formatBytes(row.getValues())));
        }
        return rowsById;
    }

    /** Also asserts that each event agrees with its whole record. */
    static List<String> listEvents(History history, long term, String field, long fromOffset, long toOffset) {
        List<String> events = new ArrayList<>();
        HistoryReader reader = history.createReader();
        reader.visitOffsets(Index.FIELD, term, false, fromOffset, toOffset, offset -> {
            events.add(describeEvent(reader.readEvent(term, offset), reader, field));
            assertThat(events.getLast()).isEqualTo(describeEvent(reader.read(offset), reader, field));
            return true;
        });
        return events;
    }

    /** Without {@code usesSummaries}, the result comes from whole records only. */
    static String summarize(
            History history, long term, String field, long fromOffset, long toOffset, boolean usesSummaries) {
        HistoryReader reader = history.createReader();
        CounterSummary total = new CounterSummary();
        LongArrayList offsets = new LongArrayList();
        reader.summarizeField(term, fromOffset, toOffset, Integer.MAX_VALUE, offsets, (_, name, summary) -> {
            if (usesSummaries && name.toString().equals(field)) {
                total.addAll(summary);
            }
            return usesSummaries;
        });
        for (long offset : offsets) {
            RecordView record = reader.read(offset);
            for (OpCursor op = record == null ? null : record.rewindOps(); op != null && op.next(); ) {
                if (op.getKind().hasField() && op.getField().toString().equals(field)) {
                    total.addOp(op, offset, reader.getShardId(), reader.getPosition());
                }
            }
        }
        ByteWriter encoded = new ByteWriter();
        total.writeTo(encoded);
        return total.isCounter ? total.getLastOffset() + " " + formatBytes(encoded) : "no counter";
    }

    private static String describeEvent(@Nullable RecordView record, HistoryReader reader, String field) {
        if (record == null) {
            return "hidden";
        }
        List<Op> ops = new ArrayList<>();
        for (OpCursor op = record.rewindOps(); op.next(); ) {
            Op decoded = op.decode();
            boolean repeatsScan = !ops.isEmpty() && ops.getLast() instanceof Op.GetAll;
            if (decoded instanceof Op.FieldOp fieldOp
                    ? fieldOp.field().equals(field)
                    : (decoded instanceof Op.GetAll && !repeatsScan)) {
                ops.add(decoded);
            }
        }
        return List.of(
                        reader.getShardId(),
                        reader.getPosition(),
                        record.isCompensated(),
                        record.getRequestId(),
                        record.getEpoch(),
                        record.getKey(),
                        ops)
                .toString();
    }

    private static String formatBytes(ByteWriter bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
