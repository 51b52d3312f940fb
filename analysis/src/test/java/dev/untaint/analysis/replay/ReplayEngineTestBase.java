package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;

/** A cluster in which a forgery has changed the field "rate" from 80 to 99. */
abstract class ReplayEngineTestBase {
    static final StepResult DONE = new StepResult.Return(new byte[0]);

    final SplittableRandom random = new SplittableRandom(1);
    final LiveCluster cluster = new LiveCluster(random, 2);
    MemoryBudget budget = new MemoryBudget(1 << 28);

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

    void define(String handler, TestCode.Steps... steps) {
        cluster.code.handlers.put(handler, _ -> {
            Iterator<TestCode.Steps> remaining = List.of(steps).iterator();
            return step -> remaining.next().runStep(step);
        });
    }

    long run(String principal, String handler) {
        long id = cluster.startRequest(principal, createTarget("s0", "k", handler));
        cluster.drain();
        return id;
    }

    TestRepair createRepair(LiveCluster target, RepairKind kind) {
        return new TestRepair(
                target,
                random,
                new EngineSetup(kind, kind.hasTarget() ? 1 : 0, kind == RepairKind.REVERT ? List.of(1L) : List.of()),
                kind.hasTarget() ? Selector.NONE : new Selector("mallory", 0, target.nowMillis, null, null),
                List.of(),
                EngineLimits.create(budget.getMaxBytes()),
                budget);
    }

    TestRepair replay() {
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
        repair.commit();
        return repair;
    }

    Value getValue(String field) {
        return cluster.getKey("s0", "k").getValue(field);
    }

    static void assertStopped(StopReason reason, long requestId, TestRepair repair) {
        assertEquals(new Removal(MemberBatch.STOPPED, reason, 1), repair.findRemoval(requestId));
    }

    static StepResult addRate(StepContext step) {
        step.add("balance", getNumber(step, "rate"));
        return DONE;
    }

    static long getNumber(StepContext step, String field) {
        return step.get(field) instanceof Value.Int(long number) ? number : 0;
    }

    static StepResult call(String service, String key, String handler) {
        return new StepResult.Call(List.of(createTarget(service, key, handler)));
    }

    static CallTarget createTarget(String service, String key, String handler) {
        return new CallTarget(service, key, handler, handler.equals("query"), new byte[0]);
    }
}
