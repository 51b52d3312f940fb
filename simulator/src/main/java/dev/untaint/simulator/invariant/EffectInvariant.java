package dev.untaint.simulator.invariant;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * P5: each status of an effect agrees with the outside world, which gets each effect under one id and with one payload.
 * Every effect that keeps an emit is executed.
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
        listEffects(run, report).forEach((id, emit) -> {
            List<EffectSink.Delivery> attempts = deliveries.getOrDefault(id, List.of());
            List<EffectRow> rows = Objects.requireNonNullElse(rowsByEffect.remove(id), List.of());
            if (!isConsistent(run, EffectType.valueOf(emit.type()), rows, attempts)) {
                report.accept(emit + " has the reports " + rows + " and " + attempts);
            }
            if (EffectType.valueOf(emit.type()) == EffectType.CHARGE) {
                checkResult(run, id, rows, report);
            }
        });
        rowsByEffect.values().forEach(rows -> report.accept("no step emitted " + rows));
    }

    private static Map<Long, Op.Emit> listEffects(RunRecord run, Consumer<String> report) {
        Map<Long, Op.Emit> effects = new TreeMap<>();
        run.forEachOp(Op.Emit.class, (step, emit) -> {
            if (!step.details().collectWithheldIds().contains(emit.effectId())
                    && effects.put(emit.effectId(), emit) != null) {
                report.accept("two effects have the id " + emit.effectId());
            }
        });
        run.forEachRecord(
                StreamRecord.EffectQueued.class,
                (_, queued) -> effects.putIfAbsent(queued.emit().effectId(), queued.emit()));
        return effects;
    }

    private static boolean isConsistent(
            RunRecord run, EffectType type, List<EffectRow> rows, List<EffectSink.Delivery> attempts) {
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
            boolean hasEnded = attempts.stream()
                    .allMatch(attempt -> attempt.isCompensation() || attempt.timestamp() < doneTimestamp);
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
                case UNCHANGED, REPLACED, CHANGED -> row.isLate() || compensations.isEmpty();
                case HELD -> false;
            };
            if (!agrees) {
                return false;
            }
            explainedCompensationCount += row.isLate() ? 0 : compensations.size();
            mustBeExecuted &= row.status() != EffectStatus.CANCELLED && row.status() != EffectStatus.UNKNOWN;
        }
        return (isExecuted || !mustBeExecuted)
                && explainedCompensationCount
                        == attempts.stream()
                                .filter(EffectSink.Delivery::isCompensation)
                                .count();
    }

    /** The final history sends an effect's result at most once, and does so if the effect has an emit. */
    private static void checkResult(RunRecord run, long effectId, List<EffectRow> rows, Consumer<String> report) {
        List<StreamRecord.Step> steps = new ArrayList<>();
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            if (step.isEffectResult() && step.callPath().equals(Ids.formatEffectId(effectId))) {
                // A step supersedes those whose requests are removed at its time.
                steps.removeIf(
                        earlier -> run.model().isRemoved(earlier.request().id(), step.epoch()));
                steps.add(step);
            }
        });
        List<Long> senderIds = steps.stream()
                .map(step -> step.request().id())
                .filter(id -> !run.model().isRemoved(id, run.getDurableState().getEpoch()))
                .toList();
        boolean needsResult = rows.stream().noneMatch(row -> row.status() == EffectStatus.UNKNOWN)
                && (rows.isEmpty()
                        || EnumSet.of(EffectStatus.UNCHANGED, EffectStatus.REPLACED, EffectStatus.CHANGED)
                                .contains(rows.getLast().status()));
        if (senderIds.size() > 1 || (needsResult && senderIds.isEmpty())) {
            report.accept("the result of effect " + effectId + " is sent by " + senderIds + " after " + rows);
        }
    }
}
