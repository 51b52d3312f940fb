package dev.untaint.benchmarks.micro;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import tools.jackson.databind.JsonNode;

/**
 * Times the summary and the streamed lists of a plan or a finished repair, on a running cluster without live commands.
 * It checks the lists' lengths against the summary. A list's checksum ignores the order of its rows, so that builds can
 * be compared.
 *
 * <pre>
 * ReportBenchmark CLUSTER_FILE REPAIR_ID
 * </pre>
 */
public final class ReportBenchmark {
    private ReportBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException, IOException {
        if (arguments.length != 2) {
            throw new IllegalArgumentException("expected CLUSTER_FILE REPAIR_ID");
        }
        String path = AdminClient.getRepairPath(arguments[1]);
        try (AdminClient admin = new AdminClient(ClusterFile.read(Path.of(arguments[0])))) {
            timeSummary(admin, arguments[1], "first_summary");
            JsonNode summary = timeSummary(admin, arguments[1], "second_summary");
            long memberCount = admin.getRepair(arguments[1]).getTaintedRequests();
            Checks.requireEqual(
                    "members in the summary",
                    memberCount,
                    summary.at("/requests/total").asLong());
            long effectCount = summary.at("/changes/effects")
                    .valueStream()
                    .mapToLong(row -> row.path("count").asLong())
                    .sum();
            timeList(
                    admin,
                    path,
                    "undone",
                    memberCount - summary.at("/requests/marked").asLong());
            timeList(admin, path, "changes", summary.at("/changes/total").asLong());
            timeList(admin, path, "effects", effectCount);
            timeList(admin, path, "exposed", summary.at("/exposed/total").asLong());
        }
    }

    private static JsonNode timeSummary(AdminClient admin, String id, String name) throws InterruptedException {
        long startNanos = System.nanoTime();
        admin.refreshSummary(id);
        admin.awaitSummarySection(id, "exposed");
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        JsonNode summary = admin.get(AdminClient.getRepairPath(id) + "/summary");
        Checks.requireEqual("the summary's ready", true, summary.path("ready").asBoolean());
        System.out.printf(Locale.ROOT, "%s seconds=%.2f%n", name, seconds);
        return summary;
    }

    private static void timeList(AdminClient admin, String path, String name, long expectedRowCount)
            throws InterruptedException, IOException {
        long startNanos = System.nanoTime();
        try (var reader = new BufferedReader(new InputStreamReader(admin.openList(path + "/" + name), UTF_8))) {
            LongSummaryStatistics rows = reader.lines()
                    .mapToLong(line -> HashCommon.mix((long) line.hashCode()))
                    .summaryStatistics();
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            Checks.requireEqual("rows of " + name, expectedRowCount, rows.getCount());
            System.out.printf(
                    Locale.ROOT,
                    "%s seconds=%.2f rows=%d checksum=%x%n",
                    name,
                    seconds,
                    rows.getCount(),
                    rows.getSum());
        }
    }
}
