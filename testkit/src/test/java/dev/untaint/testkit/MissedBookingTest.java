package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterSpec;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A booking that a reconciler or a consumer should have made is either there, or has an open row. */
@Timeout(120)
class MissedBookingTest {
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final Field<Long> BOOKS_DIRECTLY = Field.int64("books_directly");
    private static final Operation<Long, Long> MULTIPLY = new Operation<>(
            "multiply",
            ValueType.INT64,
            ValueType.INT64,
            (current, factor) -> requireNonNullElse(current, 0L) * factor);
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("bank", "set_rate", Long.class);
    private static final CommandRef<Void, Void> ADD_INTEREST = CommandRef.of("bank", "add_interest", Void.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("bank", "pay", Void.class);
    private static final CommandRef<Void, Void> PUBLISH = CommandRef.of("bank", "publish", Void.class);
    private static final CommandRef<Long, Void> BOOK = CommandRef.of("bank", "book", Long.class);
    private static final CommandRef<Long, Void> FORWARD = CommandRef.of("bank", "forward", Long.class);
    private static final CommandRef<Long, Void> RELAY = CommandRef.of("bank", "relay", Long.class);
    private static final CommandRef<Long, Void> SET_MODE = CommandRef.of("bank", "set_mode", Long.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("bank", "get_balance", Long.class);
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final EffectType<Long> MESSAGE = new EffectType<>("message", Long.class);

    private final BlockingQueue<String> tokens = new LinkedBlockingQueue<>();
    private final Semaphore relayPermits = new Semaphore(0);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfAnOperationKeepsALaterReconciler(boolean isReplayed) throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("accomplice", ADD_INTEREST, "ada", null);
            forgeRate(cluster, "ada", PAY);
            Selector selector = Selector.ofPrincipal("attacker");
            runRepair(cluster, isReplayed ? RepairRequest.replay(selector) : RepairRequest.remove(selector));

            runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("accomplice")));

            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(isReplayed ? -19 : -99);
        }
    }

    @Test
    void failedChildOfAReconcilerIsListed() throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            forgeRate(cluster, "sending", PAY);

            String id = runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("attacker")));

            assertThat(listOpenRows(cluster, id))
                    .containsExactlyInAnyOrder("changed payout 99", "reconciliation_failed book -19");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childOfAReconcilerThatALaterRepairTakesAwayIsListedUntilItIsRestored(boolean isReplayed)
            throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("accomplice", BOOK, "sending", 100L);
            forgeRate(cluster, "sending", PAY);
            runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("attacker")));
            assertThat(cluster.call("ada", GET_BALANCE, "sending", null)).isEqualTo(81);

            Selector selector = Selector.ofPrincipal("accomplice");
            String id =
                    runRepair(cluster, isReplayed ? RepairRequest.replay(selector) : RepairRequest.remove(selector));

            assertThat(listOpenRows(cluster, id)).containsExactly("reconciliation_failed book -19");

            String revertId = runRepair(cluster, RepairRequest.revert(id));

            assertThat(cluster.call("ada", GET_BALANCE, "sending", null)).isEqualTo(81);
            assertThat(listOpenRows(cluster, id)).isEmpty();
            assertThat(listOpenRows(cluster, revertId)).isEmpty();
        }
    }

    @Test
    void rowOfAFailedChildIsClosedWhileItsSenderIsUndone() throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("accomplice", SET_MODE, "forwarding", 0L);
            forgeRate(cluster, "forwarding", PAY);
            String replayId = runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("attacker")));
            assertThat(listOpenRows(cluster, replayId)).contains("reconciliation_failed book -19");

            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("accomplice")));

            assertThat(listOpenRows(cluster, replayId)).containsExactly("changed payout 99");
            assertThat(listOpenRows(cluster, removalId)).containsExactly("reconciliation_failed forward -19");

            String revertId = runRepair(cluster, RepairRequest.revert(removalId));

            assertThat(listOpenRows(cluster, replayId)).containsExactly("changed payout 99");
            assertThat(listOpenRows(cluster, removalId)).isEmpty();
            assertThat(listOpenRows(cluster, revertId)).containsExactly("reconciliation_failed book -19");
        }
    }

    @Test
    void rowOfAnUndoneChildIsClosedOnceItsSenderBooksDirectly() throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            String id = undoChild(cluster, 1);
            String replayId = runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("accomplice")));

            assertThat(cluster.call("ada", GET_BALANCE, "forwarding", null)).isEqualTo(-19);
            assertThat(listOpenRows(cluster, id))
                    .as("the rows of the booked amount")
                    .isEmpty();
            assertThat(listOpenRows(cluster, replayId)).isEmpty();

            String revertId = runRepair(cluster, RepairRequest.revert(replayId));

            assertThat(cluster.call("ada", GET_BALANCE, "forwarding", null)).isZero();
            assertThat(listOpenRows(cluster, id)).isEmpty();
            assertThat(listOpenRows(cluster, revertId)).containsExactly("reconciliation_failed book -19");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowOfAnUndoneChildFollowsTheAmountThatItsSenderSends(boolean isSigned) throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            String id = undoChild(cluster, -9);
            if (isSigned) {
                signOffFirstRow(cluster, id);
            }
            String replayId = runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("accomplice")));

            assertThat(cluster.call("ada", GET_BALANCE, "forwarding", null)).isEqualTo(-9);
            assertThat(listOpenRows(cluster, id)).as("the bookings to reverse").hasSize(isSigned ? 1 : 0);
            assertThat(listOpenRows(cluster, replayId)).containsExactly("reconciliation_failed book -10");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liftNeedsAConfirmationIfAReconcilerHasBookedAForgedPayload(boolean isForged) throws InterruptedException {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("accomplice", SET_RATE, "ada", 1_000_000L);
            forgeRate(cluster, "ada", PAY);
            admin.post("/v1/containments", Map.of("principal", "accomplice"));
            for (String principal : isForged ? List.of("attacker", "accomplice") : List.of("accomplice", "attacker")) {
                runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal(principal)));
            }

            if (isForged) {
                assertThatThrownBy(() -> admin.post("/v1/containments/lift", Map.of("principal", "accomplice")))
                        .hasMessageContainingAll("on bank/ada", "--allow-forged-bookings");
                assertThat(admin.get("/v1/containments").path("containments")).hasSize(1);
            }
            admin.post("/v1/containments/lift", Map.of("principal", "accomplice", "allow_forged_bookings", isForged));

            assertThat(admin.get("/v1/containments").path("containments")).isEmpty();
        }
    }

    @Test
    void revertListsAConsequenceThatWasRefused() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            forgeRate(cluster, "ada", PUBLISH);
            String token = tokens.take();
            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("attacker")));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(consumeMessage(cluster, token)).isEqualTo(409);
            }
            assertThat(listOpenRows(cluster, removalId)).containsExactly("irreversible message 99");

            String revertId = runRepair(cluster, RepairRequest.revert(removalId));

            assertThat(listOpenRows(cluster, revertId)).containsExactly("missing_consequence book 99");

            assertThat(consumeMessage(cluster, token)).isEqualTo(200);

            assertThat(listOpenRows(cluster, revertId))
                    .as("the rows after a redelivery")
                    .isEmpty();
        }
    }

    @Test
    void failedRedeliveryLeavesTheRowOfAMissingConsequenceUnchanged() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            forgeRate(cluster, "ada", PUBLISH);
            String token = tokens.take();
            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("attacker")));
            assertThat(consumeMessage(cluster, token)).isEqualTo(409);
            String revertId = runRepair(cluster, RepairRequest.revert(removalId));

            assertThat(consumeMessage(cluster, token, BOOK, -99)).isEqualTo(422);
            assertThat(listOpenRows(cluster, revertId)).containsExactly("missing_consequence book 99");

            signOffFirstRow(cluster, revertId);
            assertThat(consumeMessage(cluster, token, BOOK, -99)).isEqualTo(422);
            assertThat(listOpenRows(cluster, revertId)).isEmpty();

            assertThat(consumeMessage(cluster, token)).isEqualTo(200);
            assertThat(listOpenRows(cluster, revertId)).containsExactly("missing_consequence book 99");
        }
    }

    @Test
    void rowOfAMissingConsequenceFollowsTheOutcomeOfARedeliveryWithACall() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            forgeRate(cluster, "ada", PUBLISH);
            String token = tokens.take();
            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("attacker")));
            assertThat(consumeMessage(cluster, token, RELAY, -99)).isEqualTo(409);
            String revertId = runRepair(cluster, RepairRequest.revert(removalId));
            assertThat(listOpenRows(cluster, revertId)).containsExactly("missing_consequence relay -99");
            List<String> openRow = List.of("uncertain_consequence relay -99");

            relayPermits.release();
            assertThat(consumeMessage(cluster, token, RELAY, -99)).isEqualTo(422);
            assertThat(listOpenRows(cluster, revertId))
                    .as("the rows after a failure")
                    .isEqualTo(openRow);

            cluster.call("accomplice", BOOK, "relayed", 100L);
            var redelivery = new FutureTask<>(() -> consumeMessage(cluster, token, RELAY, -99));
            Thread.ofVirtual().start(redelivery);
            await().until(relayPermits::hasQueuedThreads);
            assertThat(listOpenRows(cluster, revertId))
                    .as("the rows before the end")
                    .isEqualTo(openRow);
            relayPermits.release(Integer.MAX_VALUE);
            assertThat(redelivery.get()).isEqualTo(200);
            assertThat(listOpenRows(cluster, revertId))
                    .as("the rows after a success")
                    .isEmpty();

            runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("accomplice")));
            assertThat(listOpenRows(cluster, revertId))
                    .as("the rows after a failure in a replay")
                    .isEqualTo(openRow);
        }
    }

    @Test
    void signedRowOpensAgainAfterEachRedeliveryThatFailsAfterACall() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            relayPermits.release(Integer.MAX_VALUE);
            forgeRate(cluster, "ada", PUBLISH);
            String token = tokens.take();
            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("attacker")));
            assertThat(consumeMessage(cluster, token, RELAY, -99)).isEqualTo(409);
            String revertId = runRepair(cluster, RepairRequest.revert(removalId));
            String path = AdminClient.getRepairPath(revertId) + "/worklist";

            for (int attempt = 0; attempt < 2; attempt++) {
                var row = cluster.getAdminClient().getList(path).getFirst();
                Map<String, Object> signOff = Map.of(
                        "effect_ids", List.of(row.path("effect_id").asString()),
                        "reviewed_digest", row.path("digest").asLong(),
                        "note", "Booked");
                cluster.getAdminClient().post(path + "/sign-offs", signOff);
                assertThat(listOpenRows(cluster, revertId)).isEmpty();

                assertThat(consumeMessage(cluster, token, RELAY, -99)).isEqualTo(422);

                assertThat(listOpenRows(cluster, revertId)).containsExactly("uncertain_consequence relay -99");
                assertThat(cluster.getAdminClient()
                                .getList(path)
                                .getFirst()
                                .path("digest")
                                .asLong())
                        .isNotEqualTo(row.path("digest").asLong());
            }
        }
    }

    @Test
    void replayListsAnUndoneConsequenceOfAnUnchangedEffectUntilItIsRestored() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            String replayId = moveEmitToAnotherRequest(cluster, "ada", "attacker");
            assertThat(listOpenRows(cluster, replayId)).containsExactly("missing_consequence book 99");

            String revertId = runRepair(cluster, RepairRequest.revert(replayId));

            assertThat(cluster.call("ada", GET_BALANCE, "seller", null)).isEqualTo(99);
            assertThat(listOpenRows(cluster, replayId)).isEmpty();
            assertThat(listOpenRows(cluster, revertId)).isEmpty();
        }
    }

    @Test
    void signedRowOfAMissingConsequenceOpensAgainWhenARemovalUndoesItsEffect() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            forgeRate(cluster, "ada", PUBLISH);
            RepairRequest removal = RepairRequest.remove(Selector.ofPrincipal("attacker"));
            String removalId = runRepair(cluster, removal);
            assertThat(consumeMessage(cluster, tokens.take())).isEqualTo(409);
            String revertId = runRepair(cluster, RepairRequest.revert(removalId));
            signOffFirstRow(cluster, revertId);
            assertThat(listOpenRows(cluster, revertId)).isEmpty();

            runRepair(cluster, removal);

            assertThat(listOpenRows(cluster, revertId)).containsExactly("missing_consequence book 99");
        }
    }

    /** The cases share a cluster, so that they wait for one expiry. */
    @Test
    void rowsOfMissingConsequencesOutlastTheirCommands() throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("test").service("bank", 1).settings(Map.of("retention_seconds", 15));
        try (TestCluster cluster = TestCluster.start(
                directory, new TestCluster.FixedApplication("test", List.of(createService())), spec)) {
            forgeRate(cluster, "ada", PUBLISH);
            String token = tokens.take();
            String removalId = runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("attacker")));
            assertThat(consumeMessage(cluster, token)).isEqualTo(409);
            String redeliveredId = runRepair(cluster, RepairRequest.revert(removalId));
            assertThat(consumeMessage(cluster, token)).isEqualTo(200);

            String reopenedId = moveEmitToAnotherRequest(cluster, "bob", "accomplice");
            signOffFirstRow(cluster, reopenedId);
            runRepair(cluster, RepairRequest.revert(reopenedId));

            String undoneId = moveEmitToAnotherRequest(cluster, "eve", "intruder");

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.getAdminClient().getList("/v1/history").stream()
                            .noneMatch(line -> line.path("type").asString().equals("step")));

            List<String> openRow = List.of("missing_consequence book 99");
            await().during(Duration.ofSeconds(3))
                    .atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(List.of(
                                    listOpenRows(cluster, redeliveredId),
                                    listOpenRows(cluster, reopenedId),
                                    listOpenRows(cluster, undoneId)))
                            .as("the open rows of a redelivered, a signed and restored, and an undone command")
                            .containsExactly(List.of(), openRow, openRow));
        }
    }

    /** Returns the id of a replay in which the scheduler's request makes the emit that {@code forger}'s had made. */
    private String moveEmitToAnotherRequest(TestCluster cluster, String key, String forger) throws Exception {
        cluster.call("admin", SET_RATE, key, 99L);
        cluster.call(forger, PUBLISH, key, null);
        consumeMessage(cluster, tokens.take());
        cluster.call(forger, SET_RATE, key, 0L);
        cluster.call("scheduler", PUBLISH, key, null);
        return runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal(forger)));
    }

    /** Returns the id of the removal that has undone the child. Its sender has seen a forged mode. */
    private static String undoChild(TestCluster cluster, long honestMode) throws InterruptedException {
        cluster.call("admin", SET_MODE, "forwarding", honestMode);
        cluster.call("accomplice", SET_MODE, "forwarding", 0L);
        cluster.call("depositor", BOOK, "forwarding", 100L);
        forgeRate(cluster, "forwarding", PAY);
        runRepair(cluster, RepairRequest.replay(Selector.ofPrincipal("attacker")));
        return runRepair(cluster, RepairRequest.remove(Selector.ofPrincipal("depositor")));
    }

    private static void forgeRate(TestCluster cluster, String key, CommandRef<Void, Void> command)
            throws InterruptedException {
        cluster.call("attacker", SET_RATE, key, 99L);
        cluster.call("scheduler", command, key, null);
        cluster.awaitQuiescence();
    }

    private static int consumeMessage(TestCluster cluster, String token) throws Exception {
        return consumeMessage(cluster, token, BOOK, 99);
    }

    /** Returns the status of the response. */
    private static int consumeMessage(TestCluster cluster, String token, CommandRef<Long, Void> command, long cents)
            throws Exception {
        URI url = cluster.getClusterFile()
                .getServiceNode("bank-0")
                .httpUrl()
                .resolve("/v1/bank/seller/" + command.name());
        HttpRequest request = HttpRequest.newBuilder(url)
                .headers("Untaint-Principal", "consumer", "Untaint-Cause", token)
                .POST(HttpRequest.BodyPublishers.ofString(Long.toString(cents)))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static void signOffFirstRow(TestCluster cluster, String repairId) throws InterruptedException {
        String path = AdminClient.getRepairPath(repairId) + "/worklist";
        String rowId = cluster.getAdminClient()
                .getList(path)
                .getFirst()
                .path("effect_id")
                .asString();
        cluster.getAdminClient().post(path + "/sign-offs", Map.of("effect_ids", List.of(rowId), "note", "Booked"));
    }

    private static String runRepair(TestCluster cluster, RepairRequest request) throws InterruptedException {
        String id = cluster.repair(request).getId();
        cluster.getAdminClient().awaitSweep(id);
        cluster.awaitQuiescence();
        return id;
    }

    private static List<String> listOpenRows(TestCluster cluster, String id) throws InterruptedException {
        return cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/worklist").stream()
                .filter(row -> row.path("open").asBoolean())
                .map(row ->
                        row.path("status").asString() + " " + row.path("type").asString() + " " + row.path("payload"))
                .toList();
    }

    private Service createService() {
        return Service.named("bank")
                .operation(MULTIPLY)
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .voidCommand(ADD_INTEREST, (context, _) -> context.apply(BALANCE, MULTIPLY, 2L), PUBLIC)
                .voidCommand(
                        PAY,
                        (context, _) -> context.emit(PAYOUT, context.getOrDefault(RATE, 80L)),
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(
                        PUBLISH,
                        (context, _) -> {
                            long cents = context.getOrDefault(RATE, 80L);
                            if (cents > 0) {
                                context.emit(MESSAGE, cents);
                            }
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(
                        BOOK,
                        (context, cents) -> {
                            if (cents < 0 && !context.atLeast(BALANCE, -cents)) {
                                throw new HandlerFailedException("insufficient funds");
                            }
                            context.add(BALANCE, cents);
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(
                        RELAY,
                        (context, cents) -> {
                            context.call(SET_MODE, "relayed", 0L);
                            relayPermits.acquireUninterruptibly();
                            context.call(BOOK, "relayed", cents);
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .voidCommand(SET_MODE, (context, mode) -> context.set(BOOKS_DIRECTLY, mode), PUBLIC)
                .voidCommand(
                        FORWARD,
                        (context, cents) -> {
                            long mode = context.getOrDefault(BOOKS_DIRECTLY, 0L);
                            if (mode == 1) {
                                context.add(BALANCE, cents);
                            } else if (mode < 0) {
                                context.add(BALANCE, mode);
                                context.send(BOOK, context.key(), cents - mode);
                            } else {
                                context.send(BOOK, context.key(), cents);
                            }
                        },
                        RESUBMITTABLE)
                .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                .causalEffect(MESSAGE, (_, _, cause) -> tokens.add(cause))
                .effect(PAYOUT, (_, _) -> {})
                .reconciler(PAYOUT, (context, before, after) -> {
                    long cents = requireNonNullElse(after, 0L) - requireNonNullElse(before, 0L);
                    if (context.key().equals("sending")) {
                        context.send(BOOK, context.key(), cents);
                    } else if (context.key().equals("forwarding")) {
                        context.send(FORWARD, context.key(), cents);
                    } else {
                        context.add(BALANCE, cents);
                    }
                })
                .build();
    }
}
