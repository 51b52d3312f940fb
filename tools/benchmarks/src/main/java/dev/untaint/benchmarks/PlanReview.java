package dev.untaint.benchmarks;

import dev.untaint.benchmarks.metrics.Interval;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import java.time.Duration;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Does what a responder does before a repair: plans it, and waits for the summary. The plan is then cancelled. */
final class PlanReview {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private PlanReview() {}

    static BenchmarkResult.Review run(
            AdminClient admin, RepairRequest request, Profile.Timing timing, Consumer<String> progress)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        String id = admin.createRepair(request, false);
        RepairStatus status = admin.awaitRepair(
                id, polled -> polled.isPlanned() || getSecondsSince(startNanos) > timing.repairTimeoutSeconds());
        if (!status.isPlanned()) {
            throw new BenchmarkException("the plan is not complete: " + status.json());
        }
        double planSeconds = status.json().required("plan_seconds").asDouble();
        progress.accept("  planned %,d requests in %.2f s".formatted(status.getTaintedRequests(), planSeconds));
        long summaryStartNanos = System.nanoTime();
        Double summarySeconds = null;
        JsonNode summary;
        do {
            summary = admin.get(AdminClient.getRepairPath(id) + "/summary");
            if (summarySeconds == null && summary.hasNonNull("requests") && summary.hasNonNull("changes")) {
                summarySeconds = getSecondsSince(summaryStartNanos);
                progress.accept("  the summary without exposed queries took %.2f s".formatted(summarySeconds));
            }
            Thread.sleep(summary.path("ready").asBoolean() ? Duration.ZERO : POLL_INTERVAL);
        } while (!summary.path("ready").asBoolean()
                && getSecondsSince(summaryStartNanos) < timing.summaryTimeoutSeconds());
        boolean ready = summary.path("ready").asBoolean();
        double seconds = getSecondsSince(summaryStartNanos);
        progress.accept(
                ready
                        ? "  the summary with %,d exposed queries took %.2f s"
                                .formatted(summary.at("/exposed/total").asLong(), seconds)
                        : "  the summary is not ready after %.0f s; its last error is %s"
                                .formatted(seconds, summary.path("error")));
        admin.cancelRepair(id);
        return new BenchmarkResult.Review(planSeconds, summarySeconds, ready ? seconds : null);
    }

    private static double getSecondsSince(long startNanos) {
        return new Interval(startNanos, System.nanoTime()).getSeconds();
    }
}
