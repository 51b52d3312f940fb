package dev.untaint.server.admin.report;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reduces the rows of a resubmission's result records to one per undone request. A repeated resubmission may run a
 * request that was skipped, and a descendant's failure is recorded in its sender's stream, in any log group.
 */
final class FinalResults {
    static final String DESCENDANT_FAILED = "descendant_failed";

    private static final String RAN = "";

    /** The last skip reason of each request, or {@link #RAN}. */
    private final Long2ObjectOpenHashMap<String> results = new Long2ObjectOpenHashMap<>();

    private final LongOpenHashSet idsWithFailedDescendant = new LongOpenHashSet();

    private FinalResults() {}

    /** The returned source reads {@code rows} twice. */
    static Lists.RowSource selectRows(Lists.RowSource rows) {
        return sink -> {
            FinalResults finalResults = new FinalResults();
            rows.forEachRow(finalResults::addRow);
            rows.forEachRow(row -> {
                if (!isDescendantRow(row) && finalResults.results.remove(getOriginalId(row), getResult(row))) {
                    sink.accept(finalResults.addDescendantFailure((ObjectNode) row));
                }
            });
        };
    }

    private void addRow(JsonNode row) {
        if (isDescendantRow(row)) {
            idsWithFailedDescendant.add(getOriginalId(row));
        } else if (!RAN.equals(results.get(getOriginalId(row)))) {
            results.put(getOriginalId(row), getResult(row).intern());
        }
    }

    private ObjectNode addDescendantFailure(ObjectNode row) {
        return Json.getText(row, "status").equals("completed") && idsWithFailedDescendant.contains(getOriginalId(row))
                ? row.put("status", "failed").put("reason", DESCENDANT_FAILED)
                : row;
    }

    private static boolean isDescendantRow(JsonNode row) {
        return Json.getText(row, "reason").equals(DESCENDANT_FAILED);
    }

    private static String getResult(JsonNode row) {
        return Json.getText(row, "status").equals("skipped") ? Json.getText(row, "reason") : RAN;
    }

    private static long getOriginalId(JsonNode row) {
        return Json.getRequestId(row, "original_request_id");
    }
}
