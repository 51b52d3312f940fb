package dev.untaint.model.record;

/**
 * What one step or compensation record did to one field: an element of the field's timeline. It is a mutable flyweight,
 * whose slices refer to the buffers of its producer. Not thread-safe.
 */
public final class FieldEvent {
    public final ByteSlice key = new ByteSlice();
    /** Empty in the timeline of a key's get_alls. */
    public final ByteSlice field = new ByteSlice();
    /**
     * The operations on the field, with one get_all for those in each gap around them, as {@link OpCursor} encodes them
     * after an operation on {@link #field}. An operation on a field with a colliding term has its own name.
     */
    public final ByteSlice ops = new ByteSlice();

    /** 0 if the operations are too large to be copied, so that only the record has them. */
    public int opCount;

    public long offset;
    public int streamId;
    public long position;
    public long requestId;
    public int epoch;
    public boolean compensated;
    public boolean writesField;
    /** Whether the record changes the store, in this field or elsewhere. */
    public boolean recordWrites;

    /**
     * Returns whether the event is a step's, and its only write is a {@linkplain OpCursor#isCreation creation}. It
     * reads the operations with {@code view}.
     */
    public boolean isCreation(RecordView view) {
        if (compensated || !writesField || opCount == 0) {
            return false;
        }
        int writeCount = 0;
        for (OpCursor op = view.wrapEvent(this).rewindOps(); op.next(); ) {
            if (!op.getKind().isRead() && (writeCount++ > 0 || !op.isCreation())) {
                return false;
            }
        }
        return true;
    }
}
