package dev.untaint.server.admin.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.untaint.analysis.selection.Selection;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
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
        @Nullable Exclusions exclude,
        // Omitted if null, so that the digest of a request without it is that of earlier releases.
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable IdLists include) {
    public record IdLists(
            @Nullable List<String> requestIds, @Nullable List<String> traceIds) {}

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

    /** Returns a description of the terms that need resolution, or an empty string. */
    public String describeCriteria() {
        Exclusions exclusions = Objects.requireNonNullElse(exclude, Exclusions.NONE);
        return Stream.of(
                        service == null ? "" : "service " + service,
                        handler == null ? "" : "handler " + handler,
                        exclusions.getHandlers().isEmpty() ? "" : "except handlers " + exclusions.getHandlers(),
                        describeExcludedIds(exclusions.getRequestIds().size(), "request id"),
                        describeExcludedIds(exclusions.getTraceIds().size(), "trace id"))
                .filter(term -> !term.isEmpty())
                .collect(Collectors.joining(", "));
    }

    private static String describeExcludedIds(int count, String noun) {
        return count == 0 ? "" : "except " + count + " " + noun + (count == 1 ? "" : "s");
    }

    /** Validates all members. {@code to} is at most {@code nowMillis}. */
    public Selection toSelection(long nowMillis) {
        long fromMillis = from == null ? 0 : Math.max(1, parseTime("selector.from", from));
        long toMillis = to == null ? Long.MAX_VALUE : parseTime("selector.to", to);
        checkOrder(fromMillis, toMillis);
        long[] ids = requestIds == null ? null : parseCommandIds("request_ids", requestIds);
        List<TraceId> traces = traceIds == null ? null : parseTraceIds("trace_ids", traceIds);
        long[] includedIds = parseCommandIds("include.request_ids", include == null ? null : include.requestIds);
        List<TraceId> includedTraces = parseTraceIds("include.trace_ids", include == null ? null : include.traceIds);
        if (principal == null && ids == null && traces == null) {
            checkIdsAlone(includedIds.length > 0, !includedTraces.isEmpty());
            if (includedIds.length > 0) {
                ids = includedIds;
                includedIds = new long[0];
            } else {
                traces = includedTraces;
                includedTraces = List.of();
            }
        }
        return new Selection(
                new Selector(principal, fromMillis, Math.min(toMillis, nowMillis), ids, traces)
                        .withInclusion(
                                includedIds.length == 0 && includedTraces.isEmpty()
                                        ? null
                                        : new Inclusion(includedIds, includedTraces, nowMillis)),
                new RootCallFilter(service, handler),
                exclude == null
                        ? null
                        : new Selection.Exclusions(
                                parseCommandIds("exclude.request_ids", exclude.requestIds),
                                parseTraceIds("exclude.trace_ids", exclude.traceIds),
                                streamIds("exclude.handlers", exclude.handlers).toList()));
    }

    /** With nothing to add them to, the ids of {@code include} are the selection, and the other members narrow it. */
    private void checkIdsAlone(boolean hasRequestIds, boolean hasTraceIds) {
        if (!hasRequestIds && !hasTraceIds) {
            throw ApiException.createInvalid("selector needs at least one of principal, request_ids and trace_ids");
        } else if (hasRequestIds
                && hasTraceIds
                && Stream.of(from, to, service, handler, exclude).anyMatch(Objects::nonNull)) {
            throw ApiException.createInvalid(
                    "from, to, service, handler and exclude can narrow either request ids or trace ids;"
                            + " use one kind in each repair");
        }
    }

    /** Throws 400 for a range that nothing can match. */
    public static void checkOrder(long fromMillis, long toMillis) {
        if (fromMillis > toMillis) {
            throw ApiException.createInvalid(
                    "from " + Json.formatTime(fromMillis) + " is after to " + Json.formatTime(toMillis));
        }
    }

    /** Returns the sorted ids of the selector's member {@code name}, or throws 400. */
    private static long[] parseCommandIds(String name, @Nullable List<String> ids) {
        return streamIds(name, ids)
                .mapToLong(id -> parseCommandId(name, id))
                .sorted()
                .distinct()
                .toArray();
    }

    private static List<TraceId> parseTraceIds(String name, @Nullable List<String> ids) {
        return streamIds(name, ids)
                .map(id -> parseTraceId("selector." + name, id))
                .sorted()
                .distinct()
                .toList();
    }

    private static Stream<String> streamIds(String name, @Nullable List<String> ids) {
        if (ids == null) {
            return Stream.empty();
        } else if (ids.size() > Selection.MAX_IDS) {
            throw ApiException.createInvalid(
                    "selector." + name + " has " + ids.size() + " ids; the limit is " + Selection.MAX_IDS);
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
            String kind = TraceId.parse(text) != null ? "a trace id; use trace_ids" : "not a request id";
            throw ApiException.createInvalid("selector." + name + " has " + text + ", which is " + kind);
        }
        if (Ids.isQuery(id)) {
            throw ApiException.createInvalid(
                    "selector." + name + " has " + text + ", which is a query and wrote nothing");
        }
        return id;
    }

    public static TraceId parseTraceId(String name, String text) {
        TraceId id = TraceId.parse(text);
        if (id == null || id.equals(TraceId.NONE)) {
            String kind = Ids.parseRequestId(text) != Ids.NONE
                    ? "a request id; use request_ids"
                    : "not a trace id of 32 hexadecimal digits";
            throw ApiException.createInvalid(name + " has " + text + ", which is " + kind);
        }
        return id;
    }
}
