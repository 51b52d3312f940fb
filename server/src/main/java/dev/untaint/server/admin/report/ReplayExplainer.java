package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.explain.DifferenceSearch;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import dev.untaint.server.admin.search.Lookups;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Explains a repair that the replay engine has computed. Each link of the chain is the first difference that a request
 * sees, which names the next request. Thread-safe.
 */
final class ReplayExplainer {
    private static final String FINDING_PART = "difference";
    private static final String WRITER_PART = "writer";
    private static final String ALL_KEYS_PARAMETER = "all_keys";
    private static final int MAX_LINKS = 100;
    private static final int MAX_EARLIER_LINKS = 10 * MAX_LINKS;

    /** Each link reads all revisions of the request's keys, so a chain along a hot key ends early. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(1);

    private static final Comparator<Candidate> FIRST_DIFFERENCE = Comparator.comparing(Candidate::kind)
            .thenComparingLong(Candidate::timestamp)
            .thenComparing(Candidate::callPath);

    private record Link(
            ObjectNode request,
            String result,
            String reason,
            @Nullable String causeRequestId,
            @Nullable Via via,
            @Nullable Stop stop) {}

    private record Via(String service, String key, String field, JsonNode recorded, JsonNode corrected) {}

    private record Stop(String reason, int pass) {}

    private record Explanation(@Nullable String nextRequestId, List<JsonNode> chain) {}

    /** A difference that another request has caused. */
    private record Candidate(
            Difference.Kind kind,
            long timestamp,
            String callPath,
            long sourceId,
            @Nullable Via via) {}

    /**
     * What one group knows of a request: its {@link Closure#findCause}, and the row of its root call.
     *
     * @param removalId the earlier repair by which it was removed before this one, or 0
     * @param replacedId the aborted child that the request replaces, or {@link Ids#NONE}
     */
    private record Finding(
            long cause,
            long removalId,
            long replacedId,
            boolean revised,
            @Nullable ObjectNode root,
            @Nullable Stop stop,
            @Nullable Candidate first) {
        boolean isChanged() {
            return cause != Closure.NO_CAUSE || revised;
        }

        /** Returns whether the request's first difference may be in a call that a replay has added. */
        boolean needsSource() {
            return first == null && (cause == MemberBatch.STOPPED || (cause == Closure.NO_CAUSE && revised));
        }

        Finding merge(Finding other) {
            return new Finding(
                    Math.max(cause, other.cause),
                    Math.max(removalId, other.removalId),
                    replacedId == Ids.NONE ? other.replacedId : replacedId,
                    revised || other.revised,
                    root == null ? other.root : root,
                    stop == null ? other.stop : stop,
                    Stream.concat(Stream.ofNullable(first), Stream.ofNullable(other.first))
                            .min(FIRST_DIFFERENCE)
                            .orElse(null));
        }
    }

    private final AdminServices services;

    ReplayExplainer(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        String path = AccessControl.INTERNAL_PATH + "repairs/{id}/";
        routes.get(path + FINDING_PART, services.routing().onGroup(this::sendFinding));
        routes.get(path + WRITER_PART, services.routing().onGroup(this::sendWriter));
    }

    /** {@code findOwnerGroup} returns the group of the call's key, if it has one. */
    void explain(Context context, ToIntFunction<Topology> findOwnerGroup) throws Exception {
        long repairId = Parameters.getRepairId(context);
        String requestText = context.queryParam("request_id");
        long id = requestText != null
                ? Parameters.parseRequestId(requestText)
                : services.routing()
                        .callInCommonLayout(topology -> services.groups()
                                .get(
                                        topology,
                                        findOwnerGroup.applyAsInt(topology),
                                        GroupReportEndpoints.getPath(repairId, WRITER_PART) + "?"
                                                + Parameters.copy(context, List.of("service", "key", "field")),
                                        Long.class,
                                        LeaderClient.LONG_TIMEOUT));
        long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
        Set<Long> visitedIds = new HashSet<>();
        List<JsonNode> chain = new ArrayList<>();
        while (id != Ids.NONE
                && chain.size() < MAX_LINKS
                && (chain.isEmpty() || System.nanoTime() - deadlineNanos < 0)) {
            // Two requests that interleave can each see the other's write.
            Finding finding = visitedIds.add(id) ? readFinding(repairId, id) : null;
            if (finding == null || !finding.isChanged()) {
                id = Ids.NONE;
            } else if (finding.needsSource() && finding.removalId != 0) {
                id = appendEarlierChain(repairId, finding, id, chain);
                break;
            } else {
                Link link = createLink(repairId, finding, id);
                chain.add(Json.MAPPER.valueToTree(link));
                id = Ids.parseRequestId(Objects.requireNonNullElse(link.causeRequestId, ""));
            }
        }
        if (chain.isEmpty()) {
            throw ApiException.createNotFound("repair " + repairId + " does not change "
                    + (requestText != null ? "request " + requestText : "any write of that field"));
        }
        Json.respond(context, new Explanation(Json.formatRequestId(id), chain));
    }

    /**
     * A request that stays removed sees only what an earlier repair has changed, so that repair has its chain. Returns
     * where that continues, which must be a request that {@code repairId} can explain.
     */
    private long appendEarlierChain(long repairId, Finding finding, long requestId, List<JsonNode> chain)
            throws IOException, InterruptedException {
        int firstIndex = chain.size();
        long id = requestId;
        do {
            String target = "/v1/repairs/" + finding.removalId + "/explain?request_id=" + Ids.formatRequestId(id);
            try (InputStream body =
                    services.leaders().get(LeaderClient.COORDINATOR, target, LeaderClient.LONG_TIMEOUT)) {
                JsonNode earlier = Json.MAPPER.readTree(body);
                for (JsonNode link : earlier.path("chain")) {
                    chain.add(link.asObject().put("result", link.path("result").asString("removed")));
                }
                id = Json.getRequestId(earlier, "next_request_id");
            }
        } while (id != Ids.NONE
                && chain.size() < MAX_EARLIER_LINKS
                && !readFinding(repairId, id, false).isChanged());
        chain.get(firstIndex).asObject().set("stop", Json.MAPPER.valueToTree(finding.stop));
        return id;
    }

    private Finding readFinding(long repairId, long requestId) throws InterruptedException {
        Finding finding = readFinding(repairId, requestId, Ids.isDerived(requestId));
        return finding.needsSource() && !Ids.isDerived(requestId) ? readFinding(repairId, requestId, true) : finding;
    }

    private Finding readFinding(long repairId, long requestId, boolean searchesAllKeys) throws InterruptedException {
        String target = GroupReportEndpoints.getPath(repairId, FINDING_PART) + "?request_id="
                + Ids.formatRequestId(requestId) + "&" + ALL_KEYS_PARAMETER + "=" + searchesAllKeys;
        return services.groups().getFromAll(target, Finding.class, LeaderClient.LONG_TIMEOUT).stream()
                .reduce(Finding::merge)
                .orElseThrow();
    }

    private Link createLink(long repairId, Finding finding, long requestId) throws InterruptedException {
        String id = Ids.formatRequestId(requestId);
        long cause = finding.cause == MemberBatch.DROPPED ? Closure.NO_CAUSE : finding.cause;
        ObjectNode request = new Lookups(services.groups())
                .describeRequests(List.of(id), false)
                .getOrDefault(
                        id, Objects.requireNonNullElseGet(finding.root, () -> RequestRows.createUnknown(requestId)));
        Candidate first = finding.first;
        Via via = first == null ? null : first.via;
        if (cause == MemberBatch.MARKED || cause == MemberBatch.RETAINED) {
            return new Link(request, "removed", cause == MemberBatch.MARKED ? "marked" : "retained", null, null, null);
        } else if (cause == MemberBatch.RESTORED) {
            return new Link(request, "restored", "restored", null, via, null);
        }
        String result = cause == Closure.NO_CAUSE ? "replayed" : "removed";
        long parentId = Json.getRequestId(request, "parent_request_id");
        if (cause == MemberBatch.UNSENT
                || (parentId != Ids.NONE
                        && (first == null || first.kind == Difference.Kind.INPUT || cause == parentId))) {
            // A replacement has the parent of the aborted child, which the repair need not change.
            long senderId = finding.replacedId == Ids.NONE
                            || readFinding(repairId, parentId).isChanged()
                    ? parentId
                    : finding.replacedId;
            return new Link(request, result, "sent", Json.formatRequestId(senderId), null, finding.stop);
        }
        long sourceId = first != null
                ? first.sourceId
                : MemberBatch.isRequestId(cause) && cause != requestId ? cause : Ids.NONE;
        boolean isCaused = via == null && sourceId != Ids.NONE && sourceId == RequestRows.getEmitterId(request);
        return new Link(
                request, result, isCaused ? "caused" : "read", Json.formatRequestId(sourceId), via, finding.stop);
    }

    private void sendFinding(Context context) {
        long requestId = Parameters.parseRequestId(Parameters.require(context, "request_id"));
        GroupClosure source = ExplainEndpoint.readReplayable(services, context);
        Closure removal = Closure.findRemoval(source.earlierClosures(), requestId);
        Finding[] finding = {
            new Finding(
                    source.closure().findCause(requestId),
                    removal == null ? 0 : removal.repairId(),
                    Ids.NONE,
                    false,
                    null,
                    null,
                    null)
        };
        try (ReportMemory memory = services.createReportMemory()) {
            new DifferenceSearch(source, memory)
                    .forEachCall(
                            requestId,
                            Parameters.isTrue(context, ALL_KEYS_PARAMETER),
                            call -> finding[0] = finding[0].merge(createFinding(call)));
        }
        Json.respond(context, finding[0]);
    }

    private static Finding createFinding(DifferenceSearch.KeyCall found) {
        CallRevision call = found.call();
        Removal removal = call.changes().removal();
        Stop stop = removal == null || removal.stopReason() == null || removal.stopReason() == StopReason.TAINTED
                ? null
                : new Stop(Json.formatConstant(removal.stopReason()), removal.pass());
        ObjectNode root = call.path().isEmpty()
                ? RequestRows.createRow(
                        new FoundRequest(
                                call.request(),
                                new FoundRequest.RootCall(found.service(), found.key(), call.handler(), new byte[0])),
                        false)
                : null;
        Difference difference = found.difference();
        if (difference == null || !found.hasSource()) {
            return new Finding(Closure.NO_CAUSE, 0, findReplacedId(call), true, root, stop, null);
        }
        Via via = difference.field().isEmpty()
                ? null
                : new Via(
                        found.service(),
                        found.key(),
                        difference.field(),
                        Json.toNode(difference.recorded()),
                        Json.toNode(difference.corrected()));
        long timestamp = difference.stepIndex() < call.orders().size()
                ? call.orders().get(difference.stepIndex()).timestamp()
                : 0;
        return new Finding(
                Closure.NO_CAUSE,
                0,
                findReplacedId(call),
                true,
                root,
                stop,
                new Candidate(difference.kind(), timestamp, call.path(), difference.sourceId(), via));
    }

    private static long findReplacedId(CallRevision call) {
        ChildBinding binding = call.binding();
        return binding != null
                        && DerivedIds.deriveReplacementId(binding.sender().requestId())
                                == call.request().id()
                ? binding.sender().requestId()
                : Ids.NONE;
    }

    private void sendWriter(Context context) {
        try (ReportMemory memory = services.createReportMemory()) {
            Json.respond(
                    context,
                    new DifferenceSearch(ExplainEndpoint.readReplayable(services, context), memory)
                            .findWriter(
                                    Parameters.require(context, "service"),
                                    Parameters.require(context, "key"),
                                    Parameters.require(context, "field")));
        }
    }
}
