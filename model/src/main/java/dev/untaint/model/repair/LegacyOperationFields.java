package dev.untaint.model.repair;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Counts the keys of each field on which a repair repeats a JSON operation of an earlier release. Such a record
 * does not say which members its version had, or their types, so the repetition can compute another value. Not
 * thread-safe.
 */
public final class LegacyOperationFields {
    /** A service can compute field names. Further ones are counted under {@link #OTHER_FIELDS}. */
    private static final int MAX_SUBJECT_COUNT = 32;

    private static final String OTHER_FIELDS = "";

    private final SortedMap<String, Long> keyCounts = new TreeMap<>();

    /** Call it once for each key with that field. */
    public void addField(String service, String field) {
        addCount(service + "/" + field, 1);
    }

    public static List<Finding> listFindings(Stream<LegacyOperationFields> parts) {
        var total = new LegacyOperationFields();
        parts.forEach(part -> part.keyCounts.forEach(total::addCount));
        return total.keyCounts.entrySet().stream()
                .map(entry -> new Finding(Finding.Kind.LEGACY_OPERATIONS, entry.getKey(), entry.getValue()))
                .toList();
    }

    private void addCount(String subject, long count) {
        boolean isListed = keyCounts.size() < MAX_SUBJECT_COUNT || keyCounts.containsKey(subject);
        keyCounts.merge(isListed ? subject : OTHER_FIELDS, count, Long::sum);
    }
}
