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
import dev.untaint.simulator.workload.EffectSink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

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

    /**
     * What became of the effects.
     *
     * @param attemptedIds those that have reached the outside world or a worklist, and are not compensated
     * @param uncertainIds also those whose attempt was recorded, and then lost in a crash
     * @param admissionTimestamps by the id of a deferred effect
     * @param listedIds the deferred effects that were listed after a lookup, and not because a closure may have expired
     */
    private record Facts(
            Set<Long> attemptedIds, Set<Long> uncertainIds, Map<Long, Long> admissionTimestamps, Set<Long> listedIds) {}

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
        Facts facts = collectFacts(run);
        runsByKey.forEach((key, runs) -> {
            runs.values().stream()
                    .limit(runs.size() - 1L)
                    .filter(steps -> !mayRunAnew(run, steps))
                    .forEach(steps -> report.accept(key + " ran again after " + steps.getFirst()));
            checkEffects(key, runs.values(), facts, report);
        });
    }

    private static Facts collectFacts(RunRecord run) {
        var facts = new Facts(new HashSet<>(), new HashSet<>(), new HashMap<>(), new HashSet<>());
        Set<Long> lookedUpIds = new HashSet<>();
        run.deliveries().forEach(delivery -> facts.attemptedIds.add(delivery.effectId()));
        run.forEachRecord(StreamRecord.class, (durable, record) -> {
            switch (record) {
                case StreamRecord.EffectAttempted attempted -> facts.uncertainIds.add(attempted.effectId());
                case StreamRecord.EffectAdmitted admitted ->
                    facts.admissionTimestamps.put(admitted.effectId(), durable.timestamp());
                case StreamRecord.EffectsDeferred deferred ->
                    deferred.effects().stream()
                            .filter(effect -> !effect.isListed())
                            .forEach(effect -> lookedUpIds.add(effect.effectId()));
                case StreamRecord.EmitHeld held -> {
                    long id = held.pairing().getEffectId();
                    facts.attemptedIds.add(id);
                    facts.uncertainIds.add(id);
                    if (lookedUpIds.contains(id)
                            && Ids.getTimeMillis(id) >= run.getDurableState().getExpiredBeforeMillis()) {
                        facts.listedIds.add(id);
                    }
                }
                default -> {}
            }
        });
        for (EffectSink.Delivery delivery : run.deliveries()) {
            if (delivery.isCompensation() && delivery.isSuccessful()) {
                facts.attemptedIds.remove(delivery.effectId());
                facts.uncertainIds.remove(delivery.effectId());
            }
        }
        // A release or a sign-off can say that an attempted effect is not in force.
        for (EffectRow row : EffectRow.listAll(run)) {
            if (row.isLate() && row.status().isReversed()) {
                facts.attemptedIds.remove(row.effectId());
            }
        }
        return facts;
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
            String key, Collection<List<DurableRecord>> runs, Facts facts, Consumer<String> report) {
        List<Effect> earlierEffects = new ArrayList<>();
        for (List<DurableRecord> records : runs) {
            List<Effect> effects = new ArrayList<>();
            Map<Long, Long> repetitionTimestamps = new HashMap<>();
            for (DurableRecord durable : records) {
                ((StreamRecord.Step) durable.record())
                        .details().pairedEmits().stream()
                                .filter(StepDetails.PairedEmit::samePayload)
                                .forEach(paired ->
                                        repetitionTimestamps.putIfAbsent(paired.getPartnerId(), durable.timestamp()));
            }
            for (DurableRecord durable : records) {
                var step = (StreamRecord.Step) durable.record();
                Set<Long> deferredIds = step.details().pairedEmits().stream()
                        .map(StepDetails.PairedEmit::effectId)
                        .collect(Collectors.toSet());
                for (Op op : step.details().omitRepetitions(step.ops())) {
                    if (op instanceof Op.Emit emit) {
                        long id = emit.effectId();
                        Content content =
                                createContent(durable, emit.type(), Rerun.PriorEffect.computeDigest(emit.payload()));
                        var effect = new Effect(id, content, emit.getDueMillis(), facts.attemptedIds.contains(id));
                        Long admission = deferredIds.contains(id)
                                ? facts.admissionTimestamps.get(id)
                                : (Long) durable.timestamp();
                        if (admission != null || effect.attempted) {
                            effects.add(effect);
                        }
                        if (admission != null
                                && !mayExecute(
                                        effect,
                                        earlierEffects,
                                        other -> repetitionTimestamps.getOrDefault(other, Long.MAX_VALUE)
                                                <= admission)) {
                            report.accept(key + " repeats an attempted effect in " + durable);
                        }
                        if (facts.listedIds.contains(id)
                                && hasRepeatedAll(
                                        content.target,
                                        earlierEffects,
                                        other -> facts.uncertainIds.contains(other.id),
                                        other -> repetitionTimestamps.getOrDefault(other, Long.MAX_VALUE)
                                                < durable.timestamp())) {
                            report.accept(key + " lists " + emit + " without a reason in " + durable);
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

    private static boolean mayExecute(Effect effect, List<Effect> earlierEffects, LongPredicate isRepeated) {
        List<Effect> equalEffects = earlierEffects.stream()
                .filter(earlier -> earlier.content.equals(effect.content))
                .toList();
        boolean replacesCancelledEffect = equalEffects.stream().noneMatch(Effect::attempted)
                && equalEffects.stream()
                        .anyMatch(earlier -> earlier.dueMillis <= effect.dueMillis + Timestamps.MAX_SKEW_MILLIS);
        return replacesCancelledEffect
                || hasRepeatedAll(effect.content.target, earlierEffects, Effect::attempted, isRepeated);
    }

    private static boolean hasRepeatedAll(
            EmitTarget target, List<Effect> earlierEffects, Predicate<Effect> isAttempted, LongPredicate isRepeated) {
        return earlierEffects.stream()
                .filter(earlier -> isAttempted.test(earlier) && earlier.content.target.equals(target))
                .allMatch(earlier -> isRepeated.test(earlier.id));
    }
}
