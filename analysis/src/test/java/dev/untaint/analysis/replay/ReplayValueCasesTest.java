package dev.untaint.analysis.replay;

import static dev.untaint.oracle.replay.EffectPairing.Status.CANCELLED;
import static dev.untaint.oracle.replay.EffectPairing.Status.CHANGED;
import static dev.untaint.oracle.replay.EffectPairing.Status.UNCHANGED;
import static dev.untaint.oracle.replay.EffectPairing.Status.UNPAIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.oracle.replay.RepairResult;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that define the order of a replay, its stops, its pins and its emits. */
class ReplayValueCasesTest extends ReplayCaseTestBase {
    @Test
    void creditUsesTheRateFromBeforeTheForgery() {
        creditAtForgedRate();

        replay();

        assertThat(findValue("seller", "balance")).isEqualTo(80);
    }

    @Test
    void payoutIsChangedAndARevertChangesItBack() {
        creditAtForgedRate();
        define("payOut", (step, _) -> {
            emit(step, getNumber(step, "balance"), 0);
            return setNumber(step, "balance", 0);
        });
        define("reconcile", (step, locals) -> {
            step.add("balance", Long.parseLong(locals.input));
            return DONE;
        });
        run("seller", "payOut", "");

        assertThat(listStatuses(replay())).containsExactly(CHANGED);
        run("seller", "reconcile", "-19");
        assertThat(findValue("seller", "balance")).isEqualTo(-19);

        RepairResult reverted = revert(1);
        run("seller", "reconcile", "19");

        assertThat(listStatuses(reverted)).containsExactly(UNCHANGED);
        assertThat(listHeldPayloads(reverted)).isEmpty();
        assertThat(findValue("seller", "balance")).isZero();
    }

    @Test
    void lostUpdateStaysLost() {
        define(
                "increment",
                (step, locals) -> {
                    locals.number = getNumber(step, "n");
                    return SLEEP;
                },
                (step, locals) -> setNumber(step, "n", locals.number + 1));
        forge("k", "set", "n=100");
        List.of(start("ada", "k", "increment", ""), start("bob", "k", "increment", ""))
                .forEach(this::finish);

        replay();

        assertThat(findValue("k", "n")).isEqualTo(1);
    }

    @Test
    void newCallTakesTheTimestampOfItsPredecessor() {
        define(
                "readUnlessFlagged",
                (step, _) -> getNumber(step, "flag") == 1 ? SLEEP : call("other", "get", "v"),
                (step, _) -> setNumber(step, "seen", step.getCallOutputs().isEmpty() ? 0 : getReply(step)));
        run("other", "set", "v=1");
        forge("k", "set", "flag=1");
        long reader = start("ada", "k", "readUnlessFlagged", "");
        run("other", "set", "v=2");
        finish(reader);

        replay();

        assertThat(findValue("k", "seen")).isEqualTo(1);
    }

    @Test
    void stoppedRequestLosesItsEarlierStepsInTheNextPass() {
        define(
                "fixed",
                (step, _) -> {
                    setNumber(step, "y", 7);
                    return SLEEP;
                },
                (step, _) -> reply(getNumber(step, "x")));
        define("copy", (step, _) -> {
            step.put("z", step.get("y"));
            return DONE;
        });
        forge("k", "set", "x=1");
        long creator = start("ada", "k", "fixed", "");
        run("k", "copy", "");
        finish(creator);

        replay();

        assertThat(findStopReason(creator)).isEqualTo(StopReason.NOT_RESUBMITTABLE);
        assertThat(findValue("k", "y")).isNull();
        assertThat(findValue("k", "z")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numberIsTakenAgainUnlessTheCounterIsPinned(boolean isPinned) {
        defineCounter(isPinned);
        define("order", (_, _) -> call("numbers", "take", ""), (step, _) -> setNumber(step, "number", getReply(step)));
        forge("m", "order", "");
        run("a", "order", "");

        replay();

        assertThat(findValue("a", "number")).isEqualTo(isPinned ? 2 : 1);
        assertThat(findValue("numbers", "counter")).isEqualTo(isPinned ? 2 : 1);
        assertThat(getLastRepair().getCounts().countFindings(Finding.Kind.MARKED_PINNED_WRITES))
                .isEqualTo(isPinned ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryTakesOverTheChargeOfItsFailedAttempt(boolean isPinned) {
        defineCounter(isPinned);
        define(
                "checkOut",
                (step, _) -> getNumber(step, "key") != 0 ? DONE : call("numbers", "take", getNumber(step, "x")),
                (step, _) -> {
                    emit(step, 5, 0);
                    setNumber(step, "key", getReply(step));
                    return SLEEP;
                },
                (_, locals) -> locals.input.isEmpty() ? DONE : new StepResult.Fail(Outcome.HANDLER_FAILED, ""));
        forge("k", "set", "x=1");
        long attempt = run("k", "checkOut", "fail");
        long retry = run("k", "checkOut", "");

        RepairResult result = replay();

        assertThat(findStopReason(attempt)).isEqualTo(StopReason.REQUEST_FAILED);
        assertThat(findStopReason(retry)).isEqualTo(isPinned ? StopReason.PINNED_FIELD : null);
        assertThat(listStatuses(result)).containsExactly(isPinned ? UNPAIRED : UNCHANGED);
        assertThat(listHeldPayloads(result)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queueIsPoppedAgainAfterAForgedDelete(boolean emitsRate) {
        popTwiceAfterForgedDelete((step, head) -> emit(step, emitsRate ? head + getNumber(step, "rate") : head, 0));
        repairs.pendingEffectIds.add(repairs.effectIds.getLast());

        RepairResult result = replay();

        assertThat(listStatuses(result)).containsExactly(emitsRate ? CHANGED : UNCHANGED, CANCELLED);
        assertThat(listHeldPayloads(result)).containsExactly(emitsRate ? "b80" : "a");
    }

    @Test
    void pendingChildWithAnotherInputIsDroppedAndTheNewOneIsHeld() {
        popTwiceAfterForgedDelete((step, head) -> send(step, "k", "charge", head, 10));
        advanceClock(5);
        finish(getPendingChild());

        replay();

        assertThat(cluster.listPendingChildren()).isEmpty();
        assertThat(listHeldInputs()).containsExactly("b");
    }

    @Test
    void renumberingMovesRequestsAndProposesAPin() {
        chargeThreeNumberedOrders();

        RepairResult result = replay();

        assertThat(listStatuses(result)).containsExactly(UNPAIRED, UNPAIRED, UNPAIRED);
        assertThat(listHeldPayloads(result)).containsExactly("A", "B");
        assertThat(getLastRepair().getCounts().findings())
                .containsExactly(
                        new Finding(Finding.Kind.MOVED_REQUESTS, "", 2),
                        new Finding(Finding.Kind.PIN_CANDIDATES, "s0/counter", 2));
        assertThat(getLastRepair().revisions.values().stream()
                        .map(call -> call.changes().move()))
                .contains(new CallChanges.Move(
                        SERVICE, "charge", "order2", "order1", List.of(new Pin(SERVICE, "counter"))));
    }

    @Test
    void pinnedCounterMovesNoRequest() {
        repairs.pins.add(new Pin(SERVICE, "counter"));
        chargeThreeNumberedOrders();

        assertThat(listStatuses(replay())).containsExactly(UNPAIRED, UNCHANGED, UNCHANGED);
        assertThat(getLastRepair().getCounts().findings())
                .containsExactly(new Finding(Finding.Kind.MARKED_PINNED_WRITES, "", 1));
    }

    @Test
    void emitsKeepTheirDelays() {
        define("buy", (step, _) -> {
            emit(step, "instalment " + getNumber(step, "rate"), 30);
            return emit(step, "deposit " + getNumber(step, "rate"), 0);
        });
        forgeField("rate", 80, 99);
        run("k", "buy", "");
        repairs.pendingEffectIds.add(repairs.effectIds.getFirst());

        RepairResult result = replay();

        assertThat(listStatuses(result)).containsExactly(CANCELLED, CHANGED);
        assertThat(listHeldPayloads(result)).containsExactly("instalment 80");
    }

    /** The rerun of "keepMaximum" gets its value from that of "increment", so no fold has evaluated the operation. */
    @Test
    void originalWithAnUnevaluatedOperationDoesNotDisplaceItsRerun() {
        define("forge", (step, _) -> {
            setNumber(step, "x", 1);
            return setNumber(step, "a", 4);
        });
        define("increment", (step, _) -> setNumber(step, "a", getNumber(step, "a") + 1));
        define(
                "keepMaximum",
                (step, _) -> {
                    step.apply("a", "max", new Value.Int(-2));
                    emit(step, getNumber(step, "a"), 0);
                    return SLEEP;
                },
                (step, _) -> setNumber(step, "sum", getNumber(step, "a") + getNumber(step, "x")));
        run("k", "set", "a=33");
        forge("k", "forge", "");
        run("k", "increment", "");
        run("k", "keepMaximum", "");

        replay();

        assertThat(findValue("k", "sum")).isEqualTo(34);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pinned", "other"})
    void stepWhoseAddFailsDoesNotStopAtItsPinnedWrite(String overflowingField) {
        repairs.pins.add(new Pin(SERVICE, "pinned"));
        define("addUnlessFlagged", (step, _) -> {
            if (!step.atLeast("flag", 1)) {
                step.add("pinned", 1);
                step.add("other", 1);
            }
            return DONE;
        });
        run("k", "set", overflowingField + "=" + Long.MAX_VALUE);
        forge("k", "set", "flag=1");
        long id = run("k", "addUnlessFlagged", "");

        replay();

        assertThat(findStopReason(id)).isNull();
        assertThat(findValue("k", overflowingField)).isEqualTo(Long.MAX_VALUE);
    }

    private void creditAtForgedRate() {
        define("credit", (_, _) -> call("k", "get", "rate"), (step, _) -> {
            step.add("balance", getReply(step));
            return DONE;
        });
        forgeField("rate", 80, 99);
        run("seller", "credit", "");
    }

    private void defineCounter(boolean isPinned) {
        define("take", (step, _) -> setNumber(step, "counter", getNumber(step, "counter") + 1));
        if (isPinned) {
            repairs.pins.add(new Pin(SERVICE, "counter"));
        }
    }

    /** The forgery deletes a from the queue a, b, c, and changes the rate from 80 to 99. */
    private void popTwiceAfterForgedDelete(BiConsumer<StepContext, String> useHead) {
        define("forge", (step, _) -> {
            step.put("a", Value.ABSENT);
            return setNumber(step, "rate", 99);
        });
        define("pop", (step, _) -> {
            String head = step.getAll().firstKey();
            step.put(head, Value.ABSENT);
            useHead.accept(step, head);
            return DONE;
        });
        List.of("a=1", "b=1", "c=1", "rate=80").forEach(element -> run("queue", "set", element));
        forge("queue", "forge", "");
        run("queue", "pop", "");
        advanceClock(5);
        run("queue", "pop", "");
    }

    private void chargeThreeNumberedOrders() {
        define("take", (step, _) -> setNumber(step, "counter", getNumber(step, "counter") + 1));
        define(
                "order",
                (_, _) -> call("numbers", "take", ""),
                (step, locals) -> send(step, "order" + getReply(step), "charge", locals.input, 0));
        forge("k", "order", "M");
        run("k", "order", "A");
        run("k", "order", "B");
        while (!cluster.listPendingChildren().isEmpty()) {
            finish(getPendingChild());
        }
    }
}
