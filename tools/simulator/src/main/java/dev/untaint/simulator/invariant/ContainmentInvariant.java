package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Containment;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Responder.ContainedPeriod;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * While a containment is reported to be in force, its principal starts no command and no child request, and no effect
 * is attempted that the principal has tainted, alone or together with the other contained principals. That includes
 * taint that a request gets after the attempt. Nor is an effect attempted whose request depends on an unfinished one.
 */
final class ContainmentInvariant implements Invariant {
    /** A shard's time is ahead of the metadata nodes' by less than this. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

    @Override
    public String getPromise() {
        return "containment";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        List<ContainedPeriod> periods = run.responder().getPeriods();
        for (ContainedPeriod period : periods) {
            checkCommands(run, period, report);
            checkHolds(run, List.of(period), period, report);
            List<ContainedPeriod> concurrent = periods.stream()
                    .filter(other -> other.startTimestamp() <= period.startTimestamp()
                            && period.startTimestamp() < other.endTimestamp())
                    .toList();
            if (concurrent.size() > 1) {
                checkHolds(run, concurrent, period, report);
            }
        }
    }

    private static void checkCommands(RunRecord run, ContainedPeriod period, Consumer<String> report) {
        for (ClientRequest request : run.acknowledgedRequests()) {
            if (!request.getProgram().isQuery()
                    && request.getPrincipal().equals(period.containment().principal())
                    && request.getStartTimestamp() > period.startTimestamp()
                    && request.getEndTimestamp() < period.endTimestamp()) {
                report.accept(request + " succeeded during " + period);
            }
        }
    }

    /** Checks the interval that all {@code periods} share, of which {@code last} started last. */
    private static void checkHolds(
            RunRecord run, List<ContainedPeriod> periods, ContainedPeriod last, Consumer<String> report) {
        long endTimestamp =
                periods.stream().mapToLong(ContainedPeriod::endTimestamp).min().orElseThrow();
        Map<Long, Long> attemptTimestamps = new HashMap<>();
        run.deliveries().stream()
                .filter(delivery -> !delivery.isCompensation() && delivery.timestamp() < endTimestamp)
                .forEach(delivery -> attemptTimestamps.putIfAbsent(delivery.effectId(), delivery.timestamp()));
        var taint = new Taint(run, periods, endTimestamp, new HashMap<>());
        Map<Long, Long> sendTimestamps = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            long requestId = step.request().id();
            Long sendTimestamp = sendTimestamps.remove(requestId);
            if (sendTimestamp != null
                    && durable.timestamp() < endTimestamp
                    && hasPrincipal(periods, step.request())
                    && startsDuring(last, sendTimestamp, step.timeMillis())
                    && taint.isCertain(requestId, false, sendTimestamp, durable.timestamp())) {
                report.accept("the child request " + step.request() + " started during " + periods);
            }
            for (Op op : step.details().omitRepetitions(step.ops())) {
                if (op instanceof Op.Send send) {
                    sendTimestamps.put(send.childId(), durable.timestamp());
                } else if (op instanceof Op.Emit emit
                        && attemptTimestamps.containsKey(emit.effectId())
                        && startsDuring(
                                last, durable.timestamp(), Ids.getTimeMillis(emit.effectId()) + emit.delayMillis())
                        && taint.isCertain(
                                requestId, true, durable.timestamp(), attemptTimestamps.get(emit.effectId()))) {
                    String kind = hasPrincipal(periods, step.request()) ? "own" : "tainted";
                    report.accept("the " + kind + " effect " + emit.effectId() + " of " + step.request()
                            + " was attempted during " + periods);
                } else if (op instanceof Op.Emit emit
                        && durable.timestamp() > last.startTimestamp()
                        && attemptTimestamps.containsKey(emit.effectId())
                        && UnfinishedClosure.containsRequest(
                                run,
                                requestId,
                                taint.getEpoch(attemptTimestamps.get(emit.effectId())),
                                attemptTimestamps.get(emit.effectId()))) {
                    report.accept("the effect " + emit.effectId() + " of " + step.request()
                            + " depended on an unfinished command, and was attempted during " + periods);
                }
            }
        });
    }

    /** Returns whether work recorded at {@code timestamp}, which runs at {@code timeMillis}, follows the start. */
    private static boolean startsDuring(ContainedPeriod period, long timestamp, long timeMillis) {
        return timestamp > period.startTimestamp() || timeMillis - MAX_CLOCK_LEAD_MILLIS > period.startMillis();
    }

    private static boolean hasPrincipal(List<ContainedPeriod> periods, RequestInfo request) {
        return periods.stream()
                .anyMatch(period -> period.containment().principal().equals(request.principal()));
    }

    /** The joint closure of the principals of {@code periods}, in the records before {@code endTimestamp}. */
    private record Taint(
            RunRecord run,
            List<ContainedPeriod> periods,
            long endTimestamp,
            Map<Integer, List<TaintBounds>> boundsByEpoch) {
        /**
         * Returns whether every trace that may release work between the two timestamps must have held the request.
         *
         * @param hasStarted the trace follows the end of the request itself, and not only of its ancestors
         */
        boolean isCertain(long requestId, boolean hasStarted, long fromTimestamp, long toTimestamp) {
            return IntStream.rangeClosed(getEpoch(fromTimestamp), getEpoch(toTimestamp))
                    .allMatch(epoch -> boundsByEpoch.computeIfAbsent(epoch, this::computeBounds).stream()
                            .allMatch(bounds -> {
                                long endedId = hasStarted ? requestId : bounds.findRetainedSenderId(requestId);
                                return bounds.isCertainMember(requestId, fromTimestamp)
                                        || bounds.isCertainMember(
                                                endedId,
                                                Math.min(
                                                        DurableState.NEVER - 1,
                                                        run.getDurableState().getCommitTimestamp(epoch + 1)));
                            }));
        }

        private int getEpoch(long timestamp) {
            int epoch = 0;
            while (run.getDurableState().getCommitTimestamp(epoch + 1) < timestamp) {
                epoch++;
            }
            return epoch;
        }

        /** Returns the bounds for each set of pins that may be in force. */
        private List<TaintBounds> computeBounds(int epoch) {
            List<DurableRecord> steps = run
                    .model()
                    .listSteps(run.getDurableState().getRecords(), epoch)
                    .stream()
                    .filter(durable -> durable.timestamp() < endTimestamp)
                    .toList();
            Set<Long> honestIds = findHonestIds(epoch);
            Map<Long, Long> sendMillisById = findSendTimes(epoch);
            // The joint run also has the containments that are not reported to be in force yet.
            List<ContainedPeriod> traced = periods.size() > 1 ? run.responder().getPeriods() : periods;
            return run.histories().listPossiblePins(epoch).stream()
                    .map(pins -> new TaintBounds(
                            run.model(),
                            epoch,
                            CorrectedHistories.removePinnedOps(steps, pins),
                            request -> hasPrincipal(traced, request),
                            request -> !honestIds.contains(request.id())
                                    && periods.stream().anyMatch(period -> isInRange(period, request, sendMillisById))))
                    .toList();
        }

        /** Returns what the repairs up to {@code epoch} have excluded, with its descendants. */
        private Set<Long> findHonestIds(int epoch) {
            Set<Long> ids = new HashSet<>();
            for (Closure closure : run.model().getClosures()) {
                long[] excludedIds = closure.selector().excludedIds();
                if (closure.epoch() <= epoch && excludedIds != null) {
                    Arrays.stream(excludedIds).forEach(ids::add);
                }
            }
            // Only a corrected history has the new children.
            for (List<DurableRecord> records : List.of(
                    run.getDurableState().getRecords(),
                    run.model().listSteps(run.getDurableState().getRecords(), epoch))) {
                for (DurableRecord durable : records) {
                    if (durable.record() instanceof StreamRecord.Step step
                            && ids.contains(step.request().parentId())) {
                        ids.add(step.request().id());
                    }
                }
            }
            return ids;
        }

        /** Returns the oracle's times of the new children up to {@code epoch}, which their derived ids lack. */
        private Map<Long, Long> findSendTimes(int epoch) {
            Map<Long, Long> sendMillisById = new HashMap<>();
            run.histories().getEpochs().stream()
                    .filter(corrected -> corrected.closure().epoch() <= epoch)
                    .flatMap(corrected -> corrected.result().newChildren().stream())
                    .forEach(child -> sendMillisById.put(
                            child.request().id(), child.request().timeMillis()));
            return sendMillisById;
        }

        private boolean isInRange(ContainedPeriod period, RequestInfo request, Map<Long, Long> sendMillisById) {
            long timeMillis = request.hasTime()
                    ? request.getTimeMillis()
                    : sendMillisById.getOrDefault(request.id(), request.getTimeMillis());
            Containment containment = period.containment();
            long oldestMillis =
                    containment.createdMillis() - run.cluster().getOptions().retentionMillis();
            return containment.principal().equals(request.principal())
                    && timeMillis >= containment.fromMillis()
                    && Ids.getTimeMillis(request.id()) >= Math.max(oldestMillis, period.retainedFromMillis());
        }
    }
}
