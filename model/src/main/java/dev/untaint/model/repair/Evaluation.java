package dev.untaint.model.repair;

import dev.untaint.model.record.Value;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Requests from a shard the values of a field after each of {@code operations}, from {@code firstResultIndex} on. The
 * operations before that index only lead up to it.
 */
public record Evaluation(Value base, List<FeedItem.OperationCall> operations, int firstResultIndex) {
    /**
     * @param values may end early. It is empty only if an operation up to the first result has failed.
     * @param checksums those of some of the next values, all of which are {@link Value.Bytes}
     * @param lastValue the value with the last checksum, unless it is too large; the feed and the next evaluation start
     *     from it
     * @param missingOperation unless it is empty, it says which operation needs a deployment, and there is no result
     */
    public record Result(
            List<Value> values,
            List<Long> checksums,
            @Nullable Value lastValue,
            String missingOperation) {}

    /** Returns the length and the CRC of {@code bytes}. It can be forged, so it proves only a difference. */
    public static long computeChecksum(Value.Bytes bytes) {
        var crc = new CRC32C();
        crc.update(bytes.value());
        return ((long) bytes.value().length << Integer.SIZE) | crc.getValue();
    }
}
