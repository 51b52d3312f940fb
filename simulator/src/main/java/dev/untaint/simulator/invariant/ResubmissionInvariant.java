package dev.untaint.simulator.invariant;

import dev.untaint.core.coordinator.Resubmission;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.EffectSink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Each undone request is skipped or runs again, once, and in the order of its key. None that is marked or has an undone
 * sender runs. No later write is overwritten, and no effect repeated. Of a {@link Rerun}, this trusts only the ids.
 */
final class ResubmissionInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "resubmission";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        if (run.getDurableState().getResubmissions().isEmpty()) {
            return;
        }
        Map<Long, DurableRecord> firstSteps = new LinkedHashMap<>();
        Map<Long, List<DurableRecord>> stepsByRequest = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            stepsByRequest
                    .computeIfAbsent(step.request().id(), _ -> new ArrayList<>())
                    .add(durable);
            if (step.input() != null) {
                firstSteps.put(step.request().id(), durable);
            }
        });
        checkStarts(run, firstSteps, report);
        run.getDurableState()
                .getResubmissions()
                .forEach(resubmission -> checkResults(run, resubmission, firstSteps, report));
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            Rerun rerun = step.request().rerun();
            if (rerun != null) {
                List<DurableRecord> originalSteps = collectTree(rerun.originalId(), stepsByRequest);
                for (Op op : step.ops()) {
                    if ((op instanceof Op.Put put && overwritesLaterWrite(run, durable, put.field(), originalSteps))
                            || (op instanceof Op.Emit emit && repeatsEffect(run, durable, emit, originalSteps))) {
                        report.accept(op + " overwrites or repeats in " + durable);
                    }
                }
            }
        });
    }

    private static void checkStarts(RunRecord run, Map<Long, DurableRecord> firstSteps, Consumer<String> report) {
        Map<List<Object>, Long> lastPositions = new HashMap<>();
        for (DurableRecord durable : firstSteps.values()) {
            StreamRecord.Step step = getStep(durable);
            Rerun rerun = step.request().rerun();
            if (rerun == null || !step.request().isResubmitted()) {
                continue;
            }
            DurableRecord original = Objects.requireNonNull(firstSteps.get(rerun.originalId()));
            RequestInfo request = getStep(original).request();
            Long last = lastPositions.put(
                    List.of(rerun.epoch(), durable.shard().service(), step.key()), original.position());
            if (last != null && last >= original.position()) {
                report.accept("request " + request.id() + " ran again twice, or out of order: " + durable);
            }
            if (run.model().getRemovalEpoch(request.id()) != rerun.epoch()
                    || run.model().getRemovalEpoch(request.parentId()) <= step.epoch()
                    || (run.model()
                                    .getClosures()
                                    .get(rerun.epoch() - 1)
                                    .selector()
                                    .matches(request)
                            && !isRetry(run, rerun, request))) {
                report.accept("request " + request.id() + " must not run again: " + durable);
            }
        }
    }

    private static boolean isRetry(RunRecord run, Rerun rerun, RequestInfo original) {
        return original.isResubmitted()
                && run.getDurableState().getResubmissions().stream()
                        .anyMatch(resubmission -> resubmission.epoch() == rerun.epoch() && resubmission.retryFailed());
    }

    private static void checkResults(
            RunRecord run, Resubmission resubmission, Map<Long, DurableRecord> firstSteps, Consumer<String> report) {
        Set<Long> decidedIds = new TreeSet<>();
        run.forEachRecord(StreamRecord.Resubmitted.class, (durable, record) -> {
            if (record.epoch() == resubmission.epoch()
                    && record.result() != null
                    && !decidedIds.add(record.result().originalId())) {
                report.accept("a request has a second result: " + durable);
            }
        });
        ResubmissionProgress total = Objects.requireNonNull(resubmission.result());
        if (total.completed() + total.failed() + total.skipped() != decidedIds.size()) {
            report.accept(total + " does not count the " + decidedIds.size() + " results");
        }
        for (long requestId : firstSteps.keySet()) {
            if (run.model().getRemovalEpoch(requestId) == resubmission.epoch()
                    && !decidedIds.contains(requestId)
                    && !run.cluster().getOptions().hasShortRetention()) {
                report.accept("undone request " + requestId + " was neither skipped nor run");
            }
        }
    }

    /** Returns the steps of a request, of its descendants, and of the originals that any of these replaced. */
    private static List<DurableRecord> collectTree(long rootId, Map<Long, List<DurableRecord>> stepsByRequest) {
        List<DurableRecord> steps = new ArrayList<>();
        Set<Long> seenIds = new HashSet<>();
        for (Deque<Long> ids = new ArrayDeque<>(List.of(rootId)); !ids.isEmpty(); ) {
            long id = ids.remove();
            for (DurableRecord durable :
                    seenIds.add(id) ? stepsByRequest.getOrDefault(id, List.of()) : List.<DurableRecord>of()) {
                steps.add(durable);
                StreamRecord.Step step = getStep(durable);
                Rerun rerun = step.request().rerun();
                if (rerun != null && step.input() != null && step.request().isResubmitted()) {
                    ids.add(rerun.originalId());
                }
                streamOps(durable, Op.Send.class).forEach(send -> ids.add(send.childId()));
            }
        }
        return steps;
    }

    private static boolean overwritesLaterWrite(
            RunRecord run, DurableRecord rerun, String field, List<DurableRecord> originalSteps) {
        long originalPosition = originalSteps.stream()
                .filter(durable -> writesField(durable, rerun, field))
                .mapToLong(DurableRecord::position)
                .min()
                .orElse(Long.MAX_VALUE);
        return run.getDurableState().getRecords().stream()
                .filter(durable -> durable.position() > originalPosition && durable.position() < rerun.position())
                .filter(durable -> writesField(durable, rerun, field))
                .map(durable -> getStep(durable).request())
                .anyMatch(request -> request.rerun() == null
                        && run.model().getRemovalEpoch(request.id())
                                > getStep(rerun).epoch());
    }

    private static boolean writesField(DurableRecord durable, DurableRecord onKey, String field) {
        return durable.record() instanceof StreamRecord.Step step
                && durable.shard().service().equals(onKey.shard().service())
                && step.key().equals(getStep(onKey).key())
                && streamOps(durable, Op.Write.class)
                        .anyMatch(write -> write.field().equals(field));
    }

    /** All simulated effects of one type have the same payload. */
    private static boolean repeatsEffect(
            RunRecord run, DurableRecord rerun, Op.Emit emit, List<DurableRecord> originalSteps) {
        int epoch = Objects.requireNonNull(getStep(rerun).request().rerun()).epoch();
        Set<Long> originalIds = originalSteps.stream()
                .filter(durable ->
                        durable.shard().service().equals(rerun.shard().service()))
                .filter(durable -> getStep(durable).epoch() < epoch)
                .flatMap(durable -> streamOps(durable, Op.Emit.class))
                .filter(original -> original.type().equals(emit.type()))
                .map(Op.Emit::effectId)
                .collect(Collectors.toSet());
        return run.deliveries().stream().map(EffectSink.Delivery::effectId).anyMatch(originalIds::contains);
    }

    private static <O extends Op> Stream<O> streamOps(DurableRecord durable, Class<O> type) {
        return getStep(durable).ops().stream().filter(type::isInstance).map(type::cast);
    }

    private static StreamRecord.Step getStep(DurableRecord durable) {
        return (StreamRecord.Step) durable.record();
    }
}
