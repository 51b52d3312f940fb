package dev.untaint.server.admin.format;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Selector;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A selector as the admin API reads and shows it. */
public record SelectorJson(
        @Nullable String principal,
        @Nullable String from,
        @Nullable String to,
        @Nullable List<String> requestIds,
        @Nullable List<String> traceIds,
        @Nullable String service,
        @Nullable String handler,
        @Nullable Exclusions exclude) {
    /** {@code handlers} are written as {@code service/handler}. */
    public record Exclusions(
            @Nullable List<String> requestIds,
            @Nullable List<String> traceIds,
            @Nullable List<String> handlers) {
        static final Exclusions NONE = new Exclusions(null, null, null);

        public List<String> getRequestIds() {
            return Objects.requireNonNullElse(requestIds, List.of());
        }

        public List<String> getTraceIds() {
            return Objects.requireNonNullElse(traceIds, List.of());
        }

        public List<String> getHandlers() {
            return Objects.requireNonNullElse(handlers, List.of());
        }
    }

    public static final int MAX_IDS = 250_000;

    public static SelectorJson ofRequestIds(List<String> requestIds) {
        return new SelectorJson(null, null, null, requestIds, null, null, null, null);
    }

    public static SelectorJson ofTraceIds(List<String> traceIds) {
        return new SelectorJson(null, null, null, null, traceIds, null, null, null);
    }

    /** Returns whether this has terms that a step's record cannot decide, so that the tracer needs request ids. */
    public boolean needsResolution() {
        return service != null || handler != null || exclude != null;
    }

    /** Returns the terms that {@link #toSelector} keeps, ending at {@code toMillis}. */
    public SelectorJson withoutCriteria(long toMillis) {
        return new SelectorJson(principal, from, Json.formatTime(toMillis), requestIds, traceIds, null, null, null);
    }

    /** Returns a description of the terms that need resolution, or an empty string. */
    public String describeCriteria() {
        Exclusions exclusions = Objects.requireNonNullElse(exclude, Exclusions.NONE);
        return Stream.of(
                        service == null ? "" : "service " + service,
                        handler == null ? "" : "handler " + handler,
                        exclusions.getHandlers().isEmpty() ? "" : "except handlers " + exclusions.getHandlers(),
                        exclusions.getRequestIds().isEmpty()
                                ? ""
                                : "except " + exclusions.getRequestIds().size() + " request ids",
                        exclusions.getTraceIds().isEmpty()
                                ? ""
                                : "except " + exclusions.getTraceIds().size() + " trace ids")
                .filter(term -> !term.isEmpty())
                .collect(Collectors.joining(", "));
    }

    /** Validates the terms that need no resolution. {@code to} is at most {@code nowMillis}. */
    public Selector toSelector(long nowMillis) {
        if (principal == null && requestIds == null && traceIds == null) {
            throw ApiException.createInvalid("selector needs at least one of principal, request_ids and trace_ids");
        }
        long fromMillis = from == null ? 0 : Math.max(1, parseTime("selector.from", from));
        long toMillis = to == null ? Long.MAX_VALUE : parseTime("selector.to", to);
        if (fromMillis > toMillis) {
            throw ApiException.createInvalid("selector.from " + from + " is after selector.to " + to);
        }
        return new Selector(
                principal,
                fromMillis,
                Math.min(toMillis, nowMillis),
                requestIds == null ? null : parseCommandIds("request_ids", requestIds),
                traceIds == null ? null : parseTraceIds("trace_ids", traceIds));
    }

    /** Returns the sorted ids of the selector's member {@code name}, or throws 400. */
    public static long[] parseCommandIds(String name, List<String> ids) {
        return streamIds(name, ids)
                .mapToLong(id -> parseCommandId(name, id))
                .sorted()
                .distinct()
                .toArray();
    }

    /** As {@link #parseCommandIds}. */
    public static List<TraceId> parseTraceIds(String name, List<String> ids) {
        return streamIds(name, ids)
                .map(id -> parseTraceId(name, id))
                .sorted()
                .distinct()
                .toList();
    }

    private static Stream<String> streamIds(String name, List<String> ids) {
        if (ids.size() > MAX_IDS) {
            throw ApiException.createInvalid(
                    "selector." + name + " has " + ids.size() + " ids; the limit is " + MAX_IDS);
        }
        return ids.stream().map(String::valueOf);
    }

    public static long parseTime(String name, String text) {
        try {
            return OffsetDateTime.parse(text).toInstant().toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException _) {
            throw ApiException.createInvalid(
                    name + " must be an RFC 3339 time such as 2027-01-07T10:00:00Z, but is " + text);
        }
    }

    private static long parseCommandId(String name, String text) {
        long id = Ids.parseRequestId(text);
        if (id == Ids.NONE) {
            String kind = TraceId.parse(text) != null
                    ? "a trace id; use trace_ids, or a CSV column named trace_id"
                    : "not a request id";
            throw ApiException.createInvalid("selector." + name + " has " + text + ", which is " + kind);
        }
        if (Ids.isQuery(id)) {
            throw ApiException.createInvalid(
                    "selector." + name + " has " + text + ", which is a query and wrote nothing");
        }
        return id;
    }

    private static TraceId parseTraceId(String name, String text) {
        TraceId id = TraceId.parse(text);
        if (id == null || id.equals(TraceId.NONE)) {
            String kind = Ids.parseRequestId(text) != Ids.NONE ? "a request id; use request_ids" : "not a trace id";
            throw ApiException.createInvalid("selector." + name + " has " + text + ", which is " + kind);
        }
        return id;
    }
}
