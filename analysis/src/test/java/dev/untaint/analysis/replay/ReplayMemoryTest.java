package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.HeapSpillFile;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays whose inputs, outputs or values are several times the memory budget. */
class ReplayMemoryTest extends ReplayEngineTestBase {
    private static final int BUDGET_BYTES = 8 << 20;
    private static final int REQUEST_COUNT = 500;
    private static final int CONTENT_BYTES = 50_000;

    @BeforeEach
    void createBudget() {
        budget = new MemoryBudget(BUDGET_BYTES, HeapSpillFile::new);
    }

    @Test
    void spillsCallsThatAwaitTheirCallees() {
        define("credit", step -> {
            step.add("count", 1);
            return DONE;
        });
        define(
                "settle",
                step -> {
                    addRate(step);
                    byte[] input = new byte[CONTENT_BYTES];
                    input[0] = (byte) getNumber(step, "rate");
                    return new StepResult.Call(List.of(new CallTarget("s1", "ledger", "credit", false, input)));
                },
                _ -> DONE);
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "settle"));

        replay();

        assertEquals(new Value.Int(80L * REQUEST_COUNT), getValue("balance"));
    }

    @Test
    void spillsTheRevisionsOfEarlierReplays() {
        define("echo", step -> {
            addRate(step);
            byte[] output = new byte[CONTENT_BYTES];
            output[0] = (byte) getNumber(step, "rate");
            return new StepResult.Return(output);
        });
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "echo"));
        replay().close();

        createRepair(cluster, RepairKind.REVERT).commit();

        assertEquals(new Value.Int(99L * REQUEST_COUNT), getValue("balance"));
    }

    @Test
    void spillsTheValuesOfEarlierReplaysInFieldsThatItDoesNotNeed() {
        define("writePage", step -> {
            byte[] page = new byte[CONTENT_BYTES];
            page[0] = (byte) getNumber(step, "rate");
            step.put("page", new Value.Bytes(page));
            return DONE;
        });
        define("forgeLimit", step -> {
            step.put("limit", new Value.Int(7));
            return DONE;
        });
        long forgedId = run("eve", "forgeLimit");
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "writePage"));
        budget = new MemoryBudget(1 << 28);
        replay().close();
        createBudget();

        replayWithout(forgedId);

        assertEquals(Value.ABSENT, getValue("limit"));
        assertEquals(80, ((Value.Bytes) getValue("page")).value()[0]);
    }

    @Test
    @ExpectedFailure(message = "exceeds the tracer's memory budget")
    void spillsTheValuesOfEarlierReplaysInAFieldThatItChanges() {
        define("writePage", step -> {
            byte[] page = new byte[CONTENT_BYTES];
            page[0] = (byte) getNumber(step, "rate");
            step.put("page", new Value.Bytes(page));
            return DONE;
        });
        define("forgePage", step -> {
            step.put("page", new Value.Int(7));
            return DONE;
        });
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "writePage"));
        long forgedId = run("eve", "forgePage");
        budget = new MemoryBudget(1 << 28);
        replay().close();
        createBudget();

        replayWithout(forgedId);

        assertEquals(80, ((Value.Bytes) getValue("page")).value()[0]);
    }

    @Test
    void scanSeesAFieldThatOnlyAnEarlierReplayHasWritten() {
        defineFlagWriter("setFlag", new Value.Int(1));
        defineFlagWriter("deleteFlag", Value.ABSENT);
        define("forgeLimit", step -> {
            step.put("limit", new Value.Int(7));
            return DONE;
        });
        define("copyFlag", step -> {
            if (getNumber(step, "limit") == 0) {
                step.put("copy", step.getAll().getOrDefault("flag", Value.ABSENT));
            }
            return DONE;
        });
        long forgedId = run("eve", "forgeLimit");
        List.of("setFlag", "copyFlag", "deleteFlag").forEach(handler -> run("ada", handler));
        replay().close();

        replayWithout(forgedId);

        assertEquals(new Value.Int(1), getValue("copy"));
    }

    private void defineFlagWriter(String handler, Value value) {
        define(handler, step -> {
            if (getNumber(step, "rate") == 80) {
                step.put("flag", value);
            }
            return DONE;
        });
    }

    private void replayWithout(long requestId) {
        var selector = new Selector(null, 0, cluster.nowMillis, new long[] {requestId}, null);
        var setup = new EngineSetup(RepairKind.REPLAY, 0, List.of());
        new TestRepair(cluster, random, setup, selector, List.of(), EngineLimits.create(BUDGET_BYTES), budget).commit();
    }

    @Test
    void reservesTheValuesThatChangedStepsHaveReplaced() {
        int[] fieldCount = {0};
        cluster.code.handlers.put("fill", _ -> step -> {
            step.put("page" + fieldCount[0]++, new Value.Bytes(new byte[CONTENT_BYTES]));
            return DONE;
        });
        define("clear", step -> {
            long index = getNumber(step, "index");
            step.put("index", new Value.Int(index + 1));
            step.put("page" + index, new Value.Int(getNumber(step, "rate")));
            return DONE;
        });
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "fill"));
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> run("ada", "clear"));
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);

        repair.runRound(StepOrder.MAX);

        assertTrue(repair.refusal.contains("memory budget of 8 MiB"), repair.refusal);
    }
}
