package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.ServiceClient;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the commands against real processes, which it kills. */
class ContainAndResubmitTest {
    private static final int TIMEOUT_SECONDS = 90;
    private static final int KEY_COUNT = 3;
    private static final int REQUEST_COUNT = 120;
    private static final Map<String, ?> GET_RATE = Map.of("op", "get", "field", "rate");

    /** The payload of each executed effect, by effect id. */
    private static final Map<String, String> EXECUTED = new ConcurrentHashMap<>();

    @TempDir
    static Path directory;

    private static HttpServer effectServer;
    private static LocalCluster cluster;
    private static ServiceClient services;
    private static AdminClient admin;

    @BeforeAll
    static void startCluster() throws IOException, InterruptedException {
        effectServer = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        effectServer.createContext("/", exchange -> {
            JsonNode effect =
                    JsonMapper.shared().readTree(exchange.getRequestBody().readAllBytes());
            EXECUTED.put(
                    effect.path("effect_id").asString(), effect.path("payload").asString());
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        effectServer.start();
        ClusterSpec.Builder spec = ClusterSpec.builder("script")
                .service("s0", 1)
                .service("s1", 1)
                .applicationSettings(Map.of(
                        "effect_url",
                        "http://127.0.0.1:" + effectServer.getAddress().getPort()));
        cluster = LocalCluster.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
        cluster.up();
        services = new ServiceClient(cluster.getClusterFile());
        admin = new AdminClient(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        effectServer.stop(0);
        cluster.down();
        services.close();
        admin.close();
    }

    @Test
    void containsAcrossCrashesUntilLiftedOrRepaired() throws Exception {
        call("thief", "a", createSet("rate", 99)).requireSuccess();
        String repairId = planRepair("thief");
        call("thief", "b", createSet("rate", 99)).requireSuccess();
        waitUntil(() -> run("repair", "status", repairId).requireSuccess().contains("still active"));

        assertThat(run("contain", "--principal", "thief").requireSuccess()).contains("thief");
        assertThat(call("thief", "a", createSet("rate", 1)).body().path("error").asString())
                .isEqualTo("principal_contained");
        call("user", "a", GET_RATE, createEmail("cancelled")).requireSuccess();
        call("user", "b", GET_RATE, createEmail("released")).requireSuccess();
        waitUntil(() -> countHeldEffects() == 2);

        crashNodes("s0-0", admin.getClusterStatus().path("log_leaders").path(0).asString());
        assertThat(call("thief", "a", createSet("rate", 1)).status()).isEqualTo(403);
        call("user", "a", createEmail("clean")).requireSuccess();
        waitUntil(() -> EXECUTED.containsValue("clean") && countHeldEffects() == 2);

        run("repair", "apply", repairId).requireSuccess();
        waitUntil(() -> countHeldEffects() == 1);
        assertThat(EXECUTED.values()).doesNotContain("cancelled", "released");

        assertThat(run("contain", "--principal", "thief", "--lift").requireSuccess())
                .contains("No principal");
        waitUntil(() -> EXECUTED.containsValue("released"));
        call("thief", "c", createSet("rate", 1)).requireSuccess();
        assertThat(EXECUTED.values()).doesNotContain("cancelled");
        assertThat(run("contain", "--principal", "thief", "--lift").requireFailure())
                .contains("not contained");
    }

    @Test
    void resubmitsExactlyOnceAcrossCrashes() throws Exception {
        for (int key = 0; key < KEY_COUNT; key++) {
            call("forger", "k" + key, createSet("rate", 99)).requireSuccess();
        }
        Map<String, ?> count = Map.of("op", "add", "field", "count", "delta", 1);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Map<String, ?> child = Map.of(
                    "op",
                    "send",
                    "service",
                    "s1",
                    "key",
                    "total",
                    "ops",
                    List.of(count, createEmail("receipt-" + index)));
            call("user", "k" + index % KEY_COUNT, GET_RATE, count, createSet("last", index), child)
                    .requireSuccess();
        }
        call("user", "k0", GET_RATE, Map.of("op", "get", "field", "limit"), createSet("limit", 1), count)
                .requireSuccess();
        call("owner", "k0", createSet("limit", -1)).requireSuccess();
        waitUntil(() -> countReceipts() == REQUEST_COUNT);
        String repairId = planRepair("forger");
        assertThat(run("repair", "resubmit", repairId).requireFailure()).contains("not done");
        run("repair", "apply", repairId);

        run("repair", "resubmit", repairId, "--rate", 20, "--no-wait").requireSuccess();
        waitForCompleted(repairId, 10);
        crashNodes("s0-0", admin.getClusterStatus().path("coordinator").asString());
        waitForCompleted(repairId, 40);
        crashNodes("s1-0", admin.getClusterStatus().path("log_leaders").path(0).asString());
        run("repair", "resubmit", repairId);
        waitUntil(() -> admin.getClusterStatus().path("pending_sends").asInt() == 0);
        CommandResult repeated = run("repair", "resubmit", repairId);

        assertThat(repeated.exitStatus()).isEqualTo(3);
        assertThat(repeated.out())
                .containsPattern("completed +120\n")
                .containsPattern("skipped: marked +3\n")
                .containsPattern("skipped: parent_undone +120\n")
                .containsPattern("skipped: write_conflict +1\n")
                .containsPattern("withheld: unchanged_effect +120\n");
        assertThat(readFields("s0", "k0").toString()).isEqualTo("{\"count\":40,\"last\":117,\"limit\":-1}");
        assertThat(readFields("s0", "k2").toString()).isEqualTo("{\"count\":40,\"last\":119}");
        assertThat(readFields("s1", "total").path("count").asInt()).isEqualTo(REQUEST_COUNT);
        assertThat(countReceipts()).isEqualTo(REQUEST_COUNT);
        assertThat(admin.getList("/v1/audit?action=repair.resubmit&target=repair+" + repairId))
                .isNotEmpty();
    }

    @Test
    void addsAWithheldEffectToAWorklistThatWasAlreadyRead() throws Exception {
        call("intruder", "w", createSet("rate", 99)).requireSuccess();
        call("user", "w", GET_RATE, Map.of("op", "emit", "type", "reservation", "payload", "seat"))
                .requireSuccess();
        waitUntil(() -> EXECUTED.containsValue("seat"));
        String repairId = planRepair("intruder");
        run("repair", "apply", repairId).requireSuccess();
        String summaryPath = AdminClient.getRepairPath(repairId) + "/worklist/summary";
        waitUntil(() -> countOpenItems(summaryPath) == 0);

        assertThat(run("repair", "resubmit", repairId).out()).contains("withheld: compensated_effect");
        waitUntil(() -> countOpenItems(summaryPath) == 1);
    }

    @Test
    void undoesAndRetriesARequestThatFailedMidway() throws Exception {
        Map<String, ?> count = Map.of("op", "add", "field", "count", "delta", 1);
        call("burglar", "m", createSet("rate", 99)).requireSuccess();
        call("user", "m", GET_RATE, Map.of("op", "call", "service", "s1", "key", "m", "ops", List.of(count)), count)
                .requireSuccess();
        String repairId = planRepair("burglar");
        run("repair", "apply", repairId).requireSuccess();
        call("owner", "m", createAdd("count", Long.MAX_VALUE)).requireSuccess();
        Path failedIds = directory.resolve("failed.txt");
        assertThat(run("repair", "resubmit", repairId, "--failed-ids", failedIds)
                        .out())
                .contains("failed: handler_failed");
        call("owner", "m", createAdd("count", 10 - Long.MAX_VALUE)).requireSuccess();

        String retryId =
                runForJson("repair", "plan", "--ids-file", failedIds).path("id").asString();
        run("repair", "apply", retryId).requireSuccess();
        run("repair", "resubmit", retryId, "--rate", 0).requireSuccess();
        assertThat(run("repair", "resubmit", retryId, "--retry-failed").requireFailure())
                .contains("409", "without retry_failed");
        run("repair", "resubmit", retryId).requireSuccess();
        for (String option : List.of("--no-wait", "--rate=0")) {
            assertThat(run("repair", "resubmit", repairId, option, "--failed-ids", failedIds)
                            .exitStatus())
                    .isEqualTo(2);
            assertThat(failedIds).isNotEmptyFile();
        }
        run("repair", "resubmit", retryId, "--retry-failed").requireSuccess();

        assertThat(readFields("s0", "m").path("count").asInt()).isEqualTo(11);
        assertThat(readFields("s1", "m").path("count").asInt()).isEqualTo(1);

        // The failed request is undone, so it is not offered again. A retry from the stale file loses nothing either.
        Path currentIds = directory.resolve("failed-again.txt");
        assertThat(run("repair", "resubmit", repairId, "--status", "--failed-ids", currentIds)
                        .out())
                .contains("See their resubmissions: " + retryId);
        assertThat(currentIds).isEmptyFile();
        String staleId =
                runForJson("repair", "plan", "--ids-file", failedIds).path("id").asString();
        run("repair", "apply", staleId).requireSuccess();
        run("repair", "resubmit", staleId, "--retry-failed").requireSuccess();
        assertThat(readFields("s0", "m").path("count").asInt()).isEqualTo(11);
    }

    /** The repair that undoes the failed request is that of another principal, or that of the same file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesAFailedRequestThatAnotherRepairUndidFirst(boolean appliesFileTwice) throws Exception {
        String key = "stale-" + appliesFileTwice;
        call("rate-" + key, key, createSet("rate", 99)).requireSuccess();
        call("fee-" + key, key, createSet("fee", 0)).requireSuccess();
        Map<String, ?> payment =
                Map.of("op", "call", "service", "s1", "key", key, "ops", List.of(createAdd("paid", 1)));
        call("user", key, GET_RATE, Map.of("op", "get", "field", "fee"), payment, createAdd("count", 1))
                .requireSuccess();
        String repairId = planRepair("rate-" + key);
        run("repair", "apply", repairId).requireSuccess();
        call("owner", key, createAdd("count", Long.MAX_VALUE)).requireSuccess();
        Path failedIds = directory.resolve(key + ".txt");
        assertThat(run("repair", "resubmit", repairId, "--failed-ids", failedIds)
                        .out())
                .contains("failed: handler_failed");
        call("owner", key, createAdd("count", -Long.MAX_VALUE)).requireSuccess();
        String undoingId = appliesFileTwice ? planRepairOfFile(failedIds) : planRepair("fee-" + key);
        run("repair", "apply", undoingId).requireSuccess();
        String retryId = planRepairOfFile(failedIds);
        run("repair", "apply", retryId).requireSuccess();

        // Without its own retry, the later repair may have marked the request as malicious.
        CommandResult early = run("repair", "resubmit", undoingId, "--retry-failed");
        assertThat(early.out()).contains("skipped: retry_pending");
        assertThat(early.exitStatus()).isEqualTo(3);
        assertThat(readFields("s1", key)).isEmpty();
        run("repair", "resubmit", retryId, "--retry-failed").requireSuccess();
        run("repair", "resubmit", undoingId, "--retry-failed=" + appliesFileTwice)
                .requireSuccess();

        assertThat(readFields("s0", key).path("count").asInt()).isOne();
        assertThat(readFields("s1", key).path("paid").asInt()).isOne();
    }

    private static String planRepairOfFile(Path idsFile) {
        return runForJson("repair", "plan", "--ids-file", idsFile).path("id").asString();
    }

    @Test
    void excludesAChildThatWasResubmittedAloneWithTheOriginalOfItsSender() throws Exception {
        call("rate-forger", "y", createSet("rate", 99)).requireSuccess();
        call("child-forger", "y-child", createSet("rate", 99)).requireSuccess();
        List<?> childOps = List.of(GET_RATE, createAdd("paid", 80));
        call("cashier", "y", GET_RATE, Map.of("op", "send", "service", "s0", "key", "y-child", "ops", childOps))
                .requireSuccess();
        waitUntil(() -> readFields("s0", "y-child").has("paid"));
        List<String> startTimes = new ArrayList<>();
        List<String> originalIds = new ArrayList<>();
        for (String principal : List.of("rate-forger", "child-forger")) {
            String repairId = planRepair(principal);
            run("repair", "apply", repairId).requireSuccess();
            startTimes.add(admin.get(AdminClient.getRepairPath(repairId))
                    .path("created_at")
                    .asString());
            run("repair", "resubmit", repairId).requireSuccess();
            waitUntil(() -> readFields("s0", "y-child").has("paid"));
            originalIds.add(admin.getList(AdminClient.getResubmissionPath(repairId) + "/requests?status=completed")
                    .getFirst()
                    .path("original_request_id")
                    .asString());
        }
        call("cashier", "y", createAdd("stolen", 1)).requireSuccess();

        Map<String, ?> exclusion = Map.of("request_ids", List.of(originalIds.getFirst()));
        for (String startTime : startTimes) {
            assertMarkedCount(1, Map.of("principal", "cashier", "from", startTime, "exclude", exclusion));
        }
    }

    @Test
    void marksAForgeryThatAnEarlierRepairUndidAsTainted() throws Exception {
        call("fraud", "t", createSet("rate", 99)).requireSuccess();
        call("accomplice", "t", GET_RATE, createAdd("points", 1_000)).requireSuccess();
        String repairId = planRepair("fraud");
        run("repair", "apply", repairId).requireSuccess();

        run("repair", "apply", planRepair("accomplice")).requireSuccess();

        assertThat(run("repair", "resubmit", repairId).requireSuccess()).containsPattern("skipped: marked +2\n");
        assertThat(readFields("s0", "t")).isEmpty();
    }

    @Test
    void selectsAResubmittedRequestLikeItsOriginal() throws Exception {
        call("cheat", "x", createSet("rate", 99)).requireSuccess();
        call("clerk", "x", GET_RATE, createAdd("cents", 700)).requireSuccess();
        String repairId = planRepair("cheat");
        run("repair", "apply", repairId).requireSuccess();
        run("repair", "resubmit", repairId).requireSuccess();
        JsonNode row = admin.getList(AdminClient.getResubmissionPath(repairId) + "/requests?status=completed")
                .getFirst();
        List<String> originalIds = List.of(row.path("original_request_id").asString());
        List<String> newIds = List.of(row.path("request_id").asString());

        assertMarkedCount(1, Map.of("principal", "clerk"));
        assertMarkedCount(1, Map.of("request_ids", originalIds));
        assertMarkedCount(0, Map.of("principal", "clerk", "service", "s1"));
        assertMarkedCount(0, Map.of("principal", "clerk", "exclude", Map.of("request_ids", newIds)));
        assertMarkedCount(0, Map.of("principal", "clerk", "exclude", Map.of("request_ids", originalIds)));
    }

    private static void assertMarkedCount(int expectedCount, Map<String, ?> selector) throws InterruptedException {
        Map<String, ?> body = Map.of("selector", selector);
        String id = admin.post("/v1/repairs", body).path("id").asString();
        assertThat(admin.awaitRepair(id, RepairStatus::isPlanned).getMarkedRequests())
                .as("marked by %s", selector)
                .isEqualTo(expectedCount);
        assertThat(admin.post("/v1/selections", body).path("matched_requests").asInt())
                .as("matched by %s", selector)
                .isEqualTo(expectedCount);
        admin.cancelRepair(id);
    }

    @Test
    void countsADelayedChildThatFailsAfterTheResubmissionIsDone() throws Exception {
        call("crook", "d", createSet("rate", 99)).requireSuccess();
        // The child adds to a field that is full, whenever it runs.
        call("owner", "delayed", createAdd("count", Long.MAX_VALUE)).requireSuccess();
        List<?> ops = List.of(createAdd("count", 1));
        call(
                        "user",
                        "d",
                        GET_RATE,
                        Map.of("op", "send", "service", "s0", "key", "delayed", "delay_ms", 4_000, "ops", ops))
                .requireSuccess();
        String repairId = planRepair("crook");
        run("repair", "apply", repairId).requireSuccess();
        run("repair", "resubmit", repairId);
        String path = AdminClient.getResubmissionPath(repairId);

        waitUntil(() -> !admin.getList(path + "/requests?status=failed").isEmpty());

        JsonNode status = admin.get(path);
        assertThat(status.path("failed").asInt()).isOne();
        assertThat(status.path("completed").asInt()).isZero();
    }

    @Test
    void listsEachRequestOnceWithItsLastResult() throws Exception {
        call("swindler", "n", createSet("rate", 99)).requireSuccess();
        call("suspect", "n", GET_RATE, createAdd("refunds", 1)).requireSuccess();
        call(
                        "user",
                        "n",
                        GET_RATE,
                        Map.of("op", "send", "service", "s0", "key", "full", "ops", List.of(createAdd("count", 1))))
                .requireSuccess();
        waitUntil(() -> readFields("s0", "full").has("count"));
        String repairId = planRepair("swindler");
        run("repair", "apply", repairId).requireSuccess();
        call("owner", "full", createAdd("count", Long.MAX_VALUE)).requireSuccess();
        run("contain", "--principal", "suspect").requireSuccess();

        CommandResult contained = run("repair", "resubmit", repairId);
        run("contain", "--principal", "suspect", "--lift").requireSuccess();
        CommandResult repeated = run("repair", "resubmit", repairId);

        assertThat(contained.exitStatus()).isEqualTo(3);
        assertThat(contained.out()).containsPattern("skipped: principal_contained +1\n");
        assertThat(repeated.exitStatus()).isEqualTo(3);
        assertThat(admin.getList(AdminClient.getResubmissionPath(repairId) + "/requests"))
                .extracting(row ->
                        row.path("status").asString() + " " + row.path("reason").asString(""))
                .containsExactlyInAnyOrder(
                        "skipped marked", "skipped parent_undone", "completed ", "failed descendant_failed");
        assertThat(readFields("s0", "n").toString()).isEqualTo("{\"refunds\":1}");
    }

    @Test
    void exitsWithFollowUpStatusForASkippedOriginalThatFailed() throws Exception {
        call("vandal", "v", createSet("rate", 99)).requireSuccess();
        assertThat(call("user", "v", createAdd("rate", Long.MAX_VALUE)).status())
                .isEqualTo(422);
        String repairId = planRepair("vandal");
        run("repair", "apply", repairId).requireSuccess();

        CommandResult result = run("repair", "resubmit", repairId);

        assertThat(result.exitStatus()).isEqualTo(3);
        assertThat(result.out()).containsPattern("s0 +v +skipped: original_failed");
    }

    /** Returns -1 while the worklist is being computed. */
    private static int countOpenItems(String summaryPath) throws InterruptedException {
        return admin.get(summaryPath).path("open").asInt(-1);
    }

    @Test
    void refusesBadInput() {
        assertThat(run("contain", "--lift").requireFailure()).contains("--principal");
        assertThat(run("contain", "--principal", "").requireFailure()).contains("needs a principal");
        assertThat(run("repair", "resubmit", 987654).requireFailure()).contains("does not exist");
        assertThat(run("repair", "resubmit", 1, "--rate=-1").requireFailure()).contains("requests_per_second");
    }

    private static CommandResult run(Object... arguments) {
        return runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir", directory))
                .toArray());
    }

    private static JsonNode runForJson(Object... arguments) {
        return JsonMapper.shared()
                .readTree(run(Stream.concat(Stream.of(arguments), Stream.of("--json"))
                                .toArray())
                        .requireSuccess()
                        .lines()
                        .findFirst()
                        .orElseThrow());
    }

    private static String planRepair(String principal) {
        return runForJson("repair", "plan", "--principal", principal).path("id").asString();
    }

    private static int countHeldEffects() {
        return runForJson("contain").path("held_effects").asInt();
    }

    private static long countReceipts() {
        return EXECUTED.values().stream()
                .filter(payload -> payload.startsWith("receipt-"))
                .count();
    }

    private static void waitForCompleted(String repairId, int count) throws Exception {
        waitUntil(() -> admin.get(AdminClient.getResubmissionPath(repairId))
                        .path("completed")
                        .asInt()
                >= count);
    }

    private static void crashNodes(String... names) throws InterruptedException {
        for (String name : names) {
            cluster.kill(name);
        }
        cluster.up();
    }

    private static CallResponse call(String principal, String key, Object... ops) throws InterruptedException {
        return services.call(principal, "s0", key, "command", Map.of("ops", List.of(ops)));
    }

    private static JsonNode readFields(String service, String key) throws InterruptedException {
        return services.call("auditor", service, key, "query", Map.of("ops", List.of(Map.of("op", "get_all"))))
                .requireSuccess()
                .body()
                .path("results")
                .path(0);
    }

    private static Map<String, ?> createSet(String field, int value) {
        return Map.of("op", "set", "field", field, "value", value);
    }

    private static Map<String, ?> createAdd(String field, long delta) {
        return Map.of("op", "add", "field", field, "delta", delta);
    }

    private static Map<String, ?> createEmail(String payload) {
        return Map.of("op", "emit", "type", "email", "payload", payload);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plusSeconds(TIMEOUT_SECONDS);
        while (!condition.call()) {
            assertThat(Instant.now())
                    .as("the condition holds within %d s", TIMEOUT_SECONDS)
                    .isBefore(deadline);
            Thread.sleep(50);
        }
    }
}
