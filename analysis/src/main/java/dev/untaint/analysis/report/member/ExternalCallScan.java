package dev.untaint.analysis.report.member;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepShift;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the requests that one log group's shards have sent to services outside Untaint, and that the repaired history
 * lacks, with the responses.
 */
public final class ExternalCallScan {
    private ExternalCallScan() {}

    /** {@code source} has the whole closure, and {@code scan} only the removed requests. */
    public static void listCalls(GroupClosure source, ClosureScan scan, PartOutput output) {
        scan.tasks().forEachMemberBatch(scan.closure(), members -> {
            RowBlockWriter writer = output.createWriter();
            HistoryReader log = scan.history().createReader();
            long fromOffset = scan.history().findFirstOffset(Ids.getTimeMillis(members.ids()[0]));
            for (long id : members.ids()) {
                visitCalls(scan, log, id, fromOffset, row -> addRow(writer, row));
            }
            writer.flush();
        });
        RevisionScan.visitKeys(scan, keys -> {
            RowBlockWriter writer = output.createWriter();
            HistoryReader log = scan.history().createReader();
            keys.forEach(key -> key.forEachCall(call -> {
                long id = call.request().id();
                if (call.kind() != CallRevision.Kind.ORIGINAL && !Ids.isDerived(id) && !source.isRemoved(id)) {
                    visitCalls(scan, log, id, scan.closure().firstOffset(), row -> {
                        if (row.step().callPath().equals(call.path()) && !usesResponse(call.execution(), row.step())) {
                            addRow(writer, row);
                        }
                    });
                }
            }));
            writer.flush();
        });
    }

    private static void addRow(RowBlockWriter writer, ReportRow row) {
        writer.addRow(RowBlock.Category.of(RowBlock.Kind.PLAIN), row);
    }

    /** A rerun that makes the same request continues with the step that follows {@code sender}. */
    private static boolean usesResponse(@Nullable CallExecution rerun, StreamRecord.Step sender) {
        List<ExecutedStep> steps = rerun == null ? List.of() : rerun.steps();
        return IntStream.range(1, steps.size())
                .anyMatch(index -> StepShift.getOriginalIndex(steps.get(index).shift(), index)
                        == sender.details().stepIndex() + 1);
    }

    private static void visitCalls(
            ClosureScan scan,
            HistoryReader log,
            long requestId,
            long fromOffset,
            Consumer<ReportRow.ExternalCall> sink) {
        Map<String, ReportRow.ExternalCall> pendingByPath = new LinkedHashMap<>();
        long endOffset = scan.history().getEndOffset();
        log.visitOffsets(Index.REQUEST, Terms.ofRequest(requestId), false, fromOffset, endOffset, offset -> {
            StoredRecord stored = log.readRecord(offset);
            if (stored != null
                    && stored.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId) {
                addStep(scan.topology().getShard(stored.shardId()).service(), step, pendingByPath, sink);
            }
            return true;
        });
        pendingByPath.values().forEach(sink);
    }

    /** A response is in the call's next complete record, unless that lacks its replies. */
    private static void addStep(
            String service,
            StreamRecord.Step step,
            Map<String, ReportRow.ExternalCall> pendingByPath,
            Consumer<ReportRow.ExternalCall> sink) {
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
