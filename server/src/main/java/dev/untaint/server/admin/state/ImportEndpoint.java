package dev.untaint.server.admin.state;

import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.model.store.KeyValues;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.InspectionMessage.ImportKeys;
import dev.untaint.protocol.message.InspectionMessage.ImportOpened;
import dev.untaint.protocol.message.InspectionMessage.KeysImported;
import dev.untaint.protocol.message.InspectionMessage.OpenImport;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.state.StateLines.Line;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Sets fields from JSON Lines. A call checks the form of all its lines first, and can be repeated. */
public final class ImportEndpoint {
    /** A shard runs the commands of one request in one task, which delays its live calls. */
    private static final int MAX_REQUEST_KEYS = 256;

    private static final long FULL_REQUEST_BYTES = 256 << 10;
    private static final int MAX_REQUESTS_PER_SHARD = 8;

    /** Longer than a shard waits for its backlog and its log together. */
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(25);

    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

    private static final Pattern IMPORT_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    private final AdminServices services;

    public ImportEndpoint(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.post(ScanEndpoint.PATH, this::importLines, QueryCheck.accept("first_line", "import_id"));
    }

    private void importLines(Context context) throws IOException, InterruptedException {
        String service = context.pathParam("service");
        services.checkService(service);
        long firstLine =
                Parameters.parseCount("first_line", Objects.requireNonNullElse(context.queryParam("first_line"), "1"));
        String importId = context.queryParam("import_id");
        if (importId != null && !IMPORT_ID.matcher(importId).matches()) {
            throw ApiException.createInvalid("import_id must match " + IMPORT_ID + ", but is " + importId);
        }
        var input = new StateLines(
                context.bodyAsBytes(), services.cluster().get().settings().maxValueBytes(), services.callMemory());
        try (var _ = input.reserveMemory()) {
            applyLines(
                    context, service, input.parseLines(firstLine), firstLine, Objects.requireNonNullElse(importId, ""));
        }
    }

    private void applyLines(Context context, String service, Collection<Line> lines, long firstLine, String importId)
            throws IOException {
        Topology topology = services.getTopology();
        Map<ShardInfo, List<Line>> linesByShard = lines.stream()
                .collect(Collectors.groupingBy(line ->
                        AdminServices.getOwner(topology, service, line.values().key())));
        // The tickets precede the checks of the call, so a pause after those cannot make it newer than its repetition.
        Map<ShardInfo, CompletableFuture<Optional<ImportOpened>>> openings = new HashMap<>();
        linesByShard.forEach((shard, shardLines) -> openings.put(
                shard,
                services.replicas()
                        .getInspections()
                        .queryShard(
                                shard.id(),
                                id -> new OpenImport(id, shardLines.size()),
                                ImportOpened.class,
                                OPEN_TIMEOUT)));
        Map<ShardInfo, Long> tickets = new HashMap<>();
        openings.forEach((shard, opening) -> tickets.put(
                shard,
                opening.join().orElseThrow(() -> createNoResponseError(shard)).ticket()));
        AuditEndpoints.admitChange(
                services.leaders(),
                context,
                AuditEntry.IMPORT,
                "service " + service,
                "batch %08x, %d keys from line %d"
                        .formatted(Arrays.hashCode(context.bodyAsBytes()), lines.size(), firstLine));
        // A call must not end while one of its requests may still overwrite what the next call imports.
        List<Optional<ApiException>> failures = linesByShard.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        Math.max(1, linesByShard.size()),
                        entry -> importShard(
                                entry.getKey(),
                                Objects.requireNonNull(tickets.get(entry.getKey())),
                                importId,
                                entry.getValue())))
                .toList();
        Optional<ApiException> failure =
                failures.stream().flatMap(Optional::stream).min(Comparator.comparing(ApiException::isUnavailable));
        if (failure.isPresent()) {
            throw failure.get();
        }
        Json.respond(context, Map.of("keys", lines.size()));
    }

    /** Returns the first failure. */
    private Optional<ApiException> importShard(ShardInfo shard, long ticket, String importId, List<Line> lines) {
        Deque<CompletableFuture<Optional<ApiException>>> running = new ArrayDeque<>();
        Optional<ApiException> failure = Optional.empty();
        for (int start = 0; (start < lines.size() && failure.isEmpty()) || !running.isEmpty(); ) {
            if (start < lines.size() && failure.isEmpty() && running.size() < MAX_REQUESTS_PER_SHARD) {
                List<Line> part = takePart(lines.subList(start, lines.size()));
                running.add(sendPart(shard, ticket, importId, part));
                start += part.size();
            } else {
                Optional<ApiException> result = running.remove().join();
                failure = failure.or(() -> result);
            }
        }
        return failure;
    }

    private static List<Line> takePart(List<Line> lines) {
        int count = 0;
        for (long bytes = 0; count < Math.min(lines.size(), MAX_REQUEST_KEYS) && bytes < FULL_REQUEST_BYTES; count++) {
            bytes += lines.get(count).values().estimateBytes();
        }
        return lines.subList(0, count);
    }

    private CompletableFuture<Optional<ApiException>> sendPart(
            ShardInfo shard, long ticket, String importId, List<Line> part) {
        List<KeyValues> keys = part.stream().map(Line::values).toList();
        return services.replicas()
                .getInspections()
                .queryShard(
                        shard.id(), id -> new ImportKeys(id, ticket, keys, importId), KeysImported.class, SHARD_TIMEOUT)
                .thenApply(response -> response.isEmpty()
                        ? Optional.of(createNoResponseError(shard))
                        : findFailure(response.get(), part));
    }

    private static ApiException createNoResponseError(ShardInfo shard) {
        return ApiException.createUnavailable(shard.getName() + " does not respond");
    }

    private static Optional<ApiException> findFailure(KeysImported response, List<Line> part) {
        String message = "line "
                + part.get(Math.clamp(response.failedIndex(), 0, part.size() - 1))
                        .number() + ": " + response.message();
        return switch (response.outcome()) {
            case OK -> Optional.empty();
            case INVALID_REQUEST, HANDLER_FAILED -> Optional.of(ApiException.createInvalid(message));
            case PRINCIPAL_CONTAINED -> Optional.of(ApiException.createConflict(message));
            case REQUEST_UNDONE -> Optional.of(ApiException.createExpired(message));
            case OVERLOADED, UNAVAILABLE, OUTCOME_UNKNOWN -> Optional.of(ApiException.createUnavailable(message));
        };
    }
}
