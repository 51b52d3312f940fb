package dev.untaint.server.admin.cache;

import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.honest.HonestSummary;
import dev.untaint.core.report.honest.StoppedList;
import dev.untaint.core.report.member.RequestSummary;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.repair.ApplyBound;
import java.util.List;
import java.util.concurrent.Callable;
import tools.jackson.databind.node.ObjectNode;

/** What a repair does to honest requests, and the writes that its pins keep. */
record HonestSection(RowFile responses, RowFile stopped, RowFile pinnedWrites, HonestSummary summary) {
    static HonestSection build(ReportBlock.Source blocks, Callable<RowFile> files, ReportMemory memory)
            throws Exception {
        RowFile responses = files.call();
        RowFile stopped = files.call();
        RowFile pinnedWrites = files.call();
        HonestSummary summary =
                HonestSummary.build(StoppedList.addUndescribed(blocks, RowJson::encodeRow, memory), memory, block -> {
                    RowFile file = switch (block.getKind()) {
                        case RESPONSE -> responses;
                        case STOPPED -> stopped;
                        default -> pinnedWrites;
                    };
                    if (block.getKind() != RowBlock.Kind.MOVED && block.getKind() != RowBlock.Kind.NEW_CHILD) {
                        file.addBlock(block);
                    }
                });
        List.of(responses, stopped, pinnedWrites).forEach(RowFile::finish);
        return new HonestSection(responses, stopped, pinnedWrites, summary);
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
