package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A deployment adds members to the type of a payload and of a call's input, between two replays. */
@Timeout(120)
class AddedMemberReplayTest {
    record OldPayment(long cents, int fee) {}

    record NewPayment(
            long cents, boolean urgent, int fee, @Nullable String memo) {}

    private static final String KEY = "seller";
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> POINTS = Field.int64("points");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("ledger", "set_rate", Long.class);
    private static final CommandRef<Long, Void> SET_POINTS = CommandRef.of("ledger", "set_points", Long.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("ledger", "pay", Void.class);
    private static final CommandRef<Void, Void> SETTLE = CommandRef.of("ledger", "settle", Void.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);

    private static final class Ledger implements Application {
        volatile Service service =
                createService(OldPayment.class, cents -> new OldPayment(cents, 0), OldPayment::cents);

        @Override
        public String name() {
            return "ledger";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(service);
        }
    }

    @Test
    void addedMembersChangeNoPayoutAndStopNoCall(@TempDir Path directory) throws InterruptedException {
        Ledger ledger = new Ledger();
        try (TestCluster cluster = TestCluster.start(
                directory, ledger, ClusterSpec.builder("ledger").service("ledger", 1))) {
            cluster.call("seller", SET_RATE, KEY, 80L);
            cluster.call("first-forger", SET_RATE, KEY, 99L);
            cluster.call("second-forger", SET_POINTS, KEY, 1_000L);
            cluster.call("ada", PAY, KEY, null);
            cluster.call("bob", SETTLE, KEY, null);
            cluster.awaitQuiescence();
            assertThat(listPayloads(cluster, runReplay(cluster, "first-forger")))
                    .containsExactly("{\"cents\":80,\"fee\":0}");
            cluster.getNodes().stopNode("ledger-0");
            ledger.service =
                    createService(NewPayment.class, cents -> new NewPayment(cents, false, 0, null), NewPayment::cents);
            cluster.getNodes().up();

            RepairStatus replay = runReplay(cluster, "second-forger");

            assertThat(replay.getStoppedRequests()).as("stopped requests").isZero();
            assertThat(cluster.call("auditor", GET_BALANCE, KEY, null)).isEqualTo(2);
            assertThat(listPayloads(cluster, replay)).as("corrected payouts").allMatch(json -> !json.contains("memo"));
        }
    }

    private static RepairStatus runReplay(TestCluster cluster, String principal) throws InterruptedException {
        RepairStatus status = cluster.repair(RepairRequest.replay(Selector.ofPrincipal(principal)));
        cluster.getAdminClient().awaitSweep(status.getId());
        return status;
    }

    private static List<String> listPayloads(TestCluster cluster, RepairStatus repair) throws InterruptedException {
        return cluster.getAdminClient().getList(AdminClient.getRepairPath(repair.getId()) + "/worklist").stream()
                .map(row -> row.path("new_payload").toString())
                .toList();
    }

    private static <T> Service createService(Class<T> type, LongFunction<T> createPayment, ToLongFunction<T> getCents) {
        EffectType<T> payout = new EffectType<>("payout", type);
        CommandRef<T, Void> book = CommandRef.of("ledger", "book", type);
        return Service.named("ledger")
                .version("v1")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .voidCommand(SET_POINTS, (context, points) -> context.set(POINTS, points), PUBLIC)
                .voidCommand(
                        PAY,
                        (context, _) -> {
                            context.add(BALANCE, context.getOrDefault(POINTS, 1L));
                            context.emit(payout, createPayment.apply(context.getOrDefault(RATE, 0L)));
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(
                        SETTLE,
                        (context, _) -> context.call(book, KEY, createPayment.apply(context.getOrDefault(POINTS, 1L))),
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(book, (context, payment) -> context.add(BALANCE, getCents.applyAsLong(payment)))
                .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                .effect(payout, (_, _) -> {})
                .build();
    }
}
