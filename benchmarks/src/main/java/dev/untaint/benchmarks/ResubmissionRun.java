package dev.untaint.benchmarks;

import dev.untaint.benchmarks.BenchmarkResult.ResubmissionResult;
import dev.untaint.client.AdminClient;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** A finished resubmission, as a polling client saw it. */
record ResubmissionRun(JsonNode status, double seconds) {
    static ResubmissionRun run(AdminClient admin, String repairId, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        admin.post(AdminClient.getResubmissionPath(repairId), Map.of());
        JsonNode status = admin.awaitResubmission(repairId, _ -> System.nanoTime() - startNanos > timeout.toNanos());
        if (!status.required("state").stringValue().equals("done")) {
            throw new BenchmarkException("the resubmission is not done after " + timeout.toSeconds() + " s: " + status);
        }
        return new ResubmissionRun(status, (System.nanoTime() - startNanos) / 1e9);
    }

    /** Call it once the descendants have ended too. */
    ResubmissionResult createResult(AdminClient admin, String repairId, long verifiedSettlements)
            throws InterruptedException {
        Map<String, Long> withheld = new TreeMap<>();
        admin.forEachLine(
                AdminClient.getResubmissionPath(repairId) + "/withheld",
                line -> withheld.merge(line.required("kind").stringValue(), 1L, Long::sum));
        return new ResubmissionResult(
                status.required("completed").longValue(),
                status.required("failed").longValue(),
                status.required("skipped").longValue(),
                seconds,
                verifiedSettlements,
                withheld);
    }
}
