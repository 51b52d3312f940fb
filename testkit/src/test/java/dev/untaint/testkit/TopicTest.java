package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A sale publishes its amount to a topic, whose consumer credits it over HTTP. */
class TopicTest {
    private static final Field<Long> NUMBER = Field.int64("number");
    private static final EffectType<Long> SOLD = new EffectType<>("sold", Long.class);
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("sales", "set_rate", Long.class);
    private static final CommandRef<Long, Void> SELL = CommandRef.of("sales", "sell", Long.class);
    private static final CommandRef<Long, Void> CREDIT = CommandRef.of("ledger", "credit", Long.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);

    private record Message(String effectId, long amount, String cause) {}

    private final BlockingQueue<Message> topic = new LinkedBlockingQueue<>();

    @Test
    @Timeout(120)
    void replayFollowsTheTopic(@TempDir Path directory) throws Exception {
        Service sales = Service.named("sales")
                .voidCommand(SET_RATE, (context, rate) -> context.set(NUMBER, rate), PUBLIC)
                .voidCommand(
                        SELL,
                        (context, count) -> context.emit(SOLD, count * context.getOrDefault(NUMBER, 0L)),
                        PUBLIC,
                        RESUBMITTABLE)
                .causalEffect(SOLD, (id, amount, cause) -> topic.add(new Message(id, amount, cause)))
                .build();
        Service ledger = Service.named("ledger")
                .voidCommand(CREDIT, (context, amount) -> context.add(NUMBER, amount), PUBLIC)
                .query(GET_BALANCE, context -> context.getOrDefault(NUMBER, 0L), PUBLIC)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, sales, ledger)) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("ada", SET_RATE, "seller", 80L);
            cluster.call("attacker", SET_RATE, "seller", 99L);
            cluster.call("buyer", SELL, "seller", 1L);
            Message first = topic.take();
            String creditId = consume(cluster, first)
                    .headers()
                    .firstValue("Untaint-Request-Id")
                    .orElseThrow();
            cluster.call("buyer", SELL, "seller", 2L);
            Message lagging = topic.take();
            assertThat(consume(cluster, new Message("forged", 1, "AQ" + "A".repeat(60)))
                            .statusCode())
                    .isEqualTo(400);
            assertThat(sendCall(cluster, "get_balance", new Message("query", 1, "altered"), "")
                            .body())
                    .isEqualTo("99");

            String removalId = cluster.plan(Selector.ofPrincipal("attacker")).getId();
            assertThat(explain(admin, removalId, creditId).at("/chain/0/reason").asString())
                    .isEqualTo("caused");
            String replayId = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId();

            assertThat(cluster.call("auditor", GET_BALANCE, "seller", null)).isZero();
            assertThat(consume(cluster, lagging).statusCode()).isEqualTo(409);
            JsonNode chain = explain(admin, replayId, creditId).path("chain");
            assertThat(chain).map(link -> link.path("reason").asString()).containsExactly("caused", "read", "marked");
            assertThat(chain.at("/0/request/cause/effect_id").asString()).isEqualTo(first.effectId);
            assertThat(chain.at("/0/stop/reason").asString()).isEqualTo("cause_changed");
            assertThat(admin.getList("/v1/history"))
                    .filteredOn(line -> line.has("cause"))
                    .map(line -> line.path("request_id").asString())
                    .containsExactly(creditId);

            String releases = AdminClient.getRepairPath(replayId) + "/worklist/releases";
            admin.getWorklistSummary(replayId);
            assertThat(admin.post(releases, Map.of("note", "none is held", "all", true))
                            .path("released")
                            .asInt())
                    .isZero();
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(admin.post(releases, Map.of("note", "corrected", "status", "changed"))
                                .path("released")
                                .asInt())
                        .isEqualTo(2);
                assertThat(admin.getWorklistSummary(replayId).path("open").asInt())
                        .isZero();
            }
            cluster.awaitQuiescence();
            assertThat(topic).map(Message::amount).containsExactlyInAnyOrder(80L, 160L);
            for (Message corrected : topic) {
                assertThat(consume(cluster, corrected).statusCode()).isEqualTo(200);
            }
            assertThat(cluster.call("auditor", GET_BALANCE, "seller", null)).isEqualTo(240);
        }
    }

    private static JsonNode explain(AdminClient admin, String repairId, String requestId) throws InterruptedException {
        return admin.get(AdminClient.getRepairPath(repairId) + "/explain?request_id=" + requestId);
    }

    private static HttpResponse<String> consume(TestCluster cluster, Message message) throws Exception {
        return sendCall(cluster, "credit", message, Long.toString(message.amount));
    }

    private static HttpResponse<String> sendCall(TestCluster cluster, String handler, Message message, String input)
            throws Exception {
        URI url = cluster.getClusterFile().getServiceNode("ledger-0").httpUrl().resolve("/v1/ledger/seller/" + handler);
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(url)
                            .header("Untaint-Principal", "consumer")
                            .header("Idempotency-Key", message.effectId)
                            .header("Untaint-Cause", message.cause)
                            .POST(HttpRequest.BodyPublishers.ofString(input))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
