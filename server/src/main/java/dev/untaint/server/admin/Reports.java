package dev.untaint.server.admin;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.coordinator.RepairStatus;
import dev.untaint.server.admin.format.ApiException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The coordinator's cache of the reports that were last used. It holds nothing that cannot be computed again, so a new
 * coordinator starts without it. Thread-safe.
 */
final class Reports implements AutoCloseable {
    private static final int MAX_REPORTS = 4;
    private static final Duration CLOSURE_POLL_INTERVAL = Duration.ofMillis(100);

    private final LocalReplicas local;
    private final GroupCalls groups;
    private final Path directory;
    private final MemoryBudget budget;

    /** The least recently used report is first. */
    private final LinkedHashMap<Long, Report> reports = new LinkedHashMap<>();

    Reports(LocalReplicas local, GroupCalls groups, Path directory, MemoryBudget budget) {
        this.local = local;
        this.groups = groups;
        this.directory = directory;
        this.budget = budget;
    }

    /** Returns the report of a repair. With {@code refresh}, one that is not being computed is replaced. */
    Report getReport(long repairId, boolean refresh) {
        boolean done = getUncancelledStatus(repairId).phase() == RepairStatus.Phase.DONE;
        return getCachedReport(repairId, done, refresh, local.getClusterTimeMillis());
    }

    @Override
    public synchronized void close() {
        reports.values().forEach(Report::close);
        reports.clear();
    }

    private synchronized Report getCachedReport(long repairId, boolean done, boolean refresh, long nowMillis) {
        Report report = reports.remove(repairId);
        if (report != null && ((done && !report.isCommitted()) || (refresh && !report.isRunning()))) {
            report.close();
            report = null;
        }
        if (report == null) {
            report = new Report(groups, directory, budget, repairId, done, nowMillis, () -> awaitClosure(repairId));
        }
        reports.put(repairId, report);
        if (reports.size() > MAX_REPORTS) {
            reports.pollFirstEntry().getValue().close();
        }
        return report;
    }

    /**
     * Waits while the repair is being traced, and while its shards write their records. The wait ends with an interrupt
     * when the report is replaced, and with 503 when this node stops being the coordinator.
     */
    private void awaitClosure(long repairId) throws InterruptedException {
        while (true) {
            RepairStatus status = getUncancelledStatus(repairId);
            if (status.phase() == RepairStatus.Phase.DONE
                    || (status.repair().findCommit() == null
                            && local.readCoordinator(coordinator -> coordinator.requestClosure(repairId)))) {
                return;
            }
            Thread.sleep(CLOSURE_POLL_INTERVAL);
        }
    }

    private RepairStatus getUncancelledStatus(long repairId) {
        RepairStatus status = local.getStatus(repairId);
        if (status.phase() == RepairStatus.Phase.CANCELLED) {
            throw ApiException.createConflict("repair " + repairId + " is cancelled");
        }
        return status;
    }
}
