package dev.untaint.oracle.replay;

import java.nio.ByteBuffer;

/**
 * Asks a slice for the writes to {@code key} outside the scope, from {@code firstTimestamp} to {@code lastTimestamp},
 * in runs of which each is either before {@code splitTimestamp}, or at and after it.
 */
record WriteQuery(Key key, long firstTimestamp, long lastTimestamp, long splitTimestamp) {
    byte[] encode() {
        StepCodec codec = new StepCodec();
        codec.writeKey(key);
        codec.writeNumber(firstTimestamp);
        codec.writeNumber(lastTimestamp);
        codec.writeNumber(splitTimestamp);
        return codec.takeMessage();
    }

    static WriteQuery decode(byte[] message) {
        ByteBuffer input = ByteBuffer.wrap(message);
        return new WriteQuery(
                StepCodec.readNames(input).readKey(input),
                StepCodec.readLong(input),
                StepCodec.readLong(input),
                StepCodec.readLong(input));
    }
}
