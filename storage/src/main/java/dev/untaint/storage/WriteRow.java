package dev.untaint.storage;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.WriteProjection;

/** A row of the write column: a step as {@link WriteProjection} reduces it. A mutable flyweight. */
final class WriteRow {
    /** Empty if the row would be too large, so that only the record has the step. */
    final ByteSlice template = new ByteSlice();

    final ByteSlice values = new ByteSlice();

    long requestId;
    long offset;
    int streamId;
    /** A lower bound of the position, which suffices to tell that most steps are visible. */
    long minPosition;
}
