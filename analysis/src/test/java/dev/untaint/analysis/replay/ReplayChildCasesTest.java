package dev.untaint.analysis.replay;

import static dev.untaint.oracle.replay.EffectPairing.Status.UNCHANGED;
import static dev.untaint.oracle.replay.EffectPairing.Status.UNPAIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.oracle.replay.RepairResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that define new children. */
class ReplayChildCasesTest extends ReplayCaseTestBase {
    @Test
    void timerWithAnotherDelayIsHeld() {
        define("order", (step, _) -> send(step, "k", "expire", "timer", getNumber(step, "timeout")));
        define("expire", (step, _) -> step.atLeast("paid", 1) ? DONE : setNumber(step, "expired", 1));
        define("pay", (step, _) -> step.atLeast("expired", 1) ? DONE : setNumber(step, "paid", 1));
        forgeField("timeout", 45, 1);
        run("k", "order", "");
        advanceClock(1);
        finish(getPendingChild());
        advanceClock(9);
        run("k", "pay", "");

        replay();

        assertThat(findValue("k", "paid")).isEqualTo(1);
        assertThat(findValue("k", "expired")).isNull();
        assertThat(listHeldInputs()).containsExactly("timer");
        assertThat(getLastRepair().getCounts().findings())
                .containsExactly(new Finding(Finding.Kind.HELD_CHILDREN, "s0/expire", 1));
    }

    @Test
    void newChildRunsBeforeALaterWrite() {
        skipChildAfterForgedFlag("set");
        run("k", "set", "s=2");

        assertThat(replay().newChildren()).hasSize(1);
        assertThat(findValue("k", "s")).isEqualTo(2);
        assertThat(listHeldInputs()).isEmpty();
    }

    @Test
    void newChildThatIsNotResubmittableStops() {
        define("fixed", (step, _) -> setNumber(step, "s", 1));
        skipChildAfterForgedFlag("fixed");

        long childId = replay().stopCauses().keySet().iterator().next();

        assertThat(findStopReason(childId)).isEqualTo(StopReason.NOT_RESUBMITTABLE);
        assertThat(findValue("k", "s")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fixed", "callPinned"})
    void stoppedChildThatOnlyAnEarlierPassSendsIsNoMember(String handler) {
        repairs.pins.add(new Pin(SERVICE, "pinned"));
        define("fixed", (step, _) -> setNumber(step, "s", 1));
        define("callPinned", (_, _) -> call("other", "set", "pinned=1"), (_, _) -> DONE);
        define("add", (step, locals) -> {
            step.add("n", Long.parseLong(locals.input));
            return DONE;
        });
        define(
                "addAndFail",
                (step, _) -> {
                    step.add("n", 1);
                    return SLEEP;
                },
                (step, _) -> new StepResult.Fail(Outcome.HANDLER_FAILED, "rate " + getNumber(step, "rate")));
        define("sendIfPositive", (step, _) -> step.atLeast("n", 1) ? send(step, "k", handler, "", 0) : DONE);
        forgeField("rate", 80, 99);
        forge("k", "add", "-1");
        long failedId = run("k", "addAndFail", "");
        long secondForgeryId = finish(start("eve", "k", "add", "-5"));
        run("k", "add", "5");
        run("k", "sendIfPositive", "");

        // The first pass has n = 1, and the second one lacks the failed request.
        assertThat(replay().stopCauses()).containsOnlyKeys(failedId);
        assertThat(getLastRepair().getCounts().replay().stoppedRequests()).isEqualTo(1);
        repairs.commit(createRepair(RepairKind.RESUBMIT, 1, Selector.NONE));
        assertThat(getLastRepair().getCounts().replay().stoppedRequests()).isEqualTo(1);

        // The repair whose corrected history sends the child reports its stop.
        var selector = new Selector(null, 0, cluster.nowMillis, new long[] {secondForgeryId}, null);
        assertThat(repairs.commit(createRepair(RepairKind.REPLAY, 0, selector)).stopCauses())
                .hasSize(1);
        assertThat(getLastRepair().getCounts().replay().stoppedRequests()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterRemovalMarksANewChildAndARevertRestoresIt(boolean byId) {
        define(
                "sendLater",
                (_, _) -> SLEEP,
                (step, _) -> step.atLeast("flag", 1) ? DONE : send(step, "k", "set", "s=1", 0));
        forge("k", "set", "flag=1");
        long sender = start("bob", "k", "sendLater", "");
        advanceClock(1);
        long fromMillis = cluster.nowMillis;
        finish(sender);
        long childId = replay().newChildren().getFirst().request().id();

        repairs.commit(createRepair(
                RepairKind.REMOVE,
                0,
                byId
                        ? new Selector(null, 0, cluster.nowMillis, new long[] {childId}, null)
                        : new Selector("bob", fromMillis, cluster.nowMillis, null, null)));

        assertThat(getLastRepair().findRemoval(childId)).isEqualTo(Removal.MARKED);
        assertThat(getLastRepair().findRemoval(sender)).isNull();
        assertThat(findValue("k", "s")).isNull();
        revert(2);
        assertThat(findValue("k", "s")).isEqualTo(1);
    }

    @Test
    void newChildThatIsNotDueStaysHeldPastItsTime() {
        sendChargeWithForgedDelay(45, 1);
        finish(getPendingChild());

        RepairResult result = replay();
        advanceClock(100);

        assertThat(listStatuses(result)).containsExactly(UNPAIRED);
        assertThat(listHeldPayloads(replay())).isEmpty();
        assertThat(listHeldInputs()).containsExactly("A");
    }

    @Test
    void laterWindowRunsTheChildThatHasBecomeDue() {
        sendChargeWithForgedDelay(45, 1);
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());
        assertThat(repair.deliveries).hasSize(1);
        advanceClock(45);

        assertThat(listHeldPayloads(repairs.commit(repair))).containsExactly("A");
        assertThat(listHeldInputs()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopIsUndoneWhenTheReplacedPendingChildStarts(boolean stopsItself) {
        repairs.pins.add(new Pin(SERVICE, "pinned"));
        define("order", (step, _) -> send(step, "k", "child", getNumber(step, "rate"), 0));
        define("child", (step, _) -> setNumber(step, stopsItself ? "pinned" : "s", 1));
        define("fixed", (step, _) -> reply(getNumber(step, "s")));
        forgeField("rate", 80, 99);
        run("k", "order", "");
        long childId = getPendingChild();
        long readerId = run("k", "fixed", "");
        long stoppedId = stopsItself ? childId : readerId;
        advanceClock(1);
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());
        assertThat(findStopReason(stoppedId)).isNotNull();

        finish(childId);
        repairs.commit(repair);

        assertThat(findStopReason(stoppedId)).isNull();
    }

    @Test
    void markingAnUnsentChildCountsItsPinnedWrite() {
        repairs.pins.add(new Pin(SERVICE, "pinned"));
        define("sendIfFlagged", (step, _) -> step.atLeast("flag", 1) ? send(step, "k", "set", "pinned=1", 0) : DONE);
        forge("k", "set", "flag=1");
        run("k", "sendIfFlagged", "");
        long childId = finish(getPendingChild());
        replay();

        repairs.commit(createRepair(
                RepairKind.REPLAY, 0, new Selector(null, 0, cluster.nowMillis, new long[] {childId}, null)));

        assertThat(getLastRepair().getCounts().countFindings(Finding.Kind.MARKED_PINNED_WRITES))
                .isOne();
    }

    @Test
    void revertHoldsADroppedChild() {
        sendChargeWithForgedDelay(1, 45);
        long pendingId = getPendingChild();
        assertThat(listHeldPayloads(replay())).containsExactly("A");

        assertThat(listHeldPayloads(revert(1))).isEmpty();
        assertThat(cluster.listPendingChildren()).isEmpty();
        assertThat(cluster.heldChildren).containsOnlyKeys(pendingId);
    }

    @Test
    void recurringJobRunsItsNewPeriodsInThePastAndIsThenSuspended() {
        startJobWithForgedPeriod(10, 20);
        advanceClock(20);
        finish(getPendingChild());
        advanceClock(15);

        RepairResult result = replay();

        assertThat(listStatuses(result)).containsExactly(UNCHANGED, UNCHANGED);
        assertThat(listHeldPayloads(result)).containsExactly("2", "3");
        assertThat(cluster.listPendingChildren()).isEmpty();
        assertThat(listHeldInputs()).containsExactly("4");
    }

    @Test
    void longChainOfPeriodsKeepsItsOrder() {
        startJobWithForgedPeriod(1, 1_000);
        advanceClock(200);

        assertThat(replay().newChildren()).hasSize(200);
        assertThat(listHeldInputs()).containsExactly("201");
        assertThat(revert(1).newChildren()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "12", "1121"})
    void jobsOfOneRequestKeepTheirProgramOrder(String periods) {
        defineTiedJobs(periods);
        define("start", (step, _) -> {
            for (int job = 1; job <= 3 && !step.atLeast("flag", 1); job++) {
                send(step, "k", "job", job + ",0", 1);
            }
            return DONE;
        });
        forge("k", "set", "flag=1");
        run("k", "start", "");
        advanceClock(80);

        assertThat(replay().newChildren()).hasSizeGreaterThan(150);
        assertThat(findValue("k", "misordered")).isNull();
    }

    /** Job 1 reaches the common period last, so at each tie its ancestors' sends are the earlier ones. */
    @Test
    void jobsOfDifferentAgesRunInTheOrderOfTheirSends() {
        defineTiedJobs("1");
        define("start", (step, _) -> {
            for (int job = 3; job >= 1 && !step.atLeast("flag", 1); job--) {
                send(step, "k", "job", job + ",0", 30 - 10 * job + 1);
            }
            return DONE;
        });
        forge("k", "set", "flag=1");
        run("k", "start", "");
        advanceClock(60);

        assertThat(replay().newChildren()).hasSize(150);
        assertThat(findValue("k", "last")).isEqualTo(3);
    }

    @Test
    void tieThatOnlyOmittedAncestorsDecideFailsTheRepair() {
        defineTiedJobs("1");
        define("fork", (step, locals) -> {
            long count = Long.parseLong(locals.input);
            if (count > 0) {
                return step.atLeast("flag", 1) ? DONE : send(step, "k", "fork", count - 1, 1);
            }
            send(step, "k", "job", "1,0", 1);
            return send(step, "k", "job", "2,0", 1);
        });
        forge("k", "set", "flag=1");
        run("k", "fork", "20");
        advanceClock(60);

        TestRepair repair = createReplay();
        repair.runRound(StepOrder.MAX);

        assertThat(repair.refusal).contains("key k of service s0", "their order is unknown");
    }

    @Test
    void passWithTooManyNewChildrenFailsTheRepair() {
        startJobWithForgedPeriod(1, 1_000);
        advanceClock(6);
        limits = new EngineLimits(1 << 20, 100, 100, 100, 100, 5);

        TestRepair repair = createReplay();
        repair.runRound(StepOrder.MAX);

        assertThat(repair.refusal).contains("more than 5 new child requests");
    }

    @Test
    void endlessChainWithoutADelayFailsTheRepair() {
        startJobWithForgedPeriod(0, 1_000);

        TestRepair repair = createReplay();
        repair.runRound(StepOrder.MAX);

        assertThat(repair.refusal).contains("handler job of service s0", "without a delay");
    }

    @Test
    void abortedChildIsReplacedInThePastAndStaysRemovedAfterARevert() {
        define("start", (step, _) -> send(step, "k", "slow", "", 0));
        define(
                "slow",
                (step, _) -> {
                    step.add("sum", getNumber(step, "x") + 1);
                    setNumber(step, "s", 1);
                    return SLEEP;
                },
                (_, _) -> DONE);
        forge("k", "set", "x=5");
        run("k", "start", "");
        long childId = getPendingChild();
        cluster.runRequestStep(childId);
        run("k", "set", "s=2");

        assertThat(replay().newChildren()).hasSize(1);
        assertThat(findStopReason(childId)).isEqualTo(StopReason.STILL_RUNNING);
        assertThat(findValue("k", "s")).isEqualTo(2);
        assertThat(findValue("k", "sum")).isEqualTo(1);

        revert(1);

        assertThat(findValue("k", "sum")).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void childThatIsSentAgainCorrectsItsReaders(int seed) {
        boolean readsCount = seed % 2 == 0;
        define("decrement", (step, locals) -> {
            if (locals.input.equals("read")) {
                return setNumber(step, "count", getNumber(step, "count") - 1);
            }
            step.add("count", -1);
            return DONE;
        });
        define(
                "sendIfOff",
                (step, _) -> getNumber(step, "switch") == 0
                        ? send(step, "counter", "decrement", readsCount ? "read" : "", 0)
                        : DONE);
        define("copy", (step, _) -> setNumber(step, "copy", getNumber(step, "count")));
        run("counter", "set", "count=3");
        forge("counter", "decrement", "");
        finish(start("bob", "k", "set", "switch=1"));
        finish(start("eve", "k", "set", "switch=0"));
        forge("k", "set", "switch=1");
        run("k", "sendIfOff", "");
        run("counter", "copy", "");
        // The revert restores this request first, so the fold has started when the child is placed.
        finish(start("eve", "counter", "get", "count"));

        replay();
        assertThat(findValue("counter", "copy")).isEqualTo(2);
        // The seed decides whether the closure keeps its fold bases. With them, the next fold starts at the child.
        var selector = new Selector("eve", 0, cluster.nowMillis, null, null);
        repairs.commit(repairs.createRepair(new SplittableRandom(seed), RepairKind.REPLAY, 0, selector, limits));
        assertThat(findValue("counter", "copy")).isEqualTo(3);
        revert(2);
        assertThat(findValue("counter", "copy")).isEqualTo(2);
        assertThat(findValue("counter", "count")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void newChildStaysRemovedWhileAnEarlierSelectorMatchesItsSend(long delayUnits) {
        long sendMillis = skipLateSendOfBob(delayUnits);
        repairs.commit(
                createRepair(RepairKind.REMOVE, 0, new Selector("bob", sendMillis, cluster.nowMillis, null, null)));

        replay();
        assertThat(findValue("k", "s")).isNull();
        assertThat(listHeldInputs()).isEmpty();

        revert(1);
        assertThat(findValue("k", "s")).isEqualTo(delayUnits == 0 ? Long.valueOf(1) : null);
        assertThat(listHeldInputs()).hasSize(delayUnits == 0 ? 0 : 1);
    }

    @Test
    void replayMarksANewChildWhoseSendItsSelectorMatches() {
        define("sendLater", (_, _) -> SLEEP, ReplayChildCasesTest::sendUnlessFlagged);
        long senderId = start("mallory", "k", "sendLater", "0");
        advanceClock(1);
        long fromMillis = cluster.nowMillis;
        forge("k", "set", "flag=1");
        finish(senderId);

        repairs.commit(
                createRepair(RepairKind.REPLAY, 0, new Selector("mallory", fromMillis, cluster.nowMillis, null, null)));

        assertThat(getLastRepair().findRemoval(senderId)).isNull();
        assertThat(getLastRepair().getCounts().markedRequests()).isEqualTo(2);
        assertThat(findValue("k", "s")).isNull();
    }

    /** Returns a time between the start of the sender and its skipped send. */
    private long skipLateSendOfBob(long delayUnits) {
        define("sendLater", (_, _) -> SLEEP, ReplayChildCasesTest::sendUnlessFlagged);
        forge("k", "set", "flag=1");
        long senderId = start("bob", "k", "sendLater", Long.toString(delayUnits));
        advanceClock(1);
        long sendMillis = cluster.nowMillis;
        finish(senderId);
        return sendMillis;
    }

    private static StepResult sendUnlessFlagged(StepContext step, Locals locals) {
        return step.atLeast("flag", 1) ? DONE : send(step, "k", "set", "s=1", Long.parseLong(locals.input));
    }

    private void skipChildAfterForgedFlag(String handler) {
        define("sendUnlessFlagged", (step, _) -> step.atLeast("flag", 1) ? DONE : send(step, "k", handler, "s=1", 0));
        forge("k", "set", "flag=1");
        run("k", "sendUnlessFlagged", "");
    }

    private void sendChargeWithForgedDelay(long honestUnits, long forgedUnits) {
        define("order", (step, _) -> send(step, "k", "charge", "A", getNumber(step, "delay")));
        forgeField("delay", honestUnits, forgedUnits);
        run("k", "order", "");
        advanceClock(10);
    }

    /** The input is the job's number and its generation. Each digit of {@code periods} is one period, in a cycle. */
    private void defineTiedJobs(String periods) {
        define("job", (step, locals) -> {
            List<Integer> parts =
                    Stream.of(locals.input.split(",", 2)).map(Integer::valueOf).toList();
            int job = parts.getFirst();
            int generation = parts.getLast();
            if (getNumber(step, "last") % 3 != job - 1) {
                step.add("misordered", 1);
            }
            setNumber(step, "last", job);
            return send(
                    step,
                    "k",
                    "job",
                    job + "," + (generation + 1),
                    periods.charAt(generation % periods.length()) - '0');
        });
    }

    private void startJobWithForgedPeriod(long honestUnits, long forgedUnits) {
        define("job", (step, locals) -> {
            emit(step, locals.input, 0);
            return send(step, "k", "job", Long.parseLong(locals.input) + 1, getNumber(step, "period"));
        });
        forgeField("period", honestUnits, forgedUnits);
        run("k", "job", "0");
    }
}
