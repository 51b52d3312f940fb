package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.explain.CauseChain;
import dev.untaint.analysis.report.explain.LinkSearch;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.HistoryJson;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import dev.untaint.server.admin.search.Lookups;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Explains why a repair concerns a request or a field. The closure has each member's cause, which gives the chain of
 * requests, and each group's {@link LinkSearch} gives the write and the read of each link.
 */
public final class ExplainEndpoint {
    private static final String LINKS_PART = "links";

    private record Link(
            ObjectNode request,
            String reason,
            @Nullable String causeRequestId,
            @Nullable Via via) {}

    private record Via(String service, String key, String field, JsonNode read, JsonNode write) {}

    private record Explanation(@Nullable String nextRequestId, List<Link> chain) {}

    /** What one group has found for the link from {@code requestId} to its cause. */
    private record Candidate(long requestId, LinkSearch.Evidence evidence, Via via) {}

    private final AdminServices services;
    private final Lookups lookups;
    private final ReplayExplainer replayExplainer;

    public ExplainEndpoint(AdminServices services) {
        this.services = services;
        lookups = new Lookups(services.groups());
        replayExplainer = new ReplayExplainer(services);
    }

    public void register(RoutesConfig routes) {
        replayExplainer.register(routes);
        routes.get(
                "/v1/repairs/{id}/explain",
                services.routing().byClusterPart(LeaderClient.LONG_TIMEOUT, this::findChain, this::explain),
                QueryCheck.accept("request_id", "service", "key", "field", "group"));
        routes.post(
                AccessControl.INTERNAL_PATH + "repairs/{id}/" + LINKS_PART,
                services.routing().onGroup(this::listCandidates));
    }

    private void explain(Context context) throws Exception {
        long repairId = Parameters.getRepairId(context);
        if (context.queryParam("request_id") != null
                && Stream.of("service", "key", "field").anyMatch(context.queryParamMap()::containsKey)) {
            throw ApiException.createInvalid("give either request_id, or service, key and field");
        }
        // Refuses invalid parameters before the closure is requested.
        findChainGroup(context, services.getTopology());
        services.routing().selectGroups(context); // A chain crosses groups, so each group's response has all of it.
        if (ReportEndpoints.requireClosure(services.leaders(), repairId)
                .path("uses_replay_engine")
                .asBoolean()) {
            replayExplainer.explain(context, topology -> findChainGroup(context, topology));
            return;
        }
        String target = "/v1/repairs/" + repairId + "/explain?"
                + Parameters.copy(context, List.of("request_id", "service", "key", "field"));
        CauseChain chain = services.routing()
                .callInCommonLayout(topology -> services.groups()
                        .get(
                                topology,
                                findChainGroup(context, topology),
                                target,
                                CauseChain.class,
                                LeaderClient.LONG_TIMEOUT));
        Map<String, ObjectNode> requests = lookups.describeRequests(
                chain.requestIds().stream().map(Ids::formatRequestId).toList(), false);
        List<Candidate> candidates = new ArrayList<>();
        services.groups()
                .interleave(
                        GroupReportEndpoints.getPath(repairId, LINKS_PART),
                        chain,
                        row -> candidates.add(Json.MAPPER.treeToValue(row, Candidate.class)));
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < chain.requestIds().size(); index++) {
            long id = chain.requestIds().get(index);
            String cause = Json.formatRequestId(chain.getCause(index));
            ObjectNode request = requests.getOrDefault(Ids.formatRequestId(id), RequestRows.createUnknown(id));
            if (cause == null || cause.equals(Json.getText(request, "parent_request_id"))) {
                links.add(new Link(request, cause == null ? "marked" : "sent", cause, null));
            } else if (chain.getCause(index) == RequestRows.getEmitterId(request)) {
                links.add(new Link(request, "caused", cause, null));
            } else {
                links.add(new Link(request, "read", cause, findVia(id, candidates)));
            }
        }
        Json.respond(context, new Explanation(Json.formatRequestId(chain.nextRequestId()), links));
    }

    private static int findChainGroup(Context context, Topology topology) {
        return context.queryParam("request_id") != null
                ? 0
                : AdminServices.getOwner(
                                topology, Parameters.require(context, "service"), Parameters.require(context, "key"))
                        .group();
    }

    /** Returns null if the records are missing, or if they do not decide between two fields. */
    private static @Nullable Via findVia(long requestId, List<Candidate> candidates) {
        Stream<Candidate> matches = candidates.stream()
                .filter(candidate -> candidate.requestId == requestId)
                .sorted(Comparator.comparing(
                        Candidate::via, Comparator.comparing(Via::service).thenComparing(Via::key)));
        return CauseChain.selectLink(matches, Candidate::evidence)
                .map(Candidate::via)
                .orElse(null);
    }

    private void listCandidates(Context context) throws Exception {
        CauseChain chain = Json.readBody(context, CauseChain.class);
        GroupClosure source = readReplayable(services, context);
        try (ReportMemory memory = services.createReportMemory()) {
            LinkSearch search = new LinkSearch(source.createScan(new ScanTasks(null), memory));
            context.res().flushBuffer(); // The caller tries another replica if the headers are late.
            Lists.stream(context, List.of(), sink -> {
                for (int index = 0; index < chain.requestIds().size() && chain.getCause(index) != Ids.NONE; index++) {
                    long id = chain.requestIds().get(index);
                    for (LinkSearch.Link link : search.findLinks(id, chain.getCause(index))) {
                        sink.accept(Json.MAPPER.valueToTree(new Candidate(id, link.evidence(), createVia(link))));
                    }
                }
            });
        }
    }

    private Via createVia(LinkSearch.Link link) {
        return new Via(
                link.shard().service(),
                link.key(),
                link.write().field(),
                HistoryJson.describeOp(services.getTopology(), link.read()),
                HistoryJson.describeOp(services.getTopology(), link.write()));
    }

    /** Throws 410 if a link of a chain may have expired. */
    static GroupClosure readReplayable(AdminServices services, Context context) {
        GroupClosure source = services.readClosure(context);
        if (!source.isReplayable() || source.mayLackRevisions()) {
            throw ReportException.createExpired(source.closure().repairId());
        }
        return source;
    }

    private void findChain(Context context) {
        GroupClosure source = readReplayable(services, context);
        String requestText = context.queryParam("request_id");
        Json.respond(
                context,
                requestText != null
                        ? CauseChain.ofRequest(source, Parameters.parseRequestId(requestText))
                        : CauseChain.ofField(
                                source,
                                Parameters.require(context, "service"),
                                Parameters.require(context, "key"),
                                Parameters.require(context, "field")));
    }
}
