package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * All attempts with one idempotency key get one response, and start another run only after one that changed nothing, or
 * that a repair undid before its end. A later run repeats each attempted effect of a key and type before it
 * executes one, unless only cancelled effects have that payload.
 */
final class IdempotencyInvariant implements Invariant {
    private record EmitTarget(ServiceKey key, String type) {}

    private record Content(EmitTarget target, String payload) {}

    @Override
    public String getPromise() {
        return "idempotency";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<TraceId, String> keysByTrace = new HashMap<>();
        Map<String, ClientRequest> acknowledged = new HashMap<>();
        for (ClientRequest request : run.requests()) {
            String key = request.getIdempotencyKey();
            if (key != null) {
                keysByTrace.put(request.getTraceId(), key);
                ClientRequest other = request.isAcknowledged() ? acknowledged.put(key, request) : null;
                if (other != null
                        && (other.getResponse().requestId()
                                        != request.getResponse().requestId()
                                || !other.getSteps().equals(request.getSteps()))) {
                    report.accept(request + " has another response than " + other);
                }
            }
        }
        // A run and its descendants have the trace id of the attempt that started it.
        Map<String, Map<TraceId, List<DurableRecord>>> runsByKey = new TreeMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            String key = keysByTrace.get(step.request().traceId());
            if (key != null && step.request().rerun() == null) {
                runsByKey
                        .computeIfAbsent(key, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(step.request().traceId(), _ -> new ArrayList<>())
                        .add(durable);
            }
        });
        Set<Long> attemptedIds = new HashSet<>();
        run.deliveries().forEach(delivery -> attemptedIds.add(delivery.effectId()));
        run.deliveries().stream()
                .filter(delivery -> delivery.isCompensation() && delivery.isSuccessful())
                .forEach(delivery -> attemptedIds.remove(delivery.effectId()));
        runsByKey.forEach((key, runs) -> {
            runs.values().stream()
                    .limit(runs.size() - 1L)
                    .filter(steps -> !mayRunAnew(run, steps))
                    .forEach(steps -> report.accept(key + " ran again after " + steps.getFirst()));
            checkEffects(key, runs.values(), attemptedIds, report);
        });
    }

    private static boolean mayRunAnew(RunRecord run, List<DurableRecord> records) {
        List<StreamRecord.Step> steps = records.stream()
                .map(durable -> (StreamRecord.Step) durable.record())
                .toList();
        long requestId = steps.getFirst().request().id();
        return steps.stream()
                .filter(step -> step.request().id() == requestId && step.outcome() != null)
                .findFirst()
                .map(last -> last.outcome() == Outcome.UNAVAILABLE
                        && steps.stream().noneMatch(DurabilityInvariant::hasOutputs))
                .orElseGet(() -> run.model().isMember(requestId));
    }

    private static void checkEffects(
            String key, Collection<List<DurableRecord>> runs, Set<Long> attemptedIds, Consumer<String> report) {
        Map<EmitTarget, Integer> attemptedCounts = new LinkedHashMap<>();
        Map<Content, Boolean> attemptedByContent = new HashMap<>();
        for (List<DurableRecord> records : runs) {
            Map<Content, Boolean> earlierAttemptedByContent = new HashMap<>(attemptedByContent);
            Map<EmitTarget, Integer> earlierCounts = new HashMap<>(attemptedCounts);
            Map<ServiceKey, Long> withheldCounts = new HashMap<>();
            for (DurableRecord durable : records) {
                var step = (StreamRecord.Step) durable.record();
                var serviceKey = new ServiceKey(durable.shard().service(), step.key());
                long withheldCount = withheldCounts.merge(
                        serviceKey,
                        step.details().pairedEmits().stream()
                                .filter(paired -> paired.withheld() && !paired.isListed())
                                .count(),
                        Long::sum);
                for (Op op : step.ops()) {
                    if (op instanceof Op.Emit emit) {
                        var target = new EmitTarget(serviceKey, emit.type());
                        var content = new Content(target, Arrays.toString(emit.payload()));
                        boolean isAttempted = attemptedIds.contains(emit.effectId());
                        attemptedCounts.merge(target, isAttempted ? 1 : 0, Integer::sum);
                        attemptedByContent.merge(content, isAttempted, Boolean::logicalOr);
                        boolean wasOnlyCancelled = !earlierAttemptedByContent.getOrDefault(content, true);
                        if (!wasOnlyCancelled && withheldCount < earlierCounts.getOrDefault(target, 0)) {
                            report.accept(key + " repeats an attempted effect in " + durable);
                        }
                    }
                }
            }
        }
    }
}
