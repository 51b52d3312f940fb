package dev.untaint.benchmarks.micro;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.StreamRecord;
import java.util.Arrays;

/** Collects steps by shard, and appends them in batches as shards do. Not thread-safe. */
final class StepBuffer {
    /** Takes the arguments of {@code HistoryWriter.append}. */
    interface Sink {
        void append(int shardId, long firstPosition, byte[] records, long timeMillis);
    }

    private final Sink sink;
    private final ByteWriter[] buffers;
    private final long[] bufferedCounts;
    private final long[] positions;

    StepBuffer(int shardCount, Sink sink) {
        this.sink = sink;
        buffers = new ByteWriter[shardCount];
        bufferedCounts = new long[shardCount];
        positions = new long[shardCount];
        Arrays.setAll(buffers, _ -> new ByteWriter());
    }

    void add(int shardId, StreamRecord.Step step) {
        buffers[shardId].writeBytes(StreamRecord.CODEC.encode(step));
        bufferedCounts[shardId]++;
    }

    void flush(long timeMillis) {
        for (int shardId = 0; shardId < buffers.length; shardId++) {
            if (bufferedCounts[shardId] > 0) {
                sink.append(shardId, positions[shardId] + 1, buffers[shardId].toByteArray(), timeMillis);
                positions[shardId] += bufferedCounts[shardId];
                bufferedCounts[shardId] = 0;
                buffers[shardId].clear();
            }
        }
    }
}
