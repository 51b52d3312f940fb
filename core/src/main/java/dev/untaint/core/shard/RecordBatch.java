package dev.untaint.core.shard;

import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.record.StreamRecord;
import java.util.ArrayList;
import java.util.List;

/** The consecutive records of one append, with the actions that wait for them to be durable. */
final class RecordBatch {
    final long firstPosition;
    final List<StreamRecord> records = new ArrayList<>();
    final List<Runnable> waiters = new ArrayList<>();
    final ByteWriter encoded = new ByteWriter(1024);

    RecordBatch(long firstPosition) {
        this.firstPosition = firstPosition;
    }

    long getLastPosition() {
        return firstPosition + records.size() - 1;
    }
}
