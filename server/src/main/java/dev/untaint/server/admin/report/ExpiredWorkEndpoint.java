package dev.untaint.server.admin.report;

import dev.untaint.model.id.Ids;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWork;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWorkPage;
import dev.untaint.protocol.message.InspectionMessage.ListExpiredWork;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the pending child requests and effects of expired requests that a repair's selector stops, and those on which
 * it cannot decide. No closure has them, so the shards' outboxes are the source.
 */
public final class ExpiredWorkEndpoint {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CONCURRENT_SHARDS = 64;
    private static final List<String> COLUMNS = List.of(
            "kind", "decision", "request_id", "effect_id", "principal", "service", "key", "name", "due_at", "shard");

    private final AdminServices services;

    public ExpiredWorkEndpoint(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get(
                "/v1/repairs/{id}/expired-work",
                services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::listWork),
                QueryCheck.accept("format"));
    }

    private void listWork(Context context) throws Exception {
        Selector selector = services.local()
                .getStatus(Parameters.getRepairId(context))
                .repair()
                .selector();
        List<ShardInfo> shards =
                selector.hasDefaultStart() ? services.getTopology().getShards() : List.of();
        Lists.stream(context, COLUMNS, sink -> {
            for (boolean listsEffects : List.of(false, true)) {
                var scan = new Scan(services, selector, listsEffects, sink);
                shards.stream()
                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_SHARDS))
                        .forEach(scan::writeRows);
            }
        });
    }

    private record Scan(AdminServices services, Selector selector, boolean listsEffects, Consumer<ObjectNode> sink) {
        void writeRows(List<ShardInfo> shards) {
            Map<ShardInfo, CompletableFuture<Optional<ExpiredWorkPage>>> firstPages = new LinkedHashMap<>();
            shards.forEach(shard -> firstPages.put(shard, requestPage(shard, Ids.NONE)));
            firstPages.forEach((shard, page) -> writeRows(shard, page.join()));
        }

        /** A shard that does not respond gets a row, since the repair applies to its work after its restart. */
        private void writeRows(ShardInfo shard, Optional<ExpiredWorkPage> firstPage) {
            for (Optional<ExpiredWorkPage> page = firstPage; page.isPresent(); ) {
                page.get().work().forEach(work -> writeRow(shard, work));
                if (page.get().nextAfterId() == Ids.NONE) {
                    return;
                }
                page = requestPage(shard, page.get().nextAfterId()).join();
            }
            sink.accept(createRow(shard, "shard_unavailable"));
        }

        private void writeRow(ShardInfo shard, ExpiredWork work) {
            Match match = selector.matches(work.origin());
            // A repair cancels no effect that is emitted after its selector's end.
            if (match != Match.NO && (!listsEffects || Ids.getTimeMillis(work.effectId()) <= selector.getEndMillis())) {
                sink.accept(createRow(shard, match == Match.YES ? "stop" : "undecided")
                        .put(
                                "request_id",
                                Ids.formatRequestId(work.origin().request().id()))
                        .put("effect_id", listsEffects ? Ids.formatEffectId(work.effectId()) : null)
                        .put("principal", work.origin().request().principal())
                        .put("service", work.service())
                        .put("key", work.key())
                        .put("name", work.name())
                        .put("due_at", Json.formatTime(work.dueMillis())));
            }
        }

        private ObjectNode createRow(ShardInfo shard, String decision) {
            return Json.createObject()
                    .put("kind", listsEffects ? "effect" : "child")
                    .put("decision", decision)
                    .put("shard", shard.getName());
        }

        private CompletableFuture<Optional<ExpiredWorkPage>> requestPage(ShardInfo shard, long afterId) {
            return services.replicas()
                    .getInspections()
                    .queryShard(
                            shard.id(),
                            id -> new ListExpiredWork(id, listsEffects, selector.defaultFromMillis(), afterId),
                            ExpiredWorkPage.class,
                            TIMEOUT);
        }
    }
}
