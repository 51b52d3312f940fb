package dev.untaint.cli;

import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        assertThat(run("repair", "resubmit", repairId).requireFailure()).contains("has not committed");
        run("repair", "apply", repairId);

        cluster.kill("s1-0");
        String resubmissionId = admin.createRepair(RepairRequest.resubmit(repairId), true);
        crashNodes("s0-0", admin.getClusterStatus().path("coordinator").asString());
        admin.awaitRepair(resubmissionId, status -> status.getEpoch() != null);
        crashNodes("s1-0", admin.getClusterStatus().path("log_leaders").path(0).asString());

        assertThat(admin.awaitRepair(resubmissionId, _ -> false).isDone()).isTrue();
        assertThat(runForJson("repair", "resubmit", repairId)
                        .at("/replay/restored_requests")
                        .asInt())
                .isZero();
        assertThat(readFields("s0", "k0").toString()).isEqualTo("{\"count\":41,\"last\":117,\"limit\":-1}");
        assertThat(readFields("s0", "k2").toString()).isEqualTo("{\"count\":40,\"last\":119}");
        assertThat(readFields("s1", "total").path("count").asInt()).isEqualTo(REQUEST_COUNT);
        assertThat(countReceipts()).isEqualTo(REQUEST_COUNT);
        assertThat(admin.getList(AdminClient.getRepairPath(resubmissionId) + "/effects?status=unchanged"))
                .hasSize(REQUEST_COUNT);
    }

    @Test
    void holdsTheEmitOfAnEffectThatTheRemovalHasCompensated() throws Exception {
        call("intruder", "w", createSet("rate", 99)).requireSuccess();
        call("user", "w", GET_RATE, Map.of("op", "emit", "type", "reservation", "payload", "seat"))
                .requireSuccess();
        waitUntil(() -> EXECUTED.containsValue("seat"));
        String repairId = removeRequests("intruder");
        waitUntil(() -> readRows(repairId, "effects", "status").equals(List.of("compensated")));

        String resubmissionId = resubmitRequests(repairId);

        assertThat(readRows(resubmissionId, "worklist?open=true", "status")).containsExactly("held");
        assertThat(EXECUTED.values()).containsOnlyOnce("seat");
    }

    @Test
    void restoresARequestBeforeALaterWriteThatWouldMakeItFail() throws Exception {
        call("burglar", "m", createSet("rate", 99)).requireSuccess();
        Map<String, ?> payment =
                Map.of("op", "call", "service", "s1", "key", "m", "ops", List.of(createAdd("paid", 1)));
        call("user", "m", GET_RATE, payment, createAdd("count", 1)).requireSuccess();
        String repairId = removeRequests("burglar");
        call("owner", "m", Map.of("op", "set", "field", "count", "value", Long.MAX_VALUE))
                .requireSuccess();

        run("repair", "resubmit", repairId).requireSuccess();

        assertThat(readFields("s0", "m").path("count").asLong()).isEqualTo(Long.MAX_VALUE);
        assertThat(readFields("s1", "m").path("paid").asInt()).isOne();
    }

    @Test
    void restoresARequestThatTwoForgeriesHaveTaintedOnce() throws Exception {
        call("rate-forger", "y", createSet("rate", 99)).requireSuccess();
        call("child-forger", "y-child", createSet("rate", 99)).requireSuccess();
        List<?> childOps = List.of(GET_RATE, createAdd("paid", 80));
        call("cashier", "y", GET_RATE, Map.of("op", "send", "service", "s0", "key", "y-child", "ops", childOps))
                .requireSuccess();
        waitUntil(() -> readFields("s0", "y-child").has("paid"));

        for (String principal : List.of("rate-forger", "child-forger")) {
            String repairId = removeRequests(principal);
            assertThat(readFields("s0", "y-child").has("paid")).isFalse();
            resubmitRequests(repairId);
            assertThat(readFields("s0", "y-child").path("paid").asInt()).isEqualTo(80);
        }
    }

    @Test
    void keepsOutAForgeryThatAnEarlierRepairRemovedAsTainted() throws Exception {
        call("fraud", "t", createSet("rate", 99)).requireSuccess();
        call("accomplice", "t", GET_RATE, createAdd("points", 1_000)).requireSuccess();
        String repairId = removeRequests("fraud");
        removeRequests("accomplice");

        resubmitRequests(repairId);

        assertThat(readFields("s0", "t")).isEmpty();
    }

    @Test
    void selectsAndRemovesARestoredRequestUnderItsOriginalId() throws Exception {
        call("cheat", "x", createSet("rate", 99)).requireSuccess();
        List<String> ids = List.of(call("clerk", "x", GET_RATE, createAdd("cents", 700))
                .requireSuccess()
                .getRequestId());
        resubmitRequests(removeRequests("cheat"));
        assertThat(readFields("s0", "x").toString()).isEqualTo("{\"cents\":700}");

        assertMarkedCount(1, Map.of("principal", "clerk"));
        assertMarkedCount(1, Map.of("request_ids", ids));
        assertMarkedCount(0, Map.of("principal", "clerk", "service", "s1"));
        assertMarkedCount(0, Map.of("principal", "clerk", "exclude", Map.of("request_ids", ids)));
        removeRequests("clerk");
        assertThat(readFields("s0", "x")).isEmpty();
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
    void exitsWithFollowUpStatusForAnOriginalThatFailed() throws Exception {
        call("vandal", "v", createSet("rate", 99)).requireSuccess();
        assertThat(call("user", "v", createAdd("rate", Long.MAX_VALUE)).status())
                .isEqualTo(422);
        String repairId = removeRequests("vandal");

        CommandResult result = run("repair", "resubmit", repairId);

        assertThat(result.exitStatus()).as("%s", result).isEqualTo(3);
        assertThat(result.err()).contains("Honest requests that could not run again: 1");
        assertThat(readFields("s0", "v")).isEmpty();
    }

    @Test
    void refusesBadInput() {
        assertThat(run("contain", "--lift").requireFailure()).contains("--principal");
        assertThat(run("contain", "--principal", "").requireFailure()).contains("needs a principal");
        assertThat(run("repair", "resubmit", 987654).requireFailure()).contains("does not exist");
    }

    /** Returns the id of the removal. */
    private static String removeRequests(String principal) {
        String repairId = planRepair(principal);
        run("repair", "apply", repairId).requireSuccess();
        return repairId;
    }

    /** Returns the id of the repair that restores the honest requests of {@code repairId}. */
    private static String resubmitRequests(String repairId) throws InterruptedException {
        String id = admin.createRepair(RepairRequest.resubmit(repairId), true);
        RepairStatus status = admin.awaitRepair(id, polled -> polled.getReason() != null);
        assertThat(status.isDone()).as("%s", status).isTrue();
        return id;
    }

    private static List<String> readRows(String repairId, String list, String member) throws InterruptedException {
        return admin.getList(AdminClient.getRepairPath(repairId) + "/" + list).stream()
                .map(row -> row.required(member).asString())
                .toList();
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
