package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read that was checked while a field awaited a service's operation is checked again on the result. */
class UncertainScanTest extends ReplayEngineTestBase {
    private static final int INTERLEAVING_COUNT = 300;

    /** The task for the first operation also evaluates the second. The first may be retracted while that task runs. */
    @Test
    void scanSeesAnOperationThatTheTaskOfARetractedStepHasEvaluated() {
        defineRaise("raiseTo5", 5);
        defineRaise("raiseTo90", 90);
        define("raiseIfForged", step -> getNumber(step, "rate") == 99 ? call("s0", "k", "raiseTo5") : DONE, _ -> DONE);
        define("copy", step -> {
            step.put("copy", step.getAll().get("rate"));
            return DONE;
        });
        cluster.startRequest("mallory", createTarget("s1", "k", "forge"));
        cluster.startRequest("ada", createTarget("s1", "k", "raiseIfForged"));
        cluster.drain();
        run("bob", "raiseTo90");
        run("eve", "copy");

        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
            repair.runRound(StepOrder.MAX);

            FeedItem.Compensation compensation = repair.compensations.get(List.of("s0", "k", "copy"));
            assertNotNull(compensation, "interleaving " + index + " keeps the forged copy");
            assertEquals(new Value.Int(90), compensation.base());
        }
    }

    /** The rate of the key "level" is absent until a rerun raises it to its recorded value, 90. */
    @Test
    void rerunThatReadsItsOwnOperationIsCheckedWhenTheRecordedValueReturns() {
        defineRaise("raiseTo90", 90);
        define(
                "raiseUnlessForged",
                step -> getNumber(step, "rate") == 99 ? DONE : call("s0", "level", "raiseTo90"),
                _ -> DONE);
        cluster.code.handlers.put("echo", invocation -> _ -> new StepResult.Return(invocation.input()));
        define(
                "copy",
                step -> {
                    step.apply("rate", "max", new Value.Int(5));
                    byte[] input = {(byte) getNumber(step, "rate")};
                    return new StepResult.Call(List.of(new CallTarget("s0", "echo", "echo", false, input)));
                },
                step -> {
                    step.put(
                            "copy",
                            new Value.Int(step.getCallOutputs().getFirst().body()[0]));
                    return DONE;
                });
        cluster.startRequest("mallory", createTarget("s0", "level", "raiseTo90"));
        cluster.startRequest("mallory", createTarget("s1", "k", "forge"));
        cluster.startRequest("ada", createTarget("s1", "k", "raiseUnlessForged"));
        cluster.nowMillis += 5_000;
        cluster.startRequest("eve", createTarget("s0", "level", "copy"));
        cluster.drain();

        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
            repair.runRound(StepOrder.MAX);

            FeedItem.Compensation compensation = repair.compensations.get(List.of("s0", "level", "copy"));
            Value copy = compensation == null ? cluster.getKey("s0", "level").getValue("copy") : compensation.base();
            assertEquals(new Value.Int(90), copy, "interleaving " + index);
        }
    }

    private void defineRaise(String handler, long floor) {
        define(handler, step -> {
            step.apply("rate", "max", new Value.Int(floor));
            return DONE;
        });
    }
}
