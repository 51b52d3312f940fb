package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No run, not even a discarded one, may see a guessed integer that is far from the real ones. */
class GuessedNumberTest extends ReplayCaseTestBase {
    private static final long LARGE_NUMBER = 2_000_000_000;
    private static final long MAX_GRANT = 20;
    private static final int LINK_COUNT = 200;

    private final LongSummaryStatistics observed = new LongSummaryStatistics();

    GuessedNumberTest() {
        define("grant", (_, locals) -> reply(Math.clamp(Long.parseLong(locals.input), 1, MAX_GRANT)));
    }

    @ParameterizedTest
    @ValueSource(longs = {LARGE_NUMBER, 0, -LARGE_NUMBER})
    void boundsRepliesToNewCalls(long lastInput) {
        replayBooking(1, 2, 3, 4, 5, 6, lastInput);

        assertThat(observed.getMin()).isPositive();
        assertThat(observed.getMax()).isLessThanOrEqualTo(2 * MAX_GRANT);
    }

    @Test
    @ExpectedFailure(message = "the largest reply that the handler has seen")
    void guessesNoReplyThatTheCalleeCannotGive() {
        replayBooking(14, 15, 16, 17, 18, 19, MAX_GRANT + 10);

        assertThat(observed.getMax())
                .as("the largest reply that the handler has seen")
                .isEqualTo(MAX_GRANT);
    }

    /** The input of "grant" changes with each rerun, and is large for the corrected total. */
    @Test
    void boundsRepliesToRecordedCalls() {
        forgeField("rate", 2, 1);
        define("add", (step, locals) -> reply(3 * Long.parseLong(locals.input) + getNumber(step, "rate")));
        int addCount = 4;
        long correctedTotal = 80;
        cluster.code.handlers.put("book", _ -> {
            int[] callCount = {0};
            return step -> {
                long reply = callCount[0]++ == 0 ? 0 : getReply(step);
                if (callCount[0] <= addCount) {
                    return callKey("add", reply);
                } else if (callCount[0] == addCount + 1) {
                    return callGrant(reply == correctedTotal ? LARGE_NUMBER : reply / 4);
                }
                observed.accept(reply);
                return DONE;
            };
        });
        run("account", "book", "");

        replay();

        assertThat(observed.getMax()).isBetween(MAX_GRANT, 2 * MAX_GRANT);
    }

    /** One link has raised the forged total to 0, so its recorded difference is large. */
    @Test
    void boundsPuts() {
        forgeField("total", 1, -LARGE_NUMBER);
        define(
                "link",
                (step, _) -> callKey("raise", getNumber(step, "total")),
                (step, _) -> setNumber(step, "total", getReply(step)));
        define("raise", (_, locals) -> {
            long total = Long.parseLong(locals.input);
            observed.accept(total);
            return reply(total == LINK_COUNT / 2 - LARGE_NUMBER ? 0 : total + 1);
        });
        IntStream.range(0, LINK_COUNT).forEach(_ -> run("k", "link", ""));

        replay();

        assertThat(observed.getMax()).isLessThanOrEqualTo(2 * LINK_COUNT);
    }

    /** Replays a request that calls "grant" with each of {@code inputs}, but only in the corrected history. */
    private void replayBooking(long... inputs) {
        forgeField("frozen", 0, 1);
        cluster.code.handlers.put("book", _ -> {
            int[] callCount = {0};
            return step -> {
                if (callCount[0] > 0) {
                    observed.accept(getReply(step));
                } else if (getNumber(step, "frozen") == 1) {
                    return DONE;
                }
                return callCount[0] == inputs.length ? DONE : callGrant(inputs[callCount[0]++]);
            };
        });
        run("k", "book", "");

        replay();
    }

    private StepResult callGrant(long count) {
        return new StepResult.Call(List.of(new CallTarget(SERVICE, "show", "grant", false, encode(count))));
    }

    private StepResult callKey(String handler, long input) {
        return new StepResult.Call(List.of(new CallTarget(SERVICE, "k", handler, false, encode(input))));
    }
}
