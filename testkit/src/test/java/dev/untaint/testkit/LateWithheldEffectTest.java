package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Worklists after the records of their repair have expired, as when a descendant withholds an effect that late. */
class LateWithheldEffectTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Long, Void> ORDER = CommandRef.of("shop", "order", Long.class);
    private static final CommandRef<Long, Void> SETTLE = CommandRef.of("shop", "settle", Long.class);
    private static final CommandRef<Long, Void> PAY = CommandRef.of("shop", "pay", Long.class);
    private static final CommandRef<Long, Void> PAY_LATER = CommandRef.of("shop", "pay_later", Long.class);
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Duration POLL_DELAY = Duration.ofMillis(500);

    private final AtomicBoolean isDue = new AtomicBoolean();
    private final AtomicBoolean isPaid = new AtomicBoolean();

    @TempDir
    Path directory;

    private final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("shop")
                    .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), HandlerOption.PUBLIC)
                    .voidCommand(
                            ORDER,
                            (context, cents) ->
                                    context.send(SETTLE, "escrow", cents * context.getOrDefault(RATE, 1L), POLL_DELAY),
                            HandlerOption.PUBLIC,
                            HandlerOption.RESUBMITTABLE)
                    .voidCommand(SETTLE, (context, cents) -> {
                        if (isDue.get()) {
                            context.emit(PAYOUT, cents);
                        } else {
                            context.send(SETTLE, "escrow", cents, POLL_DELAY);
                        }
                    })
                    .voidCommand(PAY, (context, cents) -> context.emit(PAYOUT, cents), HandlerOption.PUBLIC)
                    .voidCommand(
                            PAY_LATER,
                            (context, cents) -> context.emit(PAYOUT, cents, Duration.ofDays(1)),
                            HandlerOption.PUBLIC)
                    .effect(PAYOUT, (_, _) -> isPaid.set(true))
                    .build());
        }
    }

    @Test
    void openEffectOutlastsTheRetention() throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("shop").service("shop", 1).settings(Map.of("retention_seconds", 10));
        try (TestCluster cluster = TestCluster.start(directory, new Shop(), spec)) {
            AdminClient admin = cluster.getAdminClient();
            Instant start = Instant.now().minusMillis(500);
            cluster.call("attacker", PAY, "shop", 9L);
            ProcessCluster.waitUntil("the payout", isPaid::get);
            String id = cluster.repair(new Selector("attacker", start, null, null, null))
                    .getId();
            String path = AdminClient.getRepairPath(id);
            // A call of the worklist would put it in the cache, which outlasts the records.
            assertThat(admin.getList(path + "/effects")).hasSize(1);

            ProcessCluster.waitUntil("the expiry of the repair", () -> hasExpired(admin, path + "/effects"));

            assertThat(hasExpired(admin, path + "/worklist"))
                    .as("the worklist with an open effect has expired")
                    .isFalse();
            assertThat(admin.getList(path + "/worklist?open=true"))
                    .map(row -> row.path("status").asString() + " "
                            + row.path("payload").asLong())
                    .containsExactly("irreversible 9");
            JsonNode signed = admin.post(path + "/worklist/sign-offs", Map.of("all", true, "note", "reversed"));
            assertThat(signed.path("open").asInt()).isZero();
        }
    }

    @Test
    void worklistHasTheCancelledEffectOfAnExpiredRequest() throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("shop").service("shop", 1).settings(Map.of("retention_seconds", 10));
        try (TestCluster cluster = TestCluster.start(directory, new Shop(), spec)) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", PAY_LATER, "shop", 9L);
            ProcessCluster.waitUntil(
                    "the expiry of the request",
                    () -> admin.getList("/v1/history").isEmpty());
            cluster.call("attacker", SET_RATE, "shop", 9L);

            String path = AdminClient.getRepairPath(cluster.repair(new Selector("attacker", null, null, null, null))
                    .getId());

            assertThat(admin.getList(path + "/worklist?open=true"))
                    .map(row -> row.path("status").asString() + " "
                            + row.path("payload").asLong())
                    .containsExactly("expired_request_effect 9");
            assertThat(admin.get("/v1/status").path("pending_effects").asLong()).isZero();
        }
    }

    @Test
    void listsAreIncompleteUntilAShardThatWasDownHasCancelledItsEffect() throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("shop").service("shop", 1).settings(Map.of("retention_seconds", 10));
        try (TestCluster cluster = TestCluster.start(directory, new Shop(), spec)) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", PAY_LATER, "shop", 9L);
            ProcessCluster.waitUntil(
                    "the expiry of the request",
                    () -> admin.getList("/v1/history").isEmpty());
            // An open plan keeps the records of the repair from expiring.
            cluster.plan(new Selector("buyer", null, null, null, null));
            cluster.getNodes().stopNode("shop-0");

            String path = AdminClient.getRepairPath(cluster.repair(new Selector("attacker", null, null, null, null))
                    .getId());

            assertThat(listIncompleteFlags(admin, path)).containsExactly(true, true, true);

            cluster.getNodes().startNode("shop-0");
            ProcessCluster.waitUntil(
                    "complete lists", () -> !listIncompleteFlags(admin, path).contains(true));

            assertThat(waitForMember(admin, path + "/effects?limit=10", "items").path("items"))
                    .hasSize(1);
            assertThat(waitForMember(admin, path + "/summary", "changes").at("/changes/effects"))
                    .hasSize(1);
            assertThat(waitForMember(admin, path + "/worklist/summary", "open")
                            .path("open")
                            .asInt())
                    .isOne();
        }
    }

    private static List<Boolean> listIncompleteFlags(AdminClient admin, String path) throws Exception {
        return Stream.of(
                        waitForMember(admin, path + "/effects?limit=10", "items"),
                        waitForMember(admin, path + "/summary", "changes").path("changes"),
                        waitForMember(admin, path + "/worklist/summary", "open"))
                .map(json -> json.path("incomplete").asBoolean())
                .toList();
    }

    /** Returns the first response of {@code path} that has {@code member}. */
    private static JsonNode waitForMember(AdminClient admin, String path, String member) throws Exception {
        List<JsonNode> responses = new ArrayList<>();
        ProcessCluster.waitUntil(member + " of " + path, () -> {
            responses.add(admin.get(path));
            return responses.getLast().hasNonNull(member);
        });
        return responses.getLast();
    }

    private static boolean hasExpired(AdminClient admin, String path) {
        Throwable error = catchThrowable(() -> admin.getList(path));
        return error != null && String.valueOf(error.getMessage()).endsWith("have expired (HTTP 410)");
    }
}
