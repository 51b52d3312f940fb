package dev.untaint.server.admin.cache;

import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.member.RequestSummary;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.repair.ApplyBound;
import tools.jackson.databind.node.ObjectNode;

/** The members of a closure. */
record RequestsSection(RowFile rows, RequestSummary summary) {
    static RequestsSection build(ReportBlock.Source blocks, RowFile rows, ReportMemory memory) throws Exception {
        RequestSummary summary = RequestSummary.build(blocks, memory, RowJson::encodeRow, rows::append);
        rows.finish();
        return new RequestsSection(rows, summary);
    }

    ObjectNode describeSummary() {
        return Json.MAPPER
                .<ObjectNode>valueToTree(summary)
                .put("default_max_tainted_requests", ApplyBound.addMargin(summary.total(), null));
    }
}
