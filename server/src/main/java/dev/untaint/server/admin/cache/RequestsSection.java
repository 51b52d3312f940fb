package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.member.MemberList;
import dev.untaint.analysis.report.member.RequestSummary;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.input.ApplyBound;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.search.Lookups;
import tools.jackson.databind.node.ObjectNode;

/** The members of a closure. */
record RequestsSection(RowFile rows, RequestSummary summary) {
    static RequestsSection build(GroupCalls groups, ReportBlock.Source blocks, RowFile rows, ReportMemory memory)
            throws Exception {
        RequestSummary summary = new MemberList(
                        new Lookups(groups).createOriginLookup(false), RowJson::encodeRow, false, memory, rows)
                .summarizeRows(blocks);
        rows.finish();
        return new RequestsSection(rows, summary);
    }

    ObjectNode describeSummary(Repair repair) {
        return Json.MAPPER
                .<ObjectNode>valueToTree(summary)
                .put("default_max_tainted_requests", ApplyBound.addDefaultMargin(repair, summary.total()));
    }
}
