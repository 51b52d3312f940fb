package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.CommandRef;
import dev.untaint.api.ExternalService;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sale asks an external service for the tax on the key's price, and multiplies it by the key's quantity. */
class ExternalCallTest {
    private static final Field<Long> PRICE = Field.int64("price");
    private static final Field<Long> QUANTITY = Field.int64("quantity");
    private static final Field<Long> TAX = Field.int64("tax");
    private static final CommandRef<Long, Void> SET_PRICE = CommandRef.of("shop", "set_price", Long.class);
    private static final CommandRef<Long, Void> SET_QUANTITY = CommandRef.of("shop", "set_quantity", Long.class);
    private static final CommandRef<Void, Void> SELL = CommandRef.of("shop", "sell", Void.class);
    private static final CommandRef<Void, Void> SEND_SALE = CommandRef.of("shop", "send_sale", Void.class);
    private static final CommandRef<Void, Void> SELL_WITH_RETRY = CommandRef.of("shop", "sell_with_retry", Void.class);
    private static final QueryRef<Long, Long> QUOTE = QueryRef.of("shop", "quote", Long.class, Long.class);
    private static final QueryRef<Void, Long> GET_TAX = QueryRef.of("shop", "get_tax", Long.class);

    private final AtomicInteger requestCount = new AtomicInteger();
    private final Queue<Callable<Long>> faults = new ConcurrentLinkedQueue<>();
    private TestCluster cluster;

    public record TaxRequest(long price) {}

    @BeforeEach
    void startCluster(@TempDir Path directory) throws InterruptedException {
        var taxes = new ExternalService<>("taxes", TaxRequest.class, Long.class, this::computeTax);
        cluster = TestCluster.start(
                directory,
                Service.named("shop")
                        .voidCommand(SET_PRICE, (context, price) -> context.set(PRICE, price), PUBLIC)
                        .voidCommand(SET_QUANTITY, (context, quantity) -> context.set(QUANTITY, quantity), PUBLIC)
                        .voidCommand(
                                SELL,
                                (context, _) -> {
                                    long quantity = context.getOrDefault(QUANTITY, 1L);
                                    context.add(
                                            TAX,
                                            quantity
                                                    * context.call(QUOTE, "quotes", context.getOrDefault(PRICE, 100L)));
                                },
                                PUBLIC,
                                RESUBMITTABLE)
                        .voidCommand(
                                SELL_WITH_RETRY,
                                (context, _) -> {
                                    long quantity = context.getOrDefault(QUANTITY, 1L);
                                    try {
                                        context.add(TAX, quantity * context.callExternal(taxes, new TaxRequest(100)));
                                    } catch (UntaintException _) {
                                        context.add(TAX, quantity * context.callExternal(taxes, new TaxRequest(100)));
                                    }
                                },
                                PUBLIC,
                                RESUBMITTABLE)
                        .voidCommand(SEND_SALE, (context, _) -> context.send(SELL, context.key(), null), PUBLIC)
                        .query(QUOTE, (context, price) -> context.callExternal(taxes, new TaxRequest(price)), PUBLIC)
                        .query(GET_TAX, context -> context.getOrDefault(TAX, 0L), PUBLIC)
                        .build());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void replayReusesTheResponseToAnEqualRequestAndStopsAtAnother() throws InterruptedException {
        cluster.call("mallory", SET_QUANTITY, "same", 50L);
        cluster.call("mallory", SET_PRICE, "other", 900L);
        cluster.call("ada", SELL, "same", null);
        cluster.call("bob", SELL, "other", null);
        cluster.call("eve", SELL, "untainted", null);
        assertThat(getTax("same")).isEqualTo(500);

        RepairStatus removal = cluster.plan(Selector.ofPrincipal("mallory"));
        assertThat(listCalls(removal))
                .containsExactlyInAnyOrder("ada taxes {\"price\":100} ok 10", "bob taxes {\"price\":900} ok 90");
        cluster.getAdminClient().cancelRepair(removal.getId());
        RepairStatus replay = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));

        assertThat(List.of(getTax("same"), getTax("other"), getTax("untainted")))
                .containsExactly(10L, 0L, 10L);
        assertThat(requestCount).hasValue(3);
        assertThat(listCalls(replay)).containsExactly("bob taxes {\"price\":900} ok 90");
        assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(replay.getId()) + "/stopped"))
                .map(row -> row.path("principal").asString() + " "
                        + row.path("reason").asString())
                .containsExactly("bob http_call");
    }

    @Test
    void clientsThatBlockInASystemCallDelayNoOtherClient() throws Exception {
        int blockedCount = Runtime.getRuntime().availableProcessors() + 2;
        Queue<Process> processes = new ConcurrentLinkedQueue<>();
        try {
            for (int index = 0; index < blockedCount; index++) {
                faults.add(() -> {
                    Process process = new ProcessBuilder("cat").start();
                    processes.add(process);
                    return (long) process.getInputStream().read();
                });
                cluster.call("ada", SEND_SALE, "blocked" + index, null);
            }
            await().atMost(Duration.ofSeconds(20)).until(() -> processes.size() == blockedCount);

            cluster.call("bob", SELL, "key", null);

            assertThat(getTax("key")).isEqualTo(10);
        } finally {
            faults.clear();
            processes.forEach(Process::destroy);
        }
    }

    @Test
    void childOutlastsAnOutageAndARestartAndIsReplayed() throws InterruptedException {
        faults.add(() -> {
            throw new ConnectException("refused");
        });
        faults.add(() -> new SynchronousQueue<Long>().take());
        cluster.call("mallory", SET_QUANTITY, "key", 50L);
        cluster.call("ada", SEND_SALE, "key", null);
        await().atMost(Duration.ofMinutes(1)).until(faults::isEmpty);

        cluster.getNodes().stopNode("shop-0");
        cluster.getNodes().up();
        cluster.awaitQuiescence();

        assertThat(getTax("key")).isEqualTo(500);
        RepairStatus removal = cluster.plan(Selector.ofPrincipal("mallory"));
        assertThat(listCalls(removal))
                .map(call -> call.substring(call.indexOf('}') + 2))
                .containsExactly("unavailable null", "outcome_unknown null", "ok 10");
        cluster.getAdminClient().cancelRepair(removal.getId());
        RepairStatus replay = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));
        assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(replay.getId()) + "/stopped"))
                .isEmpty();
        assertThat(getTax("key")).isEqualTo(10);
        assertThat(requestCount).hasValue(3);
    }

    @Test
    void replayStopsAHandlerThatRepeatedAFailedCall() throws InterruptedException {
        faults.add(() -> {
            throw new ConnectException("refused");
        });
        cluster.call("mallory", SET_QUANTITY, "key", 50L);
        cluster.call("ada", SELL_WITH_RETRY, "key", null);

        RepairStatus replay = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));

        assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(replay.getId()) + "/stopped").stream()
                        .map(row -> row.path("reason").asString()))
                .as("stop reasons")
                .containsExactly("call_interrupted");
    }

    @Test
    void clientGetsTheFailureWithoutItsMessage() throws InterruptedException {
        faults.add(() -> {
            throw new IllegalStateException("secret");
        });
        faults.add(() -> {
            throw new UncheckedIOException(new ConnectException("secret"));
        });

        assertThat(List.of(callQuote(), callQuote(), callQuote()))
                .map(CallResponse::status)
                .containsExactly(422, 503, 200);
        faults.add(() -> {
            throw new IllegalStateException("secret");
        });
        assertThat(callQuote().body().toString())
                .contains("taxes", "IllegalStateException")
                .doesNotContain("secret");
    }

    private CallResponse callQuote() throws InterruptedException {
        return cluster.getServiceClient().call("ada", "shop", "key", "quote", 100);
    }

    private long computeTax(TaxRequest request) throws Exception {
        requestCount.incrementAndGet();
        Callable<Long> fault = faults.poll();
        return fault != null ? fault.call() : request.price() / 10;
    }

    private long getTax(String key) throws InterruptedException {
        return Objects.requireNonNull(cluster.call("auditor", GET_TAX, key, null));
    }

    private List<String> listCalls(RepairStatus repair) throws InterruptedException {
        return cluster.getAdminClient().getList(AdminClient.getRepairPath(repair.getId()) + "/external-calls").stream()
                .map(row -> String.join(
                        " ",
                        row.path("principal").asString(),
                        row.path("external_service").asString(),
                        row.path("request").toString(),
                        row.path("outcome").asString(),
                        row.path("response").toString()))
                .toList();
    }
}
