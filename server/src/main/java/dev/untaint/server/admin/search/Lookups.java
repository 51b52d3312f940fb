package dev.untaint.server.admin.search;

import dev.untaint.analysis.report.member.MemberList;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RequestSource;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import tools.jackson.databind.node.ObjectNode;

/** Looks requests up in all log groups, through their {@link LookupEndpoints}. Thread-safe. */
public record Lookups(GroupCalls groups) implements RequestSource {
    private static final Duration RECORDING_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RECORDING_POLL_INTERVAL = Duration.ofMillis(100);

    /** The results have no inputs. */
    @Override
    public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) throws InterruptedException {
        forEachRow(
                selector,
                "replacements=true",
                row -> visitor.visit(parseWithAncestry(row), RequestRows.getUndoingRepairId(row)));
    }

    public MemberList.OriginLookup createOriginLookup(boolean withInputs) {
        return (ids, sink) -> forEachRow(
                new Selector(null, 0, Long.MAX_VALUE, ids, null),
                "input=" + withInputs,
                row -> sink.accept(RequestRows.parseRow(row)));
    }

    /** A repair can be created while a group is down. That group counts as having older records. */
    @Override
    public long findCoveredFromMillis(long retainedFromMillis) throws InterruptedException {
        String target = LookupEndpoints.COVERED_FROM_PATH + "?time_millis=" + retainedFromMillis;
        return Collections.max(groups.callAllInAnyLayout(group -> {
            try {
                return groups.getInAnyLayout(group, target, Long.class, LeaderClient.SHORT_TIMEOUT);
            } catch (IOException | ApiException _) {
                return retainedFromMillis;
            }
        }));
    }

    @Override
    public void awaitRecords(long toMillis) throws InterruptedException {
        String target = LookupEndpoints.UNRECORDED_PATH + "?time_millis=" + Math.max(0, toMillis);
        long deadlineNanos = System.nanoTime() + RECORDING_TIMEOUT.toNanos();
        while (true) {
            List<String> shardNames = groups.getFromAll(target, String[].class, LeaderClient.LONG_TIMEOUT).stream()
                    .flatMap(Arrays::stream)
                    .toList();
            if (shardNames.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw ApiException.createUnavailable(
                        "the shards " + shardNames + " have not recorded all commands up to "
                                + Json.formatTime(toMillis) + " within " + RECORDING_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(RECORDING_POLL_INTERVAL);
        }
    }

    @Override
    public long[] selectWriterIds(long[] sortedIds) throws InterruptedException {
        LongStream.Builder ids = LongStream.builder();
        groups.interleave(
                LookupEndpoints.WRITERS_PATH,
                Codecs.get(Selector.class).encode(new Selector(null, 0, Long.MAX_VALUE, sortedIds, null)),
                row -> ids.add(Json.getRequestId(row, "request_id")));
        return ids.build().distinct().toArray();
    }

    /** Returns the row of each of {@code requestIds} that has a record, by its id. */
    public Map<String, ObjectNode> describeRequests(List<String> requestIds, boolean withInput)
            throws InterruptedException {
        Map<String, ObjectNode> rows = new HashMap<>();
        forEachRow(
                createSelector(requestIds),
                "input=" + withInput,
                row -> rows.merge(
                        Json.getText(row, "request_id"),
                        row,
                        (old, next) -> RequestRows.hasRootCall(old) ? old : next));
        return rows;
    }

    /** Passes on the steps of requests, one at a time. An empty row says that some are left out. */
    void forEachStep(List<String> requestIds, Consumer<ObjectNode> sink) throws InterruptedException {
        groups.interleave(
                LookupEndpoints.STEPS_PATH, Codecs.get(Selector.class).encode(createSelector(requestIds)), sink);
    }

    private void forEachRow(Selector selector, String query, Consumer<ObjectNode> sink) throws InterruptedException {
        groups.interleave(
                LookupEndpoints.MATCHES_PATH + "?" + query,
                Codecs.get(Selector.class).encode(selector),
                sink);
    }

    private static FoundRequest parseWithAncestry(ObjectNode row) {
        FoundRequest found = RequestRows.parseRow(row);
        byte[] ancestry = row.path(LookupEndpoints.ANCESTRY_MEMBER).binaryValue();
        RequestInfo request = found.request();
        long heldId = row.path(LookupEndpoints.HELD_ID_MEMBER).asLong();
        Rerun release = heldId == request.id() ? null : Rerun.createRedelivery(1, heldId, heldId, request.id(), 0);
        return new FoundRequest(
                new RequestInfo(request.id(), request.parentId(), request.principal(), request.traceId(), release),
                found.rootCall(),
                Codecs.get(Ancestry.class).decode(ancestry));
    }

    private static Selector createSelector(List<String> requestIds) {
        return new Selector(
                null,
                0,
                Long.MAX_VALUE,
                requestIds.stream().mapToLong(Ids::parseRequestId).sorted().toArray(),
                null);
    }
}
