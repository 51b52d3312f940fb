package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ClientRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * All attempts with one idempotency key get one response, and start another run only after one that changed nothing, or
 * that a repair undid before its end. A later run repeats each attempted or listed effect of a service and type before
 * it executes one, unless only cancelled effects have that key and payload, of which one was due no later.
 * A deferred emit goes on a worklist only if its run had not repeated such an effect before it.
 */
final class IdempotencyInvariant implements Invariant {
    private record EmitTarget(String service, String type) {}

    private record Content(EmitTarget target, String key, long payloadDigest) {}

    private record Effect(long id, Content content, long dueMillis, boolean attempted) {}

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
            if (key != null) {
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
        run.forEachRecord(StreamRecord.Withheld.class, (_, withheld) -> {
            if (withheld.kind().needsSignOff()) {
                attemptedIds.add(withheld.effectId());
            }
        });
        Set<Long> listedDeferredIds = collectListedDeferredIds(run);
        runsByKey.forEach((key, runs) -> {
            runs.values().stream()
                    .limit(runs.size() - 1L)
                    .filter(steps -> !mayRunAnew(run, steps))
                    .forEach(steps -> report.accept(key + " ran again after " + steps.getFirst()));
            checkEffects(key, runs.values(), attemptedIds, listedDeferredIds, report);
        });
    }

    /** Omits those that a shard must list: it was down during their repair, or a closure may have expired. */
    private static Set<Long> collectListedDeferredIds(RunRecord run) {
        Set<Long> deferredIds = new HashSet<>();
        Set<Long> listedIds = new HashSet<>();
        run.forEachRecord(
                StreamRecord.EmitsDeferred.class,
                (_, record) -> record.emits()
                        .forEach(deferred -> deferredIds.add(deferred.emit().effectId())));
        run.forEachRecord(StreamRecord.Withheld.class, (durable, withheld) -> {
            if (withheld.kind().needsSignOff()
                    && deferredIds.contains(withheld.effectId())
                    && !isUndoneBefore(run, withheld.requestId(), durable)
                    && Ids.getTimeMillis(withheld.effectId())
                            >= run.getDurableState().getExpiredBeforeMillis()) {
                listedIds.add(withheld.effectId());
            }
        });
        return listedIds;
    }

    private static boolean isUndoneBefore(RunRecord run, long requestId, DurableRecord durable) {
        return run.model().isMember(requestId)
                && run.getDurableState().getCommitTimestamp(run.model().getRemovalEpoch(requestId))
                        < durable.timestamp();
    }

    private static boolean mayRunAnew(RunRecord run, List<DurableRecord> records) {
        List<StreamRecord.Step> steps = records.stream()
                .map(durable -> (StreamRecord.Step) durable.record())
                .filter(step -> step.request().rerun() == null)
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
            String key,
            Collection<List<DurableRecord>> runs,
            Set<Long> attemptedIds,
            Set<Long> listedDeferredIds,
            Consumer<String> report) {
        List<Effect> earlierEffects = new ArrayList<>();
        for (List<DurableRecord> records : runs) {
            List<Effect> effects = new ArrayList<>();
            Set<Long> repeatedIds = new HashSet<>();
            for (DurableRecord durable : records) {
                var step = (StreamRecord.Step) durable.record();
                for (StepDetails.PairedEmit paired : step.details().pairedEmits()) {
                    StepDetails.PairedEmit.Pairing pairing = Objects.requireNonNull(paired.pairing());
                    if ((paired.isRepetition() && paired.samePayload()) || (paired.withheld() && !paired.isListed())) {
                        repeatedIds.add(paired.effectId());
                    } else if (paired.withheld() && attemptedIds.contains(paired.effectId())) {
                        Content content = createContent(durable, pairing.type(), pairing.payloadDigest());
                        effects.add(new Effect(paired.effectId(), content, 0, true));
                        if (listedDeferredIds.contains(paired.effectId())
                                && hasRepeatedAll(content.target, earlierEffects, repeatedIds)) {
                            report.accept(key + " lists " + paired + " without a reason in " + durable);
                        }
                    }
                }
                for (Op op : step.details().omitRepetitions(step.ops())) {
                    if (op instanceof Op.Emit emit) {
                        var effect = new Effect(
                                emit.effectId(),
                                createContent(durable, emit.type(), Rerun.PriorEffect.computeDigest(emit.payload())),
                                emit.getDueMillis(),
                                attemptedIds.contains(emit.effectId()));
                        effects.add(effect);
                        if ((step.request().rerun() == null || !step.hasHandlerRun())
                                && !mayExecute(effect, earlierEffects, repeatedIds)) {
                            report.accept(key + " repeats an attempted effect in " + durable);
                        }
                    }
                }
            }
            earlierEffects.addAll(effects);
        }
    }

    private static Content createContent(DurableRecord durable, String type, long payloadDigest) {
        return new Content(
                new EmitTarget(durable.shard().service(), type),
                ((StreamRecord.Step) durable.record()).key(),
                payloadDigest);
    }

    private static boolean mayExecute(Effect effect, List<Effect> earlierEffects, Set<Long> repeatedIds) {
        List<Effect> equalEffects = earlierEffects.stream()
                .filter(earlier -> earlier.content.equals(effect.content))
                .toList();
        boolean replacesCancelledEffect = equalEffects.stream().noneMatch(Effect::attempted)
                && equalEffects.stream()
                        .anyMatch(earlier -> earlier.dueMillis <= effect.dueMillis + Timestamps.MAX_SKEW_MILLIS);
        return replacesCancelledEffect || hasRepeatedAll(effect.content.target, earlierEffects, repeatedIds);
    }

    private static boolean hasRepeatedAll(EmitTarget target, List<Effect> earlierEffects, Set<Long> repeatedIds) {
        return earlierEffects.stream()
                .filter(earlier -> earlier.attempted && earlier.content.target.equals(target))
                .allMatch(earlier -> repeatedIds.contains(earlier.id));
    }
}
