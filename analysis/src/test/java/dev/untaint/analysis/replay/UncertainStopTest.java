package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A step does not stop its request because of the result of a service's operation on an outdated value. */
class UncertainStopTest extends ReplayEngineTestBase {
    private static final int INTERLEAVING_COUNT = 100;

    /** The request may run again on the rate 80, before the rerun of an earlier request has set it to 99. */
    @Test
    void rerunOnAnOutdatedValueDoesNotStopItsRequest() {
        long requestId = runRequests(99);

        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            TestRepair repair = runPinnedReplay();

            assertNull(repair.findRemoval(requestId), "interleaving " + index);
            assertEquals(
                    new Value.Int(0),
                    repair.compensations.get(List.of("s0", "k", "copy")).base());
        }
    }

    @Test
    void rerunOnTheCorrectedValueStopsItsRequest() {
        long requestId = runRequests(70);

        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            assertStopped(StopReason.PINNED_FIELD, requestId, runPinnedReplay());
        }
    }

    /** Returns the id of a request that adds the rate, which a replay sets to {@code correctedRate}, to "pinned". */
    private long runRequests(long correctedRate) {
        define("forgeFlag", step -> {
            step.put("flag", new Value.Int(1));
            return DONE;
        });
        define("correctRate", step -> {
            step.put("rate", new Value.Int(correctedRate));
            return DONE;
        });
        define(
                "correctUnlessForged",
                step -> getNumber(step, "flag") == 0 ? call("s0", "k", "correctRate") : DONE,
                _ -> DONE);
        define("book", step -> {
            step.put("copy", new Value.Int(getNumber(step, "flag")));
            step.apply("rate", "max", new Value.Int(5));
            step.add("pinned", getNumber(step, "rate"));
            return DONE;
        });
        run("mallory", "forgeFlag");
        cluster.startRequest("mallory", createTarget("s1", "k", "forgeFlag"));
        cluster.drain();
        cluster.startRequest("ada", createTarget("s1", "k", "correctUnlessForged"));
        cluster.drain();
        // The clock of service s1 is ahead.
        cluster.nowMillis += 1_000;
        return run("bob", "book");
    }

    private TestRepair runPinnedReplay() {
        TestRepair repair = new TestRepair(
                cluster,
                random,
                new EngineSetup(RepairKind.REPLAY, 0, List.of()),
                new Selector("mallory", 0, cluster.nowMillis, null, null),
                List.of(new Pin("s0", "pinned")),
                EngineLimits.create(budget.getMaxBytes()),
                budget);
        repair.runRound(StepOrder.MAX);
        return repair;
    }
}
