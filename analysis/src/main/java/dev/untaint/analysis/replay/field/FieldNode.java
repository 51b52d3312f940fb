package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.Limits;
import org.jspecify.annotations.Nullable;

/** One step or compensation record in a field's overlay. A node stays when its step leaves. */
final class FieldNode {
    /** An estimate, with its accesses and values other than byte strings. */
    static final int BYTES = 240;

    final StepOrder order;
    final int serial;
    final long requestId;

    /** Null if no step is recorded with this order, or the recorded one does not use the field. */
    final @Nullable Access recorded;

    /** Present if the record writes the field. */
    final @Nullable Value recordedAfter;

    /** Of the record, or else of the key's last record before this node. */
    long offset;

    long position;

    /** Null until it is needed, unless the record writes the field. */
    @Nullable Value recordedBefore;

    /** In the corrected history of the earlier repairs. */
    @Nullable Access base;

    @Nullable Access access;

    @Nullable StepOwner owner;

    @Nullable FieldNode previous;

    @Nullable FieldNode next;

    /** The state after this node; null if the field has its recorded value. */
    @Nullable DirtyValue exit;

    boolean changesWrites;

    /** Present once its put has been checked after a get of its request. */
    ShiftedPuts.@Nullable Basis basis;

    /** The shard's value may not follow from {@link #base}, so the node counts as a change. */
    boolean stale;

    boolean pending;

    /** The field's next record after this node has a node, or there is none. */
    boolean linked;

    /** Its last fold depended on an operation whose result was not known. */
    boolean undecided;

    FieldNode(
            StepOrder order, int serial, long requestId, StepAccesses.@Nullable FieldAccess inRecord, boolean isStep) {
        this.order = order;
        this.serial = serial;
        this.requestId = requestId;
        recorded = inRecord == null || !isStep ? null : inRecord.access();
        recordedBefore = inRecord == null ? null : inRecord.recordedBefore();
        recordedAfter = inRecord == null ? null : inRecord.recordedAfter();
    }

    int compareTo(StepOrder otherOrder, int otherSerial) {
        int result = order.compareTo(otherOrder);
        return result != 0 ? result : Integer.compare(serial, otherSerial);
    }

    static int compare(FieldNode left, FieldNode right) {
        return left.compareTo(right.order, right.serial);
    }

    /** Returns the heap that the record's values take, and shares the value before it with the previous node. */
    long countRecordedBytes(FieldScope scope) {
        long byteCount = recorded == null ? scope.countHeapBytes(recordedAfter) : scope.countHeapBytes(recorded);
        if (recordedBefore instanceof Value.Bytes
                && previous != null
                && recordedBefore.equals(previous.recordedAfter)) {
            recordedBefore = previous.recordedAfter;
            return byteCount;
        }
        return byteCount + scope.countHeapBytes(recordedBefore);
    }

    /** Returns the size of the byte strings that {@code access} holds. */
    static long countContentBytes(@Nullable Access access) {
        long byteCount = 0;
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            byteCount += switch (access.getPart(index)) {
                case Access.Get(Value result) when result != null -> countBytes(result);
                case Access.Put(Value value) -> countBytes(value);
                case Access.Apply(Op.Apply op) ->
                    countBytes(op.before()) + countBytes(op.argument()) + countBytes(op.after());
                default -> 0;
            };
        }
        return byteCount;
    }

    static long countBytes(Value value) {
        return 40L + Limits.getValueBytes(value);
    }
}
