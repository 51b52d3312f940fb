package dev.untaint.simulator.workload;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.Invocation;
import dev.untaint.shard.IngressResponse;
import dev.untaint.simulator.cluster.DurableRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Connects the executions of one simulation, so that each step knows the steps that it depends on, and each durable
 * record finds the step that produced it. Inputs and outputs are handles of objects that stay here.
 *
 * <p>A replay must get equal bytes for equal values, so a command's handle does not tell which steps led to it. Those
 * are kept by call. A query restarts under the same id, so its handle does.
 */
public final class CallRegistry {
    /** A program to run, or one that has returned. */
    record Payload(Program program, long register, List<ExecutedStep> querySteps) {
        /** Programs are large, and compared by identity once they are interned. */
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Payload that
                    && program == that.program
                    && register == that.register
                    && querySteps.equals(that.querySteps);
        }

        @Override
        public int hashCode() {
            return Objects.hash(System.identityHashCode(program), register, querySteps);
        }
    }

    private record Transfer(CallId call, boolean isOutput, Payload payload) {}

    private final SplittableRandom durations = new SplittableRandom(0);
    private final SplittableRandom secretSeeds = new SplittableRandom(1);
    private final List<Payload> payloads = new ArrayList<>();
    private final Map<Program, Program> programs = new HashMap<>();
    private final IdentityHashMap<Program, Program> programsByInstance = new IdentityHashMap<>();
    /** Equal payloads have equal handles, as a handler that runs again requires. */
    private final Map<Payload, Integer> handles = new HashMap<>();
    /** One list of steps for each execution that produced the input or output. */
    private final Map<Transfer, List<List<ExecutedStep>>> commandSteps = new HashMap<>();

    private final Map<CallId, List<ExecutedStep>> durableStepsByCall = new HashMap<>();
    private final Map<CallId, Deque<ExecutedStep>> unrecordedSteps = new HashMap<>();
    private final Map<Long, StreamRecord.Step> lastRootSteps = new HashMap<>();
    private final List<ExecutedStep> durableSteps = new ArrayList<>();
    private final List<DurableRecord> unexplainedRecords = new ArrayList<>();
    private final Map<CallId, Long> executionNumbers = new HashMap<>();
    private long executionCount;

    byte[] encode(Program program, long register) {
        return encode(new Payload(internProgram(program), register, List.of()));
    }

    /** Encodes the input or output of a live {@code call}, with the steps of its request that are known by then. */
    byte[] encode(Program program, long register, CallId call, boolean isOutput, List<ExecutedStep> steps) {
        if (Ids.isQuery(call.requestId())) {
            return encode(new Payload(internProgram(program), register, List.copyOf(steps)));
        }
        Payload payload = new Payload(internProgram(program), register, List.of());
        commandSteps
                .computeIfAbsent(new Transfer(call, isOutput, payload), _ -> new ArrayList<>())
                .add(List.copyOf(steps));
        return encode(payload);
    }

    /** Returns the steps that led to an input or output. Of several executions, one whose steps are durable counts. */
    List<ExecutedStep> listKnownSteps(byte[] handle, CallId call, boolean isOutput) {
        Payload payload = decode(handle);
        if (Ids.isQuery(call.requestId()) || (call.callPath().isEmpty() && !isOutput)) {
            return payload.querySteps;
        }
        Transfer transfer = new Transfer(call, isOutput, payload);
        List<List<ExecutedStep>> executions =
                Objects.requireNonNull(commandSteps.get(transfer), () -> "no live execution produced " + transfer);
        return executions.stream()
                .filter(steps -> steps.stream().allMatch(step -> step.findRecord() != null))
                .findFirst()
                .orElse(executions.getLast());
    }

    /** A repetition of a command that a replay has corrected gets an output that no live execution produced. */
    List<ExecutedStep> listAcknowledgedSteps(IngressResponse response) {
        CallId root = new CallId(response.requestId(), "");
        StreamRecord.Step last = lastRootSteps.get(root.requestId());
        byte[] output = last != null && last.epoch() < response.epoch() && last.outcome() == Outcome.OK
                ? Objects.requireNonNull(last.details().output())
                : response.output().body();
        return listKnownSteps(output, root, true);
    }

    private Program internProgram(Program program) {
        return programsByInstance.computeIfAbsent(program, _ -> programs.computeIfAbsent(program, _ -> program));
    }

    private byte[] encode(Payload payload) {
        int handle = handles.computeIfAbsent(payload, _ -> {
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

    /**
     * Lets the step of {@code lostRecord} run anew, and all calls below its call, whose replies may be lost with it.
     * The request's other durable steps must still be repeated.
     */
    public void forgetDurableSteps(DurableRecord lostRecord) {
        if (lostRecord.record() instanceof StreamRecord.Step lost) {
            String calleePrefix = lost.callPath().isEmpty() ? "" : lost.callPath() + ".";
            durableStepsByCall.forEach((call, steps) -> {
                if (call.equals(new CallId(lost.request().id(), lost.callPath()))) {
                    steps.removeIf(step -> lostRecord.equals(step.findRecord()));
                } else if (call.requestId() == lost.request().id()
                        && call.callPath().startsWith(calleePrefix)) {
                    steps.clear();
                }
            });
        }
    }

    public Program decodeProgram(byte[] handle) {
        return decode(handle).program();
    }

    Payload decode(byte[] handle) {
        return payloads.get(ByteBuffer.wrap(handle).getInt());
    }

    long createExecutionNumber() {
        return ++executionCount;
    }

    /**
     * Returns the queue for the call's steps. A child request that is delivered again replaces its lost execution, even
     * if that one's process still computes, and reaches its first op later.
     */
    Deque<ExecutedStep> startCall(Invocation invocation, long executionNumber) {
        Deque<ExecutedStep> steps = new ArrayDeque<>();
        CallId id = new CallId(invocation.request().id(), invocation.callPath());
        if (executionNumbers.merge(id, executionNumber, Math::max) == executionNumber) {
            unrecordedSteps.put(id, steps);
        }
        return steps;
    }

    public void onDurable(DurableRecord durable) {
        if (durable.record() instanceof StreamRecord.Step step && step.outcome() != null) {
            lastRootSteps.put(step.request().id(), step);
        }
        if (durable.record() instanceof StreamRecord.Step step
                && !(step.ops().isEmpty() && step.details().pairedEmits().isEmpty())
                && step.hasHandlerRun()
                && !step.request().isReconciler()) {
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

    /** Returns a seed for {@code random()} that nobody can derive from the request. */
    long drawSecretSeed() {
        return secretSeeds.nextLong();
    }

    public List<ExecutedStep> getDurableSteps() {
        return durableSteps;
    }

    /** Returns the step records for which no execution is left, such as duplicates. */
    public List<DurableRecord> getUnexplainedRecords() {
        return unexplainedRecords;
    }
}
