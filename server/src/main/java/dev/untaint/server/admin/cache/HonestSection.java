package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.honest.HonestSummary;
import dev.untaint.analysis.report.honest.StoppedList;
import dev.untaint.analysis.report.member.RequestSummary;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.input.ApplyBound;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import tools.jackson.databind.node.ObjectNode;

/** What a repair does to honest requests, and the writes that its pins keep. */
record HonestSection(Map<Kind, RowFile> filesByKind, HonestSummary summary) {
    private static final List<Kind> LIST_KINDS =
            List.of(Kind.RESPONSE, Kind.STOPPED, Kind.PINNED_WRITE, Kind.MOVED, Kind.NEW_CHILD);

    static HonestSection build(ReportBlock.Source blocks, Callable<RowFile> files, ReportMemory memory)
            throws Exception {
        Map<Kind, RowFile> filesByKind = new EnumMap<>(Kind.class);
        for (Kind kind : LIST_KINDS) {
            filesByKind.put(kind, files.call());
        }
        HonestSummary summary = HonestSummary.build(
                StoppedList.addUndescribed(blocks, RowJson::encodeRow, memory),
                memory,
                block ->
                        Objects.requireNonNull(filesByKind.get(block.getKind())).addBlock(block));
        filesByKind.values().forEach(RowFile::finish);
        return new HonestSection(filesByKind, summary);
    }

    RowFile getRows(Kind kind) {
        return Objects.requireNonNull(filesByKind.get(kind));
    }

    /** A removal loses all of {@code members} that are not marked. */
    ObjectNode describeSummary(RequestSummary members, Repair repair) {
        boolean replays = repair.kind().replays();
        return Json.MAPPER
                .<ObjectNode>valueToTree(summary)
                .remove(List.of("stopped", "resubmittable_handlers"))
                .put("lost", replays ? summary.stopped() : members.total() - members.marked())
                .put("replayable", replays ? null : summary.countReplayable(members))
                .put(
                        "default_max_rerun_requests",
                        replays ? (Long) ApplyBound.addDefaultMargin(repair, summary.kept()) : null);
    }
}
