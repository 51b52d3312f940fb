package dev.untaint.server.admin.cache;

import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.replica.NodeReplicas;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * The coordinator's cache of the reports that were last used. It holds nothing that cannot be computed again, so a new
 * coordinator starts without it. Thread-safe.
 */
public final class Reports implements AutoCloseable {
    private static final int MAX_REPORTS = 4;

    private final ReportSources sources;
    private final LongSupplier monotonicMillis;

    /** The least recently used report is first. */
    private final LinkedHashMap<Long, Report> reports = new LinkedHashMap<>();

    public Reports(AdminServices services) {
        NodeReplicas replicas = services.replicas();
        monotonicMillis = replicas.getContext()::getMonotonicMillis;
        sources = new ReportSources(
                services.local(),
                services.groups(),
                replicas.getDataDirectory(),
                replicas.getContext().tracerBudget());
    }

    /** Returns the report of a repair. With {@code refresh}, one that is not being computed is replaced. */
    public Report getReport(long repairId, boolean refresh) {
        return getCachedReport(
                sources.getSubject(repairId), refresh, sources.local().getClusterTimeMillis());
    }

    @Override
    public synchronized void close() {
        reports.values().forEach(Report::close);
        reports.clear();
    }

    private synchronized Report getCachedReport(Report.Subject subject, boolean refresh, long nowMillis) {
        long repairId = subject.repairId();
        Report report = reports.remove(repairId);
        if (report != null && (!report.getSubject().equals(subject) || (refresh && !report.isRunning()))) {
            report.close();
            report = null;
        }
        if (report == null) {
            report = new Report(subject, nowMillis, refresh ? monotonicMillis.getAsLong() : Long.MIN_VALUE, sources);
        }
        reports.put(repairId, report);
        if (reports.size() > MAX_REPORTS) {
            reports.pollFirstEntry().getValue().close();
        }
        return report;
    }
}
