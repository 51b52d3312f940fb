package dev.untaint.simulator.invariant;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.simulator.replay.EffectResumption;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P5: each status of an effect agrees with the outside world, which gets each effect under one id and with one payload.
 * Every effect that keeps an emit is executed, or its row says that its outcome is unknown. No attempt of a changed
 * effect starts after the commit, or after a later pairing that makes it changed.
 */
final class EffectInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P5";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<Long, List<EffectSink.Delivery>> deliveries =
                run.deliveries().stream().collect(Collectors.groupingBy(EffectSink.Delivery::effectId));

        Map<Long, List<EffectRow>> rowsByEffect = new TreeMap<>();
        for (EffectRow row : EffectRow.listAll(run)) {
            if (row.hasEffect() && row.isListed() && !row.endsReconciliation()) {
                List<EffectRow> rows = rowsByEffect.computeIfAbsent(row.effectId(), _ -> new ArrayList<>());
                if (!row.isLate()
                        && (rows.stream().anyMatch(other -> other.epoch() == row.epoch())
                                || row.timestamp() > run.getDurableState().getDoneTimestamp(row.epoch()))) {
                    report.accept("an effect is reported twice, or after its repair was done: " + row);
                }
                rows.add(row);
            }
        }
        Map<Long, List<Long>> repeatingIds = listRepeatingRequests(run);
        Map<Long, List<Long>> resumptionTimestamps = EffectResumption.listAll(run.getDurableState()).stream()
                .collect(Collectors.groupingBy(
                        EffectResumption::effectId,
                        Collectors.mapping(EffectResumption::timestamp, Collectors.toList())));
        Set<Long> effectIds = new HashSet<>();
        for (EmittedEffect effect : EmittedEffect.listAll(run)) {
            long id = effect.emit().effectId();
            if (!effectIds.add(id)) {
                report.accept("two effects have the id " + id);
            }
            List<EffectSink.Delivery> attempts = deliveries.getOrDefault(id, List.of());
            List<EffectRow> rows = Objects.requireNonNullElse(rowsByEffect.remove(id), List.of());
            if (!isConsistent(
                            run,
                            EffectType.valueOf(effect.emit().type()),
                            rows,
                            attempts,
                            resumptionTimestamps.getOrDefault(id, List.of()))
                    || !agreesWithClosures(run, effect, repeatingIds.getOrDefault(id, List.of()), rows)) {
                report.accept(effect + " has the reports " + rows + " and " + attempts);
            }
        }
        rowsByEffect.values().forEach(rows -> report.accept("no step emitted " + rows));
    }

    /**
     * In a run with nothing but removals, only the repairs that remove its request, or a new run that has repeated it,
     * report an effect.
     */
    private static boolean agreesWithClosures(
            RunRecord run, EmittedEffect effect, List<Long> repeatingIds, List<EffectRow> rows) {
        List<Integer> epochs =
                rows.stream().filter(row -> !row.isLate()).map(EffectRow::epoch).toList();
        return run.model().hasCorrectedHistory()
                || epochs.equals(Stream.concat(Stream.of(effect.requestId()), repeatingIds.stream())
                        .filter(run.model()::isMember)
                        .map(run.model()::getRemovalEpoch)
                        .toList());
    }

    /** Returns the requests that have repeated each effect, in order. */
    private static Map<Long, List<Long>> listRepeatingRequests(RunRecord run) {
        Map<Long, List<Long>> requestIdsByEffect = new HashMap<>();
        run.forEachRecord(
                StreamRecord.Step.class,
                (_, step) -> step.details().pairedEmits().stream()
                        .filter(StepDetails.PairedEmit::isRepetition)
                        .forEach(paired -> requestIdsByEffect
                                .computeIfAbsent(paired.effectId(), _ -> new ArrayList<>())
                                .add(step.request().id())));
        return requestIdsByEffect;
    }

    private static boolean isConsistent(
            RunRecord run,
            EffectType type,
            List<EffectRow> rows,
            List<EffectSink.Delivery> attempts,
            List<Long> resumptionTimestamps) {
        boolean isExecuted = attempts.stream().anyMatch(attempt -> !attempt.isCompensation() && attempt.isSuccessful());
        long explainedCompensationCount = 0;
        boolean mustBeExecuted = true;
        for (EffectRow row : rows) {
            long commitTimestamp = run.getDurableState().getCommitTimestamp(row.epoch());
            long doneTimestamp = run.getDurableState().getDoneTimestamp(row.epoch());
            List<EffectSink.Delivery> compensations = attempts.stream()
                    .filter(attempt -> attempt.isCompensation()
                            && attempt.timestamp() > commitTimestamp
                            && attempt.timestamp() < doneTimestamp)
                    .toList();
            long resumptionTimestamp = resumptionTimestamps.stream()
                    .filter(timestamp -> timestamp > row.timestamp())
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
            long lastAttemptTimestamp = attempts.stream()
                    .filter(attempt -> !attempt.isCompensation() && attempt.timestamp() < resumptionTimestamp)
                    .mapToLong(EffectSink.Delivery::timestamp)
                    .max()
                    .orElse(Long.MIN_VALUE);
            boolean hasEnded = lastAttemptTimestamp < doneTimestamp;
            boolean agrees = switch (row.status()) {
                case CANCELLED -> attempts.isEmpty();
                case IRREVERSIBLE -> hasEnded && isExecuted && type != EffectType.RESERVATION;
                case COMPENSATED ->
                    hasEnded
                            && isExecuted
                            && attempts.getLast().isCompensation()
                            && compensations.stream().anyMatch(EffectSink.Delivery::isSuccessful);
                case COMPENSATION_FAILED ->
                    hasEnded && compensations.stream().anyMatch(attempt -> !attempt.isSuccessful());
                case UNKNOWN -> hasEnded && compensations.isEmpty();
                case UNCHANGED -> row.isLate() || compensations.isEmpty();
                case CHANGED ->
                    row.isLate()
                            ? lastAttemptTimestamp < row.timestamp()
                            : compensations.isEmpty() && lastAttemptTimestamp < commitTimestamp;
                case HELD -> false;
            };
            if (!agrees) {
                return false;
            }
            explainedCompensationCount += row.isLate() ? 0 : compensations.size();
            mustBeExecuted = resumptionTimestamp != Long.MAX_VALUE
                    || (mustBeExecuted && row.status() != EffectStatus.CANCELLED && !row.hasUnknownOutcome());
        }
        return (isExecuted || !mustBeExecuted)
                && explainedCompensationCount
                        == attempts.stream()
                                .filter(EffectSink.Delivery::isCompensation)
                                .count();
    }
}
