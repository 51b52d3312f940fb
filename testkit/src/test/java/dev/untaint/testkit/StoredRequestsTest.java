package dev.untaint.testkit;

import static dev.untaint.testkit.StoredRequests.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.Placement;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.transport.WallClockOverride;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Finishes the work that {@link StoredRequests} has left in the data of a release. */
class StoredRequestsTest {
    /** The plan that removes eve's request. */
    private static final String PLAN_ID = "3";

    /** At {@code openingTime}, the delayed child is due, and no Idempotency-Key has expired. */
    @ParameterizedTest
    @CsvSource({
        "346f68fe-log, data, 2027-01-08T18:00:00Z",
        "346f68fe-checkpoint, data, 2027-01-08T18:00:00Z",
        "346f68fe-checkpoint, data/log-, 2027-01-08T18:00:00Z",
        "4a12fc92-log, data, 2027-01-09T22:00:00Z",
        "4a12fc92-checkpoint, data, 2027-01-09T22:00:00Z",
        "4a12fc92-checkpoint, data/log-, 2027-01-09T22:00:00Z"
    })
    @Timeout(240)
    void finishesWhatAReleaseLeftUnfinished(
            String archive, String extractedPrefix, Instant openingTime, @TempDir Path directory) throws Exception {
        extractArchive(archive, extractedPrefix, directory);
        try (var _ = WallClockOverride.setTime(openingTime);
                StoredRequests cluster = new StoredRequests(directory)) {
            finishRequests(cluster);
            verifyRestoredTimer(cluster, archive.startsWith("346f68fe"));
            verifyResubmit(cluster.script);
        }
    }

    @Test
    @Timeout(240)
    void refusesAnUnfinishedResubmissionUntilItIsAbandoned(@TempDir Path directory) throws Exception {
        extractArchive("4a12fc92-resubmission", "data", directory);
        Map<Path, ByteBuffer> files = readFiles(directory.resolve("data"));
        try (var _ = WallClockOverride.setTime(Instant.parse("2027-01-09T22:00:00Z"))) {
            ClusterSpec.Builder spec =
                    ClusterSpec.builder(ScriptApplication.NAME).service("s0", 1).service("s1", 1);
            ClusterDirectory cluster = ClusterDirectory.create(
                    directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
            assertThatThrownBy(() -> startCluster(cluster, false))
                    .hasStackTraceContaining("has an unfinished resubmission");
            assertThat(readFiles(directory.resolve("data"))).isEqualTo(files);

            try (TestCluster opened = startCluster(cluster, true)) {
                assertThat(opened.getAdminClient().getList("/v1/repairs/1/resubmission/requests"))
                        .singleElement()
                        .satisfies(row -> {
                            assertThat(row.path("status").asString()).isEqualTo("not_started");
                            assertThat(row.at("/input/ops/1/field").asString()).isEqualTo("total");
                        });
            }
            startCluster(cluster, false).close();
        }
    }

    private static TestCluster startCluster(ClusterDirectory cluster, boolean abandonsResubmission) throws Exception {
        return StoredRequests.startCluster(cluster, Map.of(), Map.of("abandon_old_resubmission", abandonsResubmission));
    }

    private static Map<Path, ByteBuffer> readFiles(Path directory) throws IOException {
        Map<Path, ByteBuffer> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                contents.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
            }
        }
        return contents;
    }

    static void extractArchive(String archive, String prefix, Path directory) {
        Path file = Path.of("src/test/resources/stored-data", archive + ".zip").toAbsolutePath();
        StoredRequests.runJarTool("--extract", "--file", file.toString(), "--dir", directory.toString(), prefix);
    }

    static void finishRequests(StoredRequests cluster) throws InterruptedException {
        assertThat(cluster.admin.getPlacement().processes())
                .extracting(Placement.ServiceProcess::name)
                .contains(StoredRequests.JOINED_NAME);
        cluster.joinProcess();
        verifyContainment(cluster);
        verifyPlan(cluster.script);
        verifyKeyedCommands(cluster);
        cluster.script.cluster().awaitQuiescence();
        verifyChildren(cluster);
    }

    static void verifyResubmit(ScriptCluster script) throws InterruptedException {
        verifyBobsRequestIsKept(script, script.repairWithOtherCode(RepairRequest.resubmit(PLAN_ID)));
    }

    static void verifyBobsRequestIsKept(ScriptCluster script, RepairStatus replay) throws InterruptedException {
        assertThat(script.getList(replay, "stopped")).isEmpty();
        assertThat(replay.getRerunRequests()).isEqualTo(1);
        assertThat(script.getFields("s0", "planned")).isEqualTo(Map.of("rate", 80));
        assertThat(script.getFields("s1", "planned")).isEqualTo(Map.of("total", 100));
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

        script.cluster().apply(PLAN_ID);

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
    }

    /** Without the sites of effects, the timer's email may be the one that was executed, so the timer is listed. */
    static void verifyRestoredTimer(StoredRequests cluster, boolean lacksSites) throws InterruptedException {
        List<JsonNode> children = cluster.admin.getList("/v1/children");
        assertThat(cluster.script.getFields("s1", "order")).isEqualTo(lacksSites ? Map.of() : Map.of("total", 10));
        assertThat(children).hasSize(lacksSites ? 1 : 0).allSatisfy(child -> {
            assertThat(child.path("state").asString()).isEqualTo("interrupted");
            assertThat(child.at("/input/ops/0/field").asString()).isEqualTo("total");
        });
        assertThat(cluster.sink.executedIds).hasSize(lacksSites ? 0 : 1);
    }
}
