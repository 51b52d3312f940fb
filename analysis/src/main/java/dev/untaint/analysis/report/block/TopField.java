package dev.untaint.analysis.report.block;

import java.util.Comparator;

/** A field that tainted members. */
public record TopField(String service, String key, String field, long taintedRequests) {
    /** The number of fields that a summary has. */
    public static final int COUNT = 20;

    /** The field that tainted most is first. Names decide ties, so that the order of the tasks does not. */
    public static final Comparator<TopField> ORDER = Comparator.comparingLong(TopField::taintedRequests)
            .reversed()
            .thenComparing(TopField::service)
            .thenComparing(TopField::key)
            .thenComparing(TopField::field);
}
