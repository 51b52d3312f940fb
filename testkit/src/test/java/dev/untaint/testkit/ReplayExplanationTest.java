package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.ExternalService;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.faults.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The chain of {@code explain} leads to a marked or a restored request, whichever repairs have preceded it. */
@Timeout(120)
class ReplayExplanationTest {
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> PRICE = Field.int64("price");
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Void, Void> COPY_RATE = CommandRef.of("shop", "copy_rate", Void.class);
    private static final CommandRef<Void, Void> COUNT_FIELDS = CommandRef.of("shop", "count_fields", Void.class);
    private static final CommandRef<Void, Void> CALL_IF_UNSET = CommandRef.of("shop", "call_if_unset", Void.class);
    private static final CommandRef<Void, Void> ASK_IF_SET = CommandRef.of("shop", "ask_if_set", Void.class);
    private static final CommandRef<Void, Void> START_CHILD = CommandRef.of("shop", "start_child", Void.class);
    private static final CommandRef<Void, Void> COPY_LATER = CommandRef.of("shop", "copy_later", Void.class);
    private static final QueryRef<Void, Long> GET_RATE = QueryRef.of("shop", "get_rate", Long.class);
    private static final QueryRef<Void, Long> GET_PRICE = QueryRef.of("shop", "get_price", Long.class);
    private static final QueryRef<Void, Long> GET_TAX = QueryRef.of("shop", "get_tax", Long.class);

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        var taxes = new ExternalService<>("taxes", Long.class, Long.class, rate -> rate);
        cluster = TestCluster.start(
                directory,
                Service.named("shop")
                        .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                        .voidCommand(
                                COPY_RATE, (context, _) -> context.set(PRICE, context.getOrDefault(RATE, 0L)), PUBLIC)
                        .voidCommand(
                                COUNT_FIELDS,
                                (context, _) -> context.set(
                                        PRICE, (long) context.getAll().names().size()),
                                PUBLIC,
                                RESUBMITTABLE)
                        .voidCommand(
                                CALL_IF_UNSET,
                                (context, _) -> {
                                    if (context.getOrDefault(RATE, 0L) == 0) {
                                        context.set(PRICE, context.call(GET_RATE, context.key() + "-rates", null));
                                    }
                                },
                                PUBLIC,
                                RESUBMITTABLE)
                        .voidCommand(
                                ASK_IF_SET,
                                (context, _) -> {
                                    if (context.getOrDefault(RATE, 0L) != 0) {
                                        context.call(GET_TAX, "taxes", null);
                                        context.callExternal(taxes, 1L);
                                    }
                                    context.set(PRICE, context.callExternal(taxes, 2L));
                                },
                                PUBLIC,
                                RESUBMITTABLE)
                        .voidCommand(START_CHILD, (context, _) -> context.send(COPY_LATER, context.key(), null), PUBLIC)
                        .voidCommand(
                                COPY_LATER,
                                (context, _) -> {
                                    long rate = context.getOrDefault(RATE, 0L);
                                    context.set(PRICE, rate);
                                    context.sleep(Duration.ofSeconds(5 * rate));
                                },
                                RESUBMITTABLE)
                        .query(GET_PRICE, context -> context.getOrDefault(PRICE, 0L), PUBLIC)
                        .query(GET_RATE, context -> context.getOrDefault(RATE, 0L), PUBLIC)
                        .query(GET_TAX, context -> context.callExternal(taxes, 3L), PUBLIC)
                        .build());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void followsACallThatAnEarlierReplayHasAdded() throws InterruptedException {
        cluster.call("blocker", SET_RATE, "order", 1L);
        cluster.call("eve", SET_RATE, "order-rates", 99L);
        cluster.call("ada", CALL_IF_UNSET, "order", null);
        replay("blocker");

        assertThat(explain(replay("eve"), "ada")).containsExactly("ada read", "eve marked");
    }

    @Test
    void followsAGetAllInARevert() throws InterruptedException {
        cluster.call("mallory", SET_RATE, "seller", 85L);
        cluster.call("bob", COUNT_FIELDS, "seller", null);

        String revertId =
                cluster.repair(RepairRequest.revert(replay("mallory"))).getId();

        assertThat(explain(revertId, "bob")).containsExactly("bob read", "mallory restored");
    }

    @Test
    void followsTheEarlierRepairForARequestThatStaysRemoved() throws InterruptedException {
        cluster.call("trudy", SET_RATE, "copy", 85L);
        cluster.call("carol", COPY_RATE, "copy", null);
        String removalId = cluster.repair(Selector.ofPrincipal("trudy")).getId();

        String resubmitId = cluster.repair(RepairRequest.resubmit(removalId)).getId();

        assertThat(explain(resubmitId, "carol")).containsExactly("carol read", "trudy marked");
    }

    @Test
    void followsAReplacementToTheAbortedChild() throws InterruptedException {
        cluster.call("sybil", SET_RATE, "sleeper", 85L);
        cluster.call("frank", START_CHILD, "sleeper", null);
        while (cluster.call("observer", GET_PRICE, "sleeper", null) != 85) {
            Thread.sleep(10);
        }
        String repairId = replay("sybil");

        String replacementId = cluster.getAdminClient()
                .getList(AdminClient.getRepairPath(repairId) + "/new-children")
                .getFirst()
                .path("request_id")
                .asString();

        assertThat(explainRequest(repairId, replacementId)).containsExactly("frank sent", "frank read", "sybil marked");
    }

    @Test
    @ExpectedFailure(message = "the last link of the chain.*grace sent")
    void followsAReplacementOfAResubmitToTheMarkedRequest() throws InterruptedException {
        cluster.call("chuck", SET_RATE, "aborted", 85L);
        cluster.call("grace", START_CHILD, "aborted", null);
        while (cluster.call("observer", GET_PRICE, "aborted", null) != 85) {
            Thread.sleep(10);
        }
        String removalId = cluster.repair(Selector.ofPrincipal("chuck")).getId();
        String resubmitId = cluster.repair(RepairRequest.resubmit(removalId)).getId();

        String replacementId = cluster.getAdminClient()
                .getList(AdminClient.getRepairPath(resubmitId) + "/new-children")
                .getFirst()
                .path("request_id")
                .asString();

        assertThat(explainRequest(resubmitId, replacementId).getLast())
                .as("the last link of the chain")
                .isEqualTo("chuck marked");
    }

    @Test
    void listsOnlyTheExternalCallsThatARerunAndItsCalleeOmit() throws InterruptedException {
        cluster.call("oscar", SET_RATE, "sale", 85L);
        cluster.call("dave", ASK_IF_SET, "sale", null);

        assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(replay("oscar")) + "/external-calls"))
                .map(row -> row.path("request").asLong())
                .containsExactlyInAnyOrder(1L, 3L);
    }

    @Test
    @ExpectedFailure(message = "the keys of the steps")
    void requestHasTheStepsOfACalleeThatAReplayHasAdded() throws InterruptedException {
        cluster.call("walter", SET_RATE, "late", 1L);
        cluster.call("erin", CALL_IF_UNSET, "late", null);
        replay("walter");

        assertThat(cluster.getAdminClient()
                        .get("/v1/requests/" + findRequestId("erin"))
                        .required("steps")
                        .valueStream()
                        .map(step -> step.path("key").asString()))
                .as("the keys of the steps")
                .contains("late", "late-rates");
    }

    private static String findRequestId(String principal) throws InterruptedException {
        return cluster.getAdminClient()
                .getList("/v1/requests?principal=" + principal)
                .getFirst()
                .path("request_id")
                .asString();
    }

    private static String replay(String principal) throws InterruptedException {
        return cluster.repair(RepairRequest.replay(Selector.ofPrincipal(principal)))
                .getId();
    }

    private static List<String> explain(String repairId, String principal) throws InterruptedException {
        return explainRequest(repairId, findRequestId(principal));
    }

    private static List<String> explainRequest(String repairId, String requestId) throws InterruptedException {
        return cluster.getAdminClient()
                .get(AdminClient.getRepairPath(repairId) + "/explain?request_id=" + requestId)
                .path("chain")
                .valueStream()
                .map(link -> link.at("/request/principal").asString() + " "
                        + link.path("reason").asString())
                .toList();
    }
}
