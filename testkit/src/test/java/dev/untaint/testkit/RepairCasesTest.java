package dev.untaint.testkit;

import static dev.untaint.testkit.Op.add;
import static dev.untaint.testkit.Op.call;
import static dev.untaint.testkit.Op.emit;
import static dev.untaint.testkit.Op.get;
import static dev.untaint.testkit.Op.send;
import static dev.untaint.testkit.Op.set;
import static dev.untaint.testkit.Op.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Situations in which other undo tools lose data, on two log groups. Each test has its own keys and attacker. */
class RepairCasesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static ScriptCluster script;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        script = ScriptCluster.start(directory, 2);
    }

    @AfterAll
    static void stopCluster() {
        script.close();
    }

    /** Copying each record once per field takes minutes at this size. */
    @Test
    @Timeout(60)
    void repairsStepsThatWriteTheMaximumFieldCount() throws Exception {
        int fieldCount = 100_000;
        for (String principal : List.of("wide-attacker", "wide-user")) {
            script.runCommand(
                    principal,
                    "wide",
                    IntStream.range(0, fieldCount)
                            .mapToObj(index -> add("f" + index, 1))
                            .toArray(Op[]::new));
        }

        AdminClient admin = script.cluster().getAdminClient();
        RepairStatus repair = admin.awaitRepair(
                admin.createRepair(Selector.ofPrincipal("wide-attacker"), true), RepairStatus::isDone);

        assertThat(script.getList(repair, "exposed")).isEmpty();
        assertThat(script.getFields("s0", "wide").values()).hasSize(fieldCount).containsOnly(1);
    }

    @Test
    void keepsEveryAdditionOf200WritersToATaintedBalance() throws Exception {
        script.runCommand("balance-attacker", "balance", add("cents", 1_000_000));
        AtomicInteger acknowledgedCount = new AtomicInteger();

        RepairStatus repair = repairUnderLoad("balance-attacker", 200, () -> {
            CallResponse response = script.tryCommand("writer", "balance", add("cents", 1));
            // Admission control refuses a command before its first step.
            if (response.status() != 429) {
                response.requireSuccess();
                acknowledgedCount.incrementAndGet();
            }
        });

        assertThat(repair.getTaintedRequests()).isEqualTo(1);
        assertThat(script.getFields("s0", "balance")).isEqualTo(Map.of("cents", acknowledgedCount.get()));
    }

    @Test
    void removesAKeyThatOneForgedRequestCreatedAndUpdated() throws Exception {
        script.runCommand("create-attacker", "created", set("a", 1), sleep(1), set("a", 2), add("b", 5));

        RepairStatus repair = undo("create-attacker");

        assertThat(script.getFields("s0", "created")).isEmpty();
        assertThat(script.getList(repair, "changes"))
                .map(line -> line.path("field").asString() + ": " + line.path("before") + " -> " + line.path("after"))
                .containsExactlyInAnyOrder("a: 2 -> null", "b: 5 -> null");
    }

    @Test
    void keepsALaterChangeToAnotherFieldOfTheSameKey() throws Exception {
        script.runCommand("seller", "seller", set("rate", 10), set("address", "old"));
        script.runCommand("rate-attacker", "seller", set("rate", 99));
        script.runCommand("seller", "seller", get("address"), set("address", "new"));

        assertThat(undo("rate-attacker").getTaintedRequests()).isEqualTo(1);
        assertThat(script.getFields("s0", "seller")).isEqualTo(Map.of("rate", 10, "address", "new"));
    }

    @Test
    void undoesOnlyTheReadersOfForgedValuesAndKeepsAManualCorrection() throws Exception {
        List<String> expectedIds = new ArrayList<>();
        List<String> writers = List.of("repeat-attacker", "seller", "repeat-attacker", "operator");
        for (int index = 0; index < writers.size(); index++) {
            CallResponse write = script.runCommand(writers.get(index), "corrected", set("rate", index));
            CallResponse read =
                    script.runCommand("buyer", "corrected", get("rate"), call("sales", set("sale" + index, 1)));
            if (writers.get(index).equals("repeat-attacker")) {
                expectedIds.addAll(List.of(write.getRequestId(), read.getRequestId()));
            }
        }

        RepairStatus repair = undo("repeat-attacker");

        assertThat(script.getMemberIds(repair)).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(script.getFields("s0", "corrected")).isEqualTo(Map.of("rate", 3));
        assertThat(script.getFields("s1", "sales")).isEqualTo(Map.of("sale1", 1, "sale3", 1));
    }

    @Test
    void keepsAFieldThatChangesAndChangesBackAfterThePlan() throws Exception {
        script.runCommand("seller", "aba", set("rate", 10));
        script.runCommand("aba-attacker", "aba", set("rate", 99), add("cents", 50));
        RepairStatus plan = script.cluster().plan(Selector.ofPrincipal("aba-attacker"));
        script.runCommand("seller", "aba", set("rate", 20), add("cents", 7));
        script.runCommand("seller", "aba", set("rate", 99), add("cents", -7));

        assertThat(script.cluster().apply(plan.getId()).isDone()).isTrue();

        assertThat(script.getFields("s0", "aba")).isEqualTo(Map.of("rate", 99, "cents", 0));
    }

    @Test
    void repairsAFieldThatKeepsChangingBackWhileTheRepairRuns() throws Exception {
        script.runCommand("owner", "oscillating", set("cents", 100));
        script.runCommand("oscillating-attacker", "oscillating", add("cents", 50));

        repairUnderLoad("oscillating-attacker", 4, () -> {
            script.runCommand("owner", "oscillating", add("cents", 7));
            script.runCommand("owner", "oscillating", add("cents", -7));
        });

        assertThat(script.getFields("s0", "oscillating")).isEqualTo(Map.of("cents", 100));
    }

    @Test
    void compensatesOnceAndFailsADelayedForgedCall() throws Exception {
        script.runCommand("owner", "late", add("cents", 100));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<CallResponse> forged = executor.submit(() -> script.tryCommand(
                    "late-attacker", "late", add("cents", 5), sleep(8_000), call("late", add("cents", 5))));
            await().atMost(TIMEOUT).until(() -> script.getFields("s0", "late").equals(Map.of("cents", 105)));

            RepairStatus repair = undo("late-attacker");
            script.cluster().apply(repair.getId());
            assertThat(undo("late-attacker").getChangedFields()).isZero();

            assertThat(forged.get().status()).isEqualTo(409);
            assertThat(forged.get().getError()).isEqualTo("request_undone");
        }
        assertThat(script.getFields("s0", "late")).isEqualTo(Map.of("cents", 100));
        assertThat(script.getFields("s1", "late")).isEmpty();
    }

    @Test
    void taintsOnlyTheDescendantsOfOneForgedMessageInABatch() throws Exception {
        Op[] batch = IntStream.range(0, 100)
                .mapToObj(index -> send("inbox", add("count", 1), send("outbox", set("message" + index, 1))))
                .toArray(Op[]::new);
        String forgedId = script.runCommand("producer", "batch", batch)
                .body()
                .at("/results/42")
                .asString();
        await().atMost(TIMEOUT).until(() -> script.getFields("s1", "outbox").size() == 100);

        RepairStatus repair = script.cluster().repair(Selector.ofRequestIds(List.of(forgedId)));

        assertThat(script.getMemberIds(repair)).hasSize(2).contains(forgedId);
        assertThat(script.getFields("s1", "inbox")).isEqualTo(Map.of("count", 99));
        assertThat(script.getFields("s1", "outbox")).hasSize(99).doesNotContainKey("message42");
    }

    @Test
    void reportsEveryEffectOfAnUndoneRequest() throws Exception {
        script.runCommand("effect-attacker", "effects", emit("email", 0), emit("reservation", 0));
        script.cluster().awaitQuiescence();
        script.runCommand("effect-attacker", "effects", emit("email", 3_600_000));

        RepairStatus repair = undo("effect-attacker");

        assertThat(script.getList(repair, "effects"))
                .map(line ->
                        line.path("type").asString() + " " + line.path("status").asString())
                .containsExactlyInAnyOrder("email irreversible", "reservation compensated", "email cancelled");
    }

    private static RepairStatus undo(String principal) throws InterruptedException {
        RepairStatus repair = script.cluster().repair(Selector.ofPrincipal(principal));
        assertThat(repair.getState()).isEqualTo("done");
        return repair;
    }

    /** Repeats {@code iteration} on each writer, from before the repair is submitted until after it is done. */
    private static RepairStatus repairUnderLoad(String principal, int writerCount, Iteration iteration)
            throws Exception {
        AtomicBoolean stopped = new AtomicBoolean();
        AtomicInteger iterationCount = new AtomicInteger();
        List<Future<?>> writers = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int index = 0; index < writerCount; index++) {
                    writers.add(executor.submit(() -> {
                        while (!stopped.get()) {
                            iteration.run();
                            iterationCount.incrementAndGet();
                        }
                        return null;
                    }));
                }
                await().atMost(TIMEOUT).until(() -> iterationCount.get() >= writerCount);
                return undo(principal);
            } finally {
                stopped.set(true);
                for (Future<?> writer : writers) {
                    writer.get();
                }
            }
        }
    }

    private interface Iteration {
        void run() throws InterruptedException;
    }
}
