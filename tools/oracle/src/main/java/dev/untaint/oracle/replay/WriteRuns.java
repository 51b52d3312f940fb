package dev.untaint.oracle.replay;

import dev.untaint.oracle.Arithmetic;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes to one key, encoded in timestamp order. A <b>run</b> has the combined writes of consecutive steps, so the
 * fields are known before and after it, but not within it.
 *
 * <pre>
 * run | first timestamp - the previous run's last | last timestamp - first | writes |
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
record WriteRuns(StepCodec codec, byte[] bytes) {
    /** The timestamps are those of the first and the last step that writes. */
    record Run(long firstTimestamp, long lastTimestamp, List<Action> writes) {
        /** Appends it to the buffer of {@code codec}, after a run that ends at {@code previousTimestamp}. */
        void writeTo(StepCodec codec, long previousTimestamp) {
            codec.writeNumber(firstTimestamp - previousTimestamp);
            codec.writeNumber(lastTimestamp - firstTimestamp);
            codec.writeActions(writes);
        }
    }

    /** Combines steps into runs. */
    static final class Builder {
        private final List<Run> runs = new ArrayList<>();
        private final List<Action> writes = new ArrayList<>();
        private final Object2IntMap<String> lastIndexByField = new Object2IntOpenHashMap<>(4);
        private long firstTimestamp;
        private long lastTimestamp;

        void addStep(long timestamp, List<Action> actions) {
            for (Action action : actions) {
                if (action instanceof Action.Write write) {
                    firstTimestamp = writes.isEmpty() ? timestamp : firstTimestamp;
                    lastTimestamp = timestamp;
                    addWrite(write);
                }
            }
        }

        void endRun() {
            if (!writes.isEmpty()) {
                runs.add(new Run(firstTimestamp, lastTimestamp, List.copyOf(writes)));
                writes.clear();
                lastIndexByField.clear();
            }
        }

        List<Run> build() {
            endRun();
            return runs;
        }

        private void addWrite(Action.Write write) {
            int index = lastIndexByField.getOrDefault(write.field(), -1);
            if (index >= 0 && write instanceof Action.Put) {
                writes.set(index, write);
            } else if (index >= 0
                    && write instanceof Action.Add(String field, long delta)
                    && writes.get(index) instanceof Action.Add earlier
                    && Arithmetic.computeSum(Value.of(earlier.delta()), delta) instanceof Value.Int(long sum)) {
                writes.set(index, new Action.Add(field, sum));
            } else {
                lastIndexByField.put(write.field(), writes.size());
                writes.add(write);
            }
        }
    }

    /** A position before a run, whose timestamps it has. */
    final class Reader {
        boolean hasRun;
        long firstTimestamp;
        long lastTimestamp;

        private int offset;

        Reader() {
            readHeader(ByteBuffer.wrap(bytes));
        }

        private Reader(Reader other) {
            hasRun = other.hasRun;
            firstTimestamp = other.firstTimestamp;
            lastTimestamp = other.lastTimestamp;
            offset = other.offset;
        }

        Reader copy() {
            return new Reader(this);
        }

        /** Returns the run's writes, and moves to the next run. */
        List<Action> takeWrites() {
            ByteBuffer input = ByteBuffer.wrap(bytes).position(offset);
            List<Action> writes = codec.readActions(input);
            readHeader(input);
            return writes;
        }

        private void readHeader(ByteBuffer input) {
            hasRun = input.hasRemaining();
            if (hasRun) {
                firstTimestamp = lastTimestamp + StepCodec.readLong(input);
                lastTimestamp = firstTimestamp + StepCodec.readLong(input);
                offset = input.position();
            }
        }
    }

    /** Takes the buffer of {@code codec}, which must be empty. */
    static byte[] encode(List<Run> runs, StepCodec codec) {
        long previousTimestamp = 0;
        for (Run run : runs) {
            run.writeTo(codec, previousTimestamp);
            previousTimestamp = run.lastTimestamp;
        }
        return codec.takeBytes();
    }
}
