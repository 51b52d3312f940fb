package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A forged write that leaves a JSON value equal taints no reader. */
class EqualJsonWriteTest {
    record Price(long cents) {}

    private static final Field<Price> PRICE = Field.json("price", Price.class);
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<Long, Void> SET_PRICE = CommandRef.of("shop", "set_price", Long.class);
    private static final CommandRef<Long, Void> SET_LEGACY_PRICE =
            CommandRef.of("shop", "set_legacy_price", Long.class);
    private static final CommandRef<Void, Void> SELL = CommandRef.of("shop", "sell", Void.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("shop", "get_balance", Long.class);

    private static final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        /** {@code set_legacy_price} stores the bytes that the releases up to {@code 4a12fc92} have stored. */
        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("shop")
                    .voidCommand(SET_PRICE, (context, cents) -> context.set(PRICE, new Price(cents)), PUBLIC)
                    .voidCommand(
                            SET_LEGACY_PRICE,
                            (context, cents) -> context.set(Field.string("price"), "{\"cents\":" + cents + "}"),
                            PUBLIC)
                    .voidCommand(
                            SELL,
                            (context, _) -> context.add(
                                    BALANCE,
                                    context.getOrDefault(PRICE, new Price(0)).cents()),
                            PUBLIC)
                    .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                    .build());
        }
    }

    @Test
    @Timeout(120)
    @ExpectedFailure(message = "the balance after a read of an earlier release's value")
    void removalKeepsTheReadersOfAnEqualValueInBothFormats(@TempDir Path directory) throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(
                directory, new Shop(), ClusterSpec.builder("shop").service("shop", 1))) {
            cluster.call("seller", SET_PRICE, "canonical", 80L);
            cluster.call("seller", SET_LEGACY_PRICE, "legacy", 80L);
            for (String key : List.of("canonical", "legacy")) {
                cluster.call("mallory", SET_PRICE, key, 80L);
                cluster.call("ada", SELL, key, null);
            }

            cluster.repair(RepairRequest.remove(Selector.ofPrincipal("mallory")));

            assertThat(cluster.call("auditor", GET_BALANCE, "canonical", null)).isEqualTo(80);
            assertThat(cluster.call("auditor", GET_BALANCE, "legacy", null))
                    .as("the balance after a read of an earlier release's value")
                    .isEqualTo(80);
        }
    }
}
