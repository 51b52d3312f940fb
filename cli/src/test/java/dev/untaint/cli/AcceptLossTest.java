package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator sees when log nodes lose their disks, and both ways to go on. */
@Timeout(300)
class AcceptLossTest {
    private static final String REMEDY = "untaint cluster accept-loss --dir DIR --group 0";

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private AdminClient admin;
    private ServiceClient services;

    @BeforeEach
    void startCluster() throws InterruptedException {
        ClusterSpec spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .basePort(Ports.findFreeRange(30))
                .build();
        cluster = InProcessCluster.start(ClusterDirectory.create(directory, spec), new ScriptApplication());
        admin = new AdminClient(cluster.getClusterFile());
        services = new ServiceClient(cluster.getClusterFile());
        addToBalance("user", 500);
    }

    @AfterEach
    void stopCluster() {
        services.close();
        admin.close();
        cluster.close();
    }

    @Test
    void emptyLogStopsAndResumesFromTheOneVolumeThatIsFound() throws Exception {
        List<?> emit = List.of(Map.of("op", "emit", "type", "email", "payload", "receipt"));
        services.call("user", "s0", "account", "command", Map.of("ops", emit)).requireSuccess();
        assertThat(acceptLoss(0).requireFailure()).contains("has not stopped", "409");
        assertThat(acceptLoss(1).requireFailure()).contains("group must be below 1");
        resumeFromOneVolume();

        assertThat(addToBalance("user", 1)).isEqualTo(501);
        String repairId = admin.createRepair(Selector.ofPrincipal("user"), false);
        admin.awaitRepair(repairId, RepairStatus::isPlanned);
        assertThatThrownBy(() -> admin.applyRepair(repairId, ApplyBound.NONE))
                .hasMessageContainingAll("allow_history_gaps", "orphans");
        assertThatThrownBy(() -> admin.getList(AdminClient.getRepairPath(repairId) + "/orphans"))
                .hasMessageContaining("is incomplete: log group 0 may have lost records");
        admin.applyRepair(repairId, ApplyBound.NONE, ApplyOption.ALLOW_HISTORY_GAPS);
        admin.awaitRepair(repairId, RepairStatus::isDone);
        String repairPath = "/v1/repairs/" + repairId;
        for (String path : List.of("/effects?limit=10", "/worklist/summary")) {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(admin.get(repairPath + path)
                                    .path("incomplete_reasons")
                                    .toString())
                            .contains("log group 0 may have lost records"));
        }
        for (LogNodeConfig node : cluster.getClusterFile().getLogNodes()) {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertIncompleteExport(node, repairPath + "/worklist"));
        }
        assertIncompleteWorklistNeedsFollowUp(repairId);
    }

    @Test
    void emptyLogAndShardsServeNothingWithoutAWitness() throws Exception {
        cluster.close();
        for (NodeConfig node : cluster.getClusterFile().nodes()) {
            removeDisk(node.name());
        }

        startNodesAndAwaitStop();

        awaitPage("log-0-0", "/health/ready", "untaint cluster format");
    }

    private void resumeFromOneVolume() throws Exception {
        cluster.close();
        Path volume = removeDisk("log-0-0");
        removeDisk("log-0-1");
        removeDisk("log-0-2");
        runCommand(
                        "cluster",
                        "format",
                        "--config",
                        ClusterDirectory.open(directory).getClusterFilePath(),
                        "log-0-0",
                        "log-0-1",
                        "log-0-2")
                .requireSuccess();
        startNodesAndAwaitStop();

        cluster.stopNode("log-0-0");
        removeDisk("log-0-0");
        Files.move(volume, getDataDirectory("log-0-0"));
        cluster.startNode("log-0-0");
        awaitPage("log-0-0", "/health/ready", "another history");
        acceptLoss(0).requireSuccess();
        cluster.up();
    }

    private void assertIncompleteWorklistNeedsFollowUp(String repairId) {
        assertThat(runCommand("repair", "sign-off", "--dir", directory, "--all", "--note", "checked", repairId)
                        .requireSuccess())
                .contains("Open effects: 0");
        for (CommandResult result : List.of(
                runCommand("repair", "worklist", "--dir", directory, "--json", repairId),
                runCommand("repair", "worklist", "--dir", directory, repairId),
                runCommand("repair", "status", "--dir", directory, "--wait", repairId))) {
            assertThat(result.exitStatus()).as("%s", result).isEqualTo(3);
            assertThat(result.err()).contains("is incomplete", "log group 0 may have lost records");
        }
        CommandResult resubmit = runCommand("repair", "resubmit", "--dir", directory, "--allow-history-gaps", repairId);
        assertThat(resubmit.exitStatus()).as("%s", resubmit).isEqualTo(3);
        assertThat(resubmit.err()).contains("untaint repair worklist");
    }

    private void assertIncompleteExport(LogNodeConfig node, String path) throws IOException, InterruptedException {
        try (AdminClient client = AdminClient.createForNode(cluster.getClusterFile(), node)) {
            assertThatThrownBy(() -> client.getList(path)).hasMessageContaining("incomplete");
            assertThat(client.getPartialList(path))
                    .isNotEmpty()
                    .allMatch(row -> row.path("list_incomplete").asBoolean());
            HttpResponse<InputStream> response = client.openListResponse(path + "?format=csv");
            try (InputStream rows = response.body()) {
                assertThat(rows).asString(StandardCharsets.UTF_8).contains("list_incomplete");
            }
            assertThat(response.headers().firstValue("Untaint-Incomplete")).hasValue("true");
            assertThat(response.headers().firstValue("Untaint-Incomplete-Reasons"))
                    .isPresent();
        }
    }

    @Test
    void twoLostDisksStopTheClusterUntilTheLossIsAccepted() throws Exception {
        String token = admin.post("/v1/tokens", Map.of("name", "stolen", "role", "operator"))
                .path("token")
                .asString();
        String replayId = holdChildInReplay();
        cluster.stopNode("log-0-2");
        cluster.up(); // It is ready once it has caught up.
        cluster.stopNode("log-0-2");
        releaseRows(replayId, "--all").requireSuccess();
        admin.delete("/v1/tokens/stolen");
        addToBalance("user", 100);
        for (String name : List.of("log-0-0", "log-0-1")) {
            cluster.stopNode(name);
            removeDisk(name);
        }
        startNodesAndAwaitStop();

        assertThat(acceptLoss(0).requireSuccess()).contains("replicas 0 and 1");
        cluster.up();

        addToBalance("attacker", 1_000);
        assertThat(admin.awaitRepair(admin.createRepair(Selector.ofPrincipal("attacker"), true), RepairStatus::isDone)
                        .isDone())
                .isTrue();
        assertThat(addToBalance("user", 1)).isEqualTo(501);
        assertThat(getDataDirectory("s0-0").resolve("set-aside")).isDirectoryRecursivelyContaining("glob:**.sst");
        assertThat(admin.getList("/v1/audit?action=loss.accept"))
                .extracting(entry -> entry.path("actor").asString() + ": "
                        + entry.path("target").asString())
                .containsExactlyInAnyOrder("root: the metadata group", "root: log group 0");
        try (AdminClient revoked = new AdminClient(cluster.getClusterFile(), token)) {
            assertThatThrownBy(() -> revoked.get("/v1/identity")).hasMessageContaining("401");
        }
        assertLostReleaseNeedsAnOutcome(replayId);
    }

    /** Returns the id of a replay that holds one child request. */
    private String holdChildInReplay() throws InterruptedException {
        var check = Map.of("op", "at_least", "field", "limit", "value", 0, "stop_if_false", true);
        var send = Map.of("op", "send", "service", "s0", "key", "payee", "ops", List.of(), "delay_ms", 3_600_000);
        var forgery = Map.of("op", "add", "field", "limit", "delta", -1);
        services.call("forger", "s0", "payer", "command", Map.of("ops", List.of(forgery)))
                .requireSuccess();
        services.call("user", "s0", "payer", "command", Map.of("ops", List.of(check, send)))
                .requireSuccess();
        String replayId = admin.createRepair(RepairRequest.replay(Selector.ofPrincipal("forger")), true);
        admin.awaitSweep(replayId);
        return replayId;
    }

    private void assertLostReleaseNeedsAnOutcome(String replayId) throws InterruptedException {
        assertThat(releaseRows(replayId, "--all").requireFailure()).contains("nothing is released", "accepted loss");
        String path = AdminClient.getRepairPath(replayId) + "/worklist?open=true";
        JsonNode row = admin.getPartialList(path).getFirst();
        assertThat(row.path("may_have_other_id").asBoolean()).isTrue();
        String idOption = "--effect-id=" + row.path("effect_id").asString();
        assertThat(releaseRows(replayId, idOption).requireFailure()).contains("--not-executed");
        assertThat(releaseRows(replayId, "--all", "--not-executed").requireFailure())
                .contains("nothing is released");
        assertThat(releaseRows(replayId, idOption, "--not-executed").requireSuccess())
                .contains("Released: 1");
    }

    private CommandResult releaseRows(String repairId, String... options) {
        return runCommand(Stream.concat(
                        Stream.of("repair", "release", "--dir", directory, "--note", "checked", repairId),
                        Stream.of(options))
                .toArray());
    }

    /** A client that has missed the first response repeats its call id on any node. */
    @Test
    void retryOfAnAcceptedCallSucceedsAndAcceptsNoSecondLoss() throws Exception {
        cluster.stopNode("log-0-2");
        cluster.up(); // It is ready once it has caught up.
        cluster.stopNode("log-0-2");
        for (String name : List.of("log-0-0", "log-0-1")) {
            cluster.stopNode(name);
            removeDisk(name);
        }
        startNodesAndAwaitStop();
        List<LogNodeConfig> nodes = cluster.getClusterFile().getLogNodes();
        HttpResponse<String> first = postAcceptLoss(nodes.getFirst(), "first-call");
        assertThat(first.statusCode()).as(first.body()).isEqualTo(200);
        cluster.up();
        admin.post("/v1/tokens", Map.of("name", "later", "role", "operator"));

        for (LogNodeConfig node : nodes) {
            HttpResponse<String> retry = postAcceptLoss(node, "first-call");
            assertThat(retry.statusCode()).as(retry.body()).isEqualTo(200);
            assertThat(AdminClient.parseLine(retry.body())).isEqualTo(AdminClient.parseLine(first.body()));
            assertThat(postAcceptLoss(node, "other-call").statusCode()).isEqualTo(409);
        }
        assertThat(admin.getList("/v1/tokens").toString())
                .as("the tokens, which a second acceptance would revoke")
                .contains("later");
    }

    /** Returns the first response that is not a 503. */
    private HttpResponse<String> postAcceptLoss(LogNodeConfig node, String callId) {
        var request = HttpRequest.newBuilder(node.adminUrl().resolve("/v1/groups/0/accept-loss"))
                .header("Authorization", "Bearer " + cluster.getClusterFile().readAdminToken())
                .header("Untaint-Call-Id", callId)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return await().atMost(Duration.ofMinutes(1))
                    .until(
                            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                            response -> response.statusCode() != 503);
        }
    }

    private void startNodesAndAwaitStop() {
        cluster.getClusterFile().nodes().forEach(node -> cluster.startNode(node.name()));
        for (NodeConfig node : cluster.getClusterFile().nodes()) {
            awaitPage(node.name(), "/health/ready", REMEDY);
        }
        awaitPage("log-0-0", "/metrics", "untaint_log_stopped 1");
        try (AdminClient node = AdminClient.createForNode(
                cluster.getClusterFile(), cluster.getClusterFile().getLogNode("log-0-0"))) {
            assertThatThrownBy(node::getClusterStatus).hasMessageContaining(REMEDY);
            assertThatThrownBy(() -> node.get("/v1/containments")).hasMessageContainingAll("503", REMEDY);
        }
        assertThatThrownBy(() -> addToBalance("user", 7)).hasMessageContainingAll("503", REMEDY);
    }

    private void awaitPage(String nodeName, String path, String expectedText) {
        var request = HttpRequest.newBuilder(
                        cluster.getClusterFile().getNode(nodeName).getBaseUrl().resolve(path))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(http.send(request, HttpResponse.BodyHandlers.ofString())
                                    .body())
                            .contains(expectedText));
        }
    }

    private CommandResult acceptLoss(int group) {
        return runCommand("cluster", "accept-loss", "--dir", directory, "--group", group);
    }

    private Path removeDisk(String nodeName) throws IOException {
        return Files.move(
                getDataDirectory(nodeName),
                Files.createTempDirectory(directory, "disk").resolve(nodeName));
    }

    private Path getDataDirectory(String nodeName) {
        return cluster.getClusterFile().getNode(nodeName).dataDirectory();
    }

    private long addToBalance(String principal, long delta) throws InterruptedException {
        List<?> ops = List.of(
                Map.of("op", "add", "field", "balance", "delta", delta), Map.of("op", "get", "field", "balance"));
        return services.call(principal, "s0", "account", "command", Map.of("ops", ops))
                .requireSuccess()
                .body()
                .at("/results/1")
                .asLong();
    }
}
