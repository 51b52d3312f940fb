package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A request sees a difference only until a rerun in another group has restored the value. An engine fails before it has
 * retracted the consequences, and its successor may never see that difference.
 */
class ReplayRecoveryTest extends ReplayCaseTestBase {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 20);
    private static final String REMOTE_SERVICE = "s1";
    private static final long VALUE = 5;

    /** What the request does if it reads another value. */
    enum Deviation {
        CHANGES_CALL,
        CHANGES_REGISTERED_CALL,
        CHANGES_UNRECORDED_CALL,
        KEEPS_UNRECORDED_CALL,
        ADDS_CALL,
        OMITS_CALL,
        CHANGES_CHILD,
        CHANGES_PENDING_CHILD,
        ADDS_CHILD,
        ADDS_DELAYED_CHILD,
        OMITS_CHILD,
        OMITS_EMIT
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Deviation.values())
                .flatMap(deviation -> IntStream.range(0, SEED_COUNT).mapToObj(seed -> Arguments.of(deviation, seed)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void survivorWithdrawsWhatOnlyTheFailedEngineHasSent(Deviation deviation, int seed) {
        define("restore", (step, _) -> step.atLeast("flag", 1) ? DONE : call("k", "set", "v=" + VALUE), (_, _) -> DONE);
        define("act", (step, _) -> act(deviation, step, getNumber(step, "v")), (_, _) -> DONE);
        define(
                "addFlag",
                (step, locals) -> setNumber(step, "sum", getNumber(step, "flag") + Long.parseLong(locals.input)));
        if (deviation == Deviation.CHANGES_REGISTERED_CALL) {
            forgeField("rate", 80, 99);
        }
        define("ignore", (_, _) -> DONE);
        forge("k", "set", "v=" + VALUE);
        runRemotely("mallory", "set", "flag=1");
        runRemotely("ada", "restore", "");
        advanceClock(1);
        run("k", "act", "");
        if (deviation == Deviation.CHANGES_CHILD || deviation == Deviation.OMITS_CHILD) {
            finish(getPendingChild());
        }
        advanceClock(1);
        var schedule = new SplittableRandom(seed);
        TestRepair repair = repairs.createRepair(
                schedule, RepairKind.REPLAY, 0, new Selector("mallory", 0, cluster.nowMillis, null, null), limits);
        repair.faults = new EngineFaults(schedule.split(), cluster.histories.size());

        repairs.commit(repair);

        assertThat(findValue("k", "v")).isEqualTo(VALUE);
        assertThat(listHeldInputs()).isEmpty();
        assertThat(repair.restartCount).isZero();
    }

    /** The callee registers, so its caller first binds it with the original's input, which no log has answered. */
    @Test
    void successorNeedsNoAnswerToATentativeInput() {
        int requestCount = 20;
        define(
                "credit",
                (step, locals) -> setNumber(step, "sum", getNumber(step, "fee") + Long.parseLong(locals.input)));
        define(
                "order",
                (step, _) -> callRemotely("credit", Long.toString(getNumber(step, "rate"))),
                (step, _) -> setNumber(step, "total", getReply(step)));
        forgeField("rate", 80, 99);
        runRemotely("mallory", "set", "fee=1");
        IntStream.range(0, requestCount).forEach(_ -> run("k", "order", ""));
        advanceClock(1);
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());

        long[] evaluationCounts = repair.countRepeatedEvaluations(cluster.getKnownOrder());

        assertThat(evaluationCounts[0]).isGreaterThan(requestCount);
        assertThat(evaluationCounts[1]).isZero();
        repairs.commit(repair);
        assertThat(findValue("k", "total")).isEqualTo(80);
    }

    private static StepResult act(Deviation deviation, StepContext step, long value) {
        boolean differs = value != VALUE;
        String input = "result=" + value;
        return switch (deviation) {
            case CHANGES_CALL -> callRemotely("set", input);
            case CHANGES_REGISTERED_CALL -> callRemotely("addFlag", Long.toString(value + getNumber(step, "rate")));
            case CHANGES_UNRECORDED_CALL -> callRemotely("ignore", input);
            case KEEPS_UNRECORDED_CALL -> callRemotely("ignore", "");
            case ADDS_CALL -> differs ? callRemotely("set", input) : DONE;
            case OMITS_CALL -> differs ? DONE : callRemotely("set", input);
            case CHANGES_CHILD -> sendRemotely(step, input, 0);
            case CHANGES_PENDING_CHILD -> sendRemotely(step, input, 100);
            case ADDS_CHILD -> differs ? sendRemotely(step, input, 0) : DONE;
            case ADDS_DELAYED_CHILD -> differs ? sendRemotely(step, input, 100) : DONE;
            case OMITS_CHILD -> differs ? DONE : sendRemotely(step, input, 0);
            case OMITS_EMIT -> differs ? DONE : emit(step, input, 0);
        };
    }

    private void runRemotely(String principal, String handler, String input) {
        finish(cluster.startRequest(principal, new CallTarget(REMOTE_SERVICE, "k", handler, false, encode(input))));
    }

    private static StepResult callRemotely(String handler, String input) {
        return new StepResult.Call(List.of(new CallTarget(REMOTE_SERVICE, "k", handler, false, encode(input))));
    }

    private static StepResult sendRemotely(StepContext step, String input, long delayUnits) {
        step.send(REMOTE_SERVICE, "k", "set", encode(input), delayUnits * TIME_UNIT_MILLIS);
        return DONE;
    }
}
