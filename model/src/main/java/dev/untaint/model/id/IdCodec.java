package dev.untaint.model.id;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;

/**
 * Encodes a request id by its difference in time from a previous one.
 *
 * <pre>
 * | signed: milliseconds since the previous id * 4 + min(sequence, 3) | shard id | [sequence, if it is at least 3] |
 * </pre>
 */
public final class IdCodec {
    private static final int TIME_SHIFT = 23;
    private static final int SHARD_SHIFT = 10;
    private static final int SHORT_SEQUENCE_BITS = 2;
    private static final int LONG_SEQUENCE = (1 << SHORT_SEQUENCE_BITS) - 1;

    private IdCodec() {}

    public static void writeId(ByteWriter writer, long id, long previousId) {
        long sequence = id & ((1 << SHARD_SHIFT) - 1);
        long elapsedMillis = (id >>> TIME_SHIFT) - (previousId >>> TIME_SHIFT);
        writer.writeSigned((elapsedMillis << SHORT_SEQUENCE_BITS) | Math.min(sequence, LONG_SEQUENCE));
        writer.writeUnsigned((id & ((1 << TIME_SHIFT) - 1)) >>> SHARD_SHIFT);
        if (sequence >= LONG_SEQUENCE) {
            writer.writeUnsigned(sequence);
        }
    }

    public static long readId(ByteReader reader, long previousId) {
        long code = reader.readSigned();
        long shardId = reader.readUnsigned();
        long sequence = (code & LONG_SEQUENCE) == LONG_SEQUENCE ? reader.readUnsigned() : code & LONG_SEQUENCE;
        long millis = (previousId >>> TIME_SHIFT) + (code >> SHORT_SEQUENCE_BITS);
        return (millis << TIME_SHIFT) | (shardId << SHARD_SHIFT) | sequence;
    }
}
