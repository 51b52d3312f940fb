package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A proxy loses the response of a {@code callOverHttp}, retries it, and returns the refusal of the retry. */
class RetriedHttpCallTest {
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<Void, Void> CREDIT = CommandRef.of("ledger", "credit", Void.class);
    private static final CommandRef<Void, Void> SELL = CommandRef.of("ledger", "sell", Void.class);
    private static final CommandRef<Void, Void> SEND_SALE = CommandRef.of("ledger", "send_sale", Void.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final CompletableFuture<EmbeddedShard> ledger = new CompletableFuture<>();

    private final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("ledger")
                    .voidCommand(CREDIT, (context, _) -> context.add(BALANCE, 1))
                    .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                    .voidCommand(SELL, (context, _) -> creditTwice(context), PUBLIC)
                    .voidCommand(SEND_SALE, (context, _) -> context.send(SELL, context.key(), null), PUBLIC)
                    .build());
        }

        private void creditTwice(CommandContext context) {
            String key = "account-" + context.key();
            context.callOverHttp(headers -> {
                Caller caller = new Caller("", null, headers.get(EmbeddedShard.CONTEXT_HEADER));
                ledger.join().call(caller, CREDIT, key, null);
                try {
                    ledger.join().call(caller, CREDIT, key, null);
                } catch (UntaintException e) {
                    throw new IllegalStateException("HTTP status " + e.code().httpStatus(), e);
                }
                return true;
            });
        }
    }

    @Test
    void childAndCommandWithAnIdempotencyKeyAreListedAsInterrupted(@TempDir Path directory) throws Exception {
        ClusterSpec.Builder spec = ClusterSpec.builder("shop").service("ledger", 1);
        try (TestCluster cluster = TestCluster.start(directory, new Shop(), spec)) {
            cluster.getNodes().stopNode("ledger-0");
            Path clusterFile = ClusterDirectory.open(directory).getClusterFilePath();
            try (EmbeddedShard shard = EmbeddedShard.start(clusterFile, "ledger-0", new Shop())) {
                ledger.complete(shard);
                await().atMost(TIMEOUT).until(shard::isReady);

                Caller unkeyedCaller = new Caller("ada", null, null);
                shard.call(unkeyedCaller, SEND_SALE, "child", null);
                Caller caller = new Caller("ada", null, null, "key-1");
                Throwable failure = catchThrowable(() -> shard.call(caller, SELL, "keyed", null));
                cluster.awaitQuiescence();

                assertThat(cluster.getAdminClient().getList("/v1/children"))
                        .map(row -> row.path("key").asString() + " "
                                + row.path("state").asString())
                        .containsExactlyInAnyOrder("child interrupted", "keyed interrupted");
                assertThat(failure)
                        .isInstanceOfSatisfying(
                                UntaintException.class,
                                error -> assertThat(error.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
                assertThat(shard.call(unkeyedCaller, GET_BALANCE, "account-child", null)
                                .output())
                        .isOne();
                assertThat(shard.call(unkeyedCaller, GET_BALANCE, "account-keyed", null)
                                .output())
                        .isOne();
            }
        }
    }
}
