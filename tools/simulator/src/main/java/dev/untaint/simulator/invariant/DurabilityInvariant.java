package dev.untaint.simulator.invariant;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.ExecutedStep;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * P1: nothing is acknowledged, shown to a client or executed as an effect before it, and all that it may depend on, is
 * durable. A child request runs exactly once, and a refused request changes nothing.
 */
final class DurabilityInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P1";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        run.calls().getUnexplainedRecords().forEach(record -> report.accept("no execution produced " + record));
        run.acknowledgedRequests().forEach(request -> checkResponse(run, request, report));
        run.calls().getDurableSteps().forEach(step -> checkDependencies(step, report));
        checkEffectAttempts(run, report);
        checkChildRequests(run, report);
        checkRefusals(run, report);
    }

    private static void checkRefusals(RunRecord run, Consumer<String> report) {
        Map<TraceId, ClientRequest> refused = new HashMap<>();
        run.refusedRequests().forEach(request -> refused.put(request.getTraceId(), request));
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            ClientRequest request = refused.get(step.request().traceId());
            if (request != null && hasOutputs(step)) {
                report.accept(request + " was refused, but has " + durable);
            }
        });
    }

    static boolean hasOutputs(StreamRecord.Step step) {
        return step.ops().stream()
                .anyMatch(op -> op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit);
    }

    private static void checkResponse(RunRecord run, ClientRequest request, Consumer<String> report) {
        for (ExecutedStep step : request.getSteps()) {
            if (!request.getProgram().isQuery()) {
                if (step.getDurableTimestamp() > request.getEndTimestamp()) {
                    report.accept(request + " was acknowledged before " + step + " was durable");
                }
            } else if (IntStream.rangeClosed(0, run.getDurableState().getEpoch())
                    .noneMatch(epoch -> run.model().explainsQueryStep(step, request, epoch))) {
                report.accept(request + " showed values that were stale or not durable: " + step);
            }
        }
    }

    private static void checkDependencies(ExecutedStep step, Consumer<String> report) {
        var record =
                (StreamRecord.Step) Objects.requireNonNull(step.findRecord()).record();
        if (!hasOutputs(record)) {
            return;
        }
        for (ExecutedStep dependency : step.getDependencies()) {
            if (dependency.getDurableTimestamp() > step.getDurableTimestamp()) {
                report.accept(step + " became durable before its dependency, " + dependency);
            }
        }
    }

    private static void checkEffectAttempts(RunRecord run, Consumer<String> report) {
        Map<Long, Long> attemptTimestamps = new HashMap<>();
        run.forEachRecord(
                StreamRecord.EffectAttempted.class,
                (durable, attempt) -> attemptTimestamps.putIfAbsent(attempt.effectId(), durable.timestamp()));
        for (EffectSink.Delivery delivery : run.deliveries()) {
            if (attemptTimestamps.getOrDefault(delivery.effectId(), DurableState.NEVER) > delivery.timestamp()) {
                report.accept(delivery + " started before its attempt record was durable");
            }
        }
    }

    private static void checkChildRequests(RunRecord run, Consumer<String> report) {
        Map<Long, Integer> startCounts = new TreeMap<>();
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            if (step.childDueMillis() != 0) {
                startCounts.merge(step.request().id(), 1, Integer::sum);
            }
        });
        SentChild.listAll(run.getDurableState()).forEach(sent -> {
            RequestInfo child = sent.request();
            boolean isUndone = run.model().getClosures().stream().anyMatch(sent::isRemovedBy);
            int startCount = Objects.requireNonNullElse(startCounts.remove(child.id()), 0);
            if (startCount > 1 || (startCount < 1 && !isUndone)) {
                report.accept("child request " + child.id() + " started " + startCount + " times");
            }
        });
        startCounts.keySet().forEach(id -> report.accept("child request " + id + " ran without a durable send"));
    }
}
