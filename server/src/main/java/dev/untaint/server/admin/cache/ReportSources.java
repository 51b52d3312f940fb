package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.scan.GroupReportEndpoints;
import dev.untaint.server.admin.scan.ViolationParts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;

/**
 * What the coordinator computes its reports from. Thread-safe.
 *
 * @param directory for temporary files
 */
record ReportSources(LocalReplicas local, GroupCalls groups, Path directory, MemoryBudget budget) {
    private static final Duration CLOSURE_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration SUBJECT_CHECK_INTERVAL = Duration.ofMillis(250);

    /** Returns what a report of the repair describes now, or throws 409 if the repair is cancelled. */
    Report.Subject getSubject(long repairId) {
        RepairStatus status = local.getStatus(repairId);
        if (status.phase() == RepairStatus.Phase.CANCELLED) {
            throw ApiException.createConflict("repair " + repairId + " is cancelled");
        }
        Repair.Committed commit = status.repair().findCommit();
        int epoch = commit != null ? commit.epoch() : local.readCoordinator(Coordinator::getEpoch) + 1;
        return new Report.Subject(repairId, commit != null, epoch);
    }

    /**
     * Returns the blocks of all groups. Reading them waits while the repair is being traced, and while its shards write
     * their records. It ends with 202 once {@code subject} is outdated, since the groups' parts may then disagree.
     *
     * @param refreshMillis the monotonic time after which the trace of a plan must have started its round
     */
    ReportBlock.Source readPart(Report.Subject subject, long refreshMillis, ReportPart part) {
        return sink -> {
            while (!isReadable(subject, refreshMillis)) {
                Thread.sleep(CLOSURE_POLL_INTERVAL);
            }
            long[] checkedNanos = {System.nanoTime()};
            ReportBlock.Source parts = GroupReportEndpoints.mergeParts(groups, subject.repairId(), part);
            if (part == ReportPart.PREVIEW && subject.committed()) {
                parts = ViolationParts.awaitReconcilerChildren(parts, groups, subject.repairId(), budget);
            }
            parts.forEachBlock(block -> {
                // A failure closes the group's connection, which ends its scan.
                if (System.nanoTime() - checkedNanos[0] > SUBJECT_CHECK_INTERVAL.toNanos()) {
                    requireCurrent(subject);
                    checkedNanos[0] = System.nanoTime();
                }
                sink.accept(block);
            });
            requireCurrent(subject);
        };
    }

    boolean isAnyResponsive(Set<String> shardNames) throws InterruptedException {
        try {
            return !shardNames.isEmpty()
                    && groups
                            .getFromAll(
                                    GroupReportEndpoints.RESPONSIVE_SHARDS_PATH,
                                    String[].class,
                                    LeaderClient.LONG_TIMEOUT)
                            .stream()
                            .flatMap(Arrays::stream)
                            .anyMatch(shardNames::contains);
        } catch (ApiException _) {
            return false; // Without one of the groups, a new computation would fail too.
        }
    }

    private boolean isReadable(Report.Subject subject, long refreshMillis) {
        requireCurrent(subject);
        return subject.committed()
                ? local.getStatus(subject.repairId()).repair().state() instanceof Repair.Done
                : local.readCoordinator(coordinator -> coordinator.requestClosure(subject.repairId(), refreshMillis));
    }

    private void requireCurrent(Report.Subject subject) {
        if (!getSubject(subject.repairId()).equals(subject)) {
            throw ApiException.createNotReady();
        }
    }
}
