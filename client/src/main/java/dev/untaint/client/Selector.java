package dev.untaint.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the commands that a repair marks: those that satisfy every member that is not null. {@code service} and
 * {@code handler} concern the root call.
 */
public record Selector(
        @Nullable String principal,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable List<String> requestIds,
        @Nullable List<String> traceIds,
        @Nullable String service,
        @Nullable String handler,
        @Nullable Exclusions exclude,
        @Nullable IdLists include) {
    /** As {@code include}, requests and traces that are marked whatever the other members say. */
    public record IdLists(List<String> requestIds, List<String> traceIds) {}

    /** Requests that are not marked, with their child requests. A handler is written as {@code service/handler}. */
    public record Exclusions(List<String> requestIds, List<String> traceIds, List<String> handlers) {}

    public Selector(
            @Nullable String principal,
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable List<String> requestIds,
            @Nullable List<String> traceIds) {
        this(principal, from, to, requestIds, traceIds, null, null, null);
    }

    public Selector(
            @Nullable String principal,
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable List<String> requestIds,
            @Nullable List<String> traceIds,
            @Nullable String service,
            @Nullable String handler,
            @Nullable Exclusions exclude) {
        this(principal, from, to, requestIds, traceIds, service, handler, exclude, null);
    }

    public Selector withInclusion(@Nullable IdLists ids) {
        return new Selector(principal, from, to, requestIds, traceIds, service, handler, exclude, ids);
    }

    public static Selector ofPrincipal(String principal) {
        return new Selector(principal, null, null, null, null);
    }

    public static Selector ofRequestIds(List<String> requestIds) {
        return new Selector(null, null, null, requestIds, null);
    }

    /** Returns whether the server searches the history before it answers the creation of a repair. */
    boolean needsResolution() {
        return service != null || handler != null || exclude != null;
    }
}
