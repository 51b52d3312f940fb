package dev.untaint.simulator.replay;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.replay.RecordedStep;
import dev.untaint.oracle.replay.Request;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ExecutedStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The durable steps of a run, as the oracle's originals. */
final class OriginalRecords {
    private final List<DurableRecord> stepRecords = new ArrayList<>();
    private final Map<List<Object>, Long> lastTimestamps = new HashMap<>();
    private final Map<Long, RequestInfo> requests = new HashMap<>();
    private final Map<String, TraceId> traceIds = new HashMap<>();

    /** The last layout. */
    final Topology topology;

    OriginalRecords(DurableState state) {
        topology = state.getTopology();
        SentChild.listAll(state).forEach(child -> requests.put(child.request().id(), child.request()));
        for (DurableRecord durable : state.getRecords()) {
            if (durable.record() instanceof StreamRecord.Step step) {
                addStep(durable, step);
            }
        }
    }

    /** Omits each aborted step that has run again.  */
    List<RecordedStep> listSteps() {
        List<RecordedStep> steps = new ArrayList<>();
        for (DurableRecord durable : stepRecords) {
            var step = (StreamRecord.Step) durable.record();
            if (!isSuperseded(step)) {
                steps.add(RecordConverter.convertStep(durable.shard().service(), step, step.ops()));
            }
        }
        return steps;
    }

    /** Returns the steps that {@link #listSteps} omits. */
    List<RecordedStep> listSupersededSteps() {
        List<RecordedStep> steps = new ArrayList<>();
        for (DurableRecord durable : stepRecords) {
            var step = (StreamRecord.Step) durable.record();
            if (isSuperseded(step)) {
                steps.add(RecordConverter.convertStep(durable.shard().service(), step, step.ops()));
            }
        }
        return steps;
    }

    private boolean isSuperseded(StreamRecord.Step step) {
        return ExecutedStep.isAborted(step)
                && !Objects.equals(lastTimestamps.get(createStepId(step)), step.timestamp());
    }

    /** Returns the timestamps of the recorded steps of {@code call}, in order. */
    List<Long> listTimestamps(CallId call) {
        return stepRecords.stream()
                .map(durable -> (StreamRecord.Step) durable.record())
                .filter(step -> step.request().id() == call.requestId()
                        && step.callPath().equals(call.callPath())
                        && !isSuperseded(step))
                .map(StreamRecord.Step::timestamp)
                .sorted()
                .toList();
    }

    /** Also works for a new child, which has no record. */
    RequestInfo restoreRequest(Request request) {
        return requests.computeIfAbsent(
                request.id(),
                id -> new RequestInfo(
                        id,
                        request.senderId(),
                        request.principal(),
                        Objects.requireNonNull(traceIds.get(request.traceId()))));
    }

    private void addStep(DurableRecord durable, StreamRecord.Step step) {
        requests.put(step.request().id(), step.request());
        traceIds.put(step.request().traceId().toString(), step.request().traceId());
        stepRecords.add(durable);
        lastTimestamps.put(createStepId(step), step.timestamp());
    }

    private static List<Object> createStepId(StreamRecord.Step step) {
        return List.of(step.request().id(), step.callPath(), step.details().stepIndex());
    }
}
