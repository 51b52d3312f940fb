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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replay lowers two executed payouts of each seller, whose reconciler then books a negative balance. */
@Timeout(120)
class ReconciledViolationsTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("bank", "set_rate", Long.class);
    private static final CommandRef<Void, Long> GET_RATE = CommandRef.of("bank", "get_rate", Void.class, Long.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("bank", "pay", Void.class);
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

    private static Service createService() {
        return Service.named("bank")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .command(GET_RATE, (context, _) -> context.getOrDefault(RATE, 80L))
                .voidCommand(PAY, (context, _) -> paySeller(context), PUBLIC, RESUBMITTABLE)
                .effect(PAYOUT, (_, _) -> {})
                .reconciler(
                        PAYOUT,
                        (context, before, after) ->
                                context.add(BALANCE, requireNonNullElse(after, 0L) - requireNonNullElse(before, 0L)))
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
