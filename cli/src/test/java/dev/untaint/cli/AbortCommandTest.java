package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.ApiException;
import dev.untaint.testkit.TestCluster;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbortCommandTest {
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final CommandRef<String, Void> CREDIT = CommandRef.of("ledger", "credit", String.class);
    private static final CommandRef<String, Void> PAY = CommandRef.of("ledger", "pay", String.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<Long> payouts = new CopyOnWriteArrayList<>();
    private final List<String> creditRequestIds = new CopyOnWriteArrayList<>();

    @Test
    void abortReleasesTheEffectsThatWaitForAnAbandonedCommand(@TempDir Path directory) throws InterruptedException {
        Service ledger = Service.named("ledger")
                .voidCommand(CREDIT, (context, _) -> creditAndFail(context), PUBLIC)
                .voidCommand(
                        PAY,
                        (context, _) -> context.emit(PAYOUT, context.getOrDefault(BALANCE, 0L), Duration.ZERO),
                        PUBLIC)
                .effect(PAYOUT, (_, amount) -> payouts.add(amount))
                .build();
        try (TestCluster cluster = TestCluster.start(directory, ledger)) {
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThatThrownBy(() -> callCredit(cluster)).isInstanceOf(ApiException.class);
                assertThat(creditRequestIds).isNotEmpty();
            });
            String requestId = creditRequestIds.getFirst();
            cluster.getNodes().stopNode("ledger-0");
            cluster.getNodes().up();
            runCommand("contain", "--dir", directory, "--principal", "mallory", "--allow-unknown")
                    .requireSuccess();
            cluster.call("ada", PAY, "seller", "");
            cluster.call("ada", PAY, "unrelated", "");
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(cluster.getAdminClient().get("/v1/containments").toString())
                        .contains(requestId);
                assertThat(payouts).containsExactly(0L);
            });

            assertThat(runCommand("abort", "--dir", directory, "r7").requireFailure())
                    .contains("not a request id");
            assertThat(runCommand("abort", "--dir", directory, "r0000000000000001")
                            .requireFailure())
                    .contains("has no command");
            assertThat(runCommand("abort", "--dir", directory, requestId).requireSuccess())
                    .contains("Aborted");

            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(payouts).containsExactly(0L, 5L);
                assertThatThrownBy(() -> callCredit(cluster)).hasMessageContaining("aborted by an operator");
            });
            assertThat(runCommand("abort", "--dir", directory, requestId).requireFailure())
                    .contains("it has ended");
            assertThat(runCommand("children", "list", "--dir", directory).out()).contains(requestId, "interrupted");
            assertThat(runCommand("audit", "--dir", directory).requireSuccess()).contains("request.abort", requestId);
        }
    }

    private void creditAndFail(CommandContext context) {
        context.add(BALANCE, 5);
        String requestId = context.requestId();
        context.callOverHttp(_ -> {
            creditRequestIds.add(requestId);
            throw new UncheckedIOException(new ConnectException("refused"));
        });
    }

    private static void callCredit(TestCluster cluster) throws InterruptedException {
        cluster.getServiceClient()
                .callIdempotently("ada", "ledger", "seller", "credit", "\"\"", "key-1", Duration.ofMillis(200))
                .requireSuccess();
    }
}
