package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forged flag adds or suppresses calls and sleeps of a handler that waits for a payment. */
class ReplayOrderCasesTest extends ReplayCaseTestBase {
    private static final long WAITING = 1;
    private static final long PAID = 2;
    private static final long EXPIRED = 3;
    private static final long CONFIRMED = 4;

    private static final Step REVIEW = (_, _) -> call("reviews", "get", "count");
    private static final Step AWAIT_PAYMENT = (step, _) -> {
        setNumber(step, "status", WAITING);
        return sleep(4);
    };
    private static final Step CLOSE =
            (step, _) -> setNumber(step, "status", getNumber(step, "status") == PAID ? CONFIRMED : EXPIRED);

    @Test
    void addedCallMovesNoWritePastTheSleep() {
        defineOrder(List.of(AWAIT_PAYMENT, CLOSE), List.of(REVIEW, AWAIT_PAYMENT, CLOSE));

        payAfterSteps(1);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void droppedCallMovesNoStepBeforeTheSleep() {
        defineOrder(List.of(REVIEW, AWAIT_PAYMENT, CLOSE), List.of(AWAIT_PAYMENT, CLOSE));

        payAfterSteps(3);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void addedCallDoesNotCorrespondToOneAfterTheSleep() {
        defineOrder(List.of(AWAIT_PAYMENT, REVIEW, CLOSE), List.of(REVIEW, AWAIT_PAYMENT, REVIEW, CLOSE));

        payAfterSteps(1);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void addedSleepDoesNotCorrespondToALongerOne() {
        defineOrder(List.of(AWAIT_PAYMENT, CLOSE), List.of((_, _) -> SLEEP, AWAIT_PAYMENT, CLOSE));

        payAfterSteps(1);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stepWithoutOpsStaysAfterItsSleep(boolean recordsWakeups) {
        cluster.recordsWakeups = recordsWakeups;
        Step closeAndReview = (step, locals) -> {
            CLOSE.run(step, locals);
            return REVIEW.run(step, locals);
        };
        defineOrder(
                List.of(AWAIT_PAYMENT, REVIEW, (_, _) -> DONE), List.of(AWAIT_PAYMENT, closeAndReview, (_, _) -> DONE));
        long id = startOrder(1);
        pay();
        finish(id);

        // The oracle has the rules for complete records only.
        if (recordsWakeups) {
            replay();
        } else {
            createReplay().commit();
        }

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void addedCallMovesNoWritePastASlowCallee() {
        define("authorize", (_, _) -> sleep(4), (_, _) -> DONE);
        Step authorize = (step, _) -> {
            setNumber(step, "status", WAITING);
            return call("bank", "authorize", "");
        };
        defineOrder(List.of(authorize, CLOSE), List.of(REVIEW, authorize, CLOSE));

        payAfterSteps(2);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void stepAfterAJoinOfNoCallsKeepsItsTimestamp() {
        List<Step> steps = List.of((_, _) -> new StepResult.Call(List.of()), CLOSE);
        defineOrder(steps, steps);
        long id = startOrder(1);
        pay();
        finish(id);

        createReplay().commit();

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void shortenedSleepEndsAtTheLastStepAndRaisesTheTimeOfCallees() {
        define("getTime", (step, _) -> reply(step.getTimeMillis()));
        defineOrder(
                List.of((_, _) -> SLEEP, (step, _) -> setNumber(step, "status", EXPIRED)),
                List.of(
                        (step, locals) -> {
                            locals.number = step.getTimeMillis();
                            return sleep(4);
                        },
                        (_, _) -> call("clock", "getTime", ""),
                        (step, locals) -> {
                            setNumber(step, "calleeMillis", getReply(step) - locals.number);
                            setNumber(step, "callerMillis", step.getTimeMillis() - locals.number);
                            return setNumber(step, "status", EXPIRED);
                        }));
        finish(startOrder(1));
        pay();

        replay();

        assertThat(findValue("k", "status")).isEqualTo(PAID);
        assertThat(findValue("k", "calleeMillis")).isEqualTo(4 * TIME_UNIT_MILLIS);
        assertThat(findValue("k", "callerMillis")).isEqualTo(4 * TIME_UNIT_MILLIS);
    }

    @Test
    void newChildSleepsForItsDuration() {
        sendNewChild();
        pay();

        replay();

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    @Test
    void newChildThatStillSleepsIsHeldWithoutItsSteps() {
        sendNewChild();
        advanceClock(1);

        replay();

        assertThat(findValue("k", "status")).isNull();
        assertThat(listHeldInputs()).containsExactly("order");
    }

    @Test
    void newChildThatWakesBeforeTheLastWindowRuns() {
        sendNewChild();
        advanceClock(1);
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());
        pay();

        repairs.commit(repair);

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
        assertThat(listHeldInputs()).isEmpty();
    }

    @Test
    void stepOfAHeldSleeperStopsNoRequest() {
        define("fixed", (step, _) -> reply(getNumber(step, "status")));
        sendNewChild();
        long readerId = run("k", "fixed", "");

        replay();

        assertThat(findStopReason(readerId)).isNull();
        assertThat(listHeldInputs()).containsExactly("order");
    }

    @Test
    void revertRunsOnceAChildThatWasReleasedDuringItsRemoval() {
        define("count", (_, _) -> sleep(4), (step, _) -> setNumber(step, "count", getNumber(step, "count") + 1));
        defineOrder(List.of((_, _) -> DONE), List.of((step, _) -> send(step, "k", "count", "", 0)));
        startOrder(1);
        replay();
        TestRepair repair = createRepair(RepairKind.REPLAY, 0, new Selector("ada", 0, cluster.nowMillis, null, null));
        repair.runRound(cluster.getKnownOrder());
        finish(repairs.releaseChild(cluster.heldChildren.keySet().iterator().next()));
        advanceClock(5);
        repairs.commit(repair);

        revert(2);

        assertThat(findValue("k", "count")).isEqualTo(1);
    }

    @Test
    @ExpectedFailure(message = "the status before the end of the sleep")
    void replacementOfAnAbortedChildSleepsToItsEnd() {
        startSleepingChild();

        replay();

        assertThat(findValue("k", "status"))
                .as("the status before the end of the sleep")
                .isNotEqualTo(EXPIRED);
    }

    @Test
    void replacementOfAnAbortedChildWakesAfterAllWritesBeforeTheCutover() {
        startSleepingChild();
        TestRepair repair = createReplay();
        repair.runRound(cluster.getKnownOrder());
        pay();

        repairs.commit(repair);
        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);

        // The sleep does not move past a write that follows that cutover.
        run("k", "set", "status=" + WAITING);
        advanceClock(5);
        revert(1);
        assertThat(findValue("k", "status")).isEqualTo(WAITING);
    }

    @Test
    void replacementThatALaterRepairRunsSleepsToItsEnd() {
        startSleepingChild();
        repairs.commit(createRepair(RepairKind.REMOVE, 0, new Selector("mallory", 0, cluster.nowMillis, null, null)));
        advanceClock(1);
        run("k", "set", "status=" + PAID);
        advanceClock(5);

        repairs.commit(createRepair(RepairKind.RESUBMIT, 1, Selector.NONE));

        assertThat(findValue("k", "status")).isEqualTo(CONFIRMED);
    }

    private void startSleepingChild() {
        define(
                "await",
                (step, locals) -> {
                    getNumber(step, "flag");
                    return AWAIT_PAYMENT.run(step, locals);
                },
                CLOSE);
        define("start", (step, _) -> send(step, "k", "await", "", 0));
        forge("k", "set", "flag=1");
        run("k", "start", "");
        cluster.runRequestStep(getPendingChild());
        advanceClock(1);
    }

    private void sendNewChild() {
        define("await", AWAIT_PAYMENT, CLOSE);
        defineOrder(List.of((_, _) -> DONE), List.of((step, _) -> send(step, "k", "await", "order", 0)));
        startOrder(1);
    }

    private void defineOrder(List<Step> forgedSteps, List<Step> honestSteps) {
        cluster.code.handlers.put("order", _ -> new TestCode.Steps() {
            final Locals locals = new Locals();
            boolean isForged;
            int index;

            @Override
            public StepResult runStep(StepContext step) {
                isForged = index == 0 ? getNumber(step, "flag") == 1 : isForged;
                return (isForged ? forgedSteps : honestSteps).get(index++).run(step, locals);
            }
        });
    }

    /** Runs the first {@code stepCount} steps of an order, including those of its callees. */
    private long startOrder(int stepCount) {
        forge("k", "set", "flag=1");
        long id = start("ada", "k", "order", "");
        for (int count = 1; count < stepCount; count++) {
            cluster.runRequestStep(id);
        }
        return id;
    }

    private void pay() {
        advanceClock(1);
        run("k", "set", "status=" + PAID);
        advanceClock(3);
    }

    private void payAfterSteps(int stepCount) {
        long id = startOrder(stepCount);
        pay();
        finish(id);
        replay();
    }

    private static StepResult sleep(long unitCount) {
        return new StepResult.Sleep(unitCount * TIME_UNIT_MILLIS);
    }
}
