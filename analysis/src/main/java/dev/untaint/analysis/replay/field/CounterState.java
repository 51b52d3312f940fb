package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field that has only adds and at_leasts since its first change, none of which can see a difference. It needs no
 * fold: the stored summaries bound its values, and its end value is the recorded one plus the changes. Not thread-safe.
 */
final class CounterState {
    static final int BYTES = 200;

    private static final int PAGE_RECORDS = 1_024;

    /** Bounds the cost of {@link #findShiftBefore}. A step with more nodes after it needs the fold. */
    private static final int MAX_LATER_NODES = 1_024;

    /** No change precedes it. */
    StepOrder firstOrder = StepOrder.MAX;

    final CounterSummary summary = new CounterSummary();

    private long firstOffset = Long.MAX_VALUE;
    private long fromOffset = -1;
    private long toOffset = -1;
    private long addCountChange;

    /** The sums of the nodes' negative and positive changes. */
    private long fall;

    private long rise;

    /** Returns whether a counter allows a step with {@code recorded} to have {@code access} instead. */
    static boolean allowsChange(@Nullable Access recorded, @Nullable Access access) {
        // The bounds cover the values between the steps, but not those between the adds of a changed step.
        return hasOnlyAdds(recorded, Integer.MAX_VALUE)
                && (Objects.equals(recorded, access) || hasOnlyAdds(access, countLeadingThresholds(access)));
    }

    /** Returns whether {@code access} has only small adds, and so observes nothing. */
    static boolean hasOnlyAdds(@Nullable Access access) {
        return hasOnlyAdds(access, 0);
    }

    /** The parts before {@code thresholdEndIndex} may also be at_leasts. */
    private static boolean hasOnlyAdds(@Nullable Access access, int thresholdEndIndex) {
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            Access part = access.getPart(index);
            if (part instanceof Access.Add(long delta)
                    ? Math.abs(delta >> 40) > 1
                    : !(index < thresholdEndIndex && part instanceof Access.AtLeast)) {
                return false;
            }
        }
        return true;
    }

    private static int countLeadingThresholds(@Nullable Access access) {
        int count = 0;
        while (access != null && count < access.getPartCount() && access.getPart(count) instanceof Access.AtLeast) {
            count++;
        }
        return count;
    }

    /** Counts the change at {@code node} if {@code sign} is 1, and takes it back if that is -1. */
    void countChange(FieldNode node, int sign) {
        long change = computeChange(node);
        addCountChange += sign * (countAdds(node.access) - countAdds(node.recorded));
        // A threshold is never taken back, which at worst starts a needless fold.
        for (int index = 0; node.access != null && index < node.access.getPartCount(); index++) {
            if (node.access.getPart(index) instanceof Access.AtLeast(long threshold, boolean result)) {
                summary.addThreshold(threshold, result);
            }
        }
        fall += sign * Math.max(0, -change);
        rise += sign * Math.max(0, change);
        firstOrder = StepOrder.min(firstOrder, node.order);
        firstOffset = Math.min(firstOffset, Math.max(0, node.offset));
    }

    /**
     * Like {@link FieldState#findStateBefore}, but keeps this counter if it can, since a fold reads each record after
     * the first change. Once the step is placed, the counter or its fold checks its reads.
     */
    @Nullable DirtyValue findStateBefore(FieldState field, StepSite site) {
        ReplayContext context = field.scope.context;
        Long shift =
                context.replays && !context.earlier.hasRepairAfter(site.order().epoch())
                        ? findShiftBefore(field, site)
                        : null;
        if (shift != null) {
            Value recorded = field.key.getRecordedValue(field.name, site);
            // The sum of the changes does not tell 0 from an absent value.
            if (recorded.add(shift) instanceof Value.Int corrected && (corrected.value() != 0 || !summary.wasAbsent)) {
                FieldNode source = field.findChangeBefore(site);
                long sourceId = source == null ? Ids.NONE : source.requestId;
                return shift == 0 ? null : new DirtyValue(recorded, corrected, sourceId, false, false, false, null);
            }
        }
        return field.findStateBefore(site.order(), site.getSerial());
    }

    /** Returns the corrected less the recorded value before {@code site}, or null if only a fold can tell. */
    private @Nullable Long findShiftBefore(FieldState field, StepSite site) {
        long shift = rise - fall;
        FieldNode node = field.nodes.getLast();
        for (int count = 0; node != null && node.compareTo(site.order(), site.getSerial()) >= 0; count++) {
            if (count == MAX_LATER_NODES) {
                return null;
            }
            shift -= computeChange(node);
            node = node.previous;
        }
        return load(field) ? shift : null;
    }

    private static long computeChange(FieldNode node) {
        return sumDeltas(node.access) - sumDeltas(node.recorded);
    }

    private static long countAdds(@Nullable Access access) {
        long count = 0;
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            count += access.getPart(index) instanceof Access.Add ? 1 : 0;
        }
        return count;
    }

    private static long sumDeltas(@Nullable Access access) {
        long sum = 0;
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            if (access.getPart(index) instanceof Access.Add(long delta)) {
                sum += delta;
            }
        }
        return sum;
    }

    /** Returns whether the summary so far allows the changes. */
    boolean isUnobserved() {
        return summary.isCounter && CounterSummary.isSmall(fall + rise) && summary.keepsResults(fall, rise);
    }

    boolean isLoaded(long endOffset) {
        return toOffset == endOffset && fromOffset <= firstOffset;
    }

    /** Completes the summary, and returns whether the field is still a counter. Without an add, it bounds no value. */
    boolean load(FieldState field) {
        long endOffset = field.scope.context.endOffset;
        if (toOffset >= 0) {
            summarize(field, firstOffset, fromOffset);
        }
        summarize(field, toOffset < 0 ? firstOffset : toOffset, endOffset);
        fromOffset = firstOffset;
        toOffset = endOffset;
        return isUnobserved() && summary.addCount > 0;
    }

    private void summarize(FieldState field, long startOffset, long endOffset) {
        HistoryReader reader = field.scope.records.reader;
        byte[] key = field.key.name.key().getBytes(StandardCharsets.UTF_8);
        byte[] name = field.name.getBytes(StandardCharsets.UTF_8);
        LongArrayList offsets = new LongArrayList();
        int pageSize = PAGE_RECORDS / 64;
        for (long offset = startOffset;
                offset < endOffset && summary.isCounter;
                pageSize = Math.min(4 * pageSize, PAGE_RECORDS)) {
            offsets.clear();
            reader.summarizeField(field.term, offset, endOffset, pageSize, offsets, (partKey, partField, part) -> {
                if (partKey.contentEquals(key)
                        && partField.contentEquals(name)
                        && field.isOfService(part.lastShardId)) {
                    summary.addAll(part);
                }
                return true;
            });
            for (int index = 0; index < offsets.size() && summary.isCounter; index++) {
                RecordView event = reader.readEvent(field.term, offsets.getLong(index));
                if (event != null && event.getKey().contentEquals(key) && field.isOfService(reader.getShardId())) {
                    addEvent(event, name, offsets.getLong(index), reader);
                }
            }
            field.scope.workCount += 1 + offsets.size() / 4;
            offset = offsets.size() < pageSize ? endOffset : offsets.topLong() + 1;
        }
    }

    private void addEvent(RecordView event, byte[] name, long offset, HistoryReader reader) {
        for (OpCursor op = event.rewindOps(); op.next(); ) {
            if (op.getKind().hasField() && op.getField().contentEquals(name)) {
                summary.addOp(op, offset, reader.getShardId(), reader.getPosition());
            }
        }
    }

    Value getEndValue() {
        return summary.wasAbsent && summary.addCount + addCountChange == 0
                ? Value.ABSENT
                : new Value.Int(summary.lastValue + rise - fall);
    }
}
