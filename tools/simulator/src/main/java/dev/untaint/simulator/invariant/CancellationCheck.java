package dev.untaint.simulator.invariant;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.simulator.cluster.DurableState.RepairTimes;
import dev.untaint.simulator.replay.PinnedHistory;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.Administrator;
import java.time.Instant;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that what the run did justifies the reason for which {@code repair} was cancelled. */
record CancellationCheck(RunRecord run, Repair repair) {
    private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;
    private static final Pattern RETENTION_REASON = Pattern.compile(
            "(?:request (?<id>r\\p{XDigit}+), which is|reaches back) past retention: .* covers is (?<time>[^;]+)");

    private static final Pattern PIN_REASON = Pattern.compile("the pin (?<service>\\w+)/(?<field>\\w+) is refused");

    /** Returns why {@code reason} is wrong, or null. */
    @Nullable String findError(String reason) {
        RepairTimes times = run.getDurableState().getRepairTimes(repair.id());
        Matcher retention = RETENTION_REASON.matcher(reason);
        Matcher pin = PIN_REASON.matcher(reason);
        if (pin.find()) {
            return hasChangedHistory(new Pin(pin.group("service"), pin.group("field")))
                    ? null
                    : "no repair has changed that field";
        } else if (retention.find()) {
            return findRetentionError(
                    times,
                    Instant.parse(retention.group("time")).toEpochMilli(),
                    retention.group("id"),
                    reason.startsWith("the repair reaches back"));
        } else if (reason.contains(MemoryBudget.CONTENTION_TEXT)) {
            return run.cluster().getLogNodes().stream()
                            .anyMatch(node -> node.hasMemoryShortage(
                                    times.createdMillis(), run.getDurableState().getCancelledMillis(repair.id())))
                    ? null
                    : "no memory shortage was injected while it was open";
        }
        return reason.equals(Administrator.CANCEL_REASON) ? null : "no run can cause that";
    }

    private @Nullable String findRetentionError(
            RepairTimes times, long coveredFromMillis, @Nullable String idText, boolean needsAnyRecord) {
        // History expires until the creation is durable.
        long delayMillis = times.createdMillis() - run.administrator().getSubmissionMillis(repair);
        double pinnedMillis = repair.createdMillis()
                + delayMillis * (1 + run.cluster().getOptions().maxClockDrift());
        if (coveredFromMillis > pinnedMillis - run.cluster().getOptions().retentionMillis()) {
            return "the retention covers an earlier time";
        } else if (idText == null) {
            boolean isJustified =
                    Math.min(findFirstRestorableMillis(), getSelector().getSearchStartMillis()) < coveredFromMillis
                            || (needsAnyRecord
                                    && (hasPartlyCoveredNewChild(coveredFromMillis)
                                            || namesUncoveredMember(times, coveredFromMillis)));
            return isJustified ? null : "its selector is covered";
        }
        long requestId = Ids.parseRequestId(idText);
        if (!mayBeMember(requestId) && !mayBeReplayed(requestId, coveredFromMillis)) {
            return "that request is in no valid closure";
        }
        return isCovered(requestId, coveredFromMillis, times.createdTimestamp())
                ? "all steps of that request are retained"
                : null;
    }

    /** The engine can miss a record that follows such a request before the round is complete, which would name it. */
    private boolean namesUncoveredMember(RepairTimes times, long coveredFromMillis) {
        return Arrays.stream(getSelector().listNamedIds())
                .anyMatch(id -> mayBeMember(id) && !isCovered(id, coveredFromMillis, times.createdTimestamp()));
    }

    /** A new child has no id with a time, so a refusal cannot name it. It needs a step that the repair can change. */
    private boolean hasPartlyCoveredNewChild(long coveredFromMillis) {
        return run.histories().getEpochs().stream()
                .anyMatch(epoch -> epoch.result().newChildren().stream()
                        .map(RepairResult.Child::request)
                        .filter(child -> child.timeMillis() < coveredFromMillis)
                        .anyMatch(child -> epoch.steps().stream()
                                .anyMatch(durable -> durable.record() instanceof StreamRecord.Step step
                                        && step.request().id() == child.id()
                                        && Timestamps.getTimeMillis(step.timestamp()) + MAX_CLOCK_SKEW_MILLIS
                                                >= coveredFromMillis)));
    }

    /** Returns the time of the oldest member of the target repair or a later one, or {@link Long#MAX_VALUE}. */
    private long findFirstRestorableMillis() {
        if (!repair.kind().hasTarget()) {
            return Long.MAX_VALUE;
        }
        return run.model().getClosures().stream()
                .dropWhile(closure -> closure.repairId() != repair.targetRepairId())
                .mapToLong(closure -> closure.findFirstMemberMillis())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A child request counts from its first step, if that was durable when the repair was created. */
    private boolean isCovered(long requestId, long coveredFromMillis, long createdTimestamp) {
        return Ids.getTimeMillis(requestId) >= coveredFromMillis
                || run.getDurableState().getRecords().stream()
                        .anyMatch(durable -> durable.timestamp() < createdTimestamp
                                && durable.record() instanceof StreamRecord.Step step
                                && step.request().id() == requestId
                                && step.childDueMillis() != 0
                                && step.timeMillis() - MAX_CLOCK_SKEW_MILLIS >= coveredFromMillis);
    }

    private Selector getSelector() {
        return run.getDurableState().getCreatedSelector(repair.id());
    }

    private boolean hasChangedHistory(Pin pin) {
        return run.histories().getEpochs().stream()
                .anyMatch(new PinnedHistory(run.getDurableState(), pin)::isChangedBy);
    }

    /**
     * A rerun can write any field, so it can reach each request that has not ended before both the retained history and
     * the oldest restorable request.
     */
    private boolean mayBeReplayed(long requestId, long coveredFromMillis) {
        long firstRerunMillis = Math.min(coveredFromMillis, findFirstRestorableMillis());
        return (repair.kind().hasTarget() && (run.model().isMember(requestId) || hasSentMember(requestId)))
                || (repair.kind().replays()
                        && run.getDurableState().getRecords().stream()
                                .noneMatch(durable -> durable.record() instanceof StreamRecord.Step step
                                        && step.request().id() == requestId
                                        && step.outcome() == Outcome.OK
                                        && step.timeMillis() + MAX_CLOCK_SKEW_MILLIS < firstRerunMillis));
    }

    private boolean hasSentMember(long requestId) {
        return SentChild.listAll(run.getDurableState()).stream()
                .anyMatch(child -> child.request().parentId() == requestId
                        && run.model().isMember(child.request().id()));
    }

    private boolean mayBeMember(long requestId) {
        return Arrays.binarySearch(getSelector().listNamedIds(), requestId) >= 0
                || IntStream.rangeClosed(0, run.getDurableState().getEpoch())
                        .anyMatch(epoch -> new TaintBounds(
                                        run.model(),
                                        epoch,
                                        run.model()
                                                .listSteps(run.getDurableState().getRecords(), epoch),
                                        getSelector()::matches,
                                        _ -> false)
                                .isPossibleMember(requestId));
    }
}
