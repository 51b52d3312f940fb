package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.model.record.QueryRead;
import java.util.Map;
import java.util.Set;

/** Lists one log group's part of the exposed queries, which {@link ExposedList} combines. It runs once. */
public final class ExposedScan {
    private final int group;
    private final ShardAccess shards;
    private final ClosureScan scan;
    private final PartOutput output;

    public ExposedScan(int group, ClosureScan scan, ShardAccess shards, PartOutput output) {
        this.group = group;
        this.shards = shards;
        this.scan = scan;
        this.output = output;
    }

    /** Without rows, the part is for {@link ExposedCount}. */
    public void run(boolean withRows) {
        boolean complete = withRows
                ? ExposedQueries.find(scan, this::flushAndReportGaps, this::writeReads)
                : ExposedQueries.scanRanges(scan, this::flushAndReportGaps, this::writeIds);
        String groupName = "log group " + group;
        if (!scan.isReplayable()) {
            output.addBlock(new ReportBlock.Gap("query records have expired in " + groupName));
        } else if (!complete) {
            output.addBlock(new ReportBlock.Gap("a shard of " + groupName + " dropped query records"));
        }
        reportCrashes();
        RowBlockWriter writer = output.createWriter();
        ExposedQueries.findDiscarded(
                scan,
                (requestId, epoch) -> writer.addRequestId(getCategory(RowBlock.Kind.DISCARDED, epoch), requestId));
        writer.flush();
    }

    private void flushAndReportGaps(Set<Integer> shardIds) {
        for (int shardId : shards.flushQueryReads(shardIds)) {
            output.addBlock(new ReportBlock.Gap(scan.topology().getShard(shardId)));
        }
        long firstCorruptionMillis = ExposedQueries.getFirstCorruptionMillis(scan.closure(), scan.earlierClosures());
        for (StreamState stream : shards.listStreams()) {
            if (shardIds.contains(stream.shardId()) && stream.lastCrashMillis() >= firstCorruptionMillis) {
                String name = scan.topology().getShard(stream.shardId()).getName();
                output.addBlock(new ReportBlock.Gap("shard " + name + " may have lost query records in a crash"));
            }
        }
    }

    /** The root call of a query can be on any shard, and a crash of that one discards no attempt. */
    private void reportCrashes() {
        long firstCorruptionMillis = ExposedQueries.getFirstCorruptionMillis(scan.closure(), scan.earlierClosures());
        for (StreamState stream : shards.listStreams()) {
            if (stream.lastCrashMillis() >= firstCorruptionMillis) {
                String name = scan.topology().getShard(stream.shardId()).getName();
                output.addBlock(new ReportBlock.Gap(
                        "shard " + name + " has crashed, so a listed query may have got no response"));
            }
        }
    }

    /** Each task writes a block, which fails and so ends the scan once its reader has gone. */
    private void writeIds(ExposedQueries.RangeScan range) {
        Map<Integer, QueryIdSet> idsByEpoch = range.scanRange((_, _) -> {});
        idsByEpoch.putIfAbsent(0, new QueryIdSet());
        idsByEpoch.forEach((epoch, ids) -> output.addBlock(new ReportBlock.ExposedIds(epoch, ids.encode())));
    }

    private void writeReads(ScanTasks.Results<QueryRead> reads) {
        RowBlockWriter writer = output.createWriter();
        reads.forEach(read -> writer.addRequest(
                getCategory(RowBlock.Kind.EXPOSED, read.epoch()),
                read.requestId(),
                new ReportRow.ExposedQuery(read.requestId(), read.principal())));
        writer.flush();
    }

    private static RowBlock.Category getCategory(RowBlock.Kind kind, int epoch) {
        return RowBlock.Category.of(kind, Integer.toString(epoch));
    }
}
