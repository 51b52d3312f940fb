package dev.untaint.server.admin.repair;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.untaint.analysis.selection.Resolution;
import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.IdCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.RepairStatusJson;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.search.Lookups;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The calls that count a selection, and that create a repair. */
public final class PlanEndpoints {
    /** An id is in the metadata state, its snapshots, the directives and a tracer. */
    private static final int HEAP_BYTES_PER_OPEN_ID = 512;

    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1024;
    private static final int MAX_PINS = 100;
    private static final int MAX_PIN_LENGTH = 2_048;

    /** A field's name can have any character, so only a separator before a service's name shows a list of pins. */
    private static final Pattern NEXT_PIN = Pattern.compile("[,;\\s]([^,;\\s/]+)/");

    private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(2);

    /** Absent members are left out of the digest, so that it equals the one that an earlier release has stored. */
    private record CreateRequest(
            @Nullable SelectorJson selector,
            boolean apply,
            @Nullable String idempotencyKey,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mode,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<@Nullable String> pins) {}

    private record RestoreRequest(
            boolean apply,
            @Nullable String idempotencyKey,
            @Nullable List<@Nullable String> pins) {}

    private record SelectionRequest(@Nullable SelectorJson selector) {}

    private record SelectionJson(
            long matchedRequests,
            long undoneRequests,
            long excludedRequests,
            List<String> unknownRequestIds,
            List<String> unknownTraceIds,
            List<String> warnings,
            boolean startsAtRetention) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final AdminServices services;
    private final SelectorEnd selectorEnd;

    public PlanEndpoints(AdminServices services) {
        local = services.local();
        routing = services.routing();
        this.services = services;
        selectorEnd = new SelectorEnd(services);
    }

    public void register(RoutesConfig routes) {
        selectorEnd.register(routes);
        routes.post("/v1/repairs", this::routeCreation);
        routes.post(AccessControl.SELECTIONS_PATH, routing.onCoordinator(RESOLUTION_TIMEOUT, this::checkSelection));
        for (RepairKind kind : List.of(RepairKind.RESUBMIT, RepairKind.REVERT)) {
            routes.post(
                    "/v1/repairs/{id}/" + Json.formatConstant(kind),
                    routing.onCoordinator(LeaderClient.LONG_TIMEOUT, context -> createRestoration(context, kind)));
        }
    }

    private static SelectorJson requireSelector(@Nullable SelectorJson selector) {
        if (selector == null) {
            throw ApiException.createInvalid("the body needs a selector");
        }
        return selector;
    }

    private void checkSelection(Context context) throws Exception {
        SelectorJson selector = requireSelector(Json.readBody(context, SelectionRequest.class).selector);
        long nowMillis = local.getClusterTimeMillis();
        Resolution result = createResolver(selector, findWindow(nowMillis)).resolve(selector.toSelection(nowMillis));
        Json.respond(
                context,
                new SelectionJson(
                        result.markedIds().length,
                        result.undoneCount(),
                        result.excludedCount(),
                        Arrays.stream(result.unknownRequestIds())
                                .mapToObj(Ids::formatRequestId)
                                .toList(),
                        result.unknownTraceIds().stream().map(TraceId::toString).toList(),
                        result.warnings(),
                        result.selector().hasDefaultStart()));
    }

    private RetentionWindow findWindow(long nowMillis) throws InterruptedException {
        return RetentionWindow.of(nowMillis, services.replicas().getContext().retentionMillis())
                .extendTo(local.readPolicy(PolicyControl::findContainedFromMillis), new Lookups(services.groups()));
    }

    private SelectorResolver createResolver(SelectorJson terms, RetentionWindow window) {
        services.checkService(terms.service());
        return new SelectorResolver(new Lookups(services.groups()), window);
    }

    private void routeCreation(Context context) throws Exception {
        CreateRequest request = Json.readBody(context, CreateRequest.class);
        Duration timeout =
                requireSelector(request.selector).toSelection(Long.MAX_VALUE).needsResolution()
                        ? RESOLUTION_TIMEOUT
                        : LeaderClient.LONG_TIMEOUT;
        routing.onCoordinator(timeout, _ -> createRepair(context, request)).handle(context);
    }

    private void createRepair(Context context, CreateRequest request) throws Exception {
        local.requireTracking();
        SelectorJson terms = requireSelector(request.selector);
        String key = parseIdempotencyKey(request.idempotencyKey);
        RepairKind kind = parseMode(request.mode);
        List<Pin> pins = parsePins(request.pins);
        long nowMillis = selectorEnd.awaitEndMillis();
        RetentionWindow window = findWindow(nowMillis);
        Selector selector = createResolver(terms, window).createSelector(terms.toSelection(nowMillis));
        String criteria = terms.describeCriteria();
        submitCreation(
                context,
                "repair.create",
                RepairStatusJson.describeSelector(selector, IdCounts.countIds(selector), criteria),
                new MetadataCommand.Create(
                        selector,
                        criteria,
                        request.apply,
                        key,
                        computeDigest(request),
                        nowMillis,
                        nowMillis - window.retainedFromMillis(),
                        getMaxOpenIds(),
                        kind,
                        0,
                        pins));
    }

    private void createRestoration(Context context, RepairKind kind) throws InterruptedException {
        local.requireTracking();
        RestoreRequest request = context.bodyAsBytes().length == 0
                ? new RestoreRequest(false, null, null)
                : Json.readBody(context, RestoreRequest.class);
        long targetId = Parameters.getRepairId(context);
        long nowMillis = local.getAgreedTimeMillis();
        submitCreation(
                context,
                "repair." + Json.formatConstant(kind),
                Json.createObject().put("target_repair_id", Long.toString(targetId)),
                new MetadataCommand.Create(
                        Selector.NONE,
                        "",
                        request.apply,
                        parseIdempotencyKey(request.idempotencyKey),
                        computeDigest(List.of(kind, targetId, request)),
                        nowMillis,
                        nowMillis - findWindow(nowMillis).retainedFromMillis(),
                        getMaxOpenIds(),
                        kind,
                        targetId,
                        parsePins(request.pins)));
    }

    private void submitCreation(Context context, String action, ObjectNode subject, MetadataCommand.Create command) {
        ObjectNode details = Json.createObject()
                .put("mode", Json.formatConstant(command.kind()))
                .put("apply", command.apply())
                .setAll(subject)
                .putPOJO("pins", RepairStatusJson.formatPins(command.pins()));
        long id = local.submit(context, action, "", Json.MAPPER.writeValueAsString(details), command);
        Json.respond(context, Map.of("id", Long.toString(id)));
    }

    private static long getMaxOpenIds() {
        return Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_OPEN_ID;
    }

    private static long computeDigest(Object request) {
        return UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(request)).getLeastSignificantBits();
    }

    private static String parseIdempotencyKey(@Nullable String key) {
        if (key != null && key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
            throw ApiException.createInvalid(
                    "idempotency_key exceeds the limit of " + MAX_IDEMPOTENCY_KEY_LENGTH + " characters");
        }
        return Objects.requireNonNullElse(key, "");
    }

    private static RepairKind parseMode(@Nullable String mode) {
        return switch (Objects.requireNonNullElse(mode, "remove")) {
            case "remove" -> RepairKind.REMOVE;
            case "replay" -> RepairKind.REPLAY;
            default -> throw ApiException.createInvalid("mode must be remove or replay, but is " + mode);
        };
    }

    private List<Pin> parsePins(@Nullable List<@Nullable String> texts) {
        if (texts != null && texts.size() > MAX_PINS) {
            throw ApiException.createInvalid("pins exceeds the limit of " + MAX_PINS + " fields");
        }
        return texts == null
                ? List.of()
                : texts.stream().map(this::parsePin).distinct().toList();
    }

    private Pin parsePin(@Nullable String text) {
        String[] names = Objects.requireNonNullElse(text, "").split("/", 2);
        if (text != null && text.length() > MAX_PIN_LENGTH) {
            throw ApiException.createInvalid("a pin exceeds the limit of " + MAX_PIN_LENGTH + " characters");
        } else if (names.length != 2 || names[0].isEmpty() || names[1].isEmpty()) {
            throw ApiException.createInvalid("a pin must be SERVICE/FIELD, but is " + text);
        }
        services.checkService(names[0]);
        Matcher next = NEXT_PIN.matcher(names[1]);
        while (next.find()) {
            if (services.getTopology().hasService(next.group(1))) {
                throw ApiException.createInvalid("the pin " + text + " names several fields; give each as its own pin");
            }
        }
        return new Pin(names[0], names[1]);
    }
}
