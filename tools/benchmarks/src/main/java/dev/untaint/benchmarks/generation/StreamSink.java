package dev.untaint.benchmarks.generation;

import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.StreamRecord;
import java.util.List;

/** Receives the records of some shards. */
public interface StreamSink {
    /**
     * Does the part of an append that needs no state, and returns the rest. The calls are sequential, and so are the
     * returned tasks, but the two sequences overlap.
     */
    Runnable prepareAppend(int shardId, long firstPosition, List<StreamRecord> records, long timeMillis);

    default StreamSink combineWith(StreamSink other) {
        return (shardId, firstPosition, records, timeMillis) -> {
            List<Runnable> appends = List.of(
                    prepareAppend(shardId, firstPosition, records, timeMillis),
                    other.prepareAppend(shardId, firstPosition, records, timeMillis));
            return () -> appends.forEach(Runnable::run);
        };
    }

    /** Returns a sink that encodes the records as a shard does, and appends them as a log group does. */
    static StreamSink of(HistoryWriter history) {
        var appendWriter = new ByteWriter();
        var recordWriter = new ByteWriter();
        return (shardId, firstPosition, records, timeMillis) -> {
            appendWriter.clear();
            for (StreamRecord record : records) {
                recordWriter.clear();
                StreamRecord.CODEC.write(recordWriter, record);
                appendWriter.writeUnsigned(recordWriter.size());
                appendWriter.writeRaw(recordWriter.getArray(), 0, recordWriter.size());
            }
            byte[] encoded = appendWriter.toByteArray();
            return () -> history.append(shardId, firstPosition, encoded, timeMillis);
        };
    }
}
