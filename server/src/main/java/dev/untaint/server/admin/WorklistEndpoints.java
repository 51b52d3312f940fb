package dev.untaint.server.admin;

import dev.untaint.core.coordinator.AuditEntry;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.RepairStatus;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The calls that list and sign off the effects that need a person. The coordinator answers them. */
final class WorklistEndpoints {
    private static final String PATH = "/v1/repairs/{id}/worklist";
    private static final int MAX_EFFECT_IDS = 10_000;
    private static final int MAX_NOTE_LENGTH = 1_000;
    private static final int MAX_NAMED_IDS = 10;

    private record SignOffRequest(
            @Nullable String note,
            @Nullable List<String> effectIds,
            @Nullable String service,
            @Nullable String type,
            @Nullable String status,
            boolean all) {
        boolean matches(Worklist.CategoryCounts category) {
            return (service == null || service.equals(category.service()))
                    && (type == null || type.equals(category.type()))
                    && (status == null || status.equals(category.status()));
        }
    }

    private final AdminServices services;
    private final LocalReplicas local;

    WorklistEndpoints(AdminServices services) {
        this.services = services;
        local = services.local();
    }

    void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.get(PATH, routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::listItems));
        routes.get(PATH + "/summary", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::getSummary));
        routes.post(PATH + "/sign-offs", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::signOff));
    }

    private Worklist getWorklist(Context context) throws InterruptedException {
        long repairId = RepairEndpoints.getRepairId(context);
        if (local.getStatus(repairId).phase() != RepairStatus.Phase.DONE) {
            throw ApiException.createConflict("repair " + repairId + " has no worklist until it is done");
        }
        return services.reports()
                .getReport(repairId, false)
                .getWorklist(local.readPolicy(policy -> policy.getWorklistVersion(repairId)));
    }

    private Worklist.View createView(Context context, Worklist worklist) {
        long repairId = RepairEndpoints.getRepairId(context);
        return worklist.createView(local.readCoordinator(
                coordinator -> coordinator.getAdminRecords().listSignOffs(repairId)));
    }

    private void getSummary(Context context) throws InterruptedException {
        Json.respond(context, createView(context, getWorklist(context)).createSummary());
    }

    private void listItems(Context context) throws Exception {
        Worklist.View view = createView(context, getWorklist(context));
        boolean openOnly = Parameters.isTrue(context, "open");
        Predicate<JsonNode> filter = Parameters.createFilter(context, RepairList.EFFECTS.getFilters())
                .and(row -> !openOnly || !row.hasNonNull("sign_off"));
        if (Lists.isCsv(context)) {
            local.submit(
                    context,
                    AuditEntry.EXPORT,
                    "repair " + RepairEndpoints.getRepairId(context),
                    "worklist",
                    new MetadataCommand.Barrier());
        }
        List<String> columns = Stream.concat(
                        RepairList.EFFECTS.getColumns().stream(),
                        Stream.of("sign_off/actor", "sign_off/time", "sign_off/note"))
                .toList();
        Lists.respond(context, columns, (cursor, limit) -> view.readPage(cursor, limit, filter));
    }

    private void signOff(Context context) throws InterruptedException {
        SignOffRequest request = Json.readBody(context, SignOffRequest.class);
        String note = validate(request);
        Worklist worklist;
        try {
            worklist = getWorklist(context);
        } catch (ApiException error) {
            // A 202 would say that the sign-off was accepted.
            throw error.isNotReady() ? ApiException.createUnavailable("the worklist is being computed") : error;
        }
        long[] effectIds = request.effectIds == null ? new long[0] : parseEffectIds(request.effectIds, worklist);
        List<SignOff.CategorySize> categories =
                request.effectIds == null ? selectCategories(request, createView(context, worklist)) : List.of();
        if (effectIds.length > 0 || !categories.isEmpty()) {
            long repairId = RepairEndpoints.getRepairId(context);
            SignOff signOff = new SignOff(
                    repairId,
                    AccessControl.getIdentity(context).name(),
                    local.getClusterTimeMillis(),
                    note,
                    effectIds,
                    categories);
            local.submit(
                    context,
                    "worklist.sign_off",
                    "repair " + repairId,
                    describe(signOff),
                    new MetadataCommand.AddSignOff(signOff));
        }
        Json.respond(context, createView(context, worklist).createSummary());
    }

    /** Returns the note. */
    private static String validate(SignOffRequest request) {
        boolean byCategory = request.service != null || request.type != null || request.status != null;
        if (Stream.of(request.effectIds != null, byCategory, request.all)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw ApiException.createInvalid(
                    "a sign-off needs exactly one of: effect_ids; service, type and status; all");
        }
        if (request.note == null || request.note.isBlank() || request.note.length() > MAX_NOTE_LENGTH) {
            throw ApiException.createInvalid("a sign-off needs a note of 1 to " + MAX_NOTE_LENGTH + " characters");
        }
        return request.note;
    }

    private static long[] parseEffectIds(List<String> ids, Worklist worklist) {
        if (ids.isEmpty() || ids.size() > MAX_EFFECT_IDS) {
            throw ApiException.createInvalid(
                    "effect_ids has " + ids.size() + " ids; the limits are 1 and " + MAX_EFFECT_IDS);
        }
        List<String> unknownIds = ids.stream()
                .map(String::valueOf)
                .filter(id -> !worklist.contains(Ids.parseEffectId(id)))
                .limit(MAX_NAMED_IDS)
                .toList();
        if (!unknownIds.isEmpty()) {
            throw ApiException.createInvalid("effect_ids has ids that are not on the worklist, such as " + unknownIds);
        }
        return ids.stream().mapToLong(Ids::parseEffectId).sorted().distinct().toArray();
    }

    /** Leaves out what is signed off already, so that a repeated call adds nothing. */
    private static List<SignOff.CategorySize> selectCategories(SignOffRequest request, Worklist.View view) {
        List<Worklist.CategoryCounts> matches = view.createSummary().categories().stream()
                .filter(request::matches)
                .toList();
        if (matches.isEmpty() && !request.all) {
            throw ApiException.createInvalid("no effect on the worklist has that service, type and status");
        }
        return matches.stream()
                .filter(counts -> counts.open() > 0)
                .map(counts -> new SignOff.CategorySize(
                        new SignOff.Category(counts.service(), counts.type(), counts.status()), counts.total()))
                .toList();
    }

    private static String describe(SignOff signOff) {
        Stream<String> categories = signOff.categories().stream()
                .map(signed -> "all %d %s %s of %s"
                        .formatted(
                                signed.effectCount(),
                                signed.category().status(),
                                signed.category().type(),
                                signed.category().service()));
        return signOff.note() + ": "
                + Stream.concat(categories, Arrays.stream(signOff.effectIds()).mapToObj(Ids::formatEffectId))
                        .collect(Collectors.joining(", "));
    }
}
