package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the engine does not know, or has only predicted, is never a handler's result. */
class ReplayPredictionTest extends ReplayCaseTestBase {
    private static final Value LARGE_VALUE = new Value.Bytes(new byte[1 << 20]);

    @ParameterizedTest
    @CsvSource({"get, 0, k", "at_least, 0, k", "get_all, 0, k", "get, 0, other", "get, 100, k", "get, 100, other"})
    void handlerNeverSeesAPresentFieldAsAbsent(String read, int earlierReadCount, String key) {
        List<Boolean> results = new ArrayList<>();
        Step readLimit = (step, _) -> {
            IntStream.range(0, earlierReadCount).forEach(index -> step.get("field" + index));
            results.add(
                    switch (read) {
                        case "get" -> getNumber(step, "limit") == 5;
                        case "at_least" -> step.atLeast("limit", 5);
                        default -> step.getAll().containsKey("limit");
                    });
            return DONE;
        };
        define("readLimit", readLimit);
        define(
                "pay",
                (step, locals) -> getNumber(step, "flag") == 1
                        ? DONE
                        : key.equals("k") ? readLimit.run(step, locals) : call(key, "readLimit", ""),
                (_, _) -> DONE);
        run(key, "set", "limit=5");
        forge("k", "set", "flag=1");
        run("k", "pay", "");

        replay();

        assertThat(results).containsOnly(true);
    }

    @Test
    @ExpectedFailure(message = "the limits that the handler has seen")
    void handlerNeverSeesAPresentFieldOfALargeKeyAsAbsent() {
        List<Long> seenLimits = new ArrayList<>();
        define("addPart", (step, locals) -> {
            step.put("part" + locals.input, LARGE_VALUE);
            return DONE;
        });
        define("pay", (step, _) -> {
            if (getNumber(step, "flag") == 0) {
                sumFields(step, 40);
                seenLimits.add(getNumber(step, "limit"));
            }
            return DONE;
        });
        IntStream.range(0, 4).forEach(index -> run("k", "addPart", Integer.toString(index)));
        run("k", "set", "limit=5");
        forge("k", "set", "flag=1");
        run("k", "pay", "");
        limits = EngineLimits.create(1 << 28);

        replay();

        assertThat(seenLimits).contains(5L);
        assertThat(seenLimits).as("the limits that the handler has seen").containsOnly(5L);
    }

    /** The first run of "fill" has the predicted reply 0, and only its callee's rerun shows that to be wrong. */
    @ParameterizedTest
    @CsvSource({"1, ", "0, LIMIT_EXCEEDED"})
    void oversizedStepStopsOnlyOnValidValues(long divisor, @Nullable StopReason expected) {
        define("getDivisor", (_, locals) -> reply(locals.input.equals("1") ? 0 : divisor));
        define(
                "fill",
                (step, locals) -> {
                    locals.number = getNumber(step, "flag");
                    return call("other", "getDivisor", locals.number);
                },
                (step, locals) -> locals.number == 0 && getReply(step) == 0 ? fillKey(step) : DONE);
        forge("k", "set", "flag=1");
        long id = run("k", "fill", "");

        createReplay().commit();

        assertThat(findStopReason(id)).isEqualTo(expected);
    }

    /** Each new field takes a task. So "error" returns to 0 late, while the new callee of "compare" still asks. */
    @Test
    void callThatIsRetractedWhileItRunsIsNotRequestedAgain() {
        define("readMany", (step, _) -> reply(sumFields(step, 30)));
        define("echo", (step, locals) -> reply(locals.input.equals("1") ? 1 : sumFields(step, 10)));
        define(
                "copy",
                (step, _) -> call("other", "echo", getNumber(step, "flag")),
                (step, _) -> setNumber(step, "error", getReply(step) - getNumber(step, "flag")));
        define(
                "compare",
                (step, _) -> getNumber(step, "error") == 0 ? DONE : call("third", "readMany", ""),
                (_, _) -> DONE);
        forge("k", "set", "flag=1");
        run("k", "copy", "");
        long id = run("k", "compare", "");

        replay();

        assertThat(findStopReason(id)).isNull();
    }

    @Test
    void expiredNewChildOfAnEarlierReplaySeesNoDifference() {
        define("start", (step, _) -> send(step, "k", "slow", "", 0));
        define(
                "slow",
                (step, _) -> {
                    setNumber(step, "seen", getNumber(step, "flag") + getNumber(step, "count"));
                    return SLEEP;
                },
                (_, _) -> DONE);
        forge("k", "set", "flag=1");
        run("k", "start", "");
        cluster.runRequestStep(getPendingChild());
        run("k", "set", "count=2");
        long[] endOffsets = cluster.histories.stream()
                .mapToLong(history -> history.getEndOffset())
                .toArray();
        advanceClock(1);
        long coveredFromMillis = cluster.nowMillis;
        replay();
        IntStream.range(0, endOffsets.length)
                .forEach(group -> cluster.histories.get(group).expire(endOffsets[group]));
        cluster.coveredFromMillis = coveredFromMillis;
        forge("other", "set", "flag=1");

        createRepair(RepairKind.REPLAY, 0, new Selector("mallory", coveredFromMillis, cluster.nowMillis, null, null))
                .commit();

        assertThat(findValue("other", "flag")).isNull();
        assertThat(findValue("k", "seen")).isZero();
    }

    private static long sumFields(StepContext step, int fieldCount) {
        return IntStream.range(0, fieldCount)
                .mapToLong(index -> getNumber(step, "field" + index))
                .sum();
    }

    private static StepResult fillKey(StepContext step) {
        IntStream.range(0, 20).forEach(index -> step.put("part" + index, LARGE_VALUE));
        return DONE;
    }
}
