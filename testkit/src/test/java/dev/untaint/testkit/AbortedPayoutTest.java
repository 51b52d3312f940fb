package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cutover aborts a keyed payout run after it has paid the first seller, and before it reaches the second. In its new
 * run the first seller has another balance.
 */
@Timeout(300)
class AbortedPayoutTest {
    private static final CommandRef<Long, Void> CREDIT = CommandRef.of("bank", "credit", Long.class);
    private static final CommandRef<String, Void> PAY = CommandRef.of("bank", "pay", String.class);
    private static final CommandRef<String, Void> RUN_PAYOUTS = CommandRef.of("bank", "run_payouts", String.class);
    private static final QueryRef<Void, Long> GET_PAYABLE = QueryRef.of("bank", "get_payable", Long.class);
    private static final Field<Long> PAYABLE = Field.int64("payable");
    private static final Field<Long> DELAY_MILLIS = Field.int64("delay_millis");
    private static final CommandRef<Long, Void> SET_DELAY = CommandRef.of("bank", "set_delay", Long.class);
    private static final EffectType<Transfer> TRANSFER = new EffectType<>("transfer", Transfer.class);

    record Transfer(String night, String seller, long cents) {}

    private final Set<Transfer> transfers = ConcurrentHashMap.newKeySet();
    private final CountDownLatch firstTransfer = new CountDownLatch(1);

    @Test
    void transfersPlusPayableEqualTheSalesAfterTheNewRun(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.call("attacker", SET_DELAY, "scheduler", 100L);
            cluster.call("buyer", CREDIT, "first", 80L);
            cluster.call("buyer", CREDIT, "second", 50L);
            Future<CallResponse> aborted = executor.submit(() -> runPayouts(cluster));
            firstTransfer.await();
            cluster.call("buyer", CREDIT, "first", 30L);
            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")))
                    .getId();
            aborted.get();
            runPayouts(cluster).requireSuccess();
            cluster.awaitQuiescence();

            AdminClient admin = cluster.getAdminClient();
            admin.getWorklistSummary(id);
            admin.post(AdminClient.getRepairPath(id) + "/worklist/releases", Map.of("all", true, "note", "Due"));
            cluster.awaitQuiescence();

            assertThat(Map.of("first", sumMoney(cluster, "first"), "second", sumMoney(cluster, "second")))
                    .as("transfers plus payable, with the transfers %s", transfers)
                    .isEqualTo(Map.of("first", 110L, "second", 50L));
            assertThat(transfers).map(Transfer::seller).containsExactlyInAnyOrder("first", "second");
        }
    }

    private long sumMoney(TestCluster cluster, String seller) throws InterruptedException {
        return requireNonNullElse(cluster.call("auditor", GET_PAYABLE, seller, null), 0L)
                + transfers.stream()
                        .filter(transfer -> transfer.seller.equals(seller))
                        .mapToLong(Transfer::cents)
                        .sum();
    }

    private static CallResponse runPayouts(TestCluster cluster) throws InterruptedException {
        return cluster.getServiceClient()
                .callIdempotently(
                        "scheduler", "bank", "scheduler", "run_payouts", "\"monday\"", "monday", Duration.ofMinutes(1));
    }

    private Service createService() {
        return Service.named("bank")
                .voidCommand(SET_DELAY, (context, millis) -> context.set(DELAY_MILLIS, millis), PUBLIC)
                .voidCommand(CREDIT, (context, cents) -> context.add(PAYABLE, cents), PUBLIC, RESUBMITTABLE)
                .voidCommand(RUN_PAYOUTS, AbortedPayoutTest::paySellers, PUBLIC, RESUBMITTABLE)
                .voidCommand(PAY, (context, night) -> {
                    long cents = context.getOrDefault(PAYABLE, 0L);
                    context.add(PAYABLE, -cents);
                    context.emit(TRANSFER, new Transfer(night, context.key(), cents));
                })
                .query(GET_PAYABLE, context -> context.getOrDefault(PAYABLE, 0L), PUBLIC)
                .effect(TRANSFER, (_, transfer) -> {
                    transfers.add(transfer);
                    firstTransfer.countDown();
                })
                .reconciler(
                        TRANSFER,
                        (context, before, after) -> context.add(
                                PAYABLE, (after == null ? 0 : after.cents) - (before == null ? 0 : before.cents)))
                .build();
    }

    /** It does not reach the second seller while the delay is forged. */
    private static void paySellers(CommandContext context, String night) {
        context.call(PAY, "first", night);
        while (context.getOrDefault(DELAY_MILLIS, 0L) > 0) {
            context.sleep(Duration.ofMillis(context.getOrDefault(DELAY_MILLIS, 0L)));
        }
        context.call(PAY, "second", night);
    }
}
