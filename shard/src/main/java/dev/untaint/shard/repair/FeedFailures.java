package dev.untaint.shard.repair;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The fields of a feed whose compensations cannot be applied. A later item may replace any of them. */
final class FeedFailures {
    private static final int OVERHEAD_BYTES = 400;

    private final LinkedHashMap<String, LinkedHashMap<String, CleanValues.EvaluationException>> failuresByKey =
            new LinkedHashMap<>();
    private long allocatedBytes;

    /** A null {@code failure} removes the field's. */
    void put(String key, String field, CleanValues.@Nullable EvaluationException failure) {
        if (failure == null && (failuresByKey.isEmpty() || !contains(key, field))) {
            return;
        }
        var failures = failuresByKey.computeIfAbsent(key, _ -> new LinkedHashMap<>(2));
        allocatedBytes +=
                getBytes(failure) - getBytes(failure == null ? failures.remove(field) : failures.put(field, failure));
        if (failures.isEmpty()) {
            failuresByKey.remove(key);
        }
    }

    CleanValues.@Nullable EvaluationException find(String key, String field) {
        var failures = failuresByKey.get(key);
        return failures == null ? null : failures.get(field);
    }

    CleanValues.@Nullable EvaluationException findFirst() {
        return failuresByKey.isEmpty()
                ? null
                : failuresByKey.firstEntry().getValue().firstEntry().getValue();
    }

    /** A null {@code field} stands for any. */
    boolean contains(String key, @Nullable String field) {
        return field == null ? failuresByKey.containsKey(key) : find(key, field) != null;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** The message has the key and the field, which the maps hold again. */
    private static long getBytes(@Nullable Exception failure) {
        return failure == null
                ? 0
                : OVERHEAD_BYTES + 2L * String.valueOf(failure.getMessage()).length();
    }
}
