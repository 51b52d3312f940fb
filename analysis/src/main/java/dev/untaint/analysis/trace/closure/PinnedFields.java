package dev.untaint.analysis.trace.closure;

import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Pin;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes writes to pinned fields, without allocation. A tracer ignores them, so it never folds such a field: the
 * field keeps its value, and taints no reader. Immutable.
 */
public final class PinnedFields {
    private final List<Pin> pins;
    private final long[] serviceHashes;
    private final byte[][] names;

    public PinnedFields(List<Pin> pins) {
        this.pins = List.copyOf(pins);
        serviceHashes =
                pins.stream().mapToLong(pin -> Terms.hashService(pin.service())).toArray();
        names = pins.stream()
                .map(pin -> pin.field().getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
    }

    /** Returns the pin of the field that {@code op} writes, or null. */
    public @Nullable Pin findWrittenPin(long serviceHash, OpCursor op) {
        for (int index = 0; index < names.length; index++) {
            if (serviceHashes[index] == serviceHash
                    && op.getKind().hasField()
                    && !op.getKind().isRead()
                    && op.getField().contentEquals(names[index])) {
                return pins.get(index);
            }
        }
        return null;
    }

    /** Returns whether {@code op} writes a field that is not pinned. */
    public boolean isRemovableWrite(long serviceHash, OpCursor op) {
        return op.getKind().hasField() && !op.getKind().isRead() && findWrittenPin(serviceHash, op) == null;
    }

    /** It may move the cursor of {@code step}. */
    public int countWrites(long serviceHash, RecordView step) {
        int count = 0;
        for (OpCursor op = step.rewindOps(); names.length > 0 && op.next(); ) {
            count += findWrittenPin(serviceHash, op) == null ? 0 : 1;
        }
        return count;
    }
}
