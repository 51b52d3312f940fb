package dev.untaint.server.admin;

import dev.untaint.core.group.LogGroup;
import dev.untaint.core.group.StreamState;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.trace.ClosureScan;
import dev.untaint.core.trace.ExposedQueries;
import dev.untaint.core.trace.ScanTasks;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.replica.ShardInspections;
import dev.untaint.server.replica.ShardInspector;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lists one log group's part of the exposed queries, which {@link ExposedList} combines. It runs once. */
final class ExposedScan {
    /** A shard that keeps its lease is asked this often. Under load, some of many shards miss any one timeout. */
    static final int MAX_FLUSH_ATTEMPTS = 15;

    private final AdminServices services;
    private final ClosureScan scan;
    private final Consumer<RowBlock> sink;

    ExposedScan(AdminServices services, ClosureScan scan, Consumer<RowBlock> sink) {
        this.services = services;
        this.scan = scan;
        this.sink = sink;
    }

    void run() {
        boolean complete = ExposedQueries.find(scan, this::flushAndReportGaps, this::writeReads);
        String groupName = "log group " + services.replicas().getContext().getGroup();
        if (scan.closure().firstOffset() < scan.history().getStartOffset()) {
            sink.accept(ReportGaps.createPermanent("query records have expired in " + groupName));
        } else if (!complete) {
            sink.accept(ReportGaps.createPermanent("a shard of " + groupName + " dropped query records"));
        }
        RowBlockWriter writer = new RowBlockWriter(sink);
        ExposedQueries.findDiscarded(
                scan,
                (requestId, epoch) -> writer.addRequestId(getCategory(RowBlock.Kind.DISCARDED, epoch), requestId));
        writer.flush();
    }

    /**
     * Has shards make their reads durable, and returns those that did not confirm it.
     *
     * @param selectLive returns those of the given shards that have a lease
     */
    static Set<Integer> flushShards(
            ShardInspector shards, Set<Integer> shardIds, Function<Set<Integer>, List<Integer>> selectLive) {
        Set<Integer> silentIds = new TreeSet<>(shardIds);
        for (int attempt = 0; attempt < MAX_FLUSH_ATTEMPTS && !silentIds.isEmpty(); attempt++) {
            List<Integer> liveIds = selectLive.apply(Set.copyOf(silentIds));
            if (liveIds.isEmpty()) {
                break;
            }
            shards.selectAnswering(liveIds, true, ShardInspections.FLUSH_TIMEOUT)
                    .forEach(silentIds::remove);
        }
        return silentIds;
    }

    private void flushAndReportGaps(Set<Integer> shardIds) {
        LocalReplicas local = services.local();
        for (int shardId : flushShards(services.replicas().getInspections(), shardIds, local::selectLiveShards)) {
            sink.accept(ReportGaps.createSilent(scan.topology().getShard(shardId)));
        }
        long firstCorruptionMillis = ExposedQueries.getFirstCorruptionMillis(scan.closure());
        for (StreamState stream : local.readGroup(LogGroup::getStreams)) {
            if (shardIds.contains(stream.shardId()) && stream.lastCrashMillis() >= firstCorruptionMillis) {
                String name = scan.topology().getShard(stream.shardId()).getName();
                sink.accept(ReportGaps.createPermanent("shard " + name + " may have lost query records in a crash"));
            }
        }
    }

    private void writeReads(ScanTasks.Results<QueryRead> reads) {
        RowBlockWriter writer = new RowBlockWriter(sink);
        reads.forEach(read -> writer.addRequest(
                getCategory(RowBlock.Kind.EXPOSED, read.epoch()),
                read.requestId(),
                Json.createObject()
                        .put("request_id", Ids.formatRequestId(read.requestId()))
                        .put("principal", read.principal())
                        .put("time", Json.formatTime(Ids.getTimeMillis(read.requestId())))));
        writer.flush();
    }

    private static RowBlock.Category getCategory(RowBlock.Kind kind, int epoch) {
        return RowBlock.Category.of(kind, Integer.toString(epoch));
    }
}
