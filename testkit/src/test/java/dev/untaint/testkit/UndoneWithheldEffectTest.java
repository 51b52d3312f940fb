package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A resubmitted order withholds two payouts, and a second repair undoes it. Only one payout depends on that forgery.
 */
class UndoneWithheldEffectTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Long, Void> ORDER = CommandRef.of("shop", "order", Long.class);
    private static final CommandRef<Long, Void> REVIEWED_ORDER = CommandRef.of("shop", "reviewed_order", Long.class);
    private static final CommandRef<Long, Void> PAY_FEE = CommandRef.of("shop", "pay_fee", Long.class);
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> SALES = Field.int64("sales");
    private static final long FEE_CENTS = 7;

    private final Instant start = Instant.now();
    private final AtomicInteger payoutCount = new AtomicInteger();
    private final AtomicBoolean isReviewPending = new AtomicBoolean();
    private final AtomicInteger pendingReviewCount = new AtomicInteger();

    @TempDir
    Path directory;

    private final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("shop")
                    .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), HandlerOption.PUBLIC)
                    .voidCommand(
                            ORDER,
                            (context, cents) -> {
                                long rate = context.getOrDefault(RATE, 1L);
                                if (rate > 0) {
                                    context.emit(PAYOUT, cents * rate);
                                    context.emit(PAYOUT, FEE_CENTS);
                                }
                            },
                            HandlerOption.PUBLIC,
                            HandlerOption.RESUBMITTABLE)
                    .voidCommand(
                            REVIEWED_ORDER,
                            (context, cents) -> {
                                context.add(SALES, cents * context.getOrDefault(RATE, 1L));
                                while (isReviewPending.get()) {
                                    pendingReviewCount.incrementAndGet();
                                    context.sleep(Duration.ofMillis(200));
                                }
                                context.call(PAY_FEE, "bank", FEE_CENTS);
                            },
                            HandlerOption.PUBLIC,
                            HandlerOption.RESUBMITTABLE)
                    .voidCommand(PAY_FEE, (context, cents) -> context.emit(PAYOUT, cents))
                    .effect(PAYOUT, (_, _) -> payoutCount.incrementAndGet())
                    .build());
        }
    }

    @Test
    void worklistFlagsTheEffectsThatNoSurvivingRequestRepeats() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            String firstId = runFirstIncident(cluster);

            String secondId = runRepair(cluster, "inflater");
            waitForPayouts(admin, firstId, "7 undone by " + secondId, "720 undone by " + secondId);

            runResubmission(admin, secondId);
            waitForPayouts(admin, firstId, "7", "720 undone by " + secondId);
            waitForPayouts(admin, secondId, "7", "720 undone by " + secondId, "80");
            assertThat(listOpenEffects(admin, firstId)).containsExactly("new_effect 7");
            assertThat(listOpenEffects(admin, secondId))
                    .containsExactlyInAnyOrder("undone_effect 720", "changed_effect 80");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedWithheldEffectIsOpenOnOneWorklistAfterASignOffOfItsUndoing(boolean isExecuted) throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            String firstId = runFirstIncident(cluster);
            if (isExecuted) {
                signOffAll(admin, firstId);
            }
            String secondId = runRepair(cluster, "inflater");
            signOffAll(admin, secondId);

            runResubmission(admin, secondId);

            assertThat(waitForRepeatedFee(admin, firstId).path("open").asBoolean())
                    .as("the withheld fee is open")
                    .isEqualTo(!isExecuted);
            assertThat(waitForRepeatedFee(admin, secondId).path("open").asBoolean())
                    .as("the undone fee is open")
                    .isEqualTo(isExecuted);
        }
    }

    @Test
    void undoneEffectDoesNotCountAsOpen() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            String firstId = runFirstIncident(cluster);

            String secondId = runRepair(cluster, "inflater");
            waitForPayouts(admin, firstId, "7 undone by " + secondId, "720 undone by " + secondId);

            assertThat(admin.getWorklistSummary(firstId).path("open").asInt())
                    .as("the open effects of the undone order")
                    .isZero();
        }
    }

    @Test
    void repairListsTheWithheldEffectsOfTheRequestsThatItUndoes() throws Exception {
        try (TestCluster cluster = startCluster()) {
            runFirstIncident(cluster);

            String secondId = runRepair(cluster, "inflater");

            assertThat(listOpenEffects(cluster.getAdminClient(), secondId))
                    .as("the payouts on the second repair's worklist")
                    .containsExactlyInAnyOrder("undone_effect 7", "undone_effect 720");
        }
    }

    @Test
    void repetitionReopensAnEffectThatWasSignedOffBefore() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            String repairId = undoPaidOrder(cluster);
            signOffAll(admin, repairId);
            assertThat(listOpenEffects(admin, repairId)).isEmpty();

            runResubmission(admin, repairId);
            waitForPayouts(admin, repairId, "7", "720", "80");
            assertThat(listOpenEffects(admin, repairId))
                    .containsExactlyInAnyOrder("irreversible 7", "changed_effect 80");
            assertThat(admin.getList(AdminClient.getRepairPath(repairId) + "/worklist"))
                    .filteredOn(row -> row.path("repeated").asBoolean())
                    .extracting(row -> row.path("payload").asLong())
                    .containsExactly(FEE_CENTS);

            assertThat(signOffAll(admin, repairId).path("signed").asInt()).isEqualTo(2);
            assertThat(listOpenEffects(admin, repairId)).isEmpty();
        }
    }

    @Test
    void repairListsAnExecutedEffectThatAnUndoneRequestHasRepeated() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            runResubmission(admin, undoPaidOrder(cluster));

            String secondId = runRepair(cluster, "buyer");

            assertThat(listOpenEffects(admin, secondId))
                    .containsExactlyInAnyOrder("undone_effect 7", "undone_effect 80");
        }
    }

    @Test
    void executedEffectIsOpenOnlyOnTheWorklistOfTheLastRepairThatHasUndoneIt() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            String firstId = undoPaidOrder(cluster);
            runResubmission(admin, firstId);

            String secondId = runRepair(cluster, "buyer");

            waitForPayouts(admin, firstId, "7 undone by " + secondId, "720", "80 undone by " + secondId);
            assertThat(listOpenEffects(admin, firstId)).containsExactly("irreversible 720");
            assertThat(admin.getWorklistSummary(firstId).path("open").asInt()).isOne();
        }
    }

    @Test
    void effectsOfARepairIncludeThoseThatItsRequestsHaveRepeated() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            runResubmission(admin, undoPaidOrder(cluster));

            String planId =
                    cluster.plan(new Selector("buyer", start, null, null, null)).getId();
            List<JsonNode> plannedRows = admin.getList(AdminClient.getRepairPath(planId) + "/effects");
            cluster.apply(planId);

            for (List<JsonNode> rows :
                    List.of(plannedRows, admin.getList(AdminClient.getRepairPath(planId) + "/effects"))) {
                assertThat(rows)
                        .map(row -> row.path("status").asString() + " "
                                + row.path("payload").asLong())
                        .containsExactlyInAnyOrder("unknown 7", "unknown 80");
            }
        }
    }

    /** The order is undone and restored three times. The fee is signed off only on one of the worklists. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void repetitionReopensOnlyTheRowThatWasSignedOff(int signedIndex) throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            List<String> forgers = List.of("first", "second", "third");
            for (int index = forgers.size() - 1; index >= 0; index--) {
                cluster.call(forgers.get(index), SET_RATE, "shop", 9L - index);
            }
            cluster.call("buyer", ORDER, "shop", 80L);
            ProcessCluster.waitUntil("both payouts", () -> payoutCount.get() >= 2);
            List<String> repairIds = new ArrayList<>();
            for (String forger : forgers) {
                String repairId = runRepair(cluster, forger);
                if (repairIds.size() == signedIndex) {
                    signOffAll(admin, repairId);
                }
                repairIds.add(repairId);
                runResubmission(admin, repairId);
            }

            for (String repairId : repairIds) {
                assertThat(waitForRepeatedFee(admin, repairId).path("open").asBoolean())
                        .as("the fee is open on worklist %s of %s", repairId, repairIds)
                        .isEqualTo(repairId.equals(repairIds.get(signedIndex)));
            }
        }
    }

    @Test
    void repetitionReopensAnEffectThatWasSignedOffWhileItsRequestRan() throws Exception {
        try (TestCluster cluster = startCluster()) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("inflater", SET_RATE, "shop", 9L);
            cluster.call("buyer", REVIEWED_ORDER, "shop", 80L);
            ProcessCluster.waitUntil("the fee", () -> payoutCount.get() >= 1);
            String repairId = runRepair(cluster, "inflater");
            isReviewPending.set(true);
            admin.post(AdminClient.getResubmissionPath(repairId), Map.of());
            ProcessCluster.waitUntil("the review of the restored order", () -> pendingReviewCount.get() > 0);

            signOffAll(admin, repairId);
            int reviewCount = pendingReviewCount.get();
            ProcessCluster.waitUntil("two steps after the sign-off", () -> pendingReviewCount.get() > reviewCount + 1);
            isReviewPending.set(false);

            assertThat(waitForRepeatedFee(admin, repairId).path("open").asBoolean())
                    .as("the fee is open")
                    .isTrue();
        }
    }

    private static JsonNode waitForRepeatedFee(AdminClient admin, String repairId) throws Exception {
        List<JsonNode> rows = new ArrayList<>();
        ProcessCluster.waitUntil("the repeated fee on worklist " + repairId, () -> {
            admin.getList(AdminClient.getRepairPath(repairId) + "/worklist").stream()
                    .filter(row -> row.path("payload").asLong() == FEE_CENTS
                            && row.path("repeated").asBoolean())
                    .forEach(rows::add);
            return !rows.isEmpty();
        });
        return rows.getFirst();
    }

    /** Returns the id of the repair that has found both payouts executed. */
    private String undoPaidOrder(TestCluster cluster) throws Exception {
        cluster.call("inflater", SET_RATE, "shop", 9L);
        cluster.call("buyer", ORDER, "shop", 80L);
        ProcessCluster.waitUntil("both payouts", () -> payoutCount.get() >= 2);
        return runRepair(cluster, "inflater");
    }

    private static JsonNode signOffAll(AdminClient admin, String repairId) throws Exception {
        admin.getWorklistSummary(repairId);
        return admin.post(
                AdminClient.getRepairPath(repairId) + "/worklist/sign-offs", Map.of("all", true, "note", "Done"));
    }

    private static List<String> listOpenEffects(AdminClient admin, String repairId) throws Exception {
        return admin.getList(AdminClient.getRepairPath(repairId) + "/worklist?open=true").stream()
                .map(row -> row.path("status").asString() + " "
                        + row.path("payload").asLong())
                .toList();
    }

    private TestCluster startCluster() throws Exception {
        return TestCluster.start(
                directory, new Shop(), ClusterSpec.builder("shop").service("shop", 1));
    }

    /** Returns the id of the repair whose resubmission has withheld both payouts. */
    private String runFirstIncident(TestCluster cluster) throws Exception {
        AdminClient admin = cluster.getAdminClient();
        cluster.call("inflater", SET_RATE, "shop", 9L);
        cluster.call("blocker", SET_RATE, "shop", 0L);
        cluster.call("buyer", ORDER, "shop", 80L);
        String repairId = runRepair(cluster, "blocker");
        runResubmission(admin, repairId);
        waitForPayouts(admin, repairId, "7", "720");
        return repairId;
    }

    private String runRepair(TestCluster cluster, String principal) throws Exception {
        return cluster.repair(new Selector(principal, start, null, null, null)).getId();
    }

    private static void runResubmission(AdminClient admin, String repairId) throws Exception {
        admin.post(AdminClient.getResubmissionPath(repairId), Map.of());
        assertThat(admin.awaitResubmission(repairId, _ -> false)
                        .path("completed")
                        .asInt())
                .isOne();
    }

    private static void waitForPayouts(AdminClient admin, String repairId, String... expected) throws Exception {
        ProcessCluster.waitUntil(
                "the payouts " + List.of(expected) + " on worklist " + repairId,
                () -> admin.getList(AdminClient.getRepairPath(repairId) + "/worklist").stream()
                        .map(row -> row.path("payload").asLong()
                                + (row.hasNonNull("undone_by_repair")
                                        ? " undone by "
                                                + row.path("undone_by_repair").asString()
                                        : ""))
                        .sorted()
                        .toList()
                        .equals(List.of(expected)));
    }
}
