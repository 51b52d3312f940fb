package dev.untaint.core.report.change;

import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.report.block.TopField;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.selection.GroupHistory;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides from its last writes whether a field hands out consecutive numbers, as an order counter does. The outside
 * world usually has copies of those, so the field is worth pinning. One thread uses it, once.
 */
final class SequenceCheck {
    private static final int MAX_SAMPLED_RECORDS = 64;
    private static final int MIN_INCREMENTS = 2;
    private static final Pattern JSON_NUMBER = Pattern.compile("\\d{1,18}");

    private final ClosureScan scan;
    private final TopField field;
    private int recordCount;
    private int incrementCount;
    private int otherWriteCount;

    SequenceCheck(ClosureScan scan, TopField field) {
        this.scan = scan;
        this.field = field;
    }

    boolean isSequence() {
        new GroupHistory(scan.history(), scan.topology())
                .visitBackward(
                        Map.of(Index.FIELD, Terms.ofField(field.service(), field.key(), field.field())),
                        true,
                        0,
                        scan.closure().endOffset(),
                        stored -> {
                            if (stored.record() instanceof StreamRecord.Step step
                                    && step.key().equals(field.key())) {
                                step.ops().forEach(this::countWrite);
                            }
                            return ++recordCount < MAX_SAMPLED_RECORDS && otherWriteCount == 0;
                        });
        return incrementCount >= MIN_INCREMENTS && otherWriteCount == 0;
    }

    /** The first number may have any value. */
    private void countWrite(Op op) {
        if (op instanceof Op.Write write && write.field().equals(field.field())) {
            Long before = parseNumber(write.before());
            Long after = parseNumber(write.after());
            if (after != null && (write.before() instanceof Value.Absent || (before != null && after == before + 1))) {
                incrementCount++;
            } else {
                otherWriteCount++;
            }
        }
    }

    private static @Nullable Long parseNumber(Value value) {
        return switch (value) {
            case Value.Int(long number) -> number;
            case Value.Bytes(byte[] bytes) -> {
                String text = new String(bytes, StandardCharsets.US_ASCII);
                yield JSON_NUMBER.matcher(text).matches() ? Long.valueOf(text) : null;
            }
            case Value.Absent _ -> null;
        };
    }
}
