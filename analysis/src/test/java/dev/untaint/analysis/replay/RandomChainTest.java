package dev.untaint.analysis.replay;

import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes links whose puts and replies can be guessed with ones that refute such guesses, on concurrent requests. The
 * serial oracle checks each repair. Random programs seldom have such chains.
 */
class RandomChainTest extends ReplayCaseTestBase {
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 40);
    private static final List<String> IRREGULAR_HANDLERS = List.of("reset", "square", "scan", "increment", "limit");
    private static final List<String> REGULAR_HANDLERS = List.of("link", "split", "loop");

    RandomChainTest() {
        define("add", (step, locals) -> reply(Long.parseLong(locals.input) + getNumber(step, "rate")));
        define("scan", (step, _) -> setNumber(step, "digest", step.getAll().hashCode()));
        define("increment", (step, _) -> setNumber(step, "total", getNumber(step, "total") + 1));
        define("multiply", (_, locals) -> reply(Long.parseLong(locals.input) * Long.parseLong(locals.input) % 1_000));
        defineLink("link", "add");
        defineLink("square", "multiply");
        define(
                "reset",
                (step, _) -> call("k", "add", getNumber(step, "total")),
                (step, _) -> setNumber(step, "total", 7));
        define(
                "limit",
                (step, _) -> getNumber(step, "total") % 3 == 0 ? DONE : call("k", "add", getNumber(step, "total")),
                (step, _) -> setNumber(step, "total", getReply(step)));
        define(
                "split",
                (_, locals) -> callAccount(locals.input, "get", "total"),
                (step, _) -> call("k", "add", getReply(step)),
                (step, locals) -> callAccount(locals.input, "set", "total=" + getReply(step)),
                (_, _) -> DONE);
        cluster.code.handlers.put("loop", _ -> {
            long[] remainingCount = {-1};
            return step -> {
                if (remainingCount[0] < 0) {
                    remainingCount[0] = 2 + getNumber(step, "total") % 10;
                    return call("k", "add", getNumber(step, "total"));
                }
                return --remainingCount[0] == 0
                        ? setNumber(step, "total", getReply(step))
                        : call("k", remainingCount[0] == 3 ? "multiply" : "add", getReply(step));
            };
        });
    }

    static IntStream listSeeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithSerialOracle(int seed) {
        var choices = new SplittableRandom(seed);
        if (choices.nextInt(4) == 0) {
            limits = new EngineLimits(0, 1 + choices.nextInt(30), 8, 2, 1 + choices.nextInt(10), 1_000_000);
        }
        forgeField("rate", 80, 99);
        runTraffic(choices);
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());
        runTraffic(choices);
        cluster.drain();
        repairs.commit(repair);
        runTraffic(choices);
        cluster.drain();
        repairs.commit(createRepair(RepairKind.REVERT, 1, Selector.NONE));
    }

    private void runTraffic(SplittableRandom choices) {
        int irregularPercent = List.of(0, 5, 30).get(choices.nextInt(3));
        int maxSteps = List.of(8, 1_000).get(choices.nextInt(2));
        int regularCount = 1 + choices.nextInt(REGULAR_HANDLERS.size());
        int accountCount = 1 + choices.nextInt(2);
        for (int count = choices.nextInt(30); count > 0; count--) {
            String handler = choices.nextInt(100) < irregularPercent
                    ? IRREGULAR_HANDLERS.get(choices.nextInt(IRREGULAR_HANDLERS.size()))
                    : REGULAR_HANDLERS.get(choices.nextInt(regularCount));
            String account = "account" + choices.nextInt(accountCount);
            cluster.startRequest("ada", new CallTarget("s1", account, handler, false, encode(account)));
            cluster.runSteps(choices.nextInt(maxSteps));
        }
    }

    private void defineLink(String handler, String callee) {
        define(
                handler,
                (step, _) -> call("k", callee, getNumber(step, "total")),
                (step, _) -> setNumber(step, "total", getReply(step)));
    }

    private static StepResult callAccount(String account, String handler, String input) {
        return new StepResult.Call(List.of(new CallTarget("s1", account, handler, false, encode(input))));
    }
}
