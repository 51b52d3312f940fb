package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RetentionTest {
    private static final Duration RETENTION = Duration.ofSeconds(5);

    @TempDir
    Path directory;

    @Test
    void openRepairPinsHistoryWhichThenExpiresIntoABaseState() throws Exception {
        try (TestCluster cluster = startCluster()) {
            Instant start = Instant.now();
            addToBalance(cluster, "early-attacker", 100);
            addToBalance(cluster, "attacker", 1_000);
            addToBalance(cluster, "user", 1);
            String planId = cluster.plan(new Selector("attacker", start.minusMillis(100), null, null, null))
                    .getId();

            Thread.sleep(RETENTION.plusSeconds(3));
            assertThat(countHistorySteps(cluster)).isEqualTo(3);
            assertThat(cluster.apply(planId).getChangedFields()).isEqualTo(1);

            await().atMost(Duration.ofMinutes(1)).until(() -> countHistorySteps(cluster) == 0);
            assertThat(runCommand("repair", "plan", "--dir", directory, "--principal", "early-attacker")
                            .requireFailure())
                    .contains("past retention", "the oldest time that the history covers", "matched no command");
            cluster.getAdminClient().cancelRepair(getOpenPlanId(cluster));
            addToBalance(cluster, "early-attacker", 10_000);
            assertThat(runCommand(
                                    "repair",
                                    "plan",
                                    "--dir",
                                    directory,
                                    "--principal",
                                    "early-attacker",
                                    "--from",
                                    "1h ago")
                            .requireFailure())
                    .contains("past retention", "the oldest time that the history covers is");
            RepairStatus retained = cluster.repair(Selector.ofPrincipal("early-attacker"));
            assertThat(retained.getMarkedRequests()).isEqualTo(1);
            assertThat(retained.json().path("warnings").toString())
                    .contains("the selection starts at "
                            + retained.json().at("/selector/from").asString());

            cluster.getNodes().stopNode("s0-0");
            Files.move(cluster.getClusterFile().getNode("s0-0").dataDirectory(), directory.resolve("lost-disk"));
            cluster.getNodes().up();
            assertThat(callScript(cluster, "auditor", "query", Map.of("op", "get", "field", "balance"))
                            .asLong())
                    .isEqualTo(101);
        }
    }

    @Test
    void planWithoutRequestsCancelsThePendingEffectOfAnExpiredRequest() throws Exception {
        try (TestCluster cluster = startCluster()) {
            callScript(
                    cluster,
                    "attacker",
                    "command",
                    Map.of("op", "emit", "type", "email", "payload", "forged", "delay_ms", 3_600_000));
            await().atMost(Duration.ofMinutes(1)).until(() -> countHistorySteps(cluster) == 0);

            String error = runCommand("repair", "plan", "--dir", directory, "--principal", "attacker")
                    .requireFailure();

            String planId = getOpenPlanId(cluster);
            assertThat(error).contains("the plan stops 1, and keeps 0", "The plan is kept", "repair cancel", planId);
            assertThat(error.lines())
                    .anyMatch(line -> line.endsWith("untaint repair apply --dir " + directory + " " + planId))
                    .anyMatch(line -> line.endsWith("untaint repair cancel --dir " + directory + " " + planId));
            assertThat(cluster.getAdminClient().getList("/v1/repairs/" + planId + "/expired-work"))
                    .map(row -> row.path("decision").asString() + " "
                            + row.path("name").asString())
                    .containsExactly("stop email");
            assertThat(cluster.apply(planId).getMarkedRequests()).isZero();
            assertThat(cluster.getAdminClient().getList("/v1/repairs/" + planId + "/worklist"))
                    .map(row -> row.path("status").asString())
                    .containsExactly("expired_request_effect");
            assertThat(cluster.getAdminClient()
                            .checkSelection(Selector.ofPrincipal("attacker"))
                            .path("starts_at_retention")
                            .asBoolean())
                    .isTrue();
        }
    }

    @Test
    void planListsTheWaitingChildOfAnExpiredRequest() throws Exception {
        try (TestCluster cluster = startCluster()) {
            for (String principal : List.of("attacker", "ada")) {
                callScript(
                        cluster,
                        principal,
                        "command",
                        Map.of(
                                "op",
                                "send",
                                "service",
                                "s0",
                                "key",
                                principal,
                                "ops",
                                List.of(),
                                "delay_ms",
                                3_600_000));
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> countHistorySteps(cluster) == 0);
            String planId = cluster.plan(Selector.ofPrincipal("attacker")).getId();
            String path = "/v1/repairs/" + planId + "/expired-work";

            assertThat(cluster.getAdminClient().getList(path))
                    .map(row -> row.path("decision").asString() + " "
                            + row.path("kind").asString() + " "
                            + row.path("key").asString())
                    .containsExactly("stop child attacker");
            assertThat(runCommand("repair", "preview", "--dir", directory, planId)
                            .toString())
                    .contains("the plan stops 1, and keeps 0");
            assertThat(runCommand("repair", "preview", "--json", "--dir", directory, planId)
                            .toString())
                    .contains("\"list\":\"expired-work\"");
            assertThat(runCommand("repair", "export", "--dir", directory, planId, "expired-work")
                            .toString())
                    .contains("\"decision\":\"stop\"");

            cluster.getNodes().stopNode("s0-0");
            assertThat(runCommand("repair", "export", "--dir", directory, planId, "expired-work")
                            .toString())
                    .contains("expired-work is incomplete: shard s0-0");
            cluster.getNodes().up();

            cluster.apply(planId);
            assertThat(cluster.getAdminClient().getList("/v1/children"))
                    .map(row ->
                            row.path("state").asString() + " " + row.path("key").asString())
                    .containsExactly("interrupted attacker");
            assertThat(runCommand("repair", "revert", "--dir", directory, planId)
                            .err())
                    .contains("a revert does not restore: 1.");
        }
    }

    private TestCluster startCluster() throws Exception {
        ClusterSpec.Builder spec = ClusterSpec.builder("script")
                .service("s0", 1)
                .settings(Map.of("retention_seconds", RETENTION.toSeconds()));
        return TestCluster.start(directory, new ScriptApplication(), spec);
    }

    private static String getOpenPlanId(TestCluster cluster) throws InterruptedException {
        return cluster.getAdminClient().getList("/v1/repairs").stream()
                .filter(repair -> List.of("planned", "tracing")
                        .contains(repair.path("state").asString()))
                .findFirst()
                .orElseThrow()
                .path("id")
                .asString();
    }

    private static long countHistorySteps(TestCluster cluster) throws InterruptedException {
        return cluster.getAdminClient().getList("/v1/history").stream()
                .filter(line -> line.path("type").asString().equals("step"))
                .count();
    }

    private static void addToBalance(TestCluster cluster, String principal, long delta) throws InterruptedException {
        callScript(cluster, principal, "command", Map.of("op", "add", "field", "balance", "delta", delta));
    }

    private static JsonNode callScript(TestCluster cluster, String principal, String handler, Map<String, ?> op)
            throws InterruptedException {
        return cluster.getServiceClient()
                .call(principal, "s0", "account", handler, Map.of("ops", List.of(op)))
                .requireSuccess()
                .body()
                .at("/results/0");
    }
}
