package dev.untaint.simulator.invariant;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.coordinator.Resubmission;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.StepDetails.PairedEmit;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.EffectSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Each undone request is listed, and runs again at most once. None runs that is marked, has an undone sender or sent a
 * marked request. No write is dropped, and no effect is repeated or added. {@link RerunOrderCheck} checks the order.
 */
final class ResubmissionInvariant implements Invariant {
    private record EmitTarget(String service, String key, String type) {}

    @Override
    public String getPromise() {
        return "resubmission";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        if (run.getDurableState().getResubmissions().isEmpty()) {
            return;
        }
        RequestLineage lineage = new RequestLineage(run);
        RerunOrderCheck order = new RerunOrderCheck(run, lineage, report);
        Set<Long> originalIds = new HashSet<>();
        Set<Long> withdrawnIds = run.collectWithdrawnIds();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            Rerun rerun = step.request().rerun();
            if (rerun != null && step.callPath().equals(Rerun.SENDER_PATH)) {
                long originalId = rerun.originalId();
                if (!withdrawnIds.contains(rerun.requestId()) && !originalIds.add(originalId)) {
                    report.accept("request " + originalId + " ran again twice: " + durable);
                }
                if (!mayRunAgain(run, lineage, rerun, step.epoch())) {
                    report.accept("request " + originalId + " must not run again: " + durable);
                }
                order.checkStart(durable, rerun, step.epoch());
                checkEffects(run, lineage, rerun, report);
            }
        });
        order.checkWrites();
        checkWithdrawals(run, lineage, report);
        run.forEachRecord(StreamRecord.Withheld.class, (durable, withheld) -> {
            if (withheld.kind() == WithheldKind.SUPERSEDED_WRITE) {
                report.accept("a single write was dropped: " + durable);
            }
        });
        run.getDurableState().getResubmissions().forEach(resubmission -> checkResults(run, resubmission, report));
    }

    /** A shard may learn of a lift late, but it got the order to resubmit together with the containments. */
    private static void checkWithdrawals(RunRecord run, RequestLineage lineage, Consumer<String> report) {
        run.forEachRecord(StreamRecord.SendCompleted.class, (durable, completed) -> {
            if (completed.outcome() != Outcome.PRINCIPAL_CONTAINED) {
                return;
            }
            RequestInfo request = lineage.getRequest(completed.childId());
            Rerun rerun = request.rerun();
            if (rerun == null || !request.isResubmitted()) {
                report.accept("a request that is not resubmitted was withdrawn: " + durable);
            } else if (!run.responder()
                    .wasContained(
                            request.principal(),
                            run.getDurableState().getCommitTimestamp(rerun.epoch()),
                            durable.timestamp())) {
                report.accept("a request was withdrawn without a containment of its principal: " + durable);
            }
        });
    }

    private static boolean mayRunAgain(RunRecord run, RequestLineage lineage, Rerun rerun, int shardEpoch) {
        RequestInfo original = lineage.getRequest(rerun.originalId());
        boolean isRetry = original.isResubmitted()
                && run.getDurableState().getResubmissions().stream()
                        .anyMatch(resubmission -> resubmission.epoch() == rerun.epoch() && resubmission.retryFailed());
        return run.model().getRemovalEpoch(original.id()) == rerun.epoch()
                && run.model().getRemovalEpoch(original.parentId()) > shardEpoch
                && lineage.listTree(original.id()).stream()
                        .skip(isRetry ? 1 : 0)
                        .noneMatch(id -> lineage.isMarked(id, shardEpoch));
    }

    private static void checkResults(RunRecord run, Resubmission resubmission, Consumer<String> report) {
        Set<Long> listedIds = new TreeSet<>();
        run.forEachRecord(StreamRecord.Resubmitted.class, (_, record) -> {
            if (record.epoch() == resubmission.epoch() && record.result() != null) {
                listedIds.add(record.result().originalId());
            }
        });
        ResubmissionProgress total = Objects.requireNonNull(resubmission.result());
        if (total.completed() + total.failed() + total.skipped() != listedIds.size()) {
            report.accept(total + " does not count the " + listedIds.size() + " results");
        }
        ReferenceModel.streamMembers(run.model().getClosures().get(resubmission.epoch() - 1))
                .filter(id -> !listedIds.contains(id))
                .forEach(id -> report.accept("undone request " + id + " was neither skipped nor run"));
    }

    /**
     * The effects that a rerun executes, and those attempted before it, are at most as many as the first run had.
     * It executes no payload that was attempted, and a changed payload or an earlier due time only if it has withheld
     * an equal emit for each attempted effect of the key and type.
     */
    private static void checkEffects(RunRecord run, RequestLineage lineage, Rerun rerun, Consumer<String> report) {
        Set<Long> deliveredIds =
                run.deliveries().stream().map(EffectSink.Delivery::effectId).collect(Collectors.toSet());
        List<Long> earlierIds = lineage.listOriginals(rerun.originalId()).stream()
                .flatMap(id -> lineage.listTree(id).stream())
                .distinct()
                .toList();
        Map<EmitTarget, List<Op.Emit>> earlierEffects = collectEmits(lineage, earlierIds);
        Map<EmitTarget, List<Op.Emit>> firstEffects = collectEmits(
                lineage,
                earlierIds.stream()
                        .filter(id -> lineage.getRequest(id).rerun() == null)
                        .toList());
        for (UndecidedEmit undecided : UndecidedEmit.listEmits(run)) {
            if (earlierIds.contains(undecided.requestId())) {
                var target = new EmitTarget(
                        undecided.service(), undecided.key(), undecided.emit().type());
                earlierEffects.computeIfAbsent(target, _ -> new ArrayList<>()).add(undecided.emit());
                if (lineage.getRequest(undecided.requestId()).rerun() == null) {
                    firstEffects.computeIfAbsent(target, _ -> new ArrayList<>()).add(undecided.emit());
                }
            }
        }
        List<Long> ownIds = lineage.listTree(rerun.requestId()).stream()
                .filter(id -> {
                    Rerun own = lineage.getRequest(id).rerun();
                    return own != null && own.requestId() == rerun.requestId();
                })
                .toList();
        lineage.listTree(rerun.requestId()).stream()
                .map(lineage::getRequest)
                .filter(child -> child.rerun() == null
                        && ownIds.contains(child.parentId())
                        && (!lineage.mayBeOrdinary(child.id())
                                || hasOmittedAttempt(lineage, child.id(), earlierEffects, deliveredIds)))
                .forEach(child ->
                        report.accept("request " + child.id() + " has no rerun, but may repeat an earlier one"));
        collectEmits(lineage, ownIds).forEach((target, emits) -> {
            List<Op.Emit> earlier = earlierEffects.getOrDefault(target, List.of());
            List<Op.Emit> attempted = earlier.stream()
                    .filter(emit -> deliveredIds.contains(emit.effectId()))
                    .toList();
            boolean hasUnrepeatedAttempts =
                    countWithheldEmits(lineage, ownIds, target, PairedEmit::samePayload) < attempted.size();
            if (emits.size() + attempted.size()
                            > firstEffects.getOrDefault(target, List.of()).size()
                    || emits.stream()
                            .anyMatch(emit -> hasPayload(attempted, emit)
                                    || (hasUnrepeatedAttempts && !hasPayload(listDueEmits(earlier, emit), emit)))) {
                report.accept("request " + rerun.requestId() + " adds or repeats an effect: " + target);
            }
        });
    }

    /** Returns whether the ancestors of {@code childId} have withheld fewer emits than earlier runs delivered. */
    private static boolean hasOmittedAttempt(
            RequestLineage lineage,
            long childId,
            Map<EmitTarget, List<Op.Emit>> earlierEffects,
            Set<Long> deliveredIds) {
        List<Long> ancestorIds = lineage.listAncestors(childId);
        return earlierEffects.entrySet().stream()
                .anyMatch(entry -> countWithheldEmits(lineage, ancestorIds, entry.getKey(), _ -> true)
                        < entry.getValue().stream()
                                .filter(emit -> deliveredIds.contains(emit.effectId()))
                                .count());
    }

    private static List<Op.Emit> listDueEmits(List<Op.Emit> emits, Op.Emit emit) {
        return emits.stream()
                .filter(other -> other.getDueMillis() <= emit.getDueMillis() + ClusterClock.MAX_SKEW_MILLIS)
                .toList();
    }

    private static boolean hasPayload(List<Op.Emit> emits, Op.Emit emit) {
        return emits.stream().anyMatch(other -> Arrays.equals(other.payload(), emit.payload()));
    }

    private static long countWithheldEmits(
            RequestLineage lineage, List<Long> requestIds, EmitTarget target, Predicate<PairedEmit> filter) {
        long count = 0;
        for (DurableRecord durable : lineage.listSteps(requestIds)) {
            var step = (StreamRecord.Step) durable.record();
            count += step.details().pairedEmits().stream()
                    .filter(paired -> paired.withheld() && filter.test(paired))
                    .map(paired -> Objects.requireNonNull(paired.pairing()).type())
                    .filter(type -> target.equals(new EmitTarget(durable.shard().service(), step.key(), type)))
                    .count();
        }
        return count;
    }

    private static Map<EmitTarget, List<Op.Emit>> collectEmits(RequestLineage lineage, List<Long> requestIds) {
        Map<EmitTarget, List<Op.Emit>> emits = new LinkedHashMap<>();
        for (DurableRecord durable : lineage.listSteps(requestIds)) {
            var step = (StreamRecord.Step) durable.record();
            for (Op op : step.ops()) {
                if (op instanceof Op.Emit emit) {
                    var target = new EmitTarget(durable.shard().service(), step.key(), emit.type());
                    emits.computeIfAbsent(target, _ -> new ArrayList<>()).add(emit);
                }
            }
        }
        return emits;
    }
}
