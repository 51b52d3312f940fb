package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lists of a repair, as the admin API streams them. */
class ReportListsTest {
    @TempDir
    Path directory;

    @Test
    void queryThatRestartsAndIsServedTheRepairedValueIsNotExposed() throws Exception {
        QueryRef<Void, Long> getRate = QueryRef.of("rates", "get", Long.class);
        CommandRef<Long, Void> setRate = CommandRef.of("rates", "set", Long.class);
        QueryRef<Void, Long> getQuote = QueryRef.of("quotes", "get", Long.class);
        Field<Long> rate = Field.int64("rate");
        AtomicBoolean isReleased = new AtomicBoolean(true);
        AtomicInteger readCount = new AtomicInteger();
        Service rates = Service.named("rates")
                .query(getRate, context -> context.getOrDefault(rate, 1L), HandlerOption.PUBLIC)
                .voidCommand(setRate, (context, value) -> context.set(rate, value), HandlerOption.PUBLIC)
                .build();
        Service quotes = Service.named("quotes")
                .query(
                        getQuote,
                        context -> {
                            long value = context.call(getRate, "shop");
                            readCount.incrementAndGet();
                            // A running step delays no repair, and ends only after the activation.
                            ProcessCluster.waitUntil("the release", isReleased::get);
                            return value;
                        },
                        HandlerOption.PUBLIC)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, rates, quotes)) {
            cluster.call("attacker", setRate, "shop", 99L);
            assertThat(cluster.call("early", getQuote, "a", null)).isEqualTo(99);
            String id = cluster.plan(Selector.ofPrincipal("attacker")).getId();
            isReleased.set(false);
            var late = new FutureTask<>(() -> Objects.requireNonNull(cluster.call("late", getQuote, "b", null)));
            Thread.startVirtualThread(late);
            ProcessCluster.waitUntil("the read", () -> readCount.get() == 2);
            cluster.apply(id);

            assertExposed(cluster, id, "early");
            isReleased.set(true);
            assertThat(late.get()).isOne();
            assertExposed(cluster, id, "early");
        }
    }

    @Test
    void requestsHaveEveryColumnAndEachStreamIsAuditedAndDelimited() throws Exception {
        try (ScriptCluster scripts = ScriptCluster.start(directory, 2)) {
            AdminClient admin = scripts.cluster().getAdminClient();
            String forgedId = scripts.runCommand("attacker", "shop", Op.set("rate", "9".repeat(400_000)))
                    .getRequestId();
            scripts.runCommand("buyer", "shop", Op.get("rate"), Op.add("sales", 1));
            RepairStatus repair = scripts.cluster().repair(Selector.ofPrincipal("attacker"));

            assertThat(scripts.getList(repair, "requests"))
                    .containsExactlyInAnyOrderElementsOf(
                            admin.get("/v1/repairs/1/requests?limit=10").path("items"))
                    .map(row -> row.path("principal").asString() + " "
                            + row.path("handler").asString() + " " + row.path("cause_request_id"))
                    .containsExactlyInAnyOrder("attacker command null", "buyer command \"" + forgedId + "\"");
            scripts.getList(repair, "worklist");
            admin.getList("/v1/requests?principal=buyer");
            admin.getList("/v1/history");
            assertThat(admin.getList("/v1/audit?action=export"))
                    .map(row -> row.path("details").asString())
                    .containsExactly("history", "requests?principal=buyer", "worklist", "requests");

            String[] parts = readChanges(scripts, "HTTP/1.0").split("\r\n\r\n", 2);
            assertThat(parts[1].length()).isGreaterThan(400_000);
            assertThat(parts[0].lines()).contains("Content-Length: " + parts[1].length());
            assertThat(readChanges(scripts, "HTTP/1.1"))
                    .contains("Transfer-Encoding: chunked")
                    .endsWith("\r\n0\r\n\r\n");
        }
    }

    @Test
    void listsAreGoneEvenIfEveryGroupHasALaterCopyOfAStream() throws Exception {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 1)
                .service("s1", 1)
                .logGroupCount(2)
                .settings(Map.of("retention_seconds", 6));
        try (var scripts = new ScriptCluster(TestCluster.start(directory, new ScriptApplication(), spec))) {
            AdminClient admin = scripts.cluster().getAdminClient();
            Instant start = Instant.now().minusMillis(500);
            scripts.runCommand("attacker", "shop", Op.set("rate", 9), Op.call("shop", Op.set("rate", 9)));
            assertThat(scripts.cluster()
                            .repair(new Selector("attacker", start, null, null, null))
                            .getChangedFields())
                    .isEqualTo(2);
            Thread.sleep(3_000);
            for (Map.Entry<String, Integer> move : List.of(Map.entry("s1-0", 0), Map.entry("s1-0", 1))) {
                admin.moveStream(move.getKey(), move.getValue());
                admin.pollUntil("/v1/layout", layout -> !layout.hasNonNull("change"));
            }
            ProcessCluster.waitUntil(
                    "the expiry of the activation of s0",
                    () -> admin.getList("/v1/history").stream()
                            .noneMatch(line -> line.path("service").asString().equals("s0")));

            for (String list : List.of("requests", "changes", "changes?format=csv", "effects", "exposed")) {
                assertThatThrownBy(() -> admin.getList("/v1/repairs/1/" + list))
                        .hasMessage("the records of repair 1 have expired (HTTP 410)");
            }
            assertThat(admin.getList("/v1/repairs/1/worklist"))
                    .as("an empty worklist outlasts the retention")
                    .isEmpty();
            RepairStatus revert = scripts.cluster().repair(RepairRequest.revert("1"));
            assertThat(revert.isCancelled()).as("%s", revert).isTrue();
            assertThat(revert.getReason()).containsPattern("retention|expired");
        }
    }

    private static void assertExposed(TestCluster cluster, String id, String principal) throws InterruptedException {
        assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/exposed"))
                .noneMatch(row -> row.has("list_incomplete"))
                .map(row -> row.path("principal").asString())
                .containsExactly(principal);
    }

    private static String readChanges(ScriptCluster scripts, String version) throws IOException {
        ClusterFile file = scripts.cluster().getClusterFile();
        try (var call = new RawAdminCall(
                file.getAdminUrls().getFirst(), "GET /v1/repairs/1/changes " + version, file.readAdminToken(), 0)) {
            return call.readResponse();
        }
    }
}
