package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.LinkSearch;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.core.trace.ScanTasks;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.HistoryJson;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RequestRows;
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
final class ExplainEndpoint {
    private static final int MAX_LINKS = 100;
    private static final String LINKS_PART = "links";

    /** Each request is followed by its cause. {@code nextRequestId} is the last one's, or null if that is marked. */
    private record Chain(List<String> requestIds, @Nullable String nextRequestId) {
        List<String> listIdsWithNext() {
            return Stream.concat(requestIds.stream(), Stream.ofNullable(nextRequestId))
                    .toList();
        }
    }

    private record Link(
            ObjectNode request,
            String reason,
            @Nullable String causeRequestId,
            @Nullable Via via) {}

    private record Via(String service, String key, String field, JsonNode read, JsonNode write) {}

    private record Explanation(@Nullable String nextRequestId, List<Link> chain) {}

    /** What one group has found for the link from {@code requestId} to its cause. */
    private record Candidate(String requestId, LinkSearch.Evidence evidence, Via via) {}

    private final AdminServices services;
    private final Lookups lookups;

    ExplainEndpoint(AdminServices services) {
        this.services = services;
        lookups = new Lookups(services.groups());
    }

    void register(RoutesConfig routes) {
        routes.get(
                "/v1/repairs/{id}/explain",
                services.routing().byGroup(LeaderClient.LONG_TIMEOUT, this::findChain, this::explain),
                QueryCheck.accept("request_id", "service", "key", "field", "group"));
        routes.post(
                AccessControl.INTERNAL_PATH + "repairs/{id}/" + LINKS_PART,
                services.routing().onGroup(this::listCandidates));
    }

    private void explain(Context context) throws Exception {
        long repairId = RepairEndpoints.getRepairId(context);
        if (context.queryParam("request_id") != null && context.queryParamMap().size() > 1) {
            throw ApiException.createInvalid("give either request_id, or service, key and field");
        }
        int group = context.queryParam("request_id") != null
                ? 0
                : services.getOwner(Parameters.require(context, "service"), Parameters.require(context, "key"))
                        .group();
        ReportEndpoints.requireClosure(services.leaders(), repairId);
        String target = "/v1/repairs/" + repairId + "/explain?"
                + Parameters.copy(context, List.of("request_id", "service", "key", "field"));
        Chain chain = services.groups().get(group, target, Chain.class, LeaderClient.LONG_TIMEOUT);
        List<String> ids = chain.listIdsWithNext();
        Map<String, ObjectNode> requests = lookups.describeRequests(ids, false);
        List<Candidate> candidates = new ArrayList<>();
        services.groups()
                .interleave(
                        GroupReportEndpoints.getPath(repairId, LINKS_PART),
                        chain,
                        row -> candidates.add(Json.MAPPER.treeToValue(row, Candidate.class)));
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < chain.requestIds.size(); index++) {
            String id = ids.get(index);
            String cause = index + 1 < ids.size() ? ids.get(index + 1) : null;
            ObjectNode request = requests.getOrDefault(id, RequestRows.createUnknown(Ids.parseRequestId(id)));
            if (cause == null || cause.equals(Json.getText(request, "parent_request_id"))) {
                links.add(new Link(request, cause == null ? "marked" : "sent", cause, null));
            } else {
                links.add(new Link(request, "read", cause, findVia(id, candidates)));
            }
        }
        Json.respond(context, new Explanation(chain.nextRequestId, links));
    }

    /** Returns null if the records are missing, or if they do not decide between two fields. */
    private static @Nullable Via findVia(String requestId, List<Candidate> candidates) {
        List<Candidate> ranked = candidates.stream()
                .filter(candidate -> candidate.requestId.equals(requestId))
                .sorted(Comparator.comparing(Candidate::evidence)
                        .thenComparing(candidate -> candidate.via.service)
                        .thenComparing(candidate -> candidate.via.key))
                .toList();
        if (ranked.isEmpty()) {
            return null;
        }
        Candidate best = ranked.getFirst();
        return best.evidence.isProof() || ranked.size() == 1 || ranked.get(1).evidence != best.evidence
                ? best.via
                : null;
    }

    private void listCandidates(Context context) throws Exception {
        List<String> ids = Json.readBody(context, Chain.class).listIdsWithNext();
        GroupClosure source = readReplayable(context);
        try (ReportMemory memory = services.createReportMemory()) {
            LinkSearch search = new LinkSearch(source.createScan(new ScanTasks(null), memory));
            context.res().flushBuffer(); // The caller tries another replica if the headers are late.
            Lists.stream(context, List.of(), sink -> {
                for (int index = 0; index + 1 < ids.size(); index++) {
                    String id = ids.get(index);
                    for (LinkSearch.Link link :
                            search.findLinks(Ids.parseRequestId(id), Ids.parseRequestId(ids.get(index + 1)))) {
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

    private GroupClosure readReplayable(Context context) {
        GroupClosure source = GroupClosure.read(services, context);
        if (!source.isReplayable()) {
            throw ApiException.createExpired(
                    GroupClosure.describeExpiry(source.closure().repairId()));
        }
        return source;
    }

    private void findChain(Context context) {
        GroupClosure source = readReplayable(context);
        String requestText = context.queryParam("request_id");
        long id = requestText != null ? Parameters.parseRequestId(requestText) : findLastWriter(context, source);
        if (source.findCause(id) < 0) {
            throw ApiException.createNotFound("repair " + source.closure().repairId() + " does not undo "
                    + (requestText != null ? "request " + requestText : "any write of that field"));
        }
        List<String> ids = new ArrayList<>();
        for (; id > MemberBatch.MARKED && ids.size() < MAX_LINKS; id = source.findCause(id)) {
            ids.add(Ids.formatRequestId(id));
        }
        if (id < 0) {
            throw ApiException.createUnavailable("a cause of the plan has not reached this log group yet");
        }
        Json.respond(context, new Chain(ids, Json.formatRequestId(id)));
    }

    /** Returns the last member that wrote the call's field, or {@link Ids#NONE}. */
    private static long findLastWriter(Context context, GroupClosure source) {
        return new LastWriterSearch(
                        source,
                        Parameters.require(context, "service"),
                        Parameters.require(context, "key"),
                        Parameters.require(context, "field"))
                .findWriter();
    }
}
