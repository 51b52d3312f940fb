package dev.untaint.server.admin;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.SelectorJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** Looks requests up in all log groups, since the calls of one request may be in any of them. Thread-safe. */
record Lookups(GroupCalls groups) {
    /** Passes on the rows of the requests that match {@code selector}, one at a time. A request may have several. */
    void forEachMatch(SelectorJson selector, boolean withInput, Consumer<ObjectNode> sink) throws InterruptedException {
        groups.interleave(LookupEndpoints.MATCHES_PATH + "?input=" + withInput, selector, sink);
    }

    /** Returns the row of each of {@code requestIds} that has a record, by its id. */
    Map<String, ObjectNode> describeRequests(List<String> requestIds, boolean withInput) throws InterruptedException {
        Map<String, ObjectNode> rows = new HashMap<>();
        forEachMatch(
                SelectorJson.ofRequestIds(requestIds),
                withInput,
                row -> rows.merge(
                        Json.getText(row, "request_id"),
                        row,
                        (old, next) -> RequestRows.hasRootCall(old) ? old : next));
        return rows;
    }

    /** Passes on the steps of requests, one at a time. An empty row says that some are left out. */
    void forEachStep(List<String> requestIds, Consumer<ObjectNode> sink) throws InterruptedException {
        groups.interleave(LookupEndpoints.STEPS_PATH, SelectorJson.ofRequestIds(requestIds), sink);
    }
}
