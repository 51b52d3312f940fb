package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StepOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A get_all that was checked while a field awaited a service's operation is checked again on the result. */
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

    private void defineRaise(String handler, long floor) {
        define(handler, step -> {
            step.apply("rate", "max", new Value.Int(floor));
            return DONE;
        });
    }
}
