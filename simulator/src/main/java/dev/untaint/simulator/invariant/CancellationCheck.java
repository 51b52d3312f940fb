package dev.untaint.simulator.invariant;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState.RepairTimes;
import dev.untaint.simulator.workload.Administrator;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that what the run did justifies the reason for which {@code repair} was cancelled. */
record CancellationCheck(RunRecord run, Repair repair) {
    private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;
    private static final Pattern RETENTION_REASON = Pattern.compile(
            "(?:request (?<id>r\\p{XDigit}+), which is|reaches back) past retention: .* covers is (?<time>[^;]+)");

    /** Returns why {@code reason} is wrong, or null. */
    @Nullable String findError(String reason) {
        RepairTimes times = run.getDurableState().getRepairTimes(repair.id());
        Matcher retention = RETENTION_REASON.matcher(reason);
        if (retention.find()) {
            return findRetentionError(
                    times, Instant.parse(retention.group("time")).toEpochMilli(), retention.group("id"));
        } else if (reason.contains(MemoryBudget.CONTENTION_TEXT)) {
            return run.cluster().getLogNodes().stream()
                            .anyMatch(node -> node.hasMemoryShortage(
                                    times.createdMillis(), run.getDurableState().getCancelledMillis(repair.id())))
                    ? null
                    : "no memory shortage was injected while it was open";
        }
        return reason.equals(Administrator.CANCEL_REASON) ? null : "no run can cause that";
    }

    private @Nullable String findRetentionError(RepairTimes times, long coveredFromMillis, @Nullable String idText) {
        // History expires until the creation is durable.
        long delayMillis = times.createdMillis() - run.administrator().getSubmissionMillis(repair);
        double pinnedMillis = repair.createdMillis()
                + delayMillis * (1 + run.cluster().getOptions().maxClockDrift());
        if (coveredFromMillis > pinnedMillis - run.cluster().getOptions().retentionMillis()) {
            return "the retention covers an earlier time";
        } else if (idText == null) {
            return getSelector().getSearchStartMillis() < coveredFromMillis ? null : "its selector is covered";
        }
        long requestId = Ids.parseRequestId(idText);
        if (!mayBeMember(requestId)) {
            return "that request is in no valid closure";
        }
        return isCovered(requestId, coveredFromMillis, times.createdTimestamp())
                ? "all steps of that request are retained"
                : null;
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

    private boolean mayBeMember(long requestId) {
        return Arrays.binarySearch(getSelector().listNamedIds(), requestId) >= 0
                || IntStream.rangeClosed(0, run.getDurableState().getEpoch())
                        .anyMatch(
                                epoch -> new TaintBounds(listSurvivingSteps(epoch), getSelector()::matches, _ -> false)
                                        .isPossibleMember(requestId));
    }

    private List<DurableRecord> listSurvivingSteps(int epoch) {
        return run.getDurableState().getRecords().stream()
                .filter(durable -> durable.record() instanceof StreamRecord.Step step
                        && run.model().getRemovalEpoch(step.request().id()) > epoch)
                .toList();
    }
}
