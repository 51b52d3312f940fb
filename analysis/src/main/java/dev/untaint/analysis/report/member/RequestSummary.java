package dev.untaint.analysis.report.member;

import java.util.Comparator;
import java.util.List;

/** How the members of a closure spread over handlers, services and time. */
public record RequestSummary(
        long total, long marked, List<Activity.HandlerCounts> handlers, Activity.Timeline timeline, List<Flow> flows) {
    /** The requests of a handler of service {@code to} whose cause is a request of one of service {@code from}. */
    public record Flow(String from, String fromHandler, String to, String toHandler, long requests) {
        static final Comparator<Flow> ORDER = Comparator.comparingLong(Flow::requests)
                .reversed()
                .thenComparing(Flow::from)
                .thenComparing(Flow::to)
                .thenComparing(Flow::fromHandler)
                .thenComparing(Flow::toHandler);
    }
}
