package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The worklists of repairs that remove and restore one order. It has two payouts, and only one depends on the rate.
 * Each test has its own key and principals in one cluster.
 */
@Timeout(300)
class RestoredEffectsTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Long, Void> ORDER = CommandRef.of("shop", "order", Long.class);
    private static final EffectType<Payout> PAYOUT = new EffectType<>("payout", Payout.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final long FEE_CENTS = 7;
    private static final Map<String, Payout> PAYOUTS_BY_ID = new ConcurrentHashMap<>();

    private static TestCluster cluster;
    private static AdminClient admin;

    private final String key = UUID.randomUUID().toString();

    record Payout(String shop, long cents) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = TestCluster.start(
                directory,
                Service.named("shop")
                        .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                        .voidCommand(ORDER, RestoredEffectsTest::placeOrder, PUBLIC, RESUBMITTABLE)
                        .effect(PAYOUT, (effectId, payout) -> PAYOUTS_BY_ID.put(effectId, payout))
                        .build());
        admin = cluster.getAdminClient();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void heldEffectsOfARemovedOrderAreClosedAndCannotBeReleased() throws Exception {
        String replayId = replayBlockedOrder();

        String removalId = removeRequests("inflater");

        assertThat(listOpenRows(replayId)).isEmpty();
        assertThat(listOpenRows(removalId)).isEmpty();
        assertThat(releaseAll(replayId)).isZero();

        String resubmissionId = runRepair(RepairRequest.resubmit(removalId));

        assertThat(listOpenRows(resubmissionId)).containsExactlyInAnyOrder("held 7", "held 80");
        assertThat(releaseAll(replayId) + releaseAll(resubmissionId)).isEqualTo(2);
        assertThat(listPaidCents()).containsExactlyInAnyOrder(FEE_CENTS, 80L);
    }

    @Test
    void releasedEffectsAreListedByARemovalAndPairedByItsResubmission() throws Exception {
        assertThat(releaseAll(replayBlockedOrder())).isEqualTo(2);
        assertThat(listPaidCents()).containsExactlyInAnyOrder(FEE_CENTS, 720L);

        String removalId = removeRequests("inflater");
        assertThat(listOpenRows(removalId)).containsExactlyInAnyOrder("irreversible 7", "irreversible 720");
        String resubmissionId = runRepair(RepairRequest.resubmit(removalId));

        assertThat(listOpenRows(removalId)).isEmpty();
        assertThat(listOpenRows(resubmissionId)).containsExactly("changed 720");
        assertThat(releaseAll(resubmissionId)).isZero();
        assertThat(listPaidCents()).hasSize(2);
    }

    @Test
    void resubmissionReopensEffectsThatWereSignedOff() throws Exception {
        String removalId = removePaidOrder();
        signOffAll(removalId);
        assertThat(listOpenRows(removalId)).isEmpty();

        runRepair(RepairRequest.resubmit(removalId));

        assertThat(listOpenRows(removalId)).containsExactlyInAnyOrder("irreversible 7", "irreversible 720");
        signOffAll(removalId);
        assertThat(listOpenRows(removalId)).isEmpty();
    }

    @Test
    void effectIsOpenOnlyOnTheWorklistOfTheLastRepairThatRemovedItsRequest() throws Exception {
        String firstId = removePaidOrder();
        String resubmissionId = runRepair(RepairRequest.resubmit(firstId));

        String lastId = cluster.plan(selectPrincipal("buyer")).getId();
        assertThat(listRows(lastId, "effects")).containsExactlyInAnyOrder("irreversible 7", "irreversible 720");
        assertThat(cluster.apply(lastId).isDone()).isTrue();

        assertThat(listOpenRows(lastId)).containsExactlyInAnyOrder("irreversible 7", "irreversible 720");
        assertThat(listOpenRows(firstId)).isEmpty();
        assertThat(listOpenRows(resubmissionId)).isEmpty();
    }

    /** The order is removed and restored three times. The fee is signed off on only one of the worklists. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void resubmissionsReopenOnlyTheRowThatWasSignedOff(int signedIndex) throws Exception {
        List<String> forgers = List.of("first", "second", "third");
        for (int index = forgers.size() - 1; index >= 0; index--) {
            callCommand(forgers.get(index), SET_RATE, 9L - index);
        }
        callCommand("buyer", ORDER, 80L);
        List<String> removalIds = new ArrayList<>();
        for (String forger : forgers) {
            String removalId = removeRequests(forger);
            if (removalIds.size() == signedIndex) {
                signOffAll(removalId);
            }
            removalIds.add(removalId);
            runRepair(RepairRequest.resubmit(removalId));
        }

        for (String removalId : removalIds) {
            assertThat(listOpenRows(removalId).contains("irreversible 7"))
                    .as("the fee is open on worklist %s of %s", removalId, removalIds)
                    .isEqualTo(removalId.equals(removalIds.get(signedIndex)));
        }
    }

    private static void placeOrder(CommandContext context, long cents) {
        long rate = context.getOrDefault(RATE, 1L);
        if (rate > 0) {
            context.emit(PAYOUT, new Payout(context.key(), cents * rate));
            context.emit(PAYOUT, new Payout(context.key(), FEE_CENTS));
        }
    }

    /** Returns the id of the replay that holds both payouts, at the rate of the inflater. */
    private String replayBlockedOrder() throws InterruptedException {
        callCommand("inflater", SET_RATE, 9L);
        callCommand("blocker", SET_RATE, 0L);
        callCommand("buyer", ORDER, 80L);
        String id = runRepair(RepairRequest.replay(selectPrincipal("blocker")));
        assertThat(listOpenRows(id)).containsExactlyInAnyOrder("held 7", "held 720");
        return id;
    }

    /** Returns the id of the removal that has found both payouts executed. */
    private String removePaidOrder() throws InterruptedException {
        callCommand("inflater", SET_RATE, 9L);
        callCommand("buyer", ORDER, 80L);
        return removeRequests("inflater");
    }

    private void callCommand(String principal, CommandRef<Long, Void> handler, long input) throws InterruptedException {
        cluster.call(principal + key, handler, key, input);
        cluster.awaitQuiescence();
    }

    private Selector selectPrincipal(String principal) {
        return Selector.ofPrincipal(principal + key);
    }

    private String removeRequests(String principal) throws InterruptedException {
        return runRepair(RepairRequest.remove(selectPrincipal(principal)));
    }

    private List<Long> listPaidCents() throws InterruptedException {
        cluster.awaitQuiescence();
        return PAYOUTS_BY_ID.values().stream()
                .filter(payout -> payout.shop.equals(key))
                .map(Payout::cents)
                .toList();
    }

    private static String runRepair(RepairRequest request) throws InterruptedException {
        RepairStatus status = cluster.repair(request);
        assertThat(status.isDone()).as("%s", status).isTrue();
        return status.getId();
    }

    private static void signOffAll(String repairId) throws InterruptedException {
        long digest = admin.getWorklistSummary(repairId)
                .path("categories")
                .valueStream()
                .mapToLong(category -> category.required("digest").asLong())
                .sum();
        admin.post(
                AdminClient.getRepairPath(repairId) + "/worklist/sign-offs",
                Map.of("all", true, "note", "Done", "reviewed_digest", digest));
    }

    /** Returns the number of released effects. */
    private static int releaseAll(String repairId) throws InterruptedException {
        admin.getWorklistSummary(repairId);
        return admin.post(
                        AdminClient.getRepairPath(repairId) + "/worklist/releases", Map.of("all", true, "note", "Due"))
                .required("released")
                .asInt();
    }

    private static List<String> listOpenRows(String repairId) throws InterruptedException {
        return listRows(repairId, "worklist?open=true");
    }

    private static List<String> listRows(String repairId, String list) throws InterruptedException {
        return admin.getList(AdminClient.getRepairPath(repairId) + "/" + list).stream()
                .map(row -> row.required("status").asString() + " "
                        + row.requiredAt("/payload/cents").asLong())
                .toList();
    }
}
