package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.explain.DifferenceSearch;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallRevision;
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
    private static final int MAX_LINKS = 100;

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

    private record Explanation(@Nullable String nextRequestId, List<Link> chain) {}

    /** A difference that another request has caused. */
    private record Candidate(
            Difference.Kind kind,
            long timestamp,
            String callPath,
            long sourceId,
            @Nullable Via via) {}

    /** What one group knows of a request: its {@link Closure#findCause}, and the row of its root call. */
    private record Finding(
            long cause,
            boolean revised,
            @Nullable ObjectNode root,
            @Nullable Stop stop,
            @Nullable Candidate first) {
        Finding merge(Finding other) {
            return new Finding(
                    Math.max(cause, other.cause),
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
        List<Link> chain = new ArrayList<>();
        while (id != Ids.NONE
                && chain.size() < MAX_LINKS
                && (chain.isEmpty() || System.nanoTime() - deadlineNanos < 0)) {
            // Two requests that interleave can each see the other's write.
            Link link = visitedIds.add(id) ? findLink(repairId, id) : null;
            id = link == null ? Ids.NONE : Ids.parseRequestId(Objects.requireNonNullElse(link.causeRequestId, ""));
            if (link != null) {
                chain.add(link);
            }
        }
        if (chain.isEmpty()) {
            throw ApiException.createNotFound("repair " + repairId + " does not change "
                    + (requestText != null ? "request " + requestText : "any write of that field"));
        }
        Json.respond(context, new Explanation(Json.formatRequestId(id), chain));
    }

    private @Nullable Link findLink(long repairId, long requestId) throws InterruptedException {
        String id = Ids.formatRequestId(requestId);
        String target = GroupReportEndpoints.getPath(repairId, FINDING_PART) + "?request_id=" + id;
        Finding finding = services.groups().getFromAll(target, Finding.class, LeaderClient.LONG_TIMEOUT).stream()
                .reduce(Finding::merge)
                .orElseThrow();
        long cause = finding.cause == MemberBatch.DROPPED ? Closure.NO_CAUSE : finding.cause;
        if (finding.cause == Closure.NO_CAUSE && !finding.revised) {
            return null;
        }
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
            return new Link(request, result, "sent", Json.formatRequestId(parentId), null, finding.stop);
        }
        long sourceId = first != null && first.sourceId != Ids.NONE
                ? first.sourceId
                : MemberBatch.isRequestId(cause) ? cause : Ids.NONE;
        boolean isCaused = via == null && sourceId != Ids.NONE && sourceId == RequestRows.getEmitterId(request);
        return new Link(
                request, result, isCaused ? "caused" : "read", Json.formatRequestId(sourceId), via, finding.stop);
    }

    private void sendFinding(Context context) {
        long requestId = Parameters.parseRequestId(Parameters.require(context, "request_id"));
        GroupClosure source = services.readClosure(context);
        Finding[] finding = {new Finding(source.closure().findCause(requestId), false, null, null, null)};
        try (ReportMemory memory = services.createReportMemory()) {
            new DifferenceSearch(source, memory)
                    .forEachCall(requestId, call -> finding[0] = finding[0].merge(createFinding(call)));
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
        if (difference == null
                || difference.sourceId() == call.request().id()
                || (difference.kind() == Difference.Kind.INPUT && !call.path().isEmpty())) {
            return new Finding(Closure.NO_CAUSE, true, root, stop, null);
        }
        Via via = difference.kind() != Difference.Kind.FIELD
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
                true,
                root,
                stop,
                new Candidate(difference.kind(), timestamp, call.path(), difference.sourceId(), via));
    }

    private void sendWriter(Context context) {
        try (ReportMemory memory = services.createReportMemory()) {
            Json.respond(
                    context,
                    new DifferenceSearch(services.readClosure(context), memory)
                            .findWriter(
                                    Parameters.require(context, "service"),
                                    Parameters.require(context, "key"),
                                    Parameters.require(context, "field")));
        }
    }
}
