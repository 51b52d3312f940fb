package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.Query;
import java.net.HttpURLConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Searches one computation of a worklist for the rows that pass the server's filter and {@code condition}. */
record WorklistSearch(String repairId, String filterName, String filterValue, Predicate<JsonNode> condition) {
    /** {@code effectIds} may lack some unless {@code incompleteReasons} is empty. */
    record Result(Set<String> effectIds, List<String> incompleteReasons) {}

    Result findEffects(AdminClient admin) throws InterruptedException {
        try {
            return readPages(admin);
        } catch (ApiException e) {
            if (e.getStatus() == HttpURLConnection.HTTP_CONFLICT) {
                return readStream(admin); // While any resubmission runs, each page can make the cursor stale.
            }
            if (e.getStatus() != HttpURLConnection.HTTP_GONE) {
                throw e;
            }
            return new Result(Set.of(), List.of()); // Only an empty worklist expires.
        }
    }

    /** Pages come first, because a stream is audited as an export. */
    private Result readPages(AdminClient admin) throws InterruptedException {
        Set<String> effectIds = new HashSet<>();
        String cursor = null;
        JsonNode page;
        do {
            page = admin.get(createQuery()
                    .add("limit", ListOptions.MAX_PAGE_ROWS)
                    .add("cursor", cursor)
                    .toString());
            page.path("items").forEach(row -> addMatchingId(row, effectIds));
            cursor = page.hasNonNull("next_cursor") ? page.path("next_cursor").asString() : null;
        } while (cursor != null);
        return new Result(
                effectIds,
                page.path("incomplete_reasons")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList());
    }

    private Result readStream(AdminClient admin) throws InterruptedException {
        Set<String> effectIds = new HashSet<>();
        Optional<String> reasons = ListExport.readLines(admin, createQuery().toString(), line -> {
            if (!line.isBlank()) {
                addMatchingId(AdminClient.parseLine(line), effectIds);
            }
        });
        return new Result(effectIds, reasons.stream().toList());
    }

    private Query createQuery() {
        return new Query(AdminClient.getRepairPath(repairId) + "/worklist").add(filterName, filterValue);
    }

    private void addMatchingId(JsonNode row, Set<String> effectIds) {
        if (condition.test(row)) {
            effectIds.add(row.path("effect_id").asString());
        }
    }
}
