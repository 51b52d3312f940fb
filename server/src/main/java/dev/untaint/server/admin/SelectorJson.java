package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Selector;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A selector as the admin API reads and shows it. */
record SelectorJson(
        @Nullable String principal,
        @Nullable String from,
        @Nullable String to,
        @Nullable List<String> requestIds,
        @Nullable List<String> traceIds) {
    private static final int MAX_IDS = 250_000;

    /** Validates this selector. {@code to} is at most {@code nowMillis}. */
    Selector toSelector(long nowMillis) {
        if (principal == null && requestIds == null && traceIds == null) {
            throw ApiException.createInvalid("selector needs at least one of principal, request_ids and trace_ids");
        }
        long fromMillis = from == null ? 0 : Math.max(1, parseTime("from", from));
        long toMillis = to == null ? Long.MAX_VALUE : parseTime("to", to);
        if (fromMillis > toMillis) {
            throw ApiException.createInvalid("selector.from " + from + " is after selector.to " + to);
        }
        return new Selector(
                principal,
                fromMillis,
                Math.min(toMillis, nowMillis),
                requestIds == null
                        ? null
                        : streamIds("request_ids", requestIds)
                                .mapToLong(SelectorJson::parseCommandId)
                                .sorted()
                                .distinct()
                                .toArray(),
                traceIds == null
                        ? null
                        : streamIds("trace_ids", traceIds)
                                .map(SelectorJson::parseTraceId)
                                .sorted()
                                .distinct()
                                .toList());
    }

    private static Stream<String> streamIds(String name, List<String> ids) {
        if (ids.size() > MAX_IDS) {
            throw ApiException.createInvalid(
                    "selector." + name + " has " + ids.size() + " ids; the limit is " + MAX_IDS);
        }
        return ids.stream().map(String::valueOf);
    }

    private static long parseTime(String name, String text) {
        try {
            return OffsetDateTime.parse(text).toInstant().toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException _) {
            throw ApiException.createInvalid(
                    "selector." + name + " must be an RFC 3339 time such as 2027-01-07T10:00:00Z, but is " + text);
        }
    }

    private static long parseCommandId(String text) {
        long id = Ids.parseRequestId(text);
        if (id == Ids.NONE) {
            String kind = TraceId.parse(text) != null ? "a trace id; use trace_ids" : "not a request id";
            throw ApiException.createInvalid("selector.request_ids has " + text + ", which is " + kind);
        }
        if (Ids.isQuery(id)) {
            throw ApiException.createInvalid(
                    "selector.request_ids has " + text + ", which is a query and wrote nothing");
        }
        return id;
    }

    private static TraceId parseTraceId(String text) {
        TraceId id = TraceId.parse(text);
        if (id == null || id.equals(TraceId.NONE)) {
            String kind = Ids.parseRequestId(text) != Ids.NONE ? "a request id; use request_ids" : "not a trace id";
            throw ApiException.createInvalid("selector.trace_ids has " + text + ", which is " + kind);
        }
        return id;
    }
}
