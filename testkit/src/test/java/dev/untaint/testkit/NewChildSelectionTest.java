package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Later repairs select a child request that only a replay has run, and that therefore has no step record. */
class NewChildSelectionTest {
    private static final Field<Long> BLOCKED = Field.int64("blocked");
    private static final Field<Long> POINTS = Field.int64("points");
    private static final Field<Long> BONUS = Field.int64("bonus");
    private static final CommandRef<Long, Void> SET_BONUS = CommandRef.of("shop", "set_bonus", Long.class);
    private static final CommandRef<Void, Void> SCHEDULE = CommandRef.of("shop", "schedule", Void.class);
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
                            context.send(REWARD, "account", 5L + context.getOrDefault(BONUS, 0L));
                        }
                    },
                    PUBLIC,
                    RESUBMITTABLE)
            .voidCommand(SET_BONUS, (context, bonus) -> context.set(BONUS, bonus), PUBLIC)
            .voidCommand(
                    SCHEDULE,
                    (context, _) -> {
                        if (context.getOrDefault(BLOCKED, 0L) == 0) {
                            context.send(REWARD, "account", 5L, Duration.ofHours(1));
                        }
                    },
                    PUBLIC,
                    RESUBMITTABLE)
            .voidCommand(
                    REWARD,
                    (context, points) -> {
                        if (points < 0) {
                            throw new HandlerFailedException("points is negative");
                        }
                        context.add(POINTS, points);
                    },
                    RESUBMITTABLE)
            .query(GET_POINTS, context -> context.getOrDefault(POINTS, 0L), PUBLIC)
            .build();

    @Test
    @Timeout(240)
    void searchesAndListsDescribeChildrenAsReplaysLeftThem(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, SHOP)) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("staff", SET_BONUS, "cart", 80L);
            cluster.call("eve", SET_BONUS, "cart", 99L);
            cluster.call("ada", ORDER, "cart", null);
            cluster.call("mallory", BLOCK, "cart", null);
            cluster.call("bob", ORDER, "cart", null);
            cluster.call("staff", SET_BONUS, "other", -6L);
            cluster.call("mallory", BLOCK, "other", null);
            cluster.call("cy", ORDER, "other", null);
            cluster.awaitQuiescence();

            String firstPath =
                    AdminClient.getRepairPath(cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                            .getId());
            assertThat(listColumn(admin.getList(firstPath + "/new-children"), "status"))
                    .containsExactlyInAnyOrder("ran", "failed");
            String secondPath =
                    AdminClient.getRepairPath(cluster.repair(RepairRequest.replay(Selector.ofPrincipal("eve")))
                            .getId());
            assertThat(listColumn(admin.getList(secondPath + "/replayed?handler=reward"), "principal"))
                    .containsExactlyInAnyOrder("ada", "bob");

            assertThat(listPagedPrincipals(admin, "/v1/requests?handler=reward&limit=1"))
                    .containsExactlyInAnyOrder("ada", "bob", "cy");

            JsonNode added =
                    admin.getList("/v1/requests?principal=bob&handler=reward").getFirst();
            String addedId = added.required("request_id").stringValue();
            assertThat(added.hasNonNull("time")).isTrue();
            assertThat(admin.get("/v1/requests/" + addedId)
                            .at("/steps/0/replay/ops/0/delta")
                            .intValue())
                    .isEqualTo(85);
            assertThat(admin.getList("/v1/key-history?service=shop&key=account")
                            .getFirst()
                            .at("/added_calls/0/request_id")
                            .stringValue())
                    .isEqualTo(addedId);

            String removalPath = AdminClient.getRepairPath(
                    cluster.repair(Selector.ofPrincipal("staff")).getId());
            List<JsonNode> undone = admin.getList(removalPath + "/undone?handler=reward");
            assertThat(listColumn(undone, "input")).containsExactlyInAnyOrder("85", "85", "-1");
            for (JsonNode row : undone) {
                assertThat(admin.get("/v1/requests/"
                                        + row.required("request_id").stringValue())
                                .get("input"))
                        .isEqualTo(row.get("input"));
            }
        }
    }

    @Test
    @Timeout(240)
    void droppedReleasedChildIsMarkedAndDescribed(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, SHOP)) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("mallory", BLOCK, "cart", null);
            cluster.call("ada", SCHEDULE, "cart", null);
            String replayId = admin.createRepair(RepairRequest.replay(Selector.ofPrincipal("mallory")), false);
            admin.awaitRepair(replayId, RepairStatus::isPlanned);
            admin.post(AdminClient.getRepairPath(replayId) + "/apply", Map.of("release_held", true));
            admin.awaitRepair(replayId, RepairStatus::isDone);

            String path = AdminClient.getRepairPath(
                    cluster.repair(Selector.ofPrincipal("ada")).getId());

            assertThat(listColumn(admin.getList(path + "/requests"), "principal"))
                    .containsOnly("ada");
            assertThat(admin.getList(path + "/undone")).isEmpty();
        }
    }

    private static List<String> listPagedPrincipals(AdminClient admin, String path) throws InterruptedException {
        List<String> principals = new ArrayList<>();
        for (JsonNode page = admin.get(path); ; ) {
            principals.addAll(listColumn(page.required("items").valueStream().toList(), "principal"));
            if (!page.hasNonNull("next_cursor")) {
                return principals;
            }
            page = admin.get(path + "&cursor=" + page.required("next_cursor").stringValue());
        }
    }

    private static List<String> listColumn(List<JsonNode> rows, String column) {
        return rows.stream().map(row -> row.path(column).asString()).toList();
    }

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
