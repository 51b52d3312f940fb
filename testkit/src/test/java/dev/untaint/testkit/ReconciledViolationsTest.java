package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A replay lowers two executed payouts of each seller, whose reconciler then books a negative balance. */
@Timeout(120)
class ReconciledViolationsTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("bank", "set_rate", Long.class);
    private static final CommandRef<Void, Long> GET_RATE = CommandRef.of("bank", "get_rate", Void.class, Long.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("bank", "pay", Void.class);
    private static final CommandRef<Long, Void> FORWARD = CommandRef.of("bank", "forward", Long.class);
    private static final CommandRef<Long, Void> BOOK = CommandRef.of("ledger", "book", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final Field<Long> LAST_PAYOUT = Field.int64("last_payout");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);

    @Test
    void reportListsEachReconciledKeyThatBreaksARuleOnce(@TempDir Path directory) throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("attacker", SET_RATE, "rates", 99L);
            for (String seller : List.of("reconciled", "compensated", "reconciled", "compensated")) {
                cluster.call("scheduler", PAY, seller, null);
            }
            cluster.awaitQuiescence();

            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId();

            AdminClient admin = cluster.getAdminClient();
            admin.awaitSweep(id);
            assertThat(admin.getList(AdminClient.getRepairPath(id) + "/changes"))
                    .map(row -> row.path("key").asString())
                    .containsExactlyInAnyOrder("rates", "compensated");
            assertThat(admin.getList(AdminClient.getRepairPath(id) + "/violations"))
                    .map(row -> row.path("key").asString())
                    .containsExactlyInAnyOrder("reconciled", "compensated");
        }
    }

    @Test
    void reportListsTheKeysOfChildRequestsAndCountsThoseThatHaveNotRun(@TempDir Path directory)
            throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService(), createLedger())) {
            cluster.call("attacker", SET_RATE, "rates", 99L);
            for (String seller : List.of("sending", "delaying")) {
                cluster.call("scheduler", PAY, seller, null);
            }
            cluster.awaitQuiescence();
            AdminClient admin = cluster.getAdminClient();
            Selector selector = Selector.ofPrincipal("attacker");
            for (RepairRequest request : List.of(RepairRequest.remove(selector), RepairRequest.replay(selector))) {
                String planId = admin.createRepair(request, false);
                assertViolations(
                        admin,
                        planId,
                        "bank/: not evaluated: the changes of reconcilers that run after the commit (2)");
                admin.cancelRepair(planId);
            }

            String id = cluster.repair(RepairRequest.replay(selector)).getId();

            admin.awaitSweep(id);
            assertViolations(
                    admin,
                    id,
                    "ledger/sending: balance is not negative",
                    "ledger/: not evaluated: the changes of child requests of reconcilers that have not ended (1)");
        }
    }

    /** Compares the stream, and the page of the coordinator's report. */
    private static void assertViolations(AdminClient admin, String id, String... expected) throws InterruptedException {
        String path = AdminClient.getRepairPath(id) + "/violations";
        admin.awaitSummarySection(id, "changes");
        for (Iterable<JsonNode> rows :
                List.of(admin.getList(path), admin.get(path + "?limit=10").path("items"))) {
            assertThat(rows)
                    .map(row -> row.path("service").asString() + "/"
                            + row.path("key").asString("") + ": "
                            + row.path("rule").asString())
                    .containsExactlyInAnyOrder(expected);
        }
    }

    private static Service createLedger() {
        return Service.named("ledger")
                .voidCommand(BOOK, (context, cents) -> context.add(BALANCE, cents))
                .rule("balance is not negative", (_, fields) -> fields.getOrDefault(BALANCE, 0L) >= 0)
                .build();
    }

    private static Service createService() {
        return Service.named("bank")
                .voidCommand(FORWARD, (context, cents) -> context.send(BOOK, context.key(), cents))
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .command(GET_RATE, (context, _) -> context.getOrDefault(RATE, 80L))
                .voidCommand(PAY, (context, _) -> paySeller(context), PUBLIC, RESUBMITTABLE)
                .effect(PAYOUT, (_, _) -> {})
                .reconciler(PAYOUT, (context, before, after) -> {
                    long cents = requireNonNullElse(after, 0L) - requireNonNullElse(before, 0L);
                    switch (context.key()) {
                        case "sending" -> context.send(FORWARD, context.key(), cents);
                        case "delaying" -> context.send(BOOK, context.key(), cents, Duration.ofDays(1));
                        default -> context.add(BALANCE, cents);
                    }
                })
                .rule("balance is not negative", (_, fields) -> fields.getOrDefault(BALANCE, 0L) >= 0)
                .build();
    }

    private static void paySeller(CommandContext context) {
        long cents = requireNonNull(context.call(GET_RATE, "rates", null));
        if (context.key().equals("compensated")) {
            context.set(LAST_PAYOUT, cents);
        }
        context.emit(PAYOUT, cents);
    }
}
