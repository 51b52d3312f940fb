package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterSpec;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Log nodes with 160 MiB of heap, which exit on an {@link OutOfMemoryError}, have a memory budget of 16 MiB. */
class MemoryBudgetTest {
    private static final int KEY_COUNT = 200;
    private static final int FIELDS_PER_KEY = 1_000;

    @Test
    void closureBeyondTheBudgetSpillsAndSuchReportsAreRefusedByName(@TempDir Path directory) throws Exception {
        Path optionsFile = Files.writeString(directory.resolve("heap.options"), "-Xmx1g");
        ClusterSpec.Builder spec = ProcessCluster.createSpec().logJvmOptions(List.of("@" + optionsFile));
        try (ProcessCluster cluster = new ProcessCluster(directory.resolve("cluster"), spec)) {
            cluster.getNodes().up();
            writeFields(cluster, "first");
            cluster.runCommand("first", "effect", Op.emit("email", 3_600_000));
            RepairStatus done = runRepair(cluster, "first");
            assertThat(done.isDone()).isTrue();
            writeFields(cluster, "second");
            cluster.getNodes().down();
            Files.writeString(optionsFile, "-Xmx160m");
            cluster.getNodes().up();
            Map<String, ProcessHandle> processes = cluster.getNodes().findProcesses();
            String path = AdminClient.getRepairPath(done.getId());

            for (String call :
                    List.of("summary", "changes?limit=10", "exposed?limit=10", "exposed", "exposed?format=csv")) {
                assertRefused(cluster.getNodes().getClusterFile(), path + "/" + call);
            }
            assertThat(cluster.admin.getList(path + "/effects")).hasSize(1);
            assertThat(cluster.admin
                            .pollUntil(path + "/effects?limit=10", page -> page.has("as_of"))
                            .path("items"))
                    .hasSize(1);
            RepairStatus spilled = runRepair(cluster, "second");
            assertThat(spilled.isDone()).as("%s", spilled.json()).isTrue();
            assertThat(spilled.getChangedFields()).isEqualTo(KEY_COUNT * FIELDS_PER_KEY);
            assertThat(cluster.readFields("s0", "second" + (KEY_COUNT - 1))).isEmpty();

            assertThat(cluster.admin.getList(path + "/changes")).hasSize(KEY_COUNT * FIELDS_PER_KEY);
            cluster.runCommand("third", "small", Op.set("rate", 99));
            cluster.readFields("s0", "small");
            String smallId = runRepair(cluster, "third").getId();
            assertThat(cluster.admin
                            .awaitSummarySection(smallId, "exposed")
                            .path("total")
                            .asInt())
                    .isOne();
            assertThat(cluster.getNodes().findProcesses()).isEqualTo(processes);
        }
    }

    private static void writeFields(ProcessCluster cluster, String principal) throws InterruptedException {
        Op[] ops = IntStream.range(0, FIELDS_PER_KEY)
                .mapToObj(index -> Op.set("a-field-with-a-name-of-forty-bytes-" + index, 1))
                .toArray(Op[]::new);
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.runCommand(principal, principal + index, ops);
        }
    }

    private static RepairStatus runRepair(ProcessCluster cluster, String principal) throws InterruptedException {
        return cluster.admin.awaitRepair(
                cluster.admin.createRepair(Selector.ofPrincipal(principal), true), RepairStatus::isDone);
    }

    private static void assertRefused(ClusterFile file, String path) {
        HttpRequest request = HttpRequest.newBuilder(
                        file.getAdminUrls().getFirst().resolve(path))
                .header("Authorization", "Bearer " + file.readAdminToken())
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response = await(path)
                    .atMost(Duration.ofMinutes(1))
                    .until(
                            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                            polled ->
                                    polled.statusCode() != 503 && !polled.body().contains("\"ready\":false"));
            assertThat(response.statusCode()).as(path).isEqualTo(507);
            assertThat(response.body())
                    .contains("memory_budget_exceeded", "log group 0", "give the log nodes more heap");
        }
    }
}
