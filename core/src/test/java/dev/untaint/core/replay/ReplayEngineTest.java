package dev.untaint.core.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.record.CallId;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.EngineSetup;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.replay.model.Removal;
import dev.untaint.core.replay.model.StepOrder;
import dev.untaint.core.replay.model.StopReason;
import dev.untaint.core.step.CallTarget;
import dev.untaint.core.step.StepContext;
import dev.untaint.core.step.StepResult;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the generated programs do not cover: code and records that cannot be replayed, and the engine's costs. */
class ReplayEngineTest {
    private static final StepResult DONE = new StepResult.Return(new byte[0]);

    private final SplittableRandom random = new SplittableRandom(1);
    private final LiveCluster cluster = new LiveCluster(random, 2);
    private MemoryBudget budget = new MemoryBudget(1 << 28);

    @BeforeEach
    void forgeRate() {
        define("setRate", step -> {
            step.put("rate", new Value.Int(80));
            return DONE;
        });
        define("forge", step -> {
            step.put("rate", new Value.Int(99));
            return DONE;
        });
        define("query", step -> new StepResult.Return(new byte[] {(byte) getNumber(step, "rate")}));
        run("seller", "setRate");
        run("mallory", "forge");
    }

    @Test
    void removesRequestWhoseCodeDoesNotRepeatItsRecord() {
        long[] runCount = {0};
        define("pay", step -> {
            step.put("balance", new Value.Int(getNumber(step, "rate") + runCount[0]++));
            return DONE;
        });
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @Test
    void detectsCodeThatIsNotDeterministicOnlyOnTheNewPath() {
        long[] runCount = {0};
        define(
                "pay",
                step -> getNumber(step, "rate") == 99 ? DONE : call("s1", "key" + runCount[0]++, "query"),
                _ -> DONE);
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
    }

    @Test
    void detectsCalleeWithoutRecordWhoseOutputIsNotDeterministic() {
        byte[] runCount = {0};
        define("draw", _ -> new StepResult.Return(new byte[] {runCount[0]++}));
        define("pay", _ -> call("s1", "k", "draw"), ReplayEngineTest::addRate);
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
    }

    @Test
    void neverRunsHandlersOfRequestThatIsNotResubmittable() {
        int[] runCount = {0};
        define("pay", step -> {
            runCount[0]++;
            return addRate(step);
        });
        define("fixed", _ -> call("s0", "k", "pay"), _ -> DONE);
        long id = run("ada", "fixed");

        assertStopped(StopReason.NOT_RESUBMITTABLE, id, replay());
        assertEquals(1, runCount[0]);
    }

    @Test
    void repeatsHttpCallOnlyBeforeTheFirstDifference() {
        TestCode.Steps exchange = _ -> new StepResult.Await(_ -> fail("a replay must not send an HTTP request"));
        define("early", exchange, step -> {
            step.add("balance", step.getCallOutputs().getFirst().body()[0]);
            return addRate(step);
        });
        define(
                "late",
                step -> {
                    addRate(step);
                    return exchange.runStep(step);
                },
                _ -> DONE);
        long earlyId = run("ada", "early");
        long lateId = run("bob", "late");
        TestRepair repair = replay();

        assertNull(repair.findRemoval(earlyId));
        assertStopped(StopReason.HTTP_CALL, lateId, repair);
        assertEquals(new Value.Int(87), getValue("balance"));
    }

    @Test
    void stopsHandlerThatNeverEnds() {
        cluster.code.handlers.put("poll", _ -> step -> getNumber(step, "rate") == 99 ? DONE : new StepResult.Sleep(1));
        long id = run("ada", "poll");

        assertStopped(StopReason.LIMIT_EXCEEDED, id, replay());
    }

    @Test
    void removesRequestWhoseMiddleCallHasLostItsRecord() {
        define("credit", step -> {
            step.add("balance", 1);
            return DONE;
        });
        define("middle", _ -> call("s0", "k", "credit"), _ -> DONE);
        define("pay", step -> getNumber(step, "rate") == 99 ? call("s1", "k", "middle") : DONE, _ -> DONE);
        cluster.recordFilter = step -> step.handler().equals("middle") ? null : step;
        long id = run("ada", "pay");

        assertStopped(StopReason.RECORD_INCOMPLETE, id, replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @Test
    void removesRequestWithRecordsOfVersion1AndReplaysLaterOnes() {
        LiveCluster upgraded = new LiveCluster(random, 1);
        define("pay", ReplayEngineTest::addRate);
        upgraded.code.handlers.putAll(cluster.code.handlers);
        upgraded.recordFilter = ReplayEngineTest::convertToVersion1;
        upgraded.startRequest("seller", createTarget("s0", "k", "setRate"));
        upgraded.startRequest("mallory", createTarget("s0", "k", "forge"));
        long oldId = upgraded.startRequest("ada", createTarget("s0", "k", "pay"));
        upgraded.recordFilter = step -> step;
        upgraded.startRequest("bob", createTarget("s0", "k", "pay"));
        TestRepair repair = createRepair(upgraded, RepairKind.REPLAY);
        repair.commit();

        assertEquals(new Value.Int(80), upgraded.getKey("s0", "k").getValue("balance"));
        assertEquals(
                new Removal(MemberBatch.STOPPED, StopReason.OLD_RECORD_FORMAT, 1),
                Objects.requireNonNull(repair.revisions.get(new CallId(oldId, "@0:3")))
                        .changes()
                        .removal());
    }

    @Test
    void distinguishesStepsOfVersion1AtEqualPositionsOfTwoShards() {
        define("credit", ReplayEngineTest::addRate);
        define(
                "pay",
                step -> {
                    step.add("paymentCount", 1);
                    return call("s0", "k", "credit");
                },
                _ -> DONE);
        LiveCluster upgraded = new LiveCluster(random, 1);
        upgraded.code.handlers.putAll(cluster.code.handlers);
        upgraded.recordFilter = ReplayEngineTest::convertToVersion1;
        upgraded.startRequest("seller", createTarget("s1", "k", "setRate"));
        upgraded.startRequest("mallory", createTarget("s0", "k", "forge"));
        upgraded.startRequest("ada", createTarget("s1", "k", "pay"));
        upgraded.drain();
        createRepair(upgraded, RepairKind.REPLAY).commit();

        assertEquals(Value.ABSENT, upgraded.getKey("s0", "k").getValue("balance"));
        assertEquals(Value.ABSENT, upgraded.getKey("s1", "k").getValue("paymentCount"));
    }

    @Test
    void revertRepeatsOriginalsAfterTheCodeHasChanged() {
        define("pay", ReplayEngineTest::addRate);
        long id = run("ada", "pay");
        replay();
        define("pay", _ -> DONE);
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertNull(revert.findRemoval(id));
        assertEquals(new Value.Int(99), getValue("balance"));
    }

    @Test
    void revertRetractsStopIfOriginalAndBaseDifferInDifferentFields() {
        runDelayedFeeWrite();
        define("pay", step -> {
            step.add("balance", getNumber(step, "fee") + getNumber(step, "rate"));
            return DONE;
        });

        assertRevertRepeatsPayment(run("ada", "pay"));
    }

    @Test
    void revertRetractsStopIfOriginalDiffersInFieldAndBaseInInput() {
        runDelayedFeeWrite();
        cluster.code.handlers.put("pay", invocation -> step -> {
            step.add("balance", getNumber(step, "fee") + invocation.input()[0]);
            return DONE;
        });
        define(
                "order",
                step -> new StepResult.Call(List.of(
                        new CallTarget("s0", "k", "pay", false, new byte[] {(byte) getNumber(step, "rate")}))),
                _ -> DONE);

        assertRevertRepeatsPayment(run("ada", "order"));
    }

    @Test
    void replaysReleasedChildThatStartsDuringTheNextRepair() {
        cluster.code.handlers.put("child", invocation -> step -> {
            step.put("sentId", new Value.Int(invocation.request().getSentId()));
            step.put("balance", new Value.Int(invocation.input()[0]));
            return DONE;
        });
        define("pay", step -> {
            step.put(
                    "childId",
                    new Value.Int(step.send("s0", "k", "child", new byte[] {(byte) getNumber(step, "rate")}, 60_000)));
            return DONE;
        });
        run("ada", "pay");
        replay();
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.runRound(cluster.getKnownOrder());
        cluster.releaseChild(cluster.heldChildren.keySet().iterator().next());
        cluster.runSteps(1);
        assertEquals(new Value.Int(80), getValue("balance"));
        revert.commit();

        assertEquals(new Value.Int(99), getValue("balance"));
        assertEquals(getValue("childId"), getValue("sentId"));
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

    private static StreamRecord.Step convertToVersion1(StreamRecord.Step step) {
        return new StreamRecord.Step(
                step.request(),
                step.callPath(),
                step.key(),
                step.handler(),
                step.timeMillis(),
                step.epoch(),
                step.ops(),
                step.input(),
                step.childDueMillis(),
                step.outcome());
    }

    /**
     * Sets "fee" to 5 if "rate" is 99, through a chain of child requests that alternate between the groups. A revert
     * therefore restores "fee" many batches after "rate".
     */
    private void runDelayedFeeWrite() {
        byte childCount = 41;
        cluster.code.handlers.put("forward", invocation -> step -> {
            int remainingCount = invocation.input()[0] - 1;
            if (remainingCount == 0) {
                step.put("fee", new Value.Int(5));
            } else {
                step.send(remainingCount % 2 == 0 ? "s1" : "s0", "k", "forward", new byte[] {(byte) remainingCount}, 0);
            }
            return DONE;
        });
        define("checkRate", step -> {
            if (getNumber(step, "rate") == 99) {
                step.send("s0", "k", "forward", new byte[] {childCount}, 0);
            }
            return DONE;
        });
        run("bob", "checkRate");
        cluster.runSteps(childCount);
    }

    /** Replays, makes the handler "pay" irreproducible, and reverts. Request {@code requestId} must not be removed. */
    private void assertRevertRepeatsPayment(long requestId) {
        assertEquals(new Value.Int(104), getValue("balance"));
        replay();
        assertEquals(new Value.Int(80), getValue("balance"));
        define("pay", _ -> DONE);
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertNull(revert.findRemoval(requestId));
        assertEquals(new Value.Int(104), getValue("balance"));
    }

    private void defineLink() {
        define("link", step -> {
            step.put("rate", new Value.Int(getNumber(step, "rate") + 1));
            return DONE;
        });
    }

    private void define(String handler, TestCode.Steps... steps) {
        cluster.code.handlers.put(handler, _ -> {
            Iterator<TestCode.Steps> remaining = List.of(steps).iterator();
            return step -> remaining.next().runStep(step);
        });
    }

    private long run(String principal, String handler) {
        long id = cluster.startRequest(principal, createTarget("s0", "k", handler));
        cluster.drain();
        return id;
    }

    private TestRepair createRepair(LiveCluster target, RepairKind kind) {
        return new TestRepair(
                target,
                random,
                new EngineSetup(kind, kind.hasTarget() ? 1 : 0, kind == RepairKind.REVERT ? List.of(1L) : List.of()),
                kind.hasTarget() ? Selector.NONE : new Selector("mallory", 0, target.nowMillis, null, null),
                List.of(),
                EngineLimits.create(budget.getMaxBytes()),
                budget);
    }

    private TestRepair replay() {
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
        repair.commit();
        return repair;
    }

    private Value getValue(String field) {
        return cluster.getKey("s0", "k").getValue(field);
    }

    private static void assertStopped(StopReason reason, long requestId, TestRepair repair) {
        assertEquals(new Removal(MemberBatch.STOPPED, reason, 1), repair.findRemoval(requestId));
    }

    private static StepResult addRate(StepContext step) {
        step.add("balance", getNumber(step, "rate"));
        return DONE;
    }

    private static long getNumber(StepContext step, String field) {
        return step.get(field) instanceof Value.Int(long number) ? number : 0;
    }

    private static StepResult call(String service, String key, String handler) {
        return new StepResult.Call(List.of(createTarget(service, key, handler)));
    }

    private static CallTarget createTarget(String service, String key, String handler) {
        return new CallTarget(service, key, handler, handler.equals("query"), new byte[0]);
    }
}
