package dev.untaint.core.repair;

import dev.untaint.core.record.Value;
import java.util.List;

/**
 * Requests from a shard the values of a field after each of {@code operations}, from {@code firstResultIndex} on. The
 * operations before that index only lead up to it.
 */
public record Evaluation(Value base, List<FeedItem.OperationCall> operations, int firstResultIndex) {
    /** {@code values} may end early. It is empty only if an operation up to the first result has failed. */
    public record Result(List<Value> values) {}
}
