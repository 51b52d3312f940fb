package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repairs whose surviving operations give a value that the real history never had. */
class OperationReplayTest {
    private static final long MEGABYTE = 1_000_000;
    private static final Field<String> ITEMS = Field.string("items");
    /** It throws if the length would be negative. */
    private static final Operation<String, Long> RESIZE = new Operation<>(
            "resize",
            ValueType.STRING,
            ValueType.INT64,
            (items, delta) -> "x".repeat((items == null ? 0 : items.length()) + delta.intValue()));

    private static final CommandRef<Long, Void> CHANGE = CommandRef.of("queues", "change", Long.class);
    private static final CommandRef<Void, Void> CLEAR = CommandRef.of("queues", "clear", Void.class);
    private static final QueryRef<Void, Integer> GET_LENGTH = QueryRef.of("queues", "get_length", Integer.class);

    private static final class Queues implements Application {
        @Override
        public String name() {
            return "queues";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("queues")
                    .operation(RESIZE)
                    .voidCommand(CHANGE, (context, delta) -> context.apply(ITEMS, RESIZE, delta), PUBLIC)
                    .voidCommand(CLEAR, (context, _) -> context.delete(ITEMS), PUBLIC)
                    .query(
                            GET_LENGTH,
                            context -> context.getOrDefault(ITEMS, "").length(),
                            PUBLIC)
                    .build());
        }
    }

    @Test
    @Timeout(240)
    void repairFinishesOrIsRefusedBeforeItsCommit(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                directory, new Queues(), ClusterSpec.builder("queues").service("queues", 1))) {
            fillAndClear(cluster, "huge", 32);
            assertRefused(cluster, startRepair(cluster, "huge"), "field items of key huge", "limit of 31457280 bytes");
            cluster.call("operator", CLEAR, "huge", null);
            assertThat(waitForEnd(cluster, startRepair(cluster, "huge")).isDone())
                    .isTrue();

            fillAndClear(cluster, "large", 3);
            assertThat(waitForEnd(cluster, startRepair(cluster, "large")).isDone())
                    .isTrue();
            cluster.call("consumer", CHANGE, "large", -MEGABYTE);
            assertThat(cluster.call("auditor", GET_LENGTH, "large", null)).isEqualTo(2 * MEGABYTE);

            cluster.call("attacker-of-partial", CHANGE, "partial", 5L);
            cluster.call("consumer", CHANGE, "partial", -3L);
            cluster.getNodes().stopNode("queues-0");
            String id = startRepair(cluster, "partial");
            cluster.getAdminClient().awaitRepair(id, status -> status.getState().equals("blocked"));
            cluster.getNodes().up();
            assertRefused(cluster, id, "field items of key partial", "operation resize, which failed");
            assertThat(cluster.call("auditor", GET_LENGTH, "partial", null)).isEqualTo(2);
        }
    }

    private static void fillAndClear(TestCluster cluster, String key, int count) throws InterruptedException {
        for (int index = 0; index < count; index++) {
            cluster.call("producer", CHANGE, key, MEGABYTE);
            cluster.call("attacker-of-" + key, CLEAR, key, null);
        }
    }

    private static String startRepair(TestCluster cluster, String key) throws InterruptedException {
        return cluster.getAdminClient().createRepair(Selector.ofPrincipal("attacker-of-" + key), true);
    }

    private static RepairStatus waitForEnd(TestCluster cluster, String id) throws InterruptedException {
        return cluster.getAdminClient()
                .awaitRepair(id, status -> status.isDone() || status.getState().equals("cancelled"));
    }

    private static void assertRefused(TestCluster cluster, String id, String... expectedReasons)
            throws InterruptedException {
        RepairStatus status = waitForEnd(cluster, id);
        assertThat(status.getState()).isEqualTo("cancelled");
        assertThat(status.getReason()).contains("queues-0").contains(expectedReasons);
    }
}
