package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.AddedChild;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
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
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds to the rows of original steps what the committed replays have made of them. Not thread-safe. */
final class ReplayAnnotations {
    private record ShardKey(ShardInfo shard, String key) {}

    private record CallId(long requestId, String path) {}

    /** The row stands for the steps of its call from {@code fromIndex} to before {@code toIndex}. */
    private record StepRow(ObjectNode row, int fromIndex, int toIndex) {}

    /** The repair of {@code epoch} has the revision that a row shows. */
    private record KeyEpoch(ShardKey key, int epoch) {}

    private static final int MAX_ADDED_CALLS = 100;

    private final Topology topology;
    private final Map<ShardKey, Map<CallId, List<StepRow>>> rowsByKey = new LinkedHashMap<>();

    private final Map<KeyEpoch, BiConsumer<Closure, CallRevision>> visitorsByRevision = new LinkedHashMap<>();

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

    /** Names the calls without a record that have written the key in the repair of {@code compensated}. */
    void addCompensation(int shardId, StreamRecord.Compensated compensated, ObjectNode row) {
        ArrayNode calls = row.putArray("added_calls");
        addVisitor(new ShardKey(topology.getShard(shardId), compensated.key()), compensated.epoch(), (_, call) -> {
            CallExecution execution = call.execution();
            boolean hasNoRecord = call.isNewChildRoot() || (!call.path().isEmpty() && call.binding() != null);
            if (!hasNoRecord
                    || execution == null
                    || execution.steps().stream()
                            .flatMap(step -> step.ops().stream())
                            .noneMatch(Op.Write.class::isInstance)) {
                return;
            }
            if (calls.size() < MAX_ADDED_CALLS) {
                calls.addObject()
                        .put("request_id", Ids.formatRequestId(call.request().id()))
                        .put("principal", call.request().principal())
                        .put("handler", call.handler());
            } else {
                row.put("omitted_added_calls", row.path("omitted_added_calls").asLong(0) + 1);
            }
        });
    }

    /** Returns the row of a root call that only a replay has run. */
    ObjectNode createRow(AddedChild child) {
        CallAddress root = child.entry().root();
        ShardInfo shard = Objects.requireNonNull(topology.findOwner(root.service(), root.key()));
        ObjectNode row = RequestRows.createRow(child.describeRequest(), false)
                .put("type", "step")
                .put("call_path", "")
                .put("shard", shard.index())
                .put("position", 0);
        row.set("request_time", row.get("time"));
        row.set(
                StepPage.SENT_INPUT_MEMBER,
                Json.parseDocument(Objects.requireNonNull(child.entry().input())));
        row.putArray("ops");
        addVisitor(new ShardKey(shard, root.key()), child.runEpoch(), (closure, call) -> {
            RecordedOutput output = call.changes().outputAfter();
            if (call.request().id() == root.requestId() && call.path().isEmpty() && output != null) {
                row.put("outcome", Json.formatConstant(output.outcome()))
                        .put("time", Json.formatTime(call.getTimeMillis()));
                annotateRow(new StepRow(row, 0, Integer.MAX_VALUE), closure.repairId(), call.execution());
            }
        });
        return row;
    }

    private void addVisitor(ShardKey key, int epoch, BiConsumer<Closure, CallRevision> visitor) {
        visitorsByRevision.merge(new KeyEpoch(key, epoch), visitor, BiConsumer::andThen);
    }

    /** Reads all revisions of the rows' keys, the newest repair first. */
    void annotateRows(GroupHistory history, ReportMemory memory) {
        visitorsByRevision.forEach((target, visitor) -> history.findClosure(target.epoch)
                .ifPresent(closure -> RevisionScan.readKey(
                                history.getHistory(), topology, closure, target.key.shard, target.key.key, memory)
                        .forEachCall(call -> visitor.accept(closure, call))));
        rowsByKey.forEach((key, rowsByCall) -> {
            for (Closure closure : history.getClosures().reversed()) {
                if (closure.engineRun() != null && !rowsByCall.isEmpty()) {
                    RevisionScan.readKey(history.getHistory(), topology, closure, key.shard, key.key, memory)
                            .forEachCall(call -> {
                                List<StepRow> rows = rowsByCall.remove(
                                        new CallId(call.request().id(), call.path()));
                                ChildBinding send = call.path().isEmpty() ? call.findSend() : null;
                                if (rows != null && send != null) {
                                    rows.getFirst()
                                            .row
                                            .set(
                                                    StepPage.SENT_INPUT_MEMBER,
                                                    Json.parseDocument(Objects.requireNonNull(send.input())));
                                }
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
