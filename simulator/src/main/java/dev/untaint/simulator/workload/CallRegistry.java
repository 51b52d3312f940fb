package dev.untaint.simulator.workload;

import dev.untaint.core.record.CallId;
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
import java.util.SplittableRandom;

/**
 * Connects the executions of one simulation. Inputs and outputs are handles of objects that stay here, so that each
 * step knows the steps that it depends on, and each durable record finds the step that produced it.
 */
public final class CallRegistry {
    /** A program to run, or one that has returned, and the steps of the request that are known at that point. */
    public record Payload(Program program, List<ExecutedStep> steps) {}

    private final SplittableRandom durations = new SplittableRandom(0);
    private final List<Payload> payloads = new ArrayList<>();
    /** Equal payloads have equal handles, as a handler that runs again requires. */
    private final Map<Payload, Integer> handles = new HashMap<>();

    private final Map<CallId, List<ExecutedStep>> durableStepsByCall = new HashMap<>();
    private final Map<CallId, Deque<ExecutedStep>> unrecordedSteps = new HashMap<>();
    private final List<ExecutedStep> durableSteps = new ArrayList<>();
    private final List<DurableRecord> unexplainedRecords = new ArrayList<>();

    byte[] encode(Program program, List<ExecutedStep> steps) {
        int handle = handles.computeIfAbsent(new Payload(program, List.copyOf(steps)), payload -> {
            payloads.add(payload);
            return payloads.size() - 1;
        });
        return ByteBuffer.allocate(Integer.BYTES).putInt(handle).array();
    }

    /** Returns the steps with which a new execution of the call must start. */
    List<ExecutedStep> listDurableSteps(Invocation invocation) {
        return List.copyOf(durableStepsByCall.getOrDefault(
                new CallId(invocation.request().id(), invocation.callPath()), List.of()));
    }

    public Payload decode(byte[] handle) {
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
                && !(step.ops().isEmpty() && step.details().pairedEmits().isEmpty())
                && step.hasHandlerRun()) {
            CallId id = new CallId(step.request().id(), step.callPath());
            Deque<ExecutedStep> steps = unrecordedSteps.get(id);
            if (steps == null || steps.isEmpty()) {
                unexplainedRecords.add(durable);
            } else {
                steps.getFirst().setRecord(durable);
                if (!steps.getFirst().wasAborted()) {
                    durableStepsByCall
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(steps.getFirst());
                }
                durableSteps.add(steps.removeFirst());
            }
        }
    }

    /** It does not depend on a call's seed, so a step that has timed out can succeed when it is repeated. */
    long drawDurationMicros(long maxMicros) {
        return durations.nextLong(maxMicros);
    }

    public List<ExecutedStep> getDurableSteps() {
        return durableSteps;
    }

    /** Returns the step records for which no execution is left, such as duplicates. */
    public List<DurableRecord> getUnexplainedRecords() {
        return unexplainedRecords;
    }
}
