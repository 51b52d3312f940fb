package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.EffectBatch;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** P5: each effect of a member has one status, which agrees with the outside world. Every other effect is executed. */
final class EffectInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P5";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<Long, List<EffectSink.Delivery>> deliveries =
                run.deliveries().stream().collect(Collectors.groupingBy(EffectSink.Delivery::effectId));
        Map<Long, StreamRecord.EffectResolved> resolutions = new TreeMap<>();
        run.forEachRecord(
                StreamRecord.class,
                (durable, record) -> EffectBatch.forEachStatus(record, resolved -> {
                    if (resolutions.put(resolved.effectId(), resolved) != null
                            || durable.timestamp() > run.getDurableState().getDoneTimestamp(resolved.epoch())) {
                        report.accept("an effect is reported twice, or after its repair was done: " + durable);
                    }
                }));
        Set<Long> effectIds = new HashSet<>();
        BiConsumer<Long, Op.Emit> checkEmit = (requestId, emit) -> {
            if (!effectIds.add(emit.effectId())) {
                report.accept("two effects have the id " + emit.effectId());
            }
            List<EffectSink.Delivery> attempts = deliveries.getOrDefault(emit.effectId(), List.of());
            StreamRecord.EffectResolved resolved = resolutions.remove(emit.effectId());
            if (!isConsistent(run, requestId, emit, resolved, attempts)) {
                report.accept(emit + " of " + requestId + " has the report " + resolved + " and " + attempts);
            }
        };
        run.forEachOp(
                Op.Emit.class, (step, emit) -> checkEmit.accept(step.request().id(), emit));
        UndecidedEmit.listEmits(run).forEach(undecided -> checkEmit.accept(undecided.requestId(), undecided.emit()));
        resolutions.values().forEach(resolved -> report.accept("no step emitted " + resolved));
    }

    private static boolean isConsistent(
            RunRecord run,
            long requestId,
            Op.Emit emit,
            StreamRecord.@Nullable EffectResolved resolved,
            List<EffectSink.Delivery> attempts) {
        boolean isExecuted = attempts.stream().anyMatch(attempt -> !attempt.isCompensation() && attempt.isSuccessful());
        List<EffectSink.Delivery> compensations =
                attempts.stream().filter(EffectSink.Delivery::isCompensation).toList();
        if (!run.model().isMember(requestId)) {
            return resolved == null && isExecuted && compensations.isEmpty();
        }
        if (resolved == null || resolved.epoch() != run.model().getRemovalEpoch(requestId)) {
            return false;
        }
        long doneTimestamp = run.getDurableState().getDoneTimestamp(resolved.epoch());
        boolean hasCompensator = EffectType.valueOf(emit.type()) == EffectType.RESERVATION;
        return attempts.stream().allMatch(attempt -> attempt.timestamp() < doneTimestamp)
                && switch (resolved.status()) {
                    case CANCELLED -> attempts.isEmpty();
                    case IRREVERSIBLE -> isExecuted && !hasCompensator;
                    case COMPENSATED ->
                        isExecuted
                                && attempts.getLast().isCompensation()
                                && compensations.stream().anyMatch(EffectSink.Delivery::isSuccessful);
                    case COMPENSATION_FAILED -> compensations.stream().anyMatch(attempt -> !attempt.isSuccessful());
                    case UNKNOWN -> compensations.isEmpty();
                    case UNCHANGED, CHANGED, HELD -> false;
                };
    }
}
