package dev.untaint.model.repair;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A count of the cases of one kind that a repair would cause. A {@link Confirmation} is derived from such counts.
 *
 * @param subject see {@link Kind}; empty if the kind has none
 */
public record Finding(Kind kind, String subject, long count) {
    static final int MAX_SUBJECT_COUNT = 32;

    /** The order of the constants is part of the stored format. */
    public enum Kind {
        /** Writes of marked requests that stay, because their fields are pinned. */
        MARKED_PINNED_WRITES,
        /** Requests whose calls and sends to one handler lose a key and gain another. */
        MOVED_REQUESTS,
        /** The subject is the service and the effect type, separated by a slash. */
        COMPENSATED_EFFECTS,
        /** By service and effect type. It includes those of earlier repairs. */
        HELD_EFFECTS,
        /** By service and effect type. It includes those of earlier repairs. */
        CHANGED_EFFECTS,
        /** By the receiver's service and handler. It includes those of earlier repairs. */
        HELD_CHILDREN,
        /** Shards that have work in the repair and are down or too slow, so their compensations are not known. */
        OFFLINE_SHARDS,
        /** Shards whose log may have lost records, by an accepted loss, since the repair's first request. */
        HISTORY_GAPS,
        /** Log groups that have lost the result of a done replay, and have only removed its members. */
        LOST_REPLAYS,
        /** Keys, by service and field, with a repeated JSON operation of an earlier release. Others have no subject. */
        LEGACY_OPERATIONS,
        /**
         * By service and effect type: attempted effects that earlier repairs left without an emit. Only in a preview.
         */
        UNPAIRED_EFFECTS,
        /** By service and field: the moved requests that set the field, and now get another value of it. */
        PIN_CANDIDATES,
        /** Calls that have run again with other code than that of their time, by service, handler and that version. */
        OTHER_CODE,
        /** By service and handler: child requests that a time range marks, and whose senders are kept. */
        MARKED_CHILDREN
    }

    /** Returns {@code sums}, with the counts of all but the first subjects of {@code kind} under the empty one. */
    public static List<Finding> limitSubjects(List<Finding> sums, Kind kind) {
        Set<Finding> excess = sums.stream()
                .filter(finding -> finding.kind == kind)
                .skip(MAX_SUBJECT_COUNT)
                .collect(Collectors.toSet());
        return sumCounts(sums.stream()
                .map(finding -> excess.contains(finding) ? new Finding(kind, "", finding.count) : finding));
    }

    /** Returns one finding for each kind and subject whose sum is not 0, in a canonical order. */
    public static List<Finding> sumCounts(Stream<Finding> findings) {
        Map<Finding, Long> sums =
                new TreeMap<>(Comparator.comparing(Finding::kind).thenComparing(Finding::subject));
        findings.forEach(finding -> sums.merge(finding, finding.count, Long::sum));
        return sums.entrySet().stream()
                .filter(sum -> sum.getValue() != 0)
                .map(sum -> new Finding(sum.getKey().kind, sum.getKey().subject, sum.getValue()))
                .toList();
    }
}
