package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What handlers see in a replay, and which code reproduces a call. A forged request changes a rate from 80 to 99. */
class ReplayExecutorTest {
    private static final StepResult DONE = new StepResult.Return(new byte[0]);

    private final SplittableRandom random = new SplittableRandom(1);
    private final LiveCluster cluster = new LiveCluster(random, 2);

    @BeforeEach
    void forgeRate() {
        putNumber("seller", "rate", 80);
        putNumber("mallory", "rate", 99);
    }

    @ParameterizedTest
    @CsvSource({"get", "at_least", "get_all"})
    void furtherReadGetsItsValueInTheOriginalHistory(String read) {
        putNumber("seller", "cap", 100);
        define("pay", ReplayExecutorTest::addRate);
        long id = run("ada", "pay");
        putNumber("seller", "cap", 1);
        define("pay", step -> {
            boolean isAllowed = switch (read) {
                case "get" -> getNumber(step, "cap") == 100;
                case "at_least" -> step.atLeast("cap", 100);
                default -> new Value.Int(100).equals(step.getAll().get("cap"));
            };
            return isAllowed ? addRate(step) : DONE;
        });

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    @Test
    void furtherReadThatChangesAWriteIsNotReproduced() {
        putNumber("seller", "fee", 3);
        define("pay", ReplayExecutorTest::addRate);
        long id = run("ada", "pay");
        define("pay", step -> {
            step.add("balance", getNumber(step, "rate") - getNumber(step, "fee"));
            return DONE;
        });

        assertThat(replay(id)).isEqualTo(StopReason.NOT_REPRODUCIBLE);
    }

    @Test
    void stopNamesTheCalleeWhoseReplyIsNotReproduced() {
        define("query", step -> new StepResult.Return(new byte[] {(byte) getNumber(step, "rate")}));
        define(
                "pay",
                _ -> new StepResult.Call(List.of(new CallTarget("s0", "k", "query", true, new byte[0]))),
                _ -> DONE);
        long id = run("ada", "pay");
        define("query", step -> new StepResult.Return(new byte[] {(byte) (getNumber(step, "rate") + 1)}));

        CallChanges changes = Objects.requireNonNull(replay().revisions.get(new CallId(id, "")))
                .changes();
        assertThat(changes.unreproduced()).isEqualTo(new HandlerVersion("s0", "query", ""));
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void unreproducedCallThatSeesNoDifferenceIsRepeatedOrRetractedWithItsCallee(boolean isKept, long count) {
        define("count", step -> {
            step.add("notices", 1);
            return DONE;
        });
        define("notify", _ -> createCall("count"), _ -> DONE);
        define(
                "pay",
                step -> {
                    addRate(step);
                    return isKept || getNumber(step, "rate") == 99 ? createCall("notify") : DONE;
                },
                _ -> DONE);
        long id = run("ada", "pay");
        define("notify", _ -> DONE);

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
        assertThat(getValue("notices")).isEqualTo(count == 0 ? Value.ABSENT : new Value.Int(count));
    }

    @Test
    void calleeOfAnUnreproducedCallRunsAgainIfItsReplyStays() {
        define("book", ReplayExecutorTest::addRate);
        define("pay", _ -> createCall("book"), _ -> DONE);
        long id = run("ada", "pay");
        define("pay", _ -> DONE);

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    @Test
    void getOfFieldThatTheOriginalOnlyComparedHasItsValue() {
        putNumber("seller", "stock", 7);
        define("pay", step -> step.atLeast("stock", 1) ? addRate(step) : DONE);
        long id = run("ada", "pay");
        define("pay", step -> getNumber(step, "stock") == 7 ? addRate(step) : DONE);

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    @Test
    void furtherReadInStepWithoutRecordSeesTheCallsEarlierWrite() {
        TestCode.Steps first = step -> {
            step.put("state", new Value.Int(5));
            return new StepResult.Sleep(1);
        };
        define("pay", first, _ -> new StepResult.Sleep(1), ReplayExecutorTest::addRate);
        long id = run("ada", "pay");
        define("pay", first, step -> new StepResult.Sleep(getNumber(step, "state") - 4), ReplayExecutorTest::addRate);

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    @Test
    void fewerReadsAndReorderedWritesReproduceTheCall() {
        define("pay", step -> {
            step.get("unused");
            step.add("count", 1);
            return addRate(step);
        });
        long id = run("ada", "pay");
        define("pay", step -> {
            addRate(step);
            step.add("count", 1);
            return DONE;
        });

        assertThat(replay(id)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
    }

    @Test
    void handlerThatReadsAnotherFieldInEachRunStops() {
        int[] runCount = {0};
        define("pay", step -> {
            step.get("field" + runCount[0]++);
            return addRate(step);
        });

        assertThat(replay(run("ada", "pay"))).isEqualTo(StopReason.LIMIT_EXCEEDED);
    }

    @Test
    void addedMemberWithItsDefaultChangesNoUnaffectedWrite() {
        String[] json = {"{\"id\":1}"};
        define("pay", step -> {
            step.put("order", new Value.Bytes(json[0].getBytes(StandardCharsets.UTF_8)));
            return addRate(step);
        });
        define("fixed", step -> new StepResult.Return(((Value.Bytes) step.get("order")).value()));
        run("ada", "pay");
        long readerId = run("bob", "fixed");
        Value original = getValue("order");
        json[0] = "{\"id\":1,\"note\":null}";

        assertThat(replay(readerId)).isNull();
        assertThat(getValue("balance")).isEqualTo(new Value.Int(80));
        assertThat(getValue("order")).isEqualTo(original);
    }

    @ParameterizedTest
    @CsvSource({"true, ", "false, SEED_MISSING"})
    void callThatUsesItsSeedNeedsItsRecord(boolean isRecorded, @Nullable StopReason expected) {
        boolean[] usesSeed = {isRecorded};
        define("pay", step -> {
            if (usesSeed[0]) {
                step.markRandomUse();
            }
            return addRate(step);
        });
        long id = run("ada", "pay");
        usesSeed[0] = true;

        assertThat(replay(id)).isEqualTo(expected);
    }

    @Test
    void secondScanDoesNotSeeTheOriginalsValueOfAnAbsentField() {
        putNumber("mallory", "total", 300);
        define("sum", step -> {
            if (getNumber(step, "rate") == 99) {
                step.put("total", new Value.Int(1));
            } else {
                step.getAll();
                step.apply("total", "max", new Value.Int(5));
                step.put("observed", step.getAll().get("total"));
            }
            return DONE;
        });

        assertThat(replay(run("ada", "sum"))).isNull();
        assertThat(getValue("observed")).isEqualTo(new Value.Int(5));
    }

    @ParameterizedTest
    @CsvSource({"100, get, ", "90, get, REQUEST_FAILED", "100, get_all, ", "90, get_all, REQUEST_FAILED"})
    void failedStepStopsOnlyIfItsOperationGivesAnotherResult(long floor, String read, @Nullable StopReason expected) {
        ToLongFunction<StepContext> readRate = step -> read.equals("get")
                ? getNumber(step, "rate")
                : ((Value.Int) step.getAll().get("rate")).value();
        define("check", step -> {
            step.apply("rate", "max", new Value.Int(floor));
            return new StepResult.Fail(Outcome.HANDLER_FAILED, "the rate is " + readRate.applyAsLong(step));
        });

        assertThat(replay(run("ada", "check"))).isEqualTo(expected);
    }

    @Test
    void scanOfFailedStepDoesNotObserveTheFieldThatItHasOverwritten() {
        define("check", step -> {
            step.put("rate", new Value.Int(0));
            return new StepResult.Fail(Outcome.HANDLER_FAILED, step.getAll().toString());
        });

        assertThat(replay(run("ada", "check"))).isNull();
    }

    private void putNumber(String principal, String field, long number) {
        String handler = "put " + field + " " + number;
        define(handler, step -> {
            step.put(field, new Value.Int(number));
            return DONE;
        });
        run(principal, handler);
    }

    private void define(String handler, TestCode.Steps... steps) {
        cluster.code.handlers.put(handler, _ -> {
            Iterator<TestCode.Steps> remaining = List.of(steps).iterator();
            return step -> remaining.next().runStep(step);
        });
    }

    private long run(String principal, String handler) {
        long id = cluster.startRequest(principal, new CallTarget("s0", "k", handler, false, new byte[0]));
        cluster.drain();
        return id;
    }

    /** Replays without the forged requests, and returns why that stops the request, or null. */
    private @Nullable StopReason replay(long requestId) {
        Removal removal = replay().findRemoval(requestId);
        return removal == null ? null : removal.stopReason();
    }

    private TestRepair replay() {
        MemoryBudget budget = new MemoryBudget(1 << 28);
        var repair = new TestRepair(
                cluster,
                random,
                new EngineSetup(RepairKind.REPLAY, 0, List.of()),
                new Selector("mallory", 0, cluster.nowMillis, null, null),
                List.of(),
                EngineLimits.create(budget.getMaxBytes()),
                budget);
        repair.commit();
        assertThat(getValue("rate")).isEqualTo(new Value.Int(80));
        return repair;
    }

    private Value getValue(String field) {
        return cluster.getKey("s0", "k").getValue(field);
    }

    private static StepResult createCall(String handler) {
        return new StepResult.Call(List.of(new CallTarget("s0", "k", handler, false, new byte[0])));
    }

    private static StepResult addRate(StepContext step) {
        step.add("balance", getNumber(step, "rate"));
        return DONE;
    }

    private static long getNumber(StepContext step, String field) {
        return step.get(field) instanceof Value.Int(long number) ? number : 0;
    }
}
