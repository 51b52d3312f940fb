package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWork;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWorkPage;
import dev.untaint.protocol.message.InspectionMessage.ListExpiredWork;
import dev.untaint.server.admin.cache.SpooledBlocks;
import dev.untaint.server.admin.format.ExpiredWorkRows;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.format.Spool;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the pending child requests and effects of expired requests that a repair's selector stops, and those on which
 * it cannot decide. No closure has them. The outboxes have what is pending, and the log what a commit has stopped.
 */
public final class ExpiredWorkEndpoint {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CONCURRENT_SHARDS = 64;
    private static final String LIST_NAME = "expired-work";

    private final AdminServices services;

    public ExpiredWorkEndpoint(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get(
                "/v1/repairs/{id}/" + LIST_NAME,
                services.routing().onCoordinator(LeaderClient.LONG_TIMEOUT, this::listWork),
                QueryCheck.accept("format"));
    }

    private void listWork(Context context) throws Exception {
        long repairId = Parameters.getRepairId(context);
        Repair repair = services.local().getStatus(repairId).repair();
        boolean committed = repair.findCommit() != null;
        ReportBlock.Source stoppedWork = committed
                ? ReportEndpoints.requireStableRepair(
                        services.leaders(),
                        GroupReportEndpoints.mergeParts(services.groups(), repairId, ReportPart.EXPIRED_WORK),
                        repairId,
                        LIST_NAME,
                        true)
                : _ -> {};
        ReportGaps gaps = new ReportGaps();
        try (SpooledBlocks blocks = SpooledBlocks.readAll(
                        gaps.extractFrom(stoppedWork), services.replicas().getDataDirectory());
                ReportMemory memory = services.createReportMemory();
                var listedIds = new BudgetedIdSet(memory);
                Spool rows = new Spool(services.replicas().getDataDirectory())) {
            blocks.forEachRowBlock(block -> block.forEachLine(
                    index -> listedIds.add(block.requestIds()[index]), line -> appendRow(rows, Json.parseRow(line))));
            // The headers depend on the shards' responses, so the rows are spooled.
            listPendingWork(repair.selector(), listedIds::contains, gaps, row -> appendRow(rows, row));
            if (!committed && services.local().getStatus(repairId).repair().findCommit() != null) {
                throw ReportEndpoints.createCommitConflict(repairId);
            }
            RowJson.setGapHeaders(context, gaps);
            Lists.stream(context, RowJson.addGapColumn(ExpiredWorkRows.COLUMNS, gaps), output -> {
                try (MappingIterator<ObjectNode> spooled =
                        Json.MAPPER.readerFor(ObjectNode.class).readValues(rows.openInput())) {
                    spooled.forEachRemaining(row -> output.accept(gaps.isEmpty() ? row : RowJson.markIncomplete(row)));
                }
            });
        }
    }

    private static void appendRow(Spool rows, ObjectNode row) {
        byte[] bytes = Json.MAPPER.writeValueAsBytes(row);
        rows.append(bytes, 0, bytes.length);
    }

    private void listPendingWork(
            Selector selector, LongPredicate isListed, ReportGaps gaps, Consumer<ObjectNode> sink) {
        List<ShardInfo> shards =
                selector.hasDefaultStart() ? services.getTopology().getShards() : List.of();
        for (boolean listsEffects : List.of(false, true)) {
            var scan = new Scan(services, selector, listsEffects, isListed, gaps, sink);
            shards.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_SHARDS)).forEach(scan::writeRows);
        }
    }

    private record Scan(
            AdminServices services,
            Selector selector,
            boolean listsEffects,
            LongPredicate isListed,
            ReportGaps gaps,
            Consumer<ObjectNode> sink) {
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
            gaps.addUnresponsiveShard(shard.getName(), new ReportBlock.Gap(shard).reason());
            sink.accept(ExpiredWorkRows.createRow(shard, listsEffects, "shard_unavailable"));
        }

        private void writeRow(ShardInfo shard, ExpiredWork work) {
            Match match = selector.matches(work.origin());
            // A repair cancels no effect that is emitted after its selector's end.
            if (match != Match.NO
                    && !isListed.test(
                            listsEffects
                                    ? work.effectId()
                                    : work.origin().request().id())
                    && (!listsEffects || Ids.getTimeMillis(work.effectId()) <= selector.getEndMillis())) {
                sink.accept(ExpiredWorkRows.createRow(
                                shard, listsEffects, match == Match.YES ? ExpiredWorkRows.STOP_DECISION : "undecided")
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
