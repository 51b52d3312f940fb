package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.client.ApiException;
import dev.untaint.client.CallResponse;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.step.Digests;
import dev.untaint.model.topology.Topology;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real handlers resume, and real clients repeat commands. The shard of "ledger" is embedded. */
@SuppressWarnings("UnnecessaryStringBuilder") // A StringBuilder stands for a result that is not plain data.
class ResumedRequestsTest {
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<Long, Long> CREDIT = CommandRef.of("ledger", "credit", Long.class, Long.class);
    private static final CommandRef<Long, Long> PAY = CommandRef.of("orders", "pay", Long.class, Long.class);
    private static final CommandRef<Boolean, Void> PLACE = CommandRef.of("orders", "place", Boolean.class);
    private static final CommandRef<Boolean, Void> SETTLE = CommandRef.of("orders", "settle", Boolean.class);
    private static final CommandRef<Void, Void> START_REVIEW = CommandRef.of("orders", "start_review", Void.class);
    private static final CommandRef<Void, Void> REVIEW = CommandRef.of("orders", "review", Void.class);
    private static final CommandRef<Void, Long> BUY = CommandRef.of("orders", "buy", Void.class, Long.class);
    private static final CommandRef<Void, Long> CREDIT_SLOWLY =
            CommandRef.of("vault", "credit", Void.class, Long.class);
    private static final CommandRef<Void, Long> DEPOSIT = CommandRef.of("orders", "deposit", Void.class, Long.class);
    private static final CommandRef<Void, Void> START_REFUND = CommandRef.of("orders", "start_refund", Void.class);
    private static final CommandRef<Void, Void> REFUND = CommandRef.of("orders", "refund", Void.class);
    private static final CountDownLatch REFUND_STEPS = new CountDownLatch(2);
    private static final AtomicBoolean IS_LEDGER_REACHABLE = new AtomicBoolean();
    private static final CountDownLatch VAULT_STARTED = new CountDownLatch(1);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("orders", "get_balance", Long.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Map<String, Integer> HTTP_CALL_COUNTS = new ConcurrentHashMap<>();

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static EmbeddedShard ledger;
    private static EmbeddedShard vault;

    public record Payment(long cents) {}

    public record LaterPayment(long cents, long tip, Long coupon, Optional<String> memo) {}

    public record Receipt(long balance) {}

    public record Ranking(Set<Integer> digits) {}

    private record Shop() implements Application {
        private static final QueryRef<Void, Long> PING = QueryRef.of("gate", "ping", Long.class);

        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(
                    Service.named("vault")
                            .command(CREDIT_SLOWLY, (context, _) -> {
                                VAULT_STARTED.countDown();
                                context.sleep(Duration.ofSeconds(1));
                                return 5L;
                            })
                            .build(),
                    Service.named("gate").query(PING, _ -> 0L).build(),
                    Service.named("ledger")
                            .command(
                                    CommandRef.of("ledger", "draw", Payment.class, Long.class),
                                    (context, _) -> context.random().nextLong(),
                                    PUBLIC)
                            .command(
                                    CREDIT,
                                    (context, cents) -> {
                                        context.add(BALANCE, cents);
                                        return context.get(BALANCE);
                                    },
                                    PUBLIC)
                            .build(),
                    Service.named("orders")
                            .command(PAY, (context, cents) -> context.call(CREDIT, context.key(), cents), PUBLIC)
                            .voidCommand(
                                    PLACE,
                                    (context, isData) -> context.send(SETTLE, context.key(), isData, Duration.ZERO),
                                    PUBLIC)
                            .voidCommand(SETTLE, Shop::settle)
                            .command(BUY, (context, _) -> buy(context), PUBLIC)
                            .command(
                                    DEPOSIT,
                                    (context, _) -> context.callOverHttp(headers -> vault.call(
                                                    new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER)),
                                                    CREDIT_SLOWLY,
                                                    "k",
                                                    null)
                                            .output()),
                                    PUBLIC)
                            .voidCommand(
                                    START_REVIEW, (context, _) -> context.send(REVIEW, context.key(), null), PUBLIC)
                            .voidCommand(
                                    START_REFUND, (context, _) -> context.send(REFUND, context.key(), null), PUBLIC)
                            .voidCommand(REFUND, (context, _) -> refund(context))
                            .voidCommand(REVIEW, (context, _) -> review(context))
                            .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                            .build());
        }

        private static long buy(CommandContext context) {
            context.add(BALANCE, -3);
            return context.callOverHttp(headers -> {
                if (!IS_LEDGER_REACHABLE.get()) {
                    throw new UncheckedIOException(new ConnectException("connection refused"));
                }
                Caller caller = new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER));
                return Objects.requireNonNull(
                        ledger.call(caller, CREDIT, "bought", 3L).output());
            });
        }

        /** The step after the HTTP call times out in its first attempt. */
        private static void refund(CommandContext context) {
            long balance = context.callOverHttp(headers -> Objects.requireNonNull(
                    ledger.call(new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER)), CREDIT, "refund", 9L)
                            .output()));
            REFUND_STEPS.countDown();
            await().atMost(TIMEOUT).until(() -> REFUND_STEPS.getCount() == 0);
            context.add(BALANCE, balance);
        }

        /** Leaves a balance of 1 before its call of "gate", and of 7 if it resumes with the same results. */
        private static void review(CommandContext context) {
            Map<String, Integer> digits = context.callOverHttp(headers -> {
                ledger.call(new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER)), CREDIT, "review", 1L);
                Map<String, Integer> result = new LinkedHashMap<>();
                result.put("b", 2);
                result.put("a", 1);
                return result;
            });
            Ranking ranking = context.callOverHttp(headers -> {
                ledger.call(new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER)), CREDIT, "review", 1L);
                return new Ranking(new LinkedHashSet<>(List.of(2, 1)));
            });
            try {
                context.callOverHttp(_ -> {
                    throw new HandlerFailedException("refused");
                });
            } catch (HandlerFailedException e) {
                Stream.concat(digits.values().stream(), ranking.digits.stream())
                        .forEach(digit -> context.add(Field.int64("digits"), digit));
                context.set(BALANCE, 1L);
            }
            context.call(PING, "gate");
            context.set(BALANCE, 7L);
        }

        /** Ends with a balance of 5 only if the resumed handler has got the same time, randomness and result. */
        private static void settle(CommandContext context, boolean isData) {
            Object result = context.callOverHttp(headers -> {
                HTTP_CALL_COUNTS.merge("data=" + isData, 1, Integer::sum);
                Caller caller = new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER));
                long balance = Objects.requireNonNull(
                        ledger.call(caller, CREDIT, "data=" + isData, 5L).output());
                return isData ? new Receipt(balance) : new StringBuilder();
            });
            long noise = context.now().toEpochMilli() + context.random().nextInt();
            context.add(BALANCE, noise);
            context.call(PING, "gate");
            context.add(BALANCE, ((Receipt) result).balance() - noise);
        }
    }

    @BeforeAll
    static void startCluster() throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                new Shop(),
                ClusterSpec.builder("shop")
                        .service("orders", 1)
                        .service("ledger", 1)
                        .service("gate", 1)
                        .service("vault", 2));
        cluster.getNodes().stopNode("ledger-0");
        ledger = EmbeddedShard.start(ClusterDirectory.open(directory).getClusterFilePath(), "ledger-0", new Shop());
        await().atMost(TIMEOUT).until(ledger::isReady);
    }

    @AfterAll
    static void stopCluster() {
        ledger.close();
        cluster.close();
    }

    @Test
    void childResumesWithTheRecordedResultOfItsHttpCallOrElseIsListed() throws InterruptedException {
        cluster.getNodes().stopNode("gate-0");
        for (boolean isData : List.of(true, false)) {
            cluster.call("ada", PLACE, "data=" + isData, isData);
            await().atMost(TIMEOUT)
                    .until(() -> cluster.call("ada", GET_BALANCE, "data=" + isData, null), balance -> balance != 0);
        }

        cluster.getNodes().stopNode("orders-0");
        cluster.getNodes().startNode("orders-0");
        cluster.getNodes().startNode("gate-0");
        cluster.awaitQuiescence();

        assertThat(cluster.call("ada", GET_BALANCE, "data=true", null)).isEqualTo(5);
        assertThat(HTTP_CALL_COUNTS).isEqualTo(Map.of("data=true", 1, "data=false", 1));
        assertThat(cluster.getAdminClient().getList("/v1/children"))
                .singleElement()
                .asString()
                .contains("interrupted", "data=false", "java.lang.StringBuilder");
    }

    @Test
    void childResumesWithTheOrderAndTheExceptionsOfItsHttpCalls() throws InterruptedException {
        cluster.getNodes().stopNode("gate-0");
        cluster.call("ada", START_REVIEW, "review", null);
        await().atMost(TIMEOUT).until(() -> cluster.call("ada", GET_BALANCE, "review", null) == 1);

        cluster.getNodes().stopNode("orders-0");
        cluster.getNodes().startNode("orders-0");
        cluster.getNodes().startNode("gate-0");
        cluster.awaitQuiescence();

        assertThat(cluster.call("ada", GET_BALANCE, "review", null)).isEqualTo(7);
    }

    @Test
    void stepThatTimesOutAfterAnHttpCallGetsItsResultAgain() throws InterruptedException {
        cluster.call("ada", START_REFUND, "refund", null);
        cluster.awaitQuiescence();

        assertThat(cluster.call("ada", GET_BALANCE, "refund", null)).isEqualTo(9);
    }

    @Test
    void clientRepeatsCommandUntilItsServiceIsBack() throws Exception {
        cluster.getNodes().stopNode("orders-0");
        FutureTask<CallResponse> first = new FutureTask<>(() -> pay("7"));
        Thread.startVirtualThread(first);
        cluster.getNodes().startNode("orders-0");
        String requestId = first.get().requireSuccess().getRequestId();

        CallResponse second = pay("7");

        assertThat(second.getRequestId()).isEqualTo(requestId);
        assertThat(second.body().asLong()).isEqualTo(7);
        assertThat(pay("8").status()).isEqualTo(400);
        cluster.repair(Selector.ofPrincipal("bob"));
        assertThat(pay("7").status()).isEqualTo(409);
    }

    @Test
    void embeddedShardTakesIdempotencyKey() {
        Caller caller = new Caller("cy", null, null, "key-1");

        EmbeddedShard.Result<Long> first = ledger.call(caller, CREDIT, "embedded", 3L);

        assertThat(first.output()).isEqualTo(3);
        assertThat(ledger.call(caller, CREDIT, "embedded", 3L)).isEqualTo(first);
        assertThatThrownBy(() -> ledger.call(caller, CREDIT, "embedded", 4L)).hasMessageContaining("another body");
    }

    @Test
    void repetitionSendsAnHttpCallAgainThatFoundItsServerDown() throws InterruptedException {
        ServiceClient client = cluster.getServiceClient();
        assertThatThrownBy(() -> client.callIdempotently(
                        "di", "orders", "buyer", "buy", "null", "key-1", Duration.ofMillis(200)))
                .isInstanceOf(ApiException.class);
        IS_LEDGER_REACHABLE.set(true);

        CallResponse response = client.callIdempotently("di", "orders", "buyer", "buy", "null", "key-1", TIMEOUT);

        assertThat(response.requireSuccess().body().asLong()).isEqualTo(3);
        assertThat(cluster.call("di", GET_BALANCE, "buyer", null)).isEqualTo(-3);
    }

    @Test
    void contextOfAProcessThatIsNotKnownYetIsAnOutage() {
        Caller caller = new Caller("", null, NodeIds.FIRST_JOINED_NODE + "." + new UUID(1, 1));

        assertThatThrownBy(() -> ledger.call(caller, CREDIT, "unknown", 1L))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void closeWaitsForACallWithAContext() throws Exception {
        // The embedded process is not the key's home, so only the call itself can delay its close.
        Topology topology = ClusterFile.read(ClusterDirectory.open(directory).getClusterFilePath())
                .toTopology();
        String name = "vault-"
                + (1 - Objects.requireNonNull(topology.findOwner("vault", "k")).index());
        cluster.getNodes().stopNode(name);
        vault = EmbeddedShard.start(ClusterDirectory.open(directory).getClusterFilePath(), name, new Shop());
        await().atMost(TIMEOUT).until(vault::isReady);
        FutureTask<Long> deposit = new FutureTask<>(() -> cluster.call("ed", DEPOSIT, "depositor", null));
        Thread.startVirtualThread(deposit);
        VAULT_STARTED.await();

        vault.close();

        assertThat(deposit.get()).isEqualTo(5);
        cluster.getNodes().startNode(name);
    }

    @Test
    void inputBeyondTheLimitIsRefusedBeforeItIsSentToTheNodeOfItsContext() {
        Caller caller = new Caller("", null, "0." + new UUID(1, 1));
        CommandRef<String, Void> upload = CommandRef.of("ledger", "upload", String.class);

        assertThatThrownBy(() -> ledger.call(caller, upload, "large", "x".repeat(9 << 20)))
                .hasMessageContaining("max_request_body_bytes");
    }

    @Test
    void embeddedShardRepeatsACommandWhoseInputHasGainedMembers() {
        Caller caller = new Caller("cy", null, null, "key-2");
        var draw = CommandRef.of("ledger", "draw", Payment.class, Long.class);
        var laterDraw = CommandRef.of("ledger", "draw", LaterPayment.class, Long.class);

        EmbeddedShard.Result<Long> first = ledger.call(caller, draw, "k", new Payment(5));

        assertThat(ledger.call(caller, laterDraw, "k", new LaterPayment(5, 0, null, Optional.empty())))
                .isEqualTo(first);
        assertThatThrownBy(() -> ledger.call(caller, laterDraw, "k", new LaterPayment(5, 0, 0L, Optional.empty())))
                .hasMessageContaining("another body");
    }

    @Test
    void randomnessDoesNotFollowFromTheRequestId() {
        var draw = CommandRef.of("ledger", "draw", Payment.class, Long.class);

        EmbeddedShard.Result<Long> result = ledger.call(new Caller("cy", null, null), draw, "k", new Payment(5));

        long requestId =
                Ids.parseRequestId(Objects.requireNonNull(result.headers().get("Untaint-Request-Id")));
        assertThat(result.output()).isNotEqualTo(new SplittableRandom(Digests.deriveSeed(requestId, "")).nextLong());
    }

    private static CallResponse pay(String body) throws InterruptedException {
        return cluster.getServiceClient().callIdempotently("bob", "orders", "paid", "pay", body, "key-1", TIMEOUT);
    }
}
