package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Mallory takes order number 1 and suspends notices. Without her, Ada's order moves, and sends two new children. */
@Timeout(300)
class ReplayPlanTest {
    private static final CommandRef<Void, Void> SUSPEND = CommandRef.of("shop", "suspend", Void.class);
    private static final CommandRef<Long, Long> ORDER = CommandRef.of("shop", "order", Long.class, Long.class);
    private static final CommandRef<Long, Void> BILL = CommandRef.of("shop", "bill", Long.class);
    private static final CommandRef<Long, Void> NOTIFY = CommandRef.of("shop", "notify", Long.class);
    private static final QueryRef<Void, Long> GET_TOTAL = QueryRef.of("shop", "get_total", Long.class);
    private static final Field<Long> NUMBER = Field.int64("number");
    private static final Field<Long> SUSPENDED = Field.int64("suspended");
    private static final Field<Long> TOTAL = Field.int64("total");
    private static final Duration REMINDER_DELAY = Duration.ofDays(1);

    @TempDir
    Path directory;

    @Test
    void reportsMovedRequestsAndNewChildren() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createShop())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("mallory", SUSPEND, "desk", null);
            cluster.call("mallory", ORDER, "desk", 5L);
            cluster.call("ada", ORDER, "desk", 7L);

            assertThat(runRepair("plan", "--principal", "mallory", "--replay").requireSuccess())
                    .contains("Honest requests: 1 kept, 1 of them corrected; 0 lost")
                    .contains("Proposed pin: field \"number\" of shop", "The apply needs --allow-moved-requests")
                    .contains("1 of them were absent")
                    .containsPattern("shop +bill +2 +1\n")
                    .containsPattern("shop +notify +held +1\nshop +notify +ran +1\n");
            assertThat(runRepair("apply", 1).requireFailure()).contains("409", "--allow-moved-requests");
            runRepair("apply", 1, "--allow-moved-requests", "--release-held").requireSuccess();

            assertThat(cluster.call("ada", GET_TOTAL, "1", null)).isEqualTo(7);
            assertThat(cluster.call("ada", GET_TOTAL, "inbox", null)).isEqualTo(7);
            assertThat(admin.getClusterStatus().path("pending_sends").asInt()).isEqualTo(1);
            assertThat(runRepair("explain", 1, "--field", "shop", "inbox", "total")
                            .requireSuccess())
                    .containsSubsequence("shop/notify", "was sent by", "shop/order", "mallory", "is marked");
            verifyRemovalOfNewChild(cluster);
            verifyHistoryDetails(cluster);
        }
    }

    private void verifyRemovalOfNewChild(TestCluster cluster) throws InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        JsonNode child = admin.getList("/v1/repairs/1/new-children?status=ran").getFirst();
        assertThat(child.path("input").asLong()).isEqualTo(7);
        assertThat(child.path("time").stringValue())
                .isEqualTo(child.path("due_at").stringValue());

        runRepair("plan", "--principal", "ada").requireSuccess();
        assertThat(admin.getList("/v1/repairs/2/requests?handler=notify"))
                .map(row -> row.path("request_id"))
                .contains(child.path("request_id"));
        assertThat(admin.awaitSummarySection("2", "requests")
                        .at("/timeline/bucket_seconds")
                        .asLong())
                .isLessThan(60);
        assertThat(runRepair("plan", "--request-id", child.path("request_id").asString(), "--replay")
                        .requireSuccess())
                .containsPattern("Marked requests +1\n")
                .containsPattern("inbox +total +7 +absent");
        runRepair("apply", 2).requireSuccess();
        assertThat(cluster.call("ada", GET_TOTAL, "inbox", null)).isZero();
        assertThat(admin.getClusterStatus().path("pending_sends").asInt()).isZero();
    }

    private static void verifyHistoryDetails(TestCluster cluster) throws InterruptedException {
        cluster.call("bob", ORDER, "desk", 9L);
        List<JsonNode> lines = cluster.getAdminClient().getList("/v1/history?details=true");
        List<JsonNode> steps = lines.stream()
                .filter(line -> line.path("principal").asString("").equals("bob"))
                .filter(line -> line.path("handler").asString().equals("order"))
                .toList();
        assertThat(steps.getFirst().path("input").asLong()).isEqualTo(9);
        assertThat(steps.getLast().path("output").asLong()).isEqualTo(1);
        assertThat(steps.getLast().at("/waits/0/replies/0/outcome").asString()).isEqualTo("ok");
        assertThat(steps.getLast().path("ops").findValues("delay_ms"))
                .map(JsonNode::asLong)
                .containsExactly(0L, REMINDER_DELAY.toMillis());
        assertThat(lines.stream().filter(line -> line.has("cutover_timestamp")))
                .hasSize(2)
                .allSatisfy(line -> assertThat(line.path("cutover_timestamp").asLong())
                        .isBetween(
                                lines.getFirst().path("timestamp").asLong(),
                                steps.getFirst().path("timestamp").asLong()));
    }

    private static Service createShop() {
        return Service.named("shop")
                .voidCommand(SUSPEND, (context, _) -> context.set(SUSPENDED, 1L), PUBLIC)
                .command(ORDER, ReplayPlanTest::placeOrder, PUBLIC, RESUBMITTABLE)
                .voidCommand(BILL, (context, cents) -> context.add(TOTAL, cents), RESUBMITTABLE)
                .voidCommand(NOTIFY, (context, cents) -> context.add(TOTAL, cents), RESUBMITTABLE)
                .query(GET_TOTAL, context -> context.getOrDefault(TOTAL, 0L), PUBLIC)
                .build();
    }

    private static long placeOrder(CommandContext context, long cents) {
        long number = context.getOrDefault(NUMBER, 0L) + 1;
        context.set(NUMBER, number);
        context.call(BILL, Long.toString(number), cents);
        if (context.get(SUSPENDED) == null) {
            context.send(NOTIFY, "inbox", cents);
            context.send(NOTIFY, "inbox", cents, REMINDER_DELAY);
        }
        return number;
    }

    private CommandResult runRepair(Object... arguments) {
        return CommandResult.runCommand(
                Stream.of(Stream.of("repair"), Stream.of(arguments), Stream.of("--dir", directory))
                        .flatMap(part -> part)
                        .toArray());
    }
}
