package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.ApiException;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the test kit as an application's own test would. */
class TestClusterTest {
    private static final Field<Long> RATE = Field.int64("rate_percent");
    private static final Field<Long> BALANCE = Field.int64("balance_cents");
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("sellers", "set_rate", Long.class);
    private static final QueryRef<Void, Long> GET_RATE = QueryRef.of("sellers", "get_rate", Long.class);
    private static final CommandRef<Long, Void> SETTLE = CommandRef.of("ledger", "settle", Long.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);

    private static final Service SELLERS = Service.named("sellers")
            .voidCommand(SET_RATE, (context, percent) -> context.set(RATE, percent), PUBLIC)
            .query(GET_RATE, context -> context.getOrDefault(RATE, 0L))
            .build();
    private static final Service LEDGER = Service.named("ledger")
            .voidCommand(
                    SETTLE,
                    (context, cents) -> context.add(BALANCE, cents * context.call(GET_RATE, context.key()) / 100),
                    PUBLIC)
            .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
            .build();

    @Test
    void undoesAForgedRateAcrossServicesAfterARestart(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, SELLERS, LEDGER)) {
            cluster.call("seller", SET_RATE, "ada", 80L);
            cluster.call("buyer", SETTLE, "ada", 1_000L);
            cluster.call("attacker", SET_RATE, "ada", 500L);
            cluster.call("buyer", SETTLE, "ada", 1_000L);
            cluster.getNodes().close();
            cluster.getNodes().up();
            assertThat(cluster.call("auditor", GET_BALANCE, "ada", null)).isEqualTo(5_800L);

            assertThat(cluster.repair(Selector.ofPrincipal("attacker")).getTaintedRequests())
                    .isEqualTo(2);

            assertThat(cluster.call("auditor", GET_BALANCE, "ada", null)).isEqualTo(800L);
            assertThatExceptionOfType(ApiException.class)
                    .as("a handler that is not public")
                    .isThrownBy(() -> cluster.call("auditor", GET_RATE, "ada", null));
        }
    }
}
