package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.testkit.PayoutService.Payment;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/** Does what the rows of a {@link PayoutService}'s worklists ask for, and knows only those and the bank. */
final class WorklistOperator {
    private record Row(String path, JsonNode json) {}

    /** By effect id, what the operator has paid or taken back by hand. */
    final Map<String, Payment> manualPayments = new HashMap<>();

    private final AdminClient admin;
    private final PayoutService service;
    private final Random random;
    private final List<String> transcript;

    WorklistOperator(AdminClient admin, PayoutService service, Random random, List<String> transcript) {
        this.admin = admin;
        this.service = service;
        this.random = random;
        this.transcript = transcript;
    }

    /** Handles each effect that has an open row with {@code probability}, and returns how many have one. */
    int handleRows(List<String> repairIds, double probability) throws InterruptedException {
        Map<String, List<Row>> rowsById = new LinkedHashMap<>();
        for (String repairId : repairIds) {
            String path = AdminClient.getRepairPath(repairId) + "/worklist";
            for (JsonNode json : admin.getList(path)) {
                rowsById.computeIfAbsent(json.path("effect_id").asString(), _ -> new ArrayList<>())
                        .add(new Row(path, json));
            }
        }
        rowsById.values().removeIf(rows -> rows.stream().noneMatch(WorklistOperator::isOpen));
        for (List<Row> rows : rowsById.values()) {
            if (random.nextDouble() < probability) {
                rows.forEach(row -> transcript.add("  " + row));
                try {
                    handleEffect(rows);
                } catch (ApiException error) {
                    // An attempt may still run, or have changed the row since it was listed.
                    transcript.add("refused: " + error.getMessage());
                    if (error.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
                        throw error;
                    }
                }
            }
        }
        return rowsById.size();
    }

    private void handleEffect(List<Row> rows) throws InterruptedException {
        Row row = rows.stream().filter(WorklistOperator::isOpen).toList().getLast();
        String id = row.json.path("effect_id").asString();
        String status = row.json.path("status").asString();
        boolean isUnknown = row.json.path("outcome").asString("").equals("unknown");
        Map<String, Object> body = new HashMap<>(Map.of("effect_ids", List.of(id), "note", "" + transcript.size()));
        boolean isReleasable = !row.json.has("later_status")
                && !manualPayments.containsKey(id)
                && (List.of("held", "changed_effect").contains(status) || (status.equals("unchanged") && isUnknown));
        if (isReleasable && random.nextBoolean()) {
            transcript.add("release " + id);
            admin.post(row.path + "/releases", body);
            return;
        }
        boolean isExecuted = service.payments.containsKey(id);
        if (List.of("changed", "irreversible").contains(status)
                && !row.json.has("later_status")
                && !row.json.has("outcome")) {
            assertThat(isExecuted).as("the bank has the payment of %s", row).isTrue();
        }
        body.put("reviewed_digest", row.json.path("digest").asLong());
        if (isUnknown) {
            body.put("executed", isExecuted);
        }
        transcript.add("sign off " + body);
        admin.post(row.path + "/sign-offs", body);
        JsonNode newest = rows.getLast().json;
        long amount = newest.has("later_status") || (isUnknown && !isExecuted) ? 0 : computeCorrection(newest);
        JsonNode payload = readPayload(newest.path("payload"));
        manualPayments.put(
                id,
                new Payment(payload.path("key").asString(), payload.path("type").asString(), amount));
    }

    private static long computeCorrection(JsonNode row) {
        long amount = readPayload(row.path("payload")).path("amount").asLong();
        boolean isReconciled = row.path("type").asString().equals("transfer");
        return switch (row.path("status").asString()) {
            case "held", "changed_effect" -> amount;
            case "unchanged", "undone_effect" -> 0;
            case "irreversible", "unknown" -> isReconciled ? 0 : -amount;
            case "changed" ->
                isReconciled
                        ? 0
                        : readPayload(row.path("new_payload")).path("amount").asLong() - amount;
            default -> throw new AssertionError("no action is defined for " + row);
        };
    }

    private static JsonNode readPayload(JsonNode payload) {
        return payload.isString() ? AdminClient.parseLine(payload.asString()) : payload;
    }

    private static boolean isOpen(Row row) {
        return row.json.path("open").asBoolean();
    }
}
