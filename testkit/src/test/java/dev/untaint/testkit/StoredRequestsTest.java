package dev.untaint.testkit;

import static dev.untaint.testkit.StoredRequests.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Placement;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.transport.WallClockOverride;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Finishes the work that {@link StoredRequests} has left in the data of a release. */
class StoredRequestsTest {
    /** The delayed child is due, and no Idempotency-Key has expired. */
    private static final Instant OPENING_TIME = Instant.parse("2027-01-08T18:00:00Z");

    @ParameterizedTest
    @CsvSource({"346f68fe-log, data", "346f68fe-checkpoint, data", "346f68fe-checkpoint, data/log-"})
    @Timeout(240)
    void finishesWhatAReleaseLeftUnfinished(String archive, String extractedPrefix, @TempDir Path directory)
            throws Exception {
        Path file = Path.of("src/test/resources/stored-data", archive + ".zip").toAbsolutePath();
        StoredRequests.runJarTool(
                "--extract", "--file", file.toString(), "--dir", directory.toString(), extractedPrefix);
        try (var _ = WallClockOverride.setTime(OPENING_TIME);
                StoredRequests cluster = new StoredRequests(directory)) {
            assertThat(cluster.admin.getPlacement().processes())
                    .extracting(Placement.ServiceProcess::name)
                    .contains(StoredRequests.JOINED_NAME);
            cluster.joinProcess();
            verifyContainment(cluster);
            verifyPlan(cluster.script);
            verifyKeyedCommands(cluster);
            cluster.script.cluster().awaitQuiescence();
            verifyChildren(cluster);
            assertThat(cluster.sink.executedIds).isEmpty();
        }
    }

    private static void verifyContainment(StoredRequests cluster) throws InterruptedException {
        ScriptCluster script = cluster.script;
        assertThat(script.tryCommand("oscar", "k", Op.set("rate", 1)).getError())
                .isEqualTo("principal_contained");

        RepairStatus repair = script.cluster().repair(Selector.ofPrincipal("oscar"));

        assertThat(script.getFields("s0", "contained")).isEmpty();
        assertThat(StoredIncident.countBy(script.getList(repair, "effects"), "/status"))
                .isEqualTo(Map.of("cancelled", 1L));
    }

    private static void verifyPlan(ScriptCluster script) throws InterruptedException {
        assertThat(script.getFields("s1", "planned")).isEqualTo(Map.of("total", 100));

        script.cluster().apply("3");

        assertThat(script.getFields("s0", "planned")).isEqualTo(Map.of("rate", 80));
        assertThat(script.getFields("s1", "planned")).isEmpty();
    }

    private static void verifyKeyedCommands(StoredRequests cluster) throws InterruptedException {
        assertThat(cluster.runKeyedCommand("ended", TIMEOUT, Op.add("count", 1)))
                .isEqualTo(200);
        assertThat(cluster.runKeyedCommand("keyed", TIMEOUT, StoredRequests.TRANSFER))
                .isEqualTo(200);
        assertThat(cluster.runKeyedCommand("payout", TIMEOUT, StoredRequests.PAYOUT))
                .isEqualTo(200);

        assertThat(cluster.script.getFields("s0", "ended")).isEqualTo(Map.of("count", 1));
        assertThat(cluster.script.getFields("s0", "keyed")).isEqualTo(Map.of("debit", 5, "settled", 5));
        assertThat(cluster.script.getFields("s1", "payout")).isEqualTo(Map.of("paid", 7));
    }

    private static void verifyChildren(StoredRequests cluster) throws InterruptedException {
        assertThat(cluster.script.getFields("s0", "child")).isEqualTo(Map.of("debit", 5, "settled", 5));
        assertThat(cluster.script.getFields("s1", "transfer")).isEqualTo(Map.of("credit", 10));
        assertThat(cluster.script.getFields("s1", "order")).isEqualTo(Map.of("total", 10));
        assertThat(cluster.admin.getList("/v1/children")).isEmpty();
    }
}
