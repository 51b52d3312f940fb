package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bounds the work for chains in which each link depends on the previous one and on a forged rate. The serial oracle
 * checks each result.
 *
 * <p>A case has these columns. First, the service of the chain: "s0" is in the rate's log group, and "s1" is not.
 * Second, the factor by which a link multiplies its value: with 3, no guess of a value is right. Then the bounds on
 * executions, evaluations and tasks, for each link. A last column varies the shape.
 */
class ChainCostTest extends ReplayCaseTestBase {
    private static final int TREE_HEIGHT = 8;
    private static final int LINK_COUNT = Integer.getInteger("linkCount", 1 << TREE_HEIGHT);
    private static final long MODULUS = 1_000_000_007;

    private String service = SERVICE;
    private long factor;

    ChainCostTest() {
        limits = EngineLimits.create(1 << 28);
        forgeField("rate", 80, 99);
        define(
                "apply",
                (step, locals) -> reply((factor * Long.parseLong(locals.input) + getNumber(step, "rate")) % MODULUS));
        define(
                "link",
                (step, _) -> callKey("k", "apply", getNumber(step, "total")),
                (step, _) -> setNumber(step, "total", getReply(step)));
    }

    /** The last column is the number of interleaved chains. */
    @ParameterizedTest
    @CsvSource({
        "s0, 1, 8, 21, 0.3, 1",
        "s1, 1, 8, 21, 0.3, 1",
        "s0, 3, 10, 25, 3.5, 1",
        "s1, 3, 27, 65, 13, 1",
        "s0, 3, 10, 25, 1, 16"
    })
    void replaysChainsThroughCallee(ArgumentsAccessor row) {
        runLinks(row, index -> runRequest("account" + index % row.getInteger(5), "link", ""));

        assertCostPerLink(row);
    }

    @ParameterizedTest
    @CsvSource({"s1, 1, 10, 29, 0.4", "s0, 3, 13, 35, 4.5"})
    void replaysChainBelowOtherRoots(ArgumentsAccessor row) {
        define("order", (_, _) -> callKey("account", "link", ""), (step, _) -> reply(getReply(step)));
        runLinks(row, index -> runRequest("order" + index, "order", ""));

        assertCostPerLink(row);
    }

    @ParameterizedTest
    @CsvSource({"s1, 1, 21, 55, 2", "s0, 3, 26, 63, 6"})
    void replaysChainWithGetAndSetInSeparateCalls(ArgumentsAccessor row) {
        define(
                "order",
                (_, _) -> callKey("account", "get", "total"),
                (step, _) -> callKey("k", "apply", getReply(step)),
                (step, _) -> callKey("account", "set", "total=" + getReply(step)),
                (_, _) -> DONE);
        runLinks(row, index -> runRequest("order" + index, "order", ""));

        assertCostPerLink(row);
    }

    /** The last column is the number of keys. */
    @ParameterizedTest
    @CsvSource({"s0, 1, 16, 45, 3.5, 2", "s1, 1, 18, 52, 6, 1000000"})
    void replaysChainOverKeysInTurn(ArgumentsAccessor row) {
        int keyCount = row.getInteger(5);
        define(
                "move",
                (_, locals) -> callKey(locals.input, "get", "total"),
                (step, _) -> callKey("k", "apply", getReply(step)),
                (step, _) -> setNumber(step, "total", getReply(step)));
        runLinks(row, index -> runRequest("account" + (index + 1) % keyCount, "move", "account" + index % keyCount));

        assertCostPerLink(row);
    }

    @ParameterizedTest
    @CsvSource("s0, 3, 10, 27, 3.5")
    void replaysChainOfChildren(ArgumentsAccessor row) {
        define(
                "job",
                (_, locals) -> callKey("k", "apply", locals.input),
                (step, _) -> send(step, "job", "job", getReply(step), 1));
        runLinks(row, index -> {
            advanceClock(1);
            var _ = index == 0 ? run("job", "job", "0") : finish(getPendingChild());
        });

        assertCostPerLink(row);
    }

    /** Four independent requests follow each link. They take no task of their own. */
    @ParameterizedTest
    @CsvSource({"s1, 1, 18, 60, 0.4", "s0, 3, 26, 70, 3.5"})
    void replaysChainAmidIndependentRequests(ArgumentsAccessor row) {
        define("price", (_, _) -> callKey("k", "apply", 0), (step, _) -> setNumber(step, "price", getReply(step)));
        runLinks(row, index -> {
            runRequest("account", "link", "");
            IntStream.range(0, 4).forEach(item -> runRequest("item" + index + "-" + item, "price", ""));
        });

        assertCostPerLink(row);
    }

    /** Each link also updates a sum in one step. Independent requests keep the time window's lead wide. */
    @ParameterizedTest
    @CsvSource("s1, 3, 30, 85, 11")
    void replaysChainThatFeedsAnotherChain(ArgumentsAccessor row) {
        define("price", (step, _) -> setNumber(step, "price", getNumber(step, "rate")));
        define("store", (step, locals) -> {
            setNumber(step, "sum", getNumber(step, "sum") + Long.parseLong(locals.input));
            return setNumber(step, "rate", Long.parseLong(locals.input));
        });
        define(
                "order",
                (_, _) -> callKey("k", "get", "rate"),
                (step, _) -> callKey("k", "store", factor * getReply(step) % MODULUS),
                (_, _) -> DONE);
        IntStream.range(0, 8 * LINK_COUNT).forEach(_ -> runRequest("k", "price", ""));
        runLinks(row, index -> runRequest("order" + index, "order", ""));

        assertCostPerLink(row);
    }

    /** The last column says whether the calls are new. */
    @ParameterizedTest
    @CsvSource({
        "s1, 1, 4, 11, 0.1, false",
        "s1, 3, 10, 22, 2.5, false",
        "s1, 1, 3, 3, 0.2, true",
        "s1, 3, 4, 5, 3.5, true"
    })
    void replaysRequestWithSequentialCalls(ArgumentsAccessor row) {
        cluster.code.handlers.put("batch", _ -> {
            int[] stepCount = {0};
            return step -> {
                if (stepCount[0]++ == 0) {
                    return callKey("k", "get", "rate");
                } else if (stepCount[0] == 2) {
                    return row.getBoolean(5) && getReply(step) == 99 ? DONE : callKey("k", "apply", 0);
                }
                return stepCount[0] > LINK_COUNT
                        ? setNumber(step, "total", getReply(step))
                        : callKey("k", "apply", getReply(step));
            };
        });
        setShape(row);
        runRequest("account", "batch", "");

        assertCostPerLink(row);
    }

    /** The handler starts again for each reply that nothing predicts. */
    @Test
    @ExpectedFailure(message = "the handler's steps")
    void runsFewStepsForUnpredictableReplies() {
        int callCount = 100;
        int[] totalStepCount = {0};
        cluster.code.handlers.put("batch", _ -> {
            int[] stepCount = {0};
            return step -> {
                totalStepCount[0]++;
                return ++stepCount[0] > callCount
                        ? DONE
                        : callKey("k", "apply", stepCount[0] == 1 ? 0 : getReply(step));
            };
        });
        factor = 3;
        runRequest("account", "batch", "");
        createReplay().commit();

        assertThat(totalStepCount[0]).as("the handler's steps").isLessThan(20 * callCount);
    }

    /** Each leaf is a link. */
    @ParameterizedTest
    @CsvSource({"s1, 1, 14, 42, 1", "s1, 3, 20, 50, 4.5"})
    void replaysTreeOfCalls(ArgumentsAccessor row) {
        for (int height = 1; height <= TREE_HEIGHT; height++) {
            String key = height == 1 ? "k" : "node" + height;
            String handler = height == 1 ? "apply" : "node" + (height - 1);
            define(
                    "node" + height,
                    (_, locals) -> callKey(key, handler, locals.input),
                    (step, _) -> callKey(key, handler, getReply(step)),
                    (step, _) -> reply(getReply(step)));
        }
        setShape(row);
        runRequest("root", "node" + TREE_HEIGHT, "0");

        assertCostPerLink(row);
    }

    /** The key "k" has the rate. */
    private CallTarget createTarget(String key, String handler, Object input) {
        return new CallTarget(key.equals("k") ? SERVICE : service, key, handler, false, encode(input));
    }

    private StepResult callKey(String key, String handler, Object input) {
        return new StepResult.Call(List.of(createTarget(key, handler, input)));
    }

    private void runRequest(String key, String handler, String input) {
        finish(cluster.startRequest("ada", createTarget(key, handler, input)));
    }

    private void setShape(ArgumentsAccessor row) {
        service = row.getString(0);
        factor = row.getLong(1);
    }

    private void runLinks(ArgumentsAccessor row, IntConsumer runLink) {
        setShape(row);
        IntStream.range(0, LINK_COUNT).forEach(runLink);
    }

    private void assertCostPerLink(ArgumentsAccessor row) {
        replay();

        TestRepair repair = getLastRepair();
        assertThat((double) repair.getExecutionCount() / LINK_COUNT)
                .as("executions")
                .isLessThan(row.getDouble(2));
        assertThat((double) repair.getEvaluationCount() / LINK_COUNT)
                .as("evaluations")
                .isLessThan(row.getDouble(3));
        assertThat((double) repair.taskCount / LINK_COUNT).as("tasks").isLessThan(row.getDouble(4));
    }
}
