package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Builds the call tree of a request's original from its records, of which a crash may have lost some. */
final class OriginalBuilder {
    private static final Reply UNKNOWN_REPLY = new Reply(Reply.Status.OK, null);

    private static final class Node {
        final CallTrace trace;
        final SortedMap<Integer, Node> callees = new TreeMap<>();
        int respondedCalleeCount;
        boolean hasEnd;
        boolean lacksReplies;

        Node(String path) {
            trace = new CallTrace(path);
        }

        Node getCallee(int index) {
            String path = Objects.requireNonNull(trace.path);
            return callees.computeIfAbsent(index, _ -> new Node(path.isEmpty() ? "" + index : path + "." + index));
        }
    }

    private final Node root = new Node("");

    /** The records of one call must arrive in order. */
    void addStep(RecordedStep record, Map<String, Value> readFields) {
        Node node = findNode(record.callPath());
        CallTrace call = node.trace;
        call.hasRecord = true;
        call.target = record.target();
        call.randomSeed = call.randomSeed != null ? call.randomSeed : record.randomSeed();
        call.input = call.input != null ? call.input : record.input();
        call.isIncomplete |= record.replies() == null;
        node.lacksReplies |= record.replies() == null;
        List<List<Reply>> waits = Objects.requireNonNullElse(record.replies(), List.of());
        while (call.steps.size() < record.stepIndex()) {
            call.steps.add(StepTrace.createUnrecorded());
        }
        int stepIndex = call.steps.size() - waits.size();
        for (List<Reply> replies : waits) {
            for (Reply reply : replies) {
                CallTrace callee = node.getCallee(node.respondedCalleeCount++).trace;
                callee.isAbandoned = reply.status() == Reply.Status.INTERRUPTED;
                callee.reply = reply;
                call.steps.get(stepIndex).callees().add(callee);
            }
            stepIndex++;
        }
        call.steps.add(new StepTrace(
                record.order(), record.timeMillis(), false, record.actions(), readFields, new ArrayList<>(), 0));
        if (record.callPath().isEmpty()) {
            root.trace.lastOrder = record.order();
        }
        node.hasEnd = record.end() != null;
        call.reply = call.reply != null ? call.reply : record.end();
    }

    /** The root's reply is null if the request has not ended. */
    CallTrace build() {
        Deque<Node> pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            Node node = pending.pop();
            CallTrace call = node.trace;
            call.isIncomplete |= !node.hasEnd && !(call.steps.isEmpty() && node.callees.isEmpty());
            if (call.steps.isEmpty()) {
                call.steps.add(StepTrace.createUnrecorded());
            }
            node.callees.forEach((index, callee) -> {
                if (index >= node.respondedCalleeCount) {
                    attachPendingCallee(node, callee.trace);
                }
                pending.push(callee);
            });
            if (!node.hasEnd && !call.steps.getLast().callees().isEmpty()) {
                call.steps.add(StepTrace.createUnrecorded());
            }
        }
        return root.trace;
    }

    /** If the caller has ended, or a record has left out replies, it is unknown which step made the call. */
    private static void attachPendingCallee(Node caller, CallTrace callee) {
        List<StepTrace> steps = caller.trace.steps;
        callee.isAbandoned = caller.hasEnd || caller.lacksReplies;
        (callee.isAbandoned ? steps.getFirst() : steps.getLast()).callees().add(callee);
        callee.reply = Objects.requireNonNullElse(callee.reply, UNKNOWN_REPLY);
    }

    private Node findNode(String path) {
        Node node = root;
        for (int start = 0; start < path.length(); ) {
            int end = path.indexOf('.', start) < 0 ? path.length() : path.indexOf('.', start);
            node = node.getCallee(Integer.parseInt(path, start, end, 10));
            start = end + 1;
        }
        return node;
    }
}
