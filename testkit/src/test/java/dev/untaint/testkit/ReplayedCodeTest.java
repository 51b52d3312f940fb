package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.api.ValueType;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replays of real handlers. On its own key, each test has a forged request change a rate from 80 to 99. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReplayedCodeTest {
    record Quote(long rate, String currency) {}

    record Ticket(long rootNumber, long calleeNumber, long timeMillis, String childId, long rate) {}

    record Totals(long sum, int count) {}

    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final Field<Long> NEXT_NUMBER = Field.int64("next_number");
    private static final Field<Ticket> TICKET = Field.json("ticket", Ticket.class);
    private static final Field<Totals> TOTALS = Field.json("totals", Totals.class);
    private static final Operation<Totals, Long> COUNT = new Operation<>(
            "count",
            TOTALS.type(),
            ValueType.INT64,
            (totals, amount) ->
                    totals == null ? new Totals(amount, 1) : new Totals(totals.sum + amount, totals.count + 1));

    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("ledger", "set_rate", Long.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("ledger", "pay", Void.class);
    private static final CommandRef<Void, Void> SETTLE = CommandRef.of("ledger", "settle", Void.class);
    private static final CommandRef<Void, Void> DRAW = CommandRef.of("ledger", "draw", Void.class);
    private static final CommandRef<Void, Void> TAKE_NUMBER = CommandRef.of("ledger", "take_number", Void.class);
    private static final CommandRef<Quote, Void> BOOK = CommandRef.of("ledger", "book", Quote.class);
    private static final QueryRef<Void, Long> GET_RANDOM = QueryRef.of("ledger", "get_random", Long.class);
    private static final QueryRef<Void, Ticket> GET_TICKET = QueryRef.of("ledger", "get_ticket", Ticket.class);
    private static final QueryRef<Void, Totals> GET_TOTALS = QueryRef.of("ledger", "get_totals", Totals.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
    private static final QueryRef<Void, Long> GET_NUMBER = QueryRef.of("ledger", "get_number", Long.class);

    private static final AtomicInteger REMAINING_OUTAGES = new AtomicInteger();

    /** Its shard gets the current {@link #service} at each start. */
    private static final class Ledger implements Application {
        volatile Service service =
                defineLedger("initial", ReplayedCodeTest::getRate).build();

        @Override
        public String name() {
            return "ledger";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(service);
        }
    }

    private final Ledger ledger = new Ledger();

    @SuppressWarnings("NullAway.Init")
    private TestCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = TestCluster.start(
                directory, ledger, ClusterSpec.builder("ledger").service("ledger", 1));
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void rerunRepeatsSecretRandomNumbersTimeAndIds() throws InterruptedException {
        forgeRate("draw");
        cluster.call("ada", DRAW, "draw", null);
        cluster.awaitQuiescence();
        Ticket original = Objects.requireNonNull(cluster.call("auditor", GET_TICKET, "draw", null));

        assertThat(replay("draw").getStoppedRequests()).isZero();
        assertThat(cluster.call("auditor", GET_TICKET, "draw", null))
                .isEqualTo(new Ticket(
                        original.rootNumber, original.calleeNumber, original.timeMillis, original.childId, 80));
    }

    @Test
    void rerunsResumableCallsWithSleepsAndOperationsOnJson() throws InterruptedException {
        forgeRate("settle");
        cluster.getServiceClient()
                .callIdempotently("ada", "ledger", "settle", SETTLE.name(), "null", "first", Duration.ofSeconds(30))
                .requireSuccess();
        cluster.call("bob", SETTLE, "settle", null);

        assertThat(replay("settle").getStoppedRequests()).isZero();
        assertThat(cluster.call("auditor", GET_TOTALS, "settle", null)).isEqualTo(new Totals(160, 2));
    }

    @Test
    void rerunsAKeyedCommandWhoseStepWasAbortedAndRepeated() throws InterruptedException {
        forgeRate("outage");
        REMAINING_OUTAGES.set(2);
        cluster.getServiceClient()
                .callIdempotently("ada", "ledger", "outage", SETTLE.name(), "null", "first", Duration.ofSeconds(60))
                .requireSuccess();
        assertThat(REMAINING_OUTAGES.get()).isNotPositive();

        assertThat(replay("outage").getStoppedRequests()).isZero();
        assertThat(cluster.call("auditor", GET_TOTALS, "outage", null)).isEqualTo(new Totals(80, 1));
    }

    @Test
    void usesTheVersionThatRanAlthoughThePresentOneReproducesTheCall() throws InterruptedException {
        deploy(defineLedger("v1", ReplayedCodeTest::getRate));
        forgeRate("versions");
        cluster.call("ada", PAY, "versions", null);
        Service first = Service.named("ledger")
                .version("v1")
                .voidCommand(PAY, (context, _) -> context.add(BALANCE, getRate(context)))
                .build();
        deploy(defineLedger("v2", context -> Math.max(90, getRate(context))).earlierVersion(first));
        cluster.call("bob", PAY, "versions", null);

        assertThat(replay("versions").getStoppedRequests()).isZero();
        assertThat(cluster.call("auditor", GET_BALANCE, "versions", null)).isEqualTo(80 + 90);
    }

    @Test
    void stopsTheCallsThatNoVersionReproduces() throws InterruptedException {
        deploy(defineLedger("v3", ReplayedCodeTest::getRate));
        forgeRate("fee");
        cluster.call("ada", PAY, "fee", null);
        deploy(defineLedger("v4", context -> getRate(context) - 1));
        cluster.call("bob", PAY, "fee", null);

        assertThat(replay("fee").getStoppedRequests()).isOne();
        assertThat(cluster.call("auditor", GET_BALANCE, "fee", null)).isEqualTo(79);
    }

    @Test
    void fieldThatTheServicePinsKeepsAMarkedWriteAfterAConfirmation() throws InterruptedException {
        cluster.call("forger-of-pin", TAKE_NUMBER, "pin", null);
        cluster.call("ada", TAKE_NUMBER, "pin", null);

        RepairStatus plan = cluster.plan(RepairRequest.replay(Selector.ofPrincipal("forger-of-pin")));
        assertThat(plan.listRequiredConfirmations()).containsExactly(ApplyOption.KEEP_PINNED_WRITES);
        cluster.getAdminClient().applyRepair(plan.getId(), ApplyBound.NONE, ApplyOption.KEEP_PINNED_WRITES);
        cluster.getAdminClient().awaitRepair(plan.getId(), RepairStatus::isDone);

        assertThat(cluster.call("auditor", GET_NUMBER, "pin", null)).isEqualTo(2);
        assertThat(cluster.call("auditor", GET_BALANCE, "pin", null)).isEqualTo(2);
    }

    private static Service.Builder defineLedger(String version, ToLongFunction<CommandContext> computePayment) {
        return Service.named("ledger")
                .version(version)
                .operation(COUNT)
                .pin(NEXT_NUMBER)
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .voidCommand(
                        PAY,
                        (context, _) -> context.add(BALANCE, computePayment.applyAsLong(context)),
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(SETTLE, (context, _) -> settle(context), PUBLIC, RESUBMITTABLE)
                .voidCommand(DRAW, (context, _) -> drawTicket(context), PUBLIC, RESUBMITTABLE)
                .voidCommand(TAKE_NUMBER, (context, _) -> takeNumber(context), PUBLIC, RESUBMITTABLE)
                .voidCommand(BOOK, ReplayedCodeTest::book, RESUBMITTABLE)
                .query(GET_RANDOM, context -> context.random().nextLong())
                .query(GET_TICKET, context -> context.get(TICKET), PUBLIC)
                .query(GET_TOTALS, context -> context.get(TOTALS), PUBLIC)
                .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                .query(GET_NUMBER, context -> context.getOrDefault(NEXT_NUMBER, 0L), PUBLIC);
    }

    private static long getRate(CommandContext context) {
        return context.getOrDefault(RATE, 0L);
    }

    private static void settle(CommandContext context) {
        long rate = getRate(context);
        context.sleep(Duration.ofMillis(5));
        // The digest of a resumable call's targets omits the empty currency.
        context.call(BOOK, context.key(), new Quote(rate, ""));
    }

    private static void book(CommandContext context, Quote quote) {
        context.get(TOTALS);
        if (REMAINING_OUTAGES.getAndDecrement() > 0) {
            throw new UntaintException(ErrorCode.UNAVAILABLE, "injected outage");
        }
        context.apply(TOTALS, COUNT, quote.rate);
    }

    private static void drawTicket(CommandContext context) {
        long calleeNumber = context.call(GET_RANDOM, "other");
        String childId = context.send(BOOK, "other", new Quote(1, "EUR"));
        context.set(
                TICKET,
                new Ticket(
                        context.random().nextLong(),
                        calleeNumber,
                        context.now().toEpochMilli(),
                        childId,
                        getRate(context)));
    }

    private static void takeNumber(CommandContext context) {
        long number = context.getOrDefault(NEXT_NUMBER, 0L) + 1;
        context.set(NEXT_NUMBER, number);
        context.add(BALANCE, number);
    }

    private void forgeRate(String key) throws InterruptedException {
        cluster.call("seller", SET_RATE, key, 80L);
        cluster.call("forger-of-" + key, SET_RATE, key, 99L);
    }

    private void deploy(Service.Builder service) throws InterruptedException {
        cluster.getNodes().stopNode("ledger-0");
        ledger.service = service.build();
        cluster.getNodes().up();
    }

    private RepairStatus replay(String key) throws InterruptedException {
        RepairStatus status = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("forger-of-" + key)));
        assertThat(status.isDone()).as("%s", status).isTrue();
        return status;
    }
}
