package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildrenCommandTest {
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<String, String> PLACE =
            CommandRef.of("orders", "place", String.class, String.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
    private static final Shop SHOP = new Shop();

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    public enum OldCurrency {
        EUR
    }

    public enum NewCurrency {
        EUR,
        CHF
    }

    /** The service "orders" is always of the new version, and sends to the handler that its input names. */
    private static final class Shop implements Application {
        volatile boolean ledgerUpgraded;
        volatile RuntimeException httpFailure = new UncheckedIOException(new ConnectException("refused"));

        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            var orders = Service.named("orders")
                    .command(
                            PLACE,
                            (context, handler) -> context.send(
                                    createLedgerRef(handler), context.key(), NewCurrency.CHF, Duration.ZERO),
                            PUBLIC);
            var ledger = Service.named("ledger")
                    .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                    .voidCommand(createLedgerRef("transfer"), (context, _) -> transfer(context));
            if (ledgerUpgraded) {
                ledger.voidCommand(createLedgerRef("credit"), (context, _) -> context.add(BALANCE, 1));
                ledger.voidCommand(createLedgerRef("bonus"), (context, _) -> context.add(BALANCE, 10));
            } else {
                ledger.voidCommand(
                        CommandRef.of("ledger", "credit", OldCurrency.class), (context, _) -> context.add(BALANCE, 1));
            }
            return List.of(orders.build(), ledger.build());
        }

        private void transfer(CommandContext context) {
            context.add(BALANCE, -1);
            context.callOverHttp(_ -> {
                throw httpFailure;
            });
        }

        private static CommandRef<NewCurrency, Void> createLedgerRef(String handler) {
            return CommandRef.of("ledger", handler, NewCurrency.class);
        }
    }

    @BeforeAll
    static void startCluster() throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                SHOP,
                ClusterSpec.builder("shop").service("orders", 1).service("ledger", 1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void childrenWaitVisiblyForDeployment() throws InterruptedException {
        cluster.call("ada", PLACE, "seller", "credit");
        cluster.call("ada", PLACE, "seller", "bonus");
        assertThat(awaitListing("blocked", "invalid JSON input", "ledger-0 has no command handler bonus")
                        .exitStatus())
                .isZero();

        cluster.getNodes().stopNode("ledger-0");
        assertThat(awaitListing("unknown").requireFailure()).contains("incomplete");

        SHOP.ledgerUpgraded = true;
        cluster.getNodes().up();
        cluster.awaitQuiescence();
        assertThat(cluster.call("ada", GET_BALANCE, "seller", null)).isEqualTo(11);
    }

    @Test
    void childWaitsForHttpServerAndIsListedIfItsOutcomeIsUnknown() throws InterruptedException {
        String childId = Objects.requireNonNull(cluster.call("ada", PLACE, "buyer", "transfer"));
        awaitListing(childId, "running");

        SHOP.httpFailure = new UntaintException(ErrorCode.OUTCOME_UNKNOWN, "the server has crashed");
        awaitListing(childId, "interrupted");
        cluster.getNodes().stopNode("orders-0");
        cluster.getNodes().up();
        assertThat(awaitListing(childId, "interrupted", "buyer", "transfer").exitStatus())
                .isEqualTo(3);

        assertThat(runCommand("children", "dismiss", "--dir", directory, "r7").requireFailure())
                .contains("not a request id");
        assertThat(runCommand("children", "dismiss", "--dir", directory, childId)
                        .requireSuccess())
                .contains("Dismissed 1 of 1");
        assertThat(awaitListing().out()).doesNotContain(childId);
        assertThat(runCommand("audit", "--dir", directory).requireSuccess()).contains("children.dismiss", childId);
    }

    private static CommandResult awaitListing(String... expected) {
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> runCommand("children", "list", "--dir", directory),
                        result -> Arrays.stream(expected).allMatch(result.out()::contains));
    }
}
