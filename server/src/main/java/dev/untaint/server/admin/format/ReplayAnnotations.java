package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds to the rows of original steps what the committed replays have made of them. Not thread-safe. */
final class ReplayAnnotations {
    private record ShardKey(ShardInfo shard, String key) {}

    private record CallId(long requestId, String path) {}

    /** The row stands for the steps of its call from {@code fromIndex} to before {@code toIndex}. */
    private record StepRow(ObjectNode row, int fromIndex, int toIndex) {}

    private final Topology topology;
    private final Map<ShardKey, Map<CallId, List<StepRow>>> rowsByKey = new LinkedHashMap<>();

    ReplayAnnotations(Topology topology) {
        this.topology = topology;
    }

    void addRow(int shardId, StreamRecord.Step step, ObjectNode row) {
        StepDetails details = step.details();
        boolean isFirst = step.input() != null || details.calleeInput() != null;
        rowsByKey
                .computeIfAbsent(new ShardKey(topology.getShard(shardId), step.key()), _ -> new HashMap<>())
                .computeIfAbsent(new CallId(step.request().id(), step.callPath()), _ -> new ArrayList<>())
                .add(new StepRow(
                        row,
                        isFirst
                                ? 0
                                : details.stepIndex() - details.suspensions().size() + 1,
                        details.callOutcome() != null ? Integer.MAX_VALUE : details.stepIndex() + 1));
    }

    /** Reads all revisions of the rows' keys, the newest repair first. */
    void annotateRows(GroupHistory history, ReportMemory memory) {
        rowsByKey.forEach((key, rowsByCall) -> {
            for (Closure closure : history.getClosures().reversed()) {
                if (closure.engineRun() != null && !rowsByCall.isEmpty()) {
                    RevisionScan.readKey(history.getHistory(), topology, closure, key.shard, key.key, memory)
                            .forEachCall(call -> {
                                List<StepRow> rows = rowsByCall.remove(
                                        new CallId(call.request().id(), call.path()));
                                if (rows != null
                                        && call.kind() != CallRevision.Kind.ORIGINAL
                                        && call.changes().removal() == null) {
                                    rows.forEach(row -> annotateRow(
                                            row,
                                            closure.repairId(),
                                            call.kind() == CallRevision.Kind.RERUN ? call.execution() : null));
                                }
                            });
                }
            }
        });
    }

    private void annotateRow(StepRow step, long repairId, @Nullable CallExecution execution) {
        ObjectNode json = step.row.putObject("replay").put("repair_id", Long.toString(repairId));
        ArrayNode ops = json.putArray("ops");
        ArrayNode calls = json.putArray("new_calls");
        List<ExecutedStep> steps = execution == null ? List.of() : execution.steps();
        for (int index = step.fromIndex; index < Math.min(step.toIndex, steps.size()); index++) {
            for (Op op : steps.get(index).ops()) {
                // A replay records neither versions nor the values that its writes replace.
                ObjectNode description = HistoryJson.describeOp(topology, op).remove(List.of("version", "before"));
                ops.add(op instanceof Op.Apply ? description.remove(List.of("result")) : description);
            }
            for (OutgoingCall call : steps.get(index).calls()) {
                CallTarget target = call.target();
                if (call.calleeId() < 0 && target != null) {
                    calls.addObject()
                            .put("service", target.service())
                            .put("key", target.key())
                            .put("handler", target.handler());
                }
            }
        }
    }
}
