package dev.untaint.shard.stream;

import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The consecutive records of one append, with the actions that wait for them to be durable. */
final class RecordBatch {
    final long firstPosition;
    final List<Runnable> waiters = new ArrayList<>();
    final ByteWriter encoded = new ByteWriter(1024);
    int recordCount;

    RecordBatch(long firstPosition) {
        this.firstPosition = firstPosition;
    }

    long getLastPosition() {
        return firstPosition + recordCount - 1;
    }
}
