package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call without a valid execution keeps its later steps as predictions, which can contradict its earlier ones. */
class InvalidCallTest extends ReplayEngineTestBase {
    @Test
    void isNotEvaluatedAgainWhileItAwaitsACallee() {
        defineSlowQuery("readMallory", "s0", "k", 14);
        defineSlowQuery("readEve", "s1", "first", 2);
        defineIgnoreRate();
        define(
                "settle",
                _ -> call("s1", "first", "ignoreRate"),
                _ -> call("s1", "slow", "readMallory"),
                step -> {
                    step.put(
                            "total",
                            new Value.Int(step.getCallOutputs().getFirst().body()[0]));
                    return call("s1", "first", "ignoreRate");
                },
                step -> {
                    step.get("total");
                    step.get("copy");
                    return DONE;
                });
        runOnKey("eve", "s1", "first", "forge");
        define("copyFirst", _ -> call("s1", "first", "readEve"), step -> {
            step.put("copy", new Value.Int(step.getCallOutputs().getFirst().body()[0]));
            return DONE;
        });
        runOnKey("ada", "s0", "order", "copyFirst");
        runOnKey("ada", "s0", "order", "settle");
        replay().close();

        // The original and the base of "settle" both match a missing reply of the slow call, and write other totals.
        TestRepair repair = replayWithoutEve();

        assertEquals(new Value.Int(80), cluster.getKey("s0", "order").getValue("total"));
        assertEquals(0, repair.unfinishedCallCount);
    }

    @Test
    void doesNotAlternateBetweenOriginalAndBaseWhileItAwaitsACallee() {
        defineSlowQuery("readMallory", "s0", "k", 14);
        define("readRate", step -> new StepResult.Return(new byte[] {(byte) getNumber(step, "rate")}));
        define(
                "settle",
                _ -> call("s0", "order", "ignoreRate"),
                _ -> call("s1", "slow", "readMallory"),
                step -> call("s0", "order", step.getCallOutputs().getFirst().body()[0] == 99 ? "query" : "readRate"),
                step -> {
                    step.put(
                            "total",
                            new Value.Int(step.getCallOutputs().getFirst().body()[0]));
                    return DONE;
                });
        defineIgnoreRate();
        runOnKey("eve", "s0", "order", "forge");
        runOnKey("ada", "s0", "order", "settle");
        replay().close();

        // The original and the base both match a missing reply of the slow call, and then call different handlers.
        TestRepair repair = replayWithoutEve();

        assertEquals(new Value.Int(0), cluster.getKey("s0", "order").getValue("total"));
        assertEquals(0, repair.unfinishedCallCount);
    }

    private void defineIgnoreRate() {
        define("ignoreRate", step -> {
            step.get("rate");
            return DONE;
        });
    }

    private TestRepair replayWithoutEve() {
        var repair = new TestRepair(
                cluster,
                random,
                new EngineSetup(RepairKind.REPLAY, 0, List.of()),
                new Selector("eve", 0, cluster.nowMillis, null, null),
                List.of(),
                EngineLimits.create(budget.getMaxBytes()),
                budget);
        repair.commit();
        return repair;
    }

    /** Defines a handler that returns the key's rate through {@code depth} nested calls. */
    private void defineSlowQuery(String handler, String service, String key, int depth) {
        for (int level = 0; level < depth; level++) {
            String callee = level == depth - 1 ? "query" : handler + (level + 1);
            define(
                    level == 0 ? handler : handler + level,
                    _ -> call(service, key, callee),
                    step -> new StepResult.Return(
                            step.getCallOutputs().getFirst().body()));
        }
    }

    private void runOnKey(String principal, String service, String key, String handler) {
        cluster.startRequest(principal, createTarget(service, key, handler));
        cluster.drain();
    }
}
