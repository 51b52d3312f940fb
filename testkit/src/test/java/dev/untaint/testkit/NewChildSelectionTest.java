package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Later repairs select a child request that only a replay has run, and that therefore has no step record. */
class NewChildSelectionTest {
    private static final Field<Long> BLOCKED = Field.int64("blocked");
    private static final Field<Long> POINTS = Field.int64("points");
    private static final CommandRef<Void, Void> BLOCK = CommandRef.of("shop", "block", Void.class);
    private static final CommandRef<Void, Void> ORDER = CommandRef.of("shop", "order", Void.class);
    private static final CommandRef<Long, Void> REWARD = CommandRef.of("shop", "reward", Long.class);
    private static final QueryRef<Void, Long> GET_POINTS = QueryRef.of("shop", "get_points", Long.class);

    private static final Service SHOP = Service.named("shop")
            .voidCommand(BLOCK, (context, _) -> context.set(BLOCKED, 1L), PUBLIC)
            .voidCommand(
                    ORDER,
                    (context, _) -> {
                        if (context.getOrDefault(BLOCKED, 0L) == 0) {
                            context.send(REWARD, "account", 5L);
                        }
                    },
                    PUBLIC,
                    RESUBMITTABLE)
            .voidCommand(REWARD, (context, points) -> context.add(POINTS, points), RESUBMITTABLE)
            .query(GET_POINTS, context -> context.getOrDefault(POINTS, 0L), PUBLIC)
            .build();

    @Test
    @Timeout(240)
    void removalMarksNewChildByIdOrByHandler(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, SHOP)) {
            cluster.call("mallory", BLOCK, "cart", null);
            cluster.call("ada", ORDER, "cart", null);
            RepairStatus replay = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));
            assertThat(cluster.call("auditor", GET_POINTS, "account", null)).isEqualTo(5);
            String childId = cluster.getAdminClient()
                    .getList(AdminClient.getRepairPath(replay.getId()) + "/new-children")
                    .getFirst()
                    .required("request_id")
                    .stringValue();

            for (Selector selector : List.of(
                    Selector.ofRequestIds(List.of(childId)),
                    new Selector("ada", null, null, null, null, "shop", "reward", null))) {
                assertThat(cluster.getAdminClient()
                                .checkSelection(selector)
                                .required("matched_requests")
                                .intValue())
                        .isEqualTo(1);
                RepairStatus removal = cluster.repair(selector);
                assertThat(cluster.call("auditor", GET_POINTS, "account", null)).isZero();

                cluster.repair(RepairRequest.revert(removal.getId()));
                assertThat(cluster.call("auditor", GET_POINTS, "account", null)).isEqualTo(5);
            }
        }
    }
}
