package dev.untaint.analysis.report.member;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Lists the requests that the members have sent to services outside Untaint from one log group, with the responses. */
public final class ExternalCallScan {
    private ExternalCallScan() {}

    public static void listCalls(ClosureScan scan, PartOutput output) {
        History history = scan.history();
        scan.tasks().forEachMemberBatch(scan.closure(), members -> {
            RowBlockWriter writer = output.createWriter();
            Consumer<ReportRow> sink = row -> writer.addRow(RowBlock.Category.of(RowBlock.Kind.PLAIN), row);
            HistoryReader log = history.createReader();
            long fromOffset = history.findFirstOffset(Ids.getTimeMillis(members.ids()[0]));
            for (long id : members.ids()) {
                Map<String, ReportRow.ExternalCall> pendingByPath = new LinkedHashMap<>();
                log.visitOffsets(
                        Index.REQUEST, Terms.ofRequest(id), false, fromOffset, history.getEndOffset(), offset -> {
                            StoredRecord stored = log.readRecord(offset);
                            if (stored != null
                                    && stored.record() instanceof StreamRecord.Step step
                                    && step.request().id() == id) {
                                addStep(
                                        scan.topology()
                                                .getShard(stored.shardId())
                                                .service(),
                                        step,
                                        pendingByPath,
                                        sink);
                            }
                            return true;
                        });
                pendingByPath.values().forEach(sink);
            }
            writer.flush();
        });
    }

    /** A response is in the call's next complete record, unless that lacks its replies. */
    private static void addStep(
            String service,
            StreamRecord.Step step,
            Map<String, ReportRow.ExternalCall> pendingByPath,
            Consumer<ReportRow> sink) {
        StepDetails details = step.details();
        ReportRow.ExternalCall pending = pendingByPath.get(step.callPath());
        if (pending != null && (!details.suspensions().isEmpty() || details.externalRequest() != null)) {
            boolean isNext = details.stepIndex() - details.suspensions().size()
                            == pending.step().details().stepIndex()
                    && !details.suspensions().isEmpty();
            sink.accept(
                    isNext
                            ? new ReportRow.ExternalCall(
                                    service,
                                    pending.step(),
                                    details.suspensions().getFirst().replies().getFirst())
                            : pending);
            pendingByPath.remove(step.callPath());
        }
        if (details.externalRequest() != null) {
            pendingByPath.put(step.callPath(), new ReportRow.ExternalCall(service, step, null));
        }
    }
}
