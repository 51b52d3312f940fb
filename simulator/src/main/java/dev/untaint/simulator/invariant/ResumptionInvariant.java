package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.ClientRequest;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * No step of any request has two records, and no request is listed as interrupted. Every step of a child request that
 * is not undone, and of an acknowledged command with an idempotency key, has one, up to where its program ends.
 */
final class ResumptionInvariant implements Invariant {
    private record StepId(long requestId, String callPath, int stepIndex) {}

    @Override
    public String getPromise() {
        return "resumption";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<StepId, StreamRecord.Step> steps = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (!step.isEffectResult()
                    && steps.put(
                                    new StepId(
                                            step.request().id(),
                                            step.callPath(),
                                            step.details().stepIndex()),
                                    step)
                            != null) {
                report.accept("a step ran twice: " + durable);
            }
        });
        run.forEachRecord(StreamRecord.RequestInterrupted.class, (_, record) -> report.accept("it has " + record));
        SentChild.listAll(run.getDurableState()).stream()
                .filter(child -> run.model().getClosures().stream().noneMatch(child::isRemovedBy))
                .forEach(child -> checkComplete(run, child.request().id(), report));
        // A client's command does not wait for a deployment, nor without a limit for a query handler.
        Set<Long> exemptIds = steps.values().stream()
                .filter(step -> step.details().suspensions().stream()
                        .flatMap(suspension -> suspension.replies().stream())
                        .anyMatch(reply -> reply.outcome() == Outcome.UNAVAILABLE
                                || new String(reply.body(), StandardCharsets.UTF_8).contains("has no handler")))
                .map(step -> step.request().id())
                .collect(Collectors.toSet());
        for (ClientRequest request : run.acknowledgedRequests()) {
            if (request.getIdempotencyKey() != null
                    && !exemptIds.contains(request.getResponse().requestId())) {
                checkComplete(run, request.getResponse().requestId(), report);
            }
        }
    }

    private static void checkComplete(RunRecord run, long requestId, Consumer<String> report) {
        if (!run.histories().isComplete(requestId)) {
            report.accept("a step of request " + requestId + " never ran, or not as its program says");
        }
    }
}
