package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Pins, reconcilers and releases, through the SDK, the admin API and the command of one cluster. */
class ExternalEffectsTest {
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Void, Void> SELL = CommandRef.of("shop", "sell", Void.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("shop", "pay", Void.class);
    private static final CommandRef<String, Void> INCREMENT = CommandRef.of("shop", "increment", String.class);
    private static final QueryRef<String, Long> GET = QueryRef.of("shop", "get", String.class, Long.class);

    private final List<Long> payouts = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @Test
    @Timeout(240)
    void repairsKeepWhatHasLeftTheSystem() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, defineService())) {
            checkRemoval(cluster);
            checkPins(cluster);
            checkReplay(cluster);
            checkRelease(cluster);
            checkEffectOfAnotherRequest(cluster);
        }
    }

    private Service defineService() {
        return Service.named("shop")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC, RESUBMITTABLE)
                .voidCommand(
                        SELL,
                        (context, _) -> context.add(BALANCE, context.getOrDefault(RATE, 80L)),
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(PAY, (context, _) -> payBalance(context), PUBLIC, RESUBMITTABLE)
                .voidCommand(
                        INCREMENT,
                        (context, name) ->
                                context.set(Field.int64(name), context.getOrDefault(Field.int64(name), 0L) + 1),
                        PUBLIC,
                        RESUBMITTABLE)
                .query(GET, (context, name) -> context.getOrDefault(Field.int64(name), 0L), PUBLIC)
                .effect(PAYOUT, (_, cents) -> payouts.add(cents))
                .reconciler(PAYOUT, (context, before, after) -> {
                    context.add(BALANCE, getCents(after) - getCents(before));
                    context.send(INCREMENT, "audit", context.key());
                })
                .pin(Field.int64("order_number"))
                .build();
    }

    private void checkRemoval(TestCluster cluster) throws InterruptedException {
        sellAndPay(cluster, "removed", 99);

        String id = cluster.repair(Selector.ofPrincipal("removed")).getId();
        cluster.awaitQuiescence();

        assertThat(getField(cluster, "removed", "balance")).isEqualTo(-99);
        assertThat(getField(cluster, "audit", "removed")).isEqualTo(1);
        assertThat(listRows(cluster, id, "worklist")).singleElement().satisfies(row -> {
            assertThat(formatRow(row)).isEqualTo("irreversible 99 ");
            assertThat(row.path("reconciled").asBoolean()).isTrue();
        });
        assertThat(cluster.plan(Selector.ofPrincipal("untaint:reconciler")).getMarkedRequests())
                .as("only the child request")
                .isEqualTo(1);
    }

    private void checkPins(TestCluster cluster) throws InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        incrementCounters(cluster, "first", "alice");
        RepairStatus stopped = cluster.repair(
                RepairRequest.remove(Selector.ofPrincipal("first")).withPins(List.of("shop/invoice_number")));
        assertThat(stopped.getReason()).contains("2 writes of marked requests");
        assertThat(stopped.getTaintedRequests()).isEqualTo(2);
        assertThatThrownBy(() -> admin.applyRepair(stopped.getId())).hasMessageContaining("keep_pinned_writes");
        applyWithConfirmation(stopped);
        assertCounters(cluster, 2);

        incrementCounters(cluster, "second", "alice");
        applyWithConfirmation(cluster.plan(RepairRequest.replay(Selector.ofPrincipal("second"))));
        assertCounters(cluster, 4);

        RepairStatus refused =
                cluster.plan(RepairRequest.remove(Selector.ofPrincipal("alice")).withPins(List.of("shop/balance")));
        assertThat(refused.isCancelled()).isTrue();
        assertThat(refused.getReason()).contains("shop/balance is refused");
    }

    private void checkReplay(TestCluster cluster) throws InterruptedException {
        sellAndPay(cluster, "replayed", 99);
        String id = cluster.plan(RepairRequest.replay(Selector.ofPrincipal("replayed")))
                .getId();
        assertThat(listRows(cluster, id, "effects"))
                .map(ExternalEffectsTest::formatRow)
                .containsExactly("changed 99 80");

        cluster.apply(id);
        assertThat(getField(cluster, "replayed", "balance")).isEqualTo(-19);
        assertThat(listRows(cluster, id, "worklist"))
                .map(ExternalEffectsTest::formatRow)
                .containsExactly("changed 99 80");

        assertThat(runRepair("worklist", id).out()).containsPattern("changed +99 +80");

        String revertId = cluster.repair(RepairRequest.revert(id)).getId();
        cluster.awaitQuiescence();
        assertThat(getField(cluster, "replayed", "balance")).isZero();
        assertThat(listRows(cluster, revertId, "effects"))
                .map(ExternalEffectsTest::formatRow)
                .containsExactly("unchanged 99 ");
        assertThat(listRows(cluster, revertId, "worklist")).isEmpty();
        assertThat(payouts).containsExactly(99L);
    }

    private void checkRelease(TestCluster cluster) throws InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        sellAndPay(cluster, "unpaid", 0);
        String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("unpaid")))
                .getId();
        cluster.awaitQuiescence();
        JsonNode held = listRows(cluster, id, "worklist").getFirst();
        assertThat(formatRow(held)).isEqualTo("held 80 ");
        assertThat(payouts).isEmpty();

        assertThat(runRepair("release", id, "--type", "payout", "--note", "it is owed")
                        .requireSuccess())
                .contains("Released: 1");
        cluster.awaitQuiescence();
        runRepair("release", id, "--effect-id", held.path("effect_id").asString(), "--note", "repeated")
                .requireSuccess();
        cluster.awaitQuiescence();

        assertThat(payouts).containsExactly(80L);
        assertThat(admin.getWorklistSummary(id).path("open").asInt()).isZero();
    }

    /** The second request takes over the payout of the first, which a revert then restores. */
    private void checkEffectOfAnotherRequest(TestCluster cluster) throws InterruptedException {
        payouts.clear();
        cluster.call("buyer", SELL, "early", null);
        cluster.call("early", PAY, "early", null);
        cluster.call("batch", PAY, "early", null);
        cluster.awaitQuiescence();

        String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("early")))
                .getId();
        cluster.awaitQuiescence();

        assertThat(cluster.repair(RepairRequest.revert(id)).isDone()).isTrue();
        cluster.awaitQuiescence();
        assertThat(payouts).containsExactly(80L);
    }

    private static void payBalance(CommandContext context) {
        long cents = context.getOrDefault(BALANCE, 0L);
        if (cents > 0) {
            context.add(BALANCE, -cents);
            context.emit(PAYOUT, cents);
        }
    }

    /** The forger's principal is {@code key}. */
    private void sellAndPay(TestCluster cluster, String key, long forgedRate) throws InterruptedException {
        payouts.clear();
        cluster.call(key, SET_RATE, key, forgedRate);
        cluster.call("buyer", SELL, key, null);
        cluster.call("batch", PAY, key, null);
        cluster.awaitQuiescence();
    }

    private static void incrementCounters(TestCluster cluster, String... principals) throws InterruptedException {
        for (String principal : principals) {
            cluster.call(principal, INCREMENT, "counters", "order_number");
            cluster.call(principal, INCREMENT, "counters", "invoice_number");
        }
    }

    private static void assertCounters(TestCluster cluster, long expected) throws InterruptedException {
        assertThat(getField(cluster, "counters", "order_number")).isEqualTo(expected);
        assertThat(getField(cluster, "counters", "invoice_number")).isEqualTo(expected);
    }

    private void applyWithConfirmation(RepairStatus plan) {
        assertThat(plan.json().path("marked_pinned_writes").asInt()).isEqualTo(2);
        runRepair("apply", plan.getId(), "--keep-pinned-writes").requireSuccess();
    }

    private CommandResult runRepair(Object... arguments) {
        return CommandResult.runCommand(
                Stream.of(Stream.of("repair"), Stream.of(arguments), Stream.of("--dir", directory))
                        .flatMap(part -> part)
                        .toArray());
    }

    private static List<JsonNode> listRows(TestCluster cluster, String id, String list) throws InterruptedException {
        return cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/" + list);
    }

    private static String formatRow(JsonNode row) {
        return row.path("status").asString() + " " + row.path("payload") + " " + row.path("new_payload");
    }

    private static @Nullable Long getField(TestCluster cluster, String key, String name) throws InterruptedException {
        return cluster.call("auditor", GET, key, name);
    }

    private static long getCents(@Nullable Long payload) {
        return Objects.requireNonNullElse(payload, 0L);
    }
}
