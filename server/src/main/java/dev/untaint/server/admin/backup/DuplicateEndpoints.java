package dev.untaint.server.admin.backup;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.Duplicate;
import dev.untaint.protocol.message.InspectionMessage.DuplicatesPage;
import dev.untaint.protocol.message.InspectionMessage.DuplicatesResolved;
import dev.untaint.protocol.message.InspectionMessage.ListDuplicates;
import dev.untaint.protocol.message.InspectionMessage.ResolveDuplicates;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Lists and resolves the effects of a restored cluster that the original may have executed under other ids. */
final class DuplicateEndpoints {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CONCURRENT_SHARDS = 64;
    private static final int MAX_RESOLVED_EFFECTS = 1_000;
    private static final List<String> COLUMNS =
            List.of("effect_id", "type", "service", "key", "request_id", "principal", "due_at", "payload");

    private record Resolution(
            @Nullable List<@Nullable String> effectIds,
            @Nullable String action) {}

    private final AdminServices services;

    DuplicateEndpoints(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        routes.get("/v1/duplicate-effects", this::listEffects, QueryCheck.accept("format"));
        routes.post(
                "/v1/duplicate-effects/resolutions",
                services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::resolveEffects));
    }

    private void listEffects(Context context) throws Exception {
        Lists.stream(
                context,
                COLUMNS,
                sink -> queryShards(
                        id -> new ListDuplicates(id, Ids.NONE),
                        DuplicatesPage.class,
                        (shard, page) -> writeRows(shard, page, sink)));
    }

    private void writeRows(ShardInfo shard, DuplicatesPage firstPage, Consumer<ObjectNode> sink) {
        for (DuplicatesPage page = firstPage; ; ) {
            page.effects().forEach(effect -> sink.accept(createRow(shard, effect)));
            long afterId = page.nextAfterId();
            if (afterId == Ids.NONE) {
                return;
            }
            page = queryShard(shard, id -> new ListDuplicates(id, afterId), DuplicatesPage.class)
                    .get();
        }
    }

    private static ObjectNode createRow(ShardInfo shard, Duplicate effect) {
        return Json.createObject()
                .put("effect_id", Ids.formatEffectId(effect.emit().effectId()))
                .put("type", effect.emit().type())
                .put("service", shard.service())
                .put("key", effect.key())
                .put("request_id", Ids.formatRequestId(effect.requestId()))
                .put("principal", effect.principal())
                .put("due_at", Json.formatTime(effect.emit().getDueMillis()))
                .set("payload", Json.parseDocument(effect.emit().payload()));
    }

    /** After a split, an effect's owner is not the shard in its id, so each shard gets all ids. */
    private void resolveEffects(Context context) {
        Resolution resolution = Json.readBody(context, Resolution.class);
        List<@Nullable String> texts = resolution.effectIds;
        boolean executes = "execute".equals(resolution.action);
        if (texts == null || texts.isEmpty() || texts.size() > MAX_RESOLVED_EFFECTS) {
            throw ApiException.createInvalid("effect_ids must have from 1 to " + MAX_RESOLVED_EFFECTS + " ids");
        } else if (!executes && !"discard".equals(resolution.action)) {
            throw ApiException.createInvalid("action must be execute or discard, but is " + resolution.action);
        }
        long[] ids = texts.stream().mapToLong(DuplicateEndpoints::parseEffectId).toArray();
        services.local()
                .submit(
                        context,
                        "effects.resolve",
                        "cluster",
                        resolution.action + " " + texts,
                        new MetadataCommand.Barrier());
        List<String> resolvedIds = new ArrayList<>();
        queryShards(
                id -> new ResolveDuplicates(id, ids, executes),
                DuplicatesResolved.class,
                (_, resolved) -> Arrays.stream(resolved.effectIds())
                        .mapToObj(Ids::formatEffectId)
                        .forEach(resolvedIds::add));
        Json.respond(context, Map.of("effect_ids", resolvedIds));
    }

    private static long parseEffectId(@Nullable String text) {
        long id = text == null ? Ids.NONE : Ids.parseEffectId(text);
        if (id == Ids.NONE) {
            throw ApiException.createInvalid("effect_ids has " + text + ", which is not an effect id");
        }
        return id;
    }

    private <R extends InspectionMessage.Response> void queryShards(
            LongFunction<InspectionMessage> request, Class<R> type, BiConsumer<ShardInfo, R> consumer) {
        services.getTopology().getShards().stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_SHARDS))
                .forEach(window -> {
                    Map<ShardInfo, Supplier<R>> responses = new LinkedHashMap<>();
                    window.forEach(shard -> responses.put(shard, queryShard(shard, request, type)));
                    responses.forEach((shard, response) -> consumer.accept(shard, response.get()));
                });
    }

    /** The result waits for the response, and throws 503 without one. */
    private <R extends InspectionMessage.Response> Supplier<R> queryShard(
            ShardInfo shard, LongFunction<InspectionMessage> request, Class<R> type) {
        CompletableFuture<Optional<R>> response =
                services.replicas().getInspections().queryShard(shard.id(), request, type, TIMEOUT);
        return () ->
                response.join().orElseThrow(() -> ApiException.createUnavailable(shard.getName() + " does not answer"));
    }
}
