package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A callee's server has one thread, and its calls wait for an outage of a third service, which the last test ends. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EmbeddedAsyncCallTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int CALL_COUNT = 20;
    private static final CommandRef<Long, Long> SELL = CommandRef.of("shop", "sell", Long.class, Long.class);
    private static final CommandRef<Long, Long> CREDIT = CommandRef.of("shop", "credit", Long.class, Long.class);
    private static final CommandRef<Long, Long> CONVERT = CommandRef.of("bank", "convert", Long.class, Long.class);

    private record HttpRequest(Map<String, String> headers, long cents, CompletableFuture<Long> response) {}

    private final BlockingQueue<HttpRequest> httpRequests = new LinkedBlockingQueue<>();
    private TestCluster cluster;
    private Path clusterFile;
    private EmbeddedShard shard;
    private @Nullable EmbeddedShard bank;

    private final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(
                    Service.named("shop")
                            .command(
                                    SELL,
                                    (context, cents) -> context.callOverHttp(headers -> {
                                        var request = new HttpRequest(headers, cents, new CompletableFuture<>());
                                        httpRequests.add(request);
                                        return request.response.get();
                                    }),
                                    PUBLIC)
                            .command(CREDIT, (context, cents) -> context.call(CONVERT, "rates", cents))
                            .build(),
                    Service.named("bank")
                            .command(CONVERT, (_, cents) -> 2 * cents)
                            .build());
        }
    }

    @BeforeAll
    void startClusterWithoutBank(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(
                directory,
                new Shop(),
                ClusterSpec.builder("shop").service("shop", 1).service("bank", 1));
        cluster.getNodes().stopNode("shop-0");
        cluster.getNodes().stopNode("bank-0");
        clusterFile = ClusterDirectory.open(directory).getClusterFilePath();
        shard = EmbeddedShard.start(clusterFile, "shop-0", new Shop(), 0);
        await().atMost(TIMEOUT).until(shard::isReady);
    }

    /** The calls that still wait need the bank in order to end. */
    @AfterAll
    void stopCluster() {
        try (TestCluster _ = cluster;
                EmbeddedShard _ = bank == null ? startBank() : bank) {
            shard.close();
        }
    }

    private EmbeddedShard startBank() {
        return EmbeddedShard.start(clusterFile, "bank-0", new Shop());
    }

    /** The sale's own thread is released after its short wait, which is the reference for the callee's thread. */
    @Test
    @Order(1)
    @Timeout(180)
    @ExpectedFailure(message = "state of the callee's thread")
    void blockingCallFreesItsThreadDuringTheOutage() throws InterruptedException {
        var buyer = new Caller("ada", null, null, "key");
        var _ = shard.callAsync(buyer, SELL, "cart", 1L);
        HttpRequest request = httpRequests.take();
        var caller = new Caller("", null, request.headers.get(EmbeddedShard.CONTEXT_HEADER));
        Thread serverThread = Thread.ofPlatform()
                .daemon()
                .start(() -> request.response.complete(
                        shard.call(caller, CREDIT, "seller", request.cents).output()));

        assertThatThrownBy(() -> shard.call(buyer, SELL, "cart", 1L)).hasMessageContaining("still running");

        assertThat(serverThread.getState()).as("state of the callee's thread").isEqualTo(Thread.State.TERMINATED);
    }

    @Test
    @Order(2)
    @Timeout(180)
    void oneThreadServesAllCallsThatWaitForAThirdService() throws Exception {
        List<CompletableFuture<EmbeddedShard.Result<Long>>> sales = new ArrayList<>();
        for (long cents = 0; cents < CALL_COUNT; cents++) {
            sales.add(shard.callAsync(new Caller("ada", null, null, "key"), SELL, "cart-" + cents, cents));
            HttpRequest request = httpRequests.take();
            var caller = new Caller("", null, request.headers.get(EmbeddedShard.CONTEXT_HEADER));
            var _ = shard.callAsync(caller, CREDIT, "seller-" + cents, request.cents)
                    .thenAccept(result -> request.response.complete(result.output()));
        }
        assertThat(sales).noneMatch(CompletableFuture::isDone);
        assertThat(shard.callAsync(new Caller("ada", null, null), CREDIT, "seller", 1L))
                .as("a call of a handler that is not public")
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(UntaintException.class);

        bank = startBank();
        for (int index = 0; index < CALL_COUNT; index++) {
            assertThat(sales.get(index).get().output()).isEqualTo(2L * index);
        }
    }
}
