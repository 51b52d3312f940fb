package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Selector;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.SelectorJson;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds one page of the commands in one log group that match a call's filters, by the first steps of their root calls.
 * It uses the index of the trace id or the principal, and otherwise scans the time range.
 */
final class RequestSearch {
    static final List<String> FILTERS = List.of("principal", "trace_id", "service", "handler", "from", "to");

    /** A search ends at a step this long after the range, since a shard that was cut off appends its steps late. */
    private static final long MAX_APPEND_DELAY_MILLIS = 600_000;

    /** {@code offset} is that of the request's record. */
    record Match(long offset, ObjectNode request) {}

    /** {@code nextOffset} is null at the end of the search. */
    record Result(List<Match> matches, @Nullable Long nextOffset) {}

    private final @Nullable String principal;
    private final @Nullable TraceId traceId;
    private final Selector selector;
    private final Predicate<JsonNode> rootCallFilter;
    private final List<Match> matches = new ArrayList<>();
    private @Nullable Long nextOffset;

    /** Throws 400 if a filter is invalid. */
    RequestSearch(Context context) {
        principal = context.queryParam("principal");
        String traceText = context.queryParam("trace_id");
        traceId = traceText == null ? null : TraceId.parse(traceText);
        if (traceText != null && traceId == null) {
            throw ApiException.createInvalid("trace_id must be 32 hexadecimal digits, but is " + traceText);
        }
        selector = new Selector(
                principal,
                parseTime(context, "from", 0),
                parseTime(context, "to", Long.MAX_VALUE),
                null,
                traceId == null ? null : List.of(traceId));
        rootCallFilter = Parameters.createFilter(context, List.of("service", "handler"));
    }

    /** Searches from {@code offset}. Call it once. */
    Result search(GroupHistory source, long offset, int limit) {
        History history = source.getHistory();
        long fromOffset =
                Math.max(Math.max(offset, history.getStartOffset()), history.findFirstOffset(selector.fromMillis()));
        long deadlineNanos = System.nanoTime() + Lists.MAX_PAGE_DURATION.toNanos();
        Predicate<StoredRecord> visitor = stored -> {
            boolean more = !(stored.record() instanceof StreamRecord.Step step)
                    || checkStep(stored, source.getShard(stored), step);
            if (more && (matches.size() == limit || System.nanoTime() > deadlineNanos)) {
                nextOffset = stored.offset() + 1;
            }
            return more && nextOffset == null;
        };
        if (traceId != null) {
            history.find(Index.TRACE, Terms.ofTrace(traceId), fromOffset, history.getEndOffset(), visitor);
        } else if (principal != null) {
            history.find(Index.PRINCIPAL, Terms.ofPrincipal(principal), fromOffset, history.getEndOffset(), visitor);
        } else {
            history.scan(fromOffset, history.getEndOffset(), visitor);
        }
        return new Result(matches, nextOffset);
    }

    /** Returns false if no later step can match. */
    private boolean checkStep(StoredRecord stored, ShardInfo shard, StreamRecord.Step step) {
        if (step.input() != null && selector.matches(step.request())) {
            ObjectNode row = RequestRows.describeStep(shard, step, false);
            if (rootCallFilter.test(row)) {
                matches.add(new Match(stored.offset(), row));
            }
        }
        return step.timeMillis() - MAX_APPEND_DELAY_MILLIS <= selector.toMillis();
    }

    private static long parseTime(Context context, String name, long defaultMillis) {
        String text = context.queryParam(name);
        return text == null ? defaultMillis : SelectorJson.parseTime(name, text);
    }
}
