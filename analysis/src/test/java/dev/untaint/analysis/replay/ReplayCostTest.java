package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillFile;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine's tasks, rollbacks and memory. */
class ReplayCostTest extends ReplayEngineTestBase {
    @Test
    void spillsCallsThatExceedTheMemoryBudget() {
        int requestCount = 6_000;
        define("echo", step -> {
            addRate(step);
            return new StepResult.Return(new byte[3_000]);
        });
        IntStream.range(0, requestCount).forEach(_ -> run("ada", "echo"));
        long[] spilledBytes = {0};
        budget = new MemoryBudget(20 << 20, () -> new SpillFile() {
            @Override
            public ByteBuffer allocate(int byteCount) {
                spilledBytes[0] += byteCount;
                return ByteBuffer.allocate(byteCount);
            }

            @Override
            public void delete() {}
        });

        replay();

        assertEquals(new Value.Int(80L * requestCount), getValue("balance"));
        assertTrue(spilledBytes[0] > 4 << 20, () -> spilledBytes[0] + " bytes");
    }

    @Test
    void newCallThatChecksAHotCounterDoesNotFoldIt() {
        int eventCount = 5_000;
        defineQuota(1_000_000);
        run("mallory", "countEvent");
        IntStream.range(0, eventCount).forEach(_ -> run("ada", "countEvent"));
        run("ada", "countIfRateIsRight");
        var accessCount = new AtomicLong();
        cluster.accessCount = accessCount;

        replay();

        assertEquals(new Value.Int(eventCount + 1), getValue("events"));
        // This history has no stored summaries, so the counter's own summary reads each event once.
        assertTrue(accessCount.get() < eventCount + 500, () -> accessCount + " reads");
    }

    @Test
    @ExpectedFailure(message = "reads of the history")
    void newGetOfAHotCounterDoesNotFoldIt() {
        int eventCount = 2_000;
        defineQuota(1_000_000);
        define("copyIfRateIsRight", step -> {
            if (getNumber(step, "rate") == 80) {
                step.put("copy", step.get("events"));
            }
            return DONE;
        });
        run("mallory", "countEvent");
        IntStream.range(0, eventCount).forEach(_ -> run("ada", "countEvent"));
        run("ada", "copyIfRateIsRight");
        var accessCount = new AtomicLong();
        cluster.accessCount = accessCount;

        replay();

        assertEquals(new Value.Int(eventCount), getValue("copy"));
        assertTrue(accessCount.get() < eventCount + 500, () -> accessCount + " reads of the history");
    }

    /** No record has the threshold. A delayed add is placed after the new calls that follow it have been checked. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void thresholdsOfNewCallsAgreeWithASerialRun(int seed) {
        var choices = new SplittableRandom(seed);
        int quota = 1 + choices.nextInt(40);
        defineQuota(quota);
        define("add", step -> {
            step.add("events", 1);
            return DONE;
        });
        define("relay0", _ -> call("s0", "k", "add"), _ -> DONE);
        for (int depth = 1; depth <= 4; depth++) {
            String callee = "relay" + (depth - 1);
            define("relay" + depth, _ -> call("s1", callee, callee), _ -> DONE);
        }
        define("delayedAdd", step -> getNumber(step, "rate") == 80 ? call("s1", "k", "relay4") : DONE, _ -> DONE);
        run("ada", "add");
        run("mallory", "add");
        long expectedCount = 1;
        List<String> handlers = List.of("add", "delayedAdd", "countIfRateIsRight");
        for (int index = 0; index < 30; index++) {
            String handler = handlers.get(choices.nextInt(handlers.size()));
            run("ada", handler);
            expectedCount += handler.equals("countIfRateIsRight") && expectedCount >= quota ? 0 : 1;
        }

        replay();

        assertEquals(new Value.Int(expectedCount), getValue("events"));
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    private void defineQuota(long quota) {
        define("countEvent", step -> {
            if (!step.atLeast("events", quota)) {
                step.add("events", 1);
            }
            return DONE;
        });
        define(
                "countIfRateIsRight",
                step -> getNumber(step, "rate") == 80 ? call("s0", "k", "countEvent") : DONE,
                _ -> DONE);
    }

    @Test
    void replaysChainInFewTasks() {
        int linkCount = 5_000;
        defineLink();
        IntStream.range(0, linkCount).forEach(_ -> run("ada", "link"));
        TestRepair repair = replay();

        assertEquals(new Value.Int(80 + linkCount), getValue("rate"));
        assertEquals(linkCount, repair.getExecutionCount());
        assertTrue(repair.taskCount < 30, () -> repair.taskCount + " tasks");
    }

    @Test
    void reportsItsProgressAndTheChainThatItWaitsFor() {
        defineLink();
        IntStream.range(0, 2_000).forEach(_ -> run("ada", "link"));
        List<ReplayProgress> reports = replay().progressReports;

        assertEquals(
                new ReplayProgress.Chain("s0", "k", "rate"),
                reports.stream().reduce(ReplayProgress::merge).orElseThrow().awaitedChain());
        assertTrue(
                reports.stream().map(ReplayProgress::reachedMillis).distinct().count() > 5, reports::toString);
        assertEquals(reports.getLast().endMillis(), reports.getLast().reachedMillis());
    }

    @Test
    void namesNoChainIfTheRerunsAreIndependent() {
        define("credit", step -> {
            addRate(step);
            return DONE;
        });
        IntStream.range(0, 6_000).forEach(_ -> run("ada", "credit"));
        List<ReplayProgress> reports = replay().progressReports;

        assertTrue(
                reports.size() > 8 && reports.stream().allMatch(report -> report.awaitedChain() == null),
                reports::toString);
    }

    @Test
    void replaysChainOfCalleesInFewTasks() {
        int linkCount = 2_000;
        defineLink();
        define("order", _ -> call("s0", "k", "link"), _ -> DONE);
        for (int index = 0; index < linkCount; index++) {
            cluster.startRequest("ada", createTarget("s1", "order" + index, "order"));
            cluster.drain();
        }
        TestRepair repair = replay();

        assertEquals(new Value.Int(80 + linkCount), getValue("rate"));
        assertTrue(
                repair.getExecutionCount() < 3L * linkCount && repair.taskCount < 200,
                () -> repair.getExecutionCount() + " executions in " + repair.taskCount + " tasks");
    }

    @Test
    void replaysLoopOfNewCallsInFewTasksAndRetractsGuessedCalls() {
        int callCount = 1_000;
        define("credit", step -> {
            step.add("balance", 1);
            return step.atLeast("balance", callCount) ? new StepResult.Return(new byte[] {1}) : DONE;
        });
        cluster.code.handlers.put("batch", _ -> step -> {
            boolean isDone = step.getCallOutputs().isEmpty()
                    ? getNumber(step, "rate") == 99
                    : step.getCallOutputs().getFirst().body().length > 0;
            return isDone ? DONE : call("s0", "k", "credit");
        });
        run("ada", "batch");
        TestRepair repair = replay();

        assertEquals(new Value.Int(callCount), getValue("balance"));
        assertTrue(repair.taskCount < 100, () -> repair.taskCount + " tasks");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 100})
    void replaysACounterWithSeparateCallsInFewTasks(int resetPeriod) {
        int linkCount = 1_000;
        defineSplitCounter(resetPeriod);
        define("scan", step -> new StepResult.Return(encodeLong(step.getAll().hashCode())));
        for (int index = 0; index < linkCount; index++) {
            cluster.startRequest("ada", createTarget("s1", "order" + index, "order"));
            cluster.drain();
            run("auditor", "scan");
        }
        Value recorded = getValue("rate");
        TestRepair repair = replay();

        if (resetPeriod == 0) {
            assertEquals(new Value.Int(80 + linkCount), getValue("rate"));
            assertTrue(repair.taskCount < linkCount / 5, () -> repair.taskCount + " tasks");
            TestRepair revert = createRepair(cluster, RepairKind.REVERT);
            revert.commit();
            assertEquals(recorded, getValue("rate"));
            assertTrue(revert.taskCount < linkCount / 5, () -> revert.taskCount + " tasks in the revert");
        } else {
            // The first reset ends the chain, although the guesses have passed it.
            assertEquals(recorded, getValue("rate"));
            assertEquals(2L * resetPeriod + 1, repair.getCounts().replay().rerunRequests());
        }
        assertTrue(repair.getExecutionCount() < 6L * linkCount, () -> repair.getExecutionCount() + " executions");
    }

    @Test
    void resubmitsACounterWithSeparateCallsInFewTasks() {
        int linkCount = 500;
        defineSplitCounter(0);
        for (int index = 0; index < linkCount; index++) {
            cluster.startRequest("ada", createTarget("s1", "order" + index, "order"));
            cluster.drain();
        }
        createRepair(cluster, RepairKind.REMOVE).commit();
        TestRepair repair = createRepair(cluster, RepairKind.RESUBMIT);
        repair.commit();

        assertEquals(new Value.Int(80 + linkCount), getValue("rate"));
        assertTrue(repair.taskCount < linkCount / 3, () -> repair.taskCount + " tasks");
    }

    @Test
    void repeatsAChainOnceForManyChangedInputs() {
        int linkCount = 1_000;
        define(
                "deposit",
                _ -> new StepResult.Call(List.of(new CallTarget("s1", "account", "credit", false, new byte[] {1}))),
                _ -> DONE);
        cluster.code.handlers.put("credit", invocation -> step -> {
            step.put(
                    "balance",
                    new Value.Int(getNumber(step, "balance") + invocation.input()[0]));
            return DONE;
        });
        define(
                "order",
                _ -> call("s0", "k", "query"),
                step -> new StepResult.Call(List.of(new CallTarget(
                        "s1",
                        "account",
                        "credit",
                        false,
                        step.getCallOutputs().getFirst().body()))),
                _ -> DONE);
        for (int index = 0; index < linkCount; index++) {
            cluster.startRequest("ada", createTarget("s1", "order" + index, index % 2 == 0 ? "order" : "deposit"));
            cluster.drain();
        }
        TestRepair repair = replay();

        assertEquals(
                new Value.Int(81L * linkCount / 2),
                cluster.getKey("s1", "account").getValue("balance"));
        // If each changed link passed through all later ones by itself, there would be 128,000.
        assertTrue(repair.getExecutionCount() < 8L * linkCount, () -> repair.getExecutionCount() + " executions");
    }

    /** Each order whose index is a positive multiple of {@code resetPeriod} sets the counter to 0, after its get. */
    private void defineSplitCounter(int resetPeriod) {
        define("load", step -> new StepResult.Return(encodeLong(getNumber(step, "rate"))));
        cluster.code.handlers.put("store", invocation -> step -> {
            step.put("rate", new Value.Int(decodeLong(invocation.input())));
            return DONE;
        });
        cluster.code.handlers.put("order", invocation -> {
            int index = Integer.parseInt(invocation.key().substring("order".length()));
            boolean resets = resetPeriod > 0 && index > 0 && index % resetPeriod == 0;
            Iterator<TestCode.Steps> steps = List.<TestCode.Steps>of(
                            _ -> call("s0", "k", "load"),
                            step -> {
                                long next = decodeLong(
                                                step.getCallOutputs().getFirst().body())
                                        + 1;
                                return new StepResult.Call(List.of(
                                        new CallTarget("s0", "k", "store", false, encodeLong(resets ? 0 : next))));
                            },
                            _ -> DONE)
                    .iterator();
            return step -> steps.next().runStep(step);
        });
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    private static long decodeLong(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }

    @Test
    void boundsRollbacksInChainWhoseLinksSpanCalls() {
        int linkCount = 1_000;
        cluster.code.handlers.put("store", invocation -> step -> {
            step.put(
                    "count", new Value.Int(getNumber(step, "count") + invocation.input()[0]));
            step.put("rate", new Value.Int(invocation.input()[0]));
            return DONE;
        });
        define(
                "order",
                _ -> call("s0", "k", "query"),
                step -> new StepResult.Call(List.of(new CallTarget("s0", "k", "store", false, new byte[] {
                    (byte) (step.getCallOutputs().getFirst().body()[0] + 1)
                }))),
                _ -> DONE);
        for (int index = 0; index < linkCount; index++) {
            cluster.startRequest("ada", createTarget("s1", "order" + index, "order"));
            cluster.drain();
        }
        TestRepair repair = replay();

        assertEquals(new Value.Int((byte) (80 + linkCount)), getValue("rate"));
        // Each link needs three executions. Without a bound on rollbacks, there are 500,000.
        assertTrue(repair.getExecutionCount() < 6L * linkCount, () -> repair.getExecutionCount() + " executions");
    }

    @Test
    void rerunsNoRequestThatOnlyAddsToChangedCounter() {
        define("pay", ReplayEngineTest::addRate);
        define("tip", step -> {
            step.add("balance", step.atLeast("balance", 1_000_000) ? 0 : 1);
            return DONE;
        });
        run("ada", "pay");
        IntStream.range(0, 1_000).forEach(_ -> run("bob", "tip"));
        budget = new MemoryBudget(100_000);

        assertEquals(1, replay().getExecutionCount());
        assertEquals(new Value.Int(1_080), getValue("balance"));
    }

    @Test
    void refusesBeyondTheMemoryBudget() {
        defineLink();
        IntStream.range(0, 1_000).forEach(_ -> run("ada", "link"));
        budget = new MemoryBudget(100_000);
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
        repair.runRound(StepOrder.MAX);

        assertTrue(repair.refusal.contains("memory budget") && repair.refusal.contains("more heap"), repair.refusal);
    }

    private void defineLink() {
        define("link", step -> {
            step.put("rate", new Value.Int(getNumber(step, "rate") + 1));
            return DONE;
        });
    }
}
