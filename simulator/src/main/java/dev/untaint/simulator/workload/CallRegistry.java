package dev.untaint.simulator.workload;

import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.step.Invocation;
import dev.untaint.simulator.cluster.DurableRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Connects the executions of one simulation. Inputs and outputs are handles of objects that stay here, so that each
 * step knows the steps that it depends on, and each durable record finds the step that produced it.
 */
public final class CallRegistry {
    /** A program to run, or one that has returned, and the steps of the request that are known at that point. */
    record Payload(Program program, List<ExecutedStep> steps) {}

    private record CallId(long requestId, String callPath) {}

    private final List<Payload> payloads = new ArrayList<>();
    private final Map<CallId, Deque<ExecutedStep>> unrecordedSteps = new HashMap<>();
    private final List<ExecutedStep> durableSteps = new ArrayList<>();
    private final List<DurableRecord> unexplainedRecords = new ArrayList<>();

    byte[] encode(Program program, List<ExecutedStep> steps) {
        payloads.add(new Payload(program, List.copyOf(steps)));
        return ByteBuffer.allocate(Integer.BYTES).putInt(payloads.size() - 1).array();
    }

    Payload decode(byte[] handle) {
        return payloads.get(ByteBuffer.wrap(handle).getInt());
    }

    /** Returns the queue for the call's steps. A child request that is delivered again replaces its lost execution. */
    Deque<ExecutedStep> startCall(Invocation invocation) {
        Deque<ExecutedStep> steps = new ArrayDeque<>();
        unrecordedSteps.put(new CallId(invocation.request().id(), invocation.callPath()), steps);
        return steps;
    }

    public void onDurable(DurableRecord durable) {
        if (durable.record() instanceof StreamRecord.Step step
                && !step.ops().isEmpty()
                && !step.callPath().equals(Rerun.SENDER_PATH)) {
            Deque<ExecutedStep> steps =
                    unrecordedSteps.get(new CallId(step.request().id(), step.callPath()));
            if (steps == null || steps.isEmpty()) {
                unexplainedRecords.add(durable);
            } else {
                steps.getFirst().setRecord(durable);
                durableSteps.add(steps.removeFirst());
            }
        }
    }

    public List<ExecutedStep> getDurableSteps() {
        return durableSteps;
    }

    /** Returns the step records for which no execution is left, such as duplicates. */
    public List<DurableRecord> getUnexplainedRecords() {
        return unexplainedRecords;
    }
}
