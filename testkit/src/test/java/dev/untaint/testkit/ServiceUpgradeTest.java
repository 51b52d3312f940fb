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

class ServiceUpgradeTest {
    private static final Field<Long> HIGHEST_BID = Field.int64("highest_bid_cents");
    private static final CommandRef<Long, Void> BID = CommandRef.of("auctions", "bid", Long.class);
    private static final QueryRef<Void, Long> GET_HIGHEST_BID = QueryRef.of("auctions", "get_highest_bid", Long.class);

    /** An application whose shard gets the current {@link #operation} at each start. */
    private static final class Auctions implements Application {
        volatile Operation<Long, Long> operation = createMaximum("keep_maximum");

        @Override
        public String name() {
            return "auctions";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            Operation<Long, Long> deployed = operation;
            return List.of(Service.named("auctions")
                    .operation(deployed)
                    .voidCommand(BID, (context, cents) -> context.apply(HIGHEST_BID, deployed, cents), PUBLIC)
                    .query(GET_HIGHEST_BID, context -> context.getOrDefault(HIGHEST_BID, 0L), PUBLIC)
                    .build());
        }
    }

    @Test
    @Timeout(240)
    void repairIsBlockedByTheNameOfARemovedOperationUntilItIsBack(@TempDir Path directory) throws Exception {
        Auctions application = new Auctions();
        try (TestCluster cluster = TestCluster.start(
                directory, application, ClusterSpec.builder("auctions").service("auctions", 1))) {
            cluster.call("attacker", BID, "lamp", 9_999L);
            cluster.call("buyer", BID, "lamp", 40L);
            deployOperation(cluster, application, "keep_highest");

            String id = cluster.getAdminClient().createRepair(Selector.ofPrincipal("attacker"), true);
            RepairStatus blocked = cluster.getAdminClient()
                    .awaitRepair(id, status -> status.getState().equals("blocked"));
            assertThat(blocked.getBlockedOn()).singleElement().asString().contains("auctions-0", "keep_maximum");
            assertThat(cluster.call("auditor", GET_HIGHEST_BID, "lamp", null)).isEqualTo(9_999L);

            deployOperation(cluster, application, "keep_maximum");
            assertThat(cluster.apply(id).isDone()).isTrue();
            assertThat(cluster.call("auditor", GET_HIGHEST_BID, "lamp", null)).isEqualTo(40L);
        }
    }

    private static void deployOperation(TestCluster cluster, Auctions application, String name)
            throws InterruptedException {
        cluster.getNodes().stopNode("auctions-0");
        application.operation = createMaximum(name);
        cluster.getNodes().up();
    }

    private static Operation<Long, Long> createMaximum(String name) {
        return new Operation<>(
                name,
                ValueType.INT64,
                ValueType.INT64,
                (current, cents) -> current == null ? cents : Math.max(current, cents));
    }
}
