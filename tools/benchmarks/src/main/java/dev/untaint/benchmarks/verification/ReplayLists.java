package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.AdminClient;
import dev.untaint.model.id.Ids;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.JsonValues;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import dev.untaint.oracle.replay.EffectPairing;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.StopCause;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses the lists of a replay, and compares them with what the oracle expects. Immutable. */
final class ReplayLists {
    /** An effect that is not unchanged, or with {@code status} null a held emit of the request {@code id}. */
    private record EffectRow(
            long id, EffectPairing.@Nullable Status status, Value.@Nullable Bytes newPayload, boolean isOfNewChild) {
        EffectRow(long effectId, EffectPairing.Status status, Value.@Nullable Bytes newPayload) {
            this(effectId, status, newPayload, false);
        }

        /** The oracle derives other ids for new children than the cluster does, so their senders stand for them. */
        static EffectRow ofHeld(long requestId, Map<Long, Long> senderIdsByNewChild, Value.Bytes payload) {
            return new EffectRow(
                    senderIdsByNewChild.getOrDefault(requestId, requestId),
                    null,
                    payload,
                    senderIdsByNewChild.containsKey(requestId));
        }
    }

    private record ResponseRow(long requestId, Reply reply) {}

    private final Map<String, List<Future<CompressedList>>> downloadsByName = new HashMap<>();

    /** Starts the downloads. */
    ReplayLists(List<GroupClient> groups, String repairId, Tasks tasks) {
        for (String name : List.of("replayed", "stopped", "new-children", "effects")) {
            String path = AdminClient.getRepairPath(repairId) + "/" + name;
            downloadsByName.put(name, tasks.startAll(groups, group -> CompressedList.download(group, path)));
        }
    }

    /** Returns the requests that ran again, and the senders of stopped children, whose sends can start new ones. */
    LongSet parseScopeIds() throws InterruptedException {
        LongSet ids = new LongOpenHashSet(parseRows(getLists("replayed"), _ -> true, ReplayLists::parseRequestId));
        ids.addAll(
                parseRows(getLists("stopped"), row -> row.hasNonNull("parent_request_id"), ReplayLists::parseSenderId));
        return ids;
    }

    Map<Long, RepairClaim.Stop> parseStops() throws InterruptedException {
        return parseRows(getLists("stopped"), row -> row.hasNonNull("pass"), row -> row).stream()
                .collect(Collectors.toMap(
                        ReplayLists::parseRequestId,
                        row -> new RepairClaim.Stop(
                                row.required("pass").longValue(),
                                StopCause.listCauses(row.required("reason").stringValue()))));
    }

    /** Returns the number of reported changes by service, of those that {@code filter} accepts. */
    static Map<String, Long> checkChanges(
            List<RepairResult.FieldChange> expected,
            CompressedList list,
            Predicate<JsonNode> filter,
            Violations violations) {
        List<RepairResult.FieldChange> changes = parseRows(
                List.of(list),
                filter,
                row -> new RepairResult.FieldChange(
                        new Key(
                                row.required("service").stringValue(),
                                row.required("key").stringValue()),
                        row.required("field").stringValue(),
                        JsonValues.parse(row.path("before")),
                        JsonValues.parse(row.path("after"))));
        violations.compareRows(Check.CHANGES, expected, changes);
        return changes.stream()
                .collect(Collectors.groupingBy(change -> change.key().service(), TreeMap::new, Collectors.counting()));
    }

    void checkResponses(RepairResult expected, Violations violations) throws InterruptedException {
        violations.compareRows(
                Check.RESPONSES,
                expected.responses().entrySet().stream()
                        .map(entry -> new ResponseRow(entry.getKey(), entry.getValue()))
                        .toList(),
                parseRows(
                        getLists("replayed"),
                        row -> row.required("response_changed").booleanValue(),
                        ReplayLists::parseResponse));
    }

    /**
     * Returns the number of reported effects by type and status. The statuses of {@code isAdopted} ones are not
     * checked.
     */
    Map<String, Map<String, Long>> checkEffects(RepairResult expected, LongPredicate isAdopted, Violations violations)
            throws InterruptedException {
        List<EffectRow> expectedRows = new ArrayList<>();
        Map<Long, Long> expectedSenderIds = expected.newChildren().stream()
                .map(RepairResult.Child::request)
                .collect(Collectors.toMap(Request::id, Request::senderId));
        Map<Long, Long> reportedSenderIds = parseRows(getLists("new-children"), _ -> true, row -> row).stream()
                .collect(Collectors.toMap(ReplayLists::parseRequestId, ReplayLists::parseSenderId));
        violations.compareRows(Check.CHILDREN, expectedSenderIds.values(), reportedSenderIds.values());
        expected.effects()
                .pairs()
                .forEach((id, pair) -> expectedRows.add(new EffectRow(id, pair.status(), pair.payload())));
        expected.effects()
                .held()
                .forEach(emit ->
                        expectedRows.add(EffectRow.ofHeld(emit.requestId(), expectedSenderIds, emit.payload())));
        List<EffectRow> reportedRows =
                parseRows(getLists("effects"), row -> !isUnchanged(row), row -> parseEffect(row, reportedSenderIds));
        List.of(expectedRows, reportedRows).forEach(rows -> rows.removeIf(row -> isAdopted.test(row.id)));
        violations.compareRows(Check.EFFECTS, expectedRows, reportedRows);
        return ReportChecks.countEffects(getLists("effects"));
    }

    private List<CompressedList> getLists(String name) throws InterruptedException {
        return Tasks.getResults(Objects.requireNonNull(downloadsByName.get(name)));
    }

    private static <T> List<T> parseRows(
            List<CompressedList> lists, Predicate<JsonNode> filter, Function<JsonNode, T> parser) {
        List<T> rows = Collections.synchronizedList(new ArrayList<>());
        for (CompressedList list : lists) {
            list.forEachBlock(lines ->
                    rows.addAll(lines.stream().filter(filter).map(parser).toList()));
        }
        return rows;
    }

    private static ResponseRow parseResponse(JsonNode row) {
        Reply.Status status =
                Reply.Status.valueOf(row.required("outcome_after").stringValue().toUpperCase(Locale.ROOT));
        JsonNode output = row.required("output_after");
        return new ResponseRow(
                parseRequestId(row),
                status == Reply.Status.OK
                        ? new Reply(status, encodeJson(output))
                        : Reply.ofFailure(status, output.stringValue()));
    }

    /** An attempt without a recorded success has the status {@code unknown}, whatever it is paired with. */
    private static boolean isUnchanged(JsonNode row) {
        String status = row.required("status").stringValue();
        return status.equals("unchanged")
                || (status.equals("unknown") && row.path("new_payload").equals(row.path("payload")));
    }

    private static EffectRow parseEffect(JsonNode row, Map<Long, Long> senderIdsByNewChild) {
        String status = row.required("status").stringValue();
        if (status.equals("held")) {
            return EffectRow.ofHeld(parseRequestId(row), senderIdsByNewChild, encodeJson(row.required("payload")));
        }
        return new EffectRow(
                Ids.parseEffectId(row.required("effect_id").stringValue()),
                switch (status) {
                    case "changed" -> EffectPairing.Status.CHANGED;
                    case "cancelled" -> EffectPairing.Status.CANCELLED;
                    case "compensated", "irreversible" -> EffectPairing.Status.UNPAIRED;
                    case "unknown" ->
                        row.hasNonNull("new_payload") ? EffectPairing.Status.CHANGED : EffectPairing.Status.UNPAIRED;
                    default -> throw new BenchmarkException("an effect has an unexpected status: " + row);
                },
                row.hasNonNull("new_payload") ? encodeJson(row.required("new_payload")) : null);
    }

    private static long parseRequestId(JsonNode row) {
        return RequestIds.parse(row.required("request_id").stringValue());
    }

    private static long parseSenderId(JsonNode row) {
        return RequestIds.parse(row.required("parent_request_id").stringValue());
    }

    private static Value.Bytes encodeJson(JsonNode json) {
        return new Value.Bytes(JsonMapper.shared().writeValueAsBytes(json));
    }
}
