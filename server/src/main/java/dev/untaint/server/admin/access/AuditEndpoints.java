package dev.untaint.server.admin.access;

import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminChange;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.routing.StaleCalls;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the audit log, and records the exports that any node serves. */
public final class AuditEndpoints {
    private static final String EXPORTS_PATH = AccessControl.INTERNAL_PATH + "exports";
    private static final String ADMISSIONS_PATH = AccessControl.INTERNAL_PATH + "admissions";
    private static final int MAX_SCANNED_ENTRIES = 10_000;
    private static final List<String> FILTERS = List.of("actor", "action", "target");
    private static final List<String> COLUMNS =
            List.of("sequence", "time", "actor", "action", "target", "details", "outcome");

    private record Export(String actor, String action, String target, String list) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final LeaderClient leaders;

    public AuditEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
        leaders = services.leaders();
    }

    public void register(RoutesConfig routes) {
        routes.get(
                "/v1/audit",
                routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::listEntries),
                QueryCheck.acceptList(FILTERS));
        routes.get("/v1/audit-sequence", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::respondWithSequence));
        routes.post(EXPORTS_PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::appendExport));
        routes.post(
                ADMISSIONS_PATH,
                routing.onCoordinator(
                        LeaderClient.LONG_TIMEOUT,
                        context -> Json.respond(
                                context,
                                local.admitChange(Json.MAPPER.readValue(context.bodyAsBytes(), AdminChange.class)))));
        for (String list : List.of("history", "requests", "key-history")) {
            routes.beforeMatched("/v1/" + list, context -> {
                // A group's leader records the export of its history.
                if (!Lists.isPaged(context) && !(list.equals("history") && Routing.isGroupCall(context))) {
                    recordClusterExport(leaders, context);
                }
            });
        }
        routes.beforeMatched("/v1/requests/{id}", this::recordView);
        routes.beforeMatched("/v1/key-history", context -> {
            if (Lists.isPaged(context)) {
                recordView(context);
            }
        });
    }

    /**
     * Records a read of past values, which may have been deleted since. The root token is exempt: nodes use it, and it
     * must work without the metadata group.
     */
    private void recordView(Context context) throws IOException {
        if (!AccessControl.getIdentity(context).name().equals(AccessControl.ROOT_NAME)) {
            recordClusterExport(leaders, context);
        }
    }

    /** Records that the caller of {@code context} exports the list at its path. */
    public static void recordClusterExport(LeaderClient leaders, Context context) throws IOException {
        String list = context.path().substring("/v1/".length());
        recordExport(
                leaders, context, "cluster", context.queryString() == null ? list : list + "?" + context.queryString());
    }

    /** Records that the caller of {@code context} exports a list of a repair. */
    public static void recordExport(LeaderClient leaders, Context context, long repairId, String list)
            throws IOException {
        recordExport(leaders, context, "repair " + repairId, list);
    }

    private static void recordExport(LeaderClient leaders, Context context, String target, String list)
            throws IOException {
        recordAction(leaders, context, AuditEntry.EXPORT, target, list);
    }

    /** Records what the caller of {@code context} is about to do on a node that need not be the coordinator. */
    public static void recordAction(LeaderClient leaders, Context context, String action, String target, String details)
            throws IOException {
        Export export = new Export(AccessControl.getIdentity(context).name(), action, target, details);
        leaders.call(LeaderClient.COORDINATOR, "POST", EXPORTS_PATH, export, LeaderClient.LONG_TIMEOUT)
                .close();
    }

    /** Has the coordinator check and audit a change that this node then carries out, or throws its refusal. */
    public static void admitChange(LeaderClient leaders, Context context, String action, String target, String details)
            throws IOException {
        AdminChange change = AdminChange.create(context, action, target, details);
        try (InputStream body =
                leaders.call(LeaderClient.COORDINATOR, "POST", ADMISSIONS_PATH, change, LeaderClient.LONG_TIMEOUT)) {
            LocalReplicas.setPendingAction(context, Json.MAPPER.readValue(body, AuditEntry.Action.class));
        }
    }

    private void appendExport(Context context) {
        Export export = Json.readBody(context, Export.class);
        local.submitAs(export.actor, export.action, export.target, export.list, new MetadataCommand.Barrier());
        Json.respond(context, Map.of());
    }

    private void respondWithSequence(Context context) {
        long sequence = local.readCoordinator(coordinator -> StaleCalls.getLastSequence(coordinator.getAdminRecords()));
        Json.respond(context, Json.createObject().put("sequence", sequence));
    }

    private void listEntries(Context context) throws Exception {
        Predicate<JsonNode> filter = Parameters.createFilter(context, FILTERS);
        Lists.respond(context, COLUMNS, (cursor, limit) -> readPage(cursor, limit, filter));
    }

    private Lists.Page readPage(@Nullable String cursor, int limit, Predicate<JsonNode> filter) {
        long before = cursor == null ? Long.MAX_VALUE : Parameters.parseCount("cursor", cursor);
        List<AuditEntry> entries = local.readCoordinator(
                coordinator -> coordinator.getAdminRecords().listAuditEntries(before, MAX_SCANNED_ENTRIES));
        List<ObjectNode> rows = new ArrayList<>();
        int scannedCount = 0;
        while (scannedCount < entries.size() && rows.size() < limit) {
            AuditEntry entry = entries.get(scannedCount++);
            ObjectNode row = createRow(entry);
            if (filter.test(row) || entry.action().name().equals(AuditEntry.TRUNCATE)) {
                rows.add(row);
            }
        }
        boolean hasMore = scannedCount < entries.size() || scannedCount == MAX_SCANNED_ENTRIES;
        return new Lists.Page(
                rows, hasMore ? Long.toString(entries.get(scannedCount - 1).sequence()) : null, null);
    }

    private static ObjectNode createRow(AuditEntry entry) {
        AuditEntry.Action action = entry.action();
        return Json.createObject()
                .put("sequence", entry.sequence())
                .put("time", Json.formatTime(action.timeMillis()))
                .put("actor", action.actor())
                .put("action", action.name())
                .put("target", action.target())
                .put("details", action.details())
                .put("outcome", entry.outcome());
    }
}
