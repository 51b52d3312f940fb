package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.call;
import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.getRepliedNumber;
import static dev.untaint.oracle.replay.LiveSystem.reply;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static dev.untaint.oracle.replay.LiveSystem.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The oracle gives the right result for the cases that define a replay, and accepts the right R. */
class ReplayCasesTest {
    private final LiveSystem system = new LiveSystem();

    @AfterEach
    void assertVerified() {
        assertThat(system.oracle.finish().examples()).isEmpty();
    }

    @Test
    void creditUsesTheRateFromBeforeTheForgery() {
        RepairResult result = system.replay(creditAtForgedRate());

        assertThat(result.changes())
                .containsExactlyInAnyOrder(
                        new RepairResult.FieldChange(new Key("s", "rates"), "rate", Value.of(99), Value.of(80)),
                        new RepairResult.FieldChange(new Key("s", "seller"), "balance", Value.of(99), Value.of(80)));
        assertThat(result.responses().values()).containsExactly(reply(80));
    }

    @Test
    void changedPayoutIsReconciledAndARevertReconcilesItBack() {
        long forgery = creditAtForgedRate();
        system.defineHandler("payOut", (step, _) -> {
            step.emit("payout", encodeText(getNumber(step, "balance")), 0);
            return setNumber(step, "balance", 0);
        });
        system.defineHandler("reconcile", (step, frame) -> {
            step.write(new Action.Add("balance", Long.parseLong(frame.input)));
            return reply("");
        });
        system.runCommand("seller", "payOut", "");
        long payout = system.effectIds.getFirst();

        EffectPairing replayed = system.replay(forgery).effects();
        assertThat(replayed.pairs())
                .isEqualTo(Map.of(payout, new EffectPairing.Pair(EffectPairing.Status.CHANGED, encodeText(80))));
        assertThat(replayed.reconciliations())
                .containsExactly(new EffectPairing.Reconciliation(payout, encodeText(99), encodeText(80)));
        system.runCommand("seller", "reconcile", "-19");
        assertThat(system.getValue("seller", "balance")).isEqualTo(Value.of(-19));

        EffectPairing reverted = system.applyRepair(RepairClaim.Kind.REVERT, 1).effects();
        assertThat(reverted.getStatus(payout)).isEqualTo(EffectPairing.Status.UNCHANGED);
        assertThat(reverted.held()).isEmpty();
        assertThat(reverted.reconciliations())
                .containsExactly(new EffectPairing.Reconciliation(payout, encodeText(80), encodeText(99)));
        system.runCommand("seller", "reconcile", "19");
        assertThat(system.getValue("seller", "balance")).isEqualTo(Value.of(0));
        system.oracle.checkExecutedEffect(payout, encodeText(99));
    }

    @Test
    void lostUpdateStaysLost() {
        system.defineHandler(
                "increment",
                (step, frame) -> {
                    frame.number = getNumber(step, "n");
                    return sleep();
                },
                (step, frame) -> setNumber(step, "n", frame.number + 1));
        long forgery = system.runForgery("k", "set", "n=100");
        var first = system.startCommand("user", "k", "increment", "");
        var second = system.startCommand("user", "k", "increment", "");
        List.of(first, second, first, second).forEach(LiveSystem.LiveCall::runStep);

        system.replay(forgery);

        assertThat(system.getValue("k", "n")).isEqualTo(Value.of(1));
    }

    @Test
    void newCallTakesTheTimestampOfItsPredecessor() {
        system.defineHandler(
                "readUnlessFlagged",
                (step, _) -> getNumber(step, "flag") == 1 ? sleep() : call("other", "get", "v"),
                (step, _) -> setNumber(step, "seen", step.getReplies().isEmpty() ? 0 : getRepliedNumber(step)));
        system.runCommand("other", "set", "v=1");
        long forgery = system.runForgery("k", "set", "flag=1");
        var reader = system.startCommand("user", "k", "readUnlessFlagged", "");
        reader.runStep();
        system.runCommand("other", "set", "v=2");
        reader.finish();

        system.replay(forgery);

        assertThat(system.getValue("k", "seen")).isEqualTo(Value.of(1));
    }

    @Test
    void stoppedRequestLosesItsEarlierStepsInTheNextPass() {
        system.defineHandler(
                "createThenRead",
                (step, _) -> {
                    setNumber(step, "y", 7);
                    return sleep();
                },
                (step, _) -> reply(getNumber(step, "x")));
        system.defineHandler("copy", (step, _) -> {
            step.write(new Action.Put("z", step.get("y")));
            return reply("");
        });
        system.unreplayableHandlers.add("createThenRead");
        long forgery = system.runForgery("k", "set", "x=1");
        var creator = system.startCommand("user", "k", "createThenRead", "");
        creator.runStep();
        system.runCommand("k", "copy", "");
        creator.finish();

        RepairResult result = system.replay(forgery, creator.request.id());

        assertThat(result.stopCauses()).isEqualTo(Map.of(creator.request.id(), Set.of(StopCause.NOT_REPLAYABLE)));
        assertThat(system.oracle.getFinalValues(new Key("s", "k"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numberIsTakenAgainUnlessTheCounterIsPinned(boolean isPinned) {
        defineCounter(isPinned);
        system.defineHandler(
                "order",
                (_, _) -> call("numbers", "take", ""),
                (step, _) -> setNumber(step, "number", getRepliedNumber(step)));
        long forgery = system.runForgery("m", "order", "");
        system.runCommand("a", "order", "");

        RepairResult result = system.replay(forgery);

        assertThat(system.getValue("a", "number")).isEqualTo(Value.of(isPinned ? 2 : 1));
        assertThat(system.getValue("numbers", "counter")).isEqualTo(Value.of(isPinned ? 2 : 1));
        assertThat(result.markedPinnedWrites()).hasSize(isPinned ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryTakesOverTheChargeOfItsFailedAttempt(boolean isPinned) {
        defineCounter(isPinned);
        system.defineHandler(
                "checkOut",
                (step, _) ->
                        getNumber(step, "key") != 0 ? reply("repeated") : call("numbers", "take", getNumber(step, "x")),
                (step, _) -> {
                    step.emit("charge", encodeText(5), 0);
                    setNumber(step, "key", getRepliedNumber(step));
                    return sleep();
                },
                (_, frame) -> frame.input.isEmpty() ? reply("") : Reply.ofFailure(Reply.Status.HANDLER_FAILED, ""));
        long forgery = system.runForgery("k", "set", "x=1");
        long attempt = system.runCommand("k", "checkOut", "fail");
        long retry = system.runCommand("k", "checkOut", "");

        RepairResult result = isPinned ? system.replay(forgery, attempt, retry) : system.replay(forgery, attempt);

        assertThat(result.stopCauses())
                .isEqualTo(
                        isPinned
                                ? Map.of(attempt, Set.of(StopCause.FAILED), retry, Set.of(StopCause.PINNED_WRITE))
                                : Map.of(attempt, Set.of(StopCause.FAILED)));
        assertThat(result.effects().getStatus(system.effectIds.getFirst()))
                .isEqualTo(isPinned ? EffectPairing.Status.UNPAIRED : EffectPairing.Status.UNCHANGED);
        assertThat(result.effects().held()).isEmpty();
    }

    @Test
    void timerWithAnotherDelayIsANewChild() {
        Target expire = Target.of("s", "k", "expire");
        system.defineHandler(
                "order", (step, _) -> reply(step.send(expire, encodeText(""), getNumber(step, "timeout"))));
        system.defineHandler("expire", (step, _) -> step.atLeast("paid", 1) ? reply(0) : setNumber(step, "expired", 1));
        system.defineHandler("pay", (step, _) -> step.atLeast("expired", 1) ? reply(0) : setNumber(step, "paid", 1));
        system.runCommand("k", "set", "timeout=45");
        long forgery = system.runForgery("k", "set", "timeout=1");
        system.runCommand("k", "order", "");
        var timer = system.startChild();
        timer.finish();
        system.runCommand("k", "pay", "");

        RepairResult result = system.replay(forgery);
        assertThat(result.unsentIds().toLongArray()).containsExactly(timer.request.id());
        assertThat(result.pendingChildren()).isEmpty();
        assertThat(result.heldChildren()).map(RepairResult.Child::target).containsExactly(expire);
        system.releaseChild(result.heldChildren().getFirst());
        system.startChild().finish();

        assertThat(system.oracle.getFinalValues(expire.key()))
                .isEqualTo(Map.of("timeout", Value.of(45), "paid", Value.of(1)));
    }

    @Test
    void tiesRunDepthFirstWithChildrenLast() {
        system.defineHandler(
                "append",
                (step, frame) -> setNumber(step, "log", getNumber(step, "log") * 10 + Long.parseLong(frame.input)));
        system.defineHandler(
                "appendTwice",
                (_, _) -> call("log", "append", 1),
                (_, _) -> call("log", "append", 2),
                (_, _) -> reply(""));
        Target append = Target.of("s", "log", "append");
        system.defineHandler(
                "fanOut",
                (step, frame) -> {
                    frame.number = getNumber(step, "x");
                    if (frame.number == 1) {
                        step.send(append, encodeText(4), 0);
                    }
                    return sleep();
                },
                (step, frame) -> {
                    if (frame.number == 1) {
                        return reply("");
                    }
                    step.send(append, encodeText(4), 0);
                    return new StepEnd.Wait(List.of(
                            new StepEnd.OutgoingCall(Target.of("s", "k", "appendTwice"), encodeText("")),
                            new StepEnd.OutgoingCall(append, encodeText(3))));
                },
                (_, _) -> reply(""));
        long forgery = system.runForgery("k", "set", "x=1");
        var sender = system.startCommand("user", "k", "fanOut", "");
        sender.runStep();
        system.startChild().finish();
        sender.finish();

        system.replay(forgery);

        assertThat(system.getValue("log", "log")).isEqualTo(Value.of(1234));
    }

    @Test
    void removalTracesTheCorrectedHistoryAndAResubmitRestoresItsHonestMembers() {
        system.defineHandler(
                "select", (step, _) -> setNumber(step, "result", getNumber(step, step.atLeast("flag", 1) ? "a" : "b")));
        long flag = system.runForgery("k", "set", "flag=1");
        system.runCommand("k", "set", "b=5");
        var laterForgery = system.startCommand("accomplice", "k", "set", "b=6");
        laterForgery.finish();
        long reader = system.runCommand("k", "select", "");
        system.replay(flag);
        assertThat(system.getValue("k", "result")).isEqualTo(Value.of(6));

        system.markedPrincipal = "accomplice";
        system.applyRepair(RepairClaim.Kind.REMOVE, 0, flag, laterForgery.request.id(), reader);
        assertThat(system.getValue("k", "result")).isEqualTo(Value.ABSENT);

        system.applyRepair(RepairClaim.Kind.RESUBMIT, 2, flag, laterForgery.request.id());
        assertThat(system.getValue("k", "result")).isEqualTo(Value.of(5));
    }

    @Test
    void lastReplayIsRepeatedAfterAnUpgrade() {
        long forgery = creditAtForgedRate();
        system.replay(forgery);
        system.defineHandler("credit", (step, _) -> setNumber(step, "other", 1));

        RepairResult result = system.replay(forgery, system.runForgery("k", "set", "x=1"));

        assertThat(result.changes()).map(RepairResult.FieldChange::field).containsExactly("x");
    }

    @Test
    void deploymentThatOnlyAddsAReadReproducesTheRequest() {
        long forgery = creditAtForgedRate();
        system.defineHandler("get", (step, frame) -> {
            step.get("audit");
            return reply(getNumber(step, frame.input));
        });

        system.replay(forgery);

        assertThat(system.getValue("seller", "balance")).isEqualTo(Value.of(80));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changedHandlerStopsItsRequestUnlessTheEarlierVersionIsDeployed(boolean hasEarlierVersion) {
        long forgery = creditAtForgedRate();
        long credit = system.steps.getLast().request().id();
        system.defineHandler("get", (step, frame) -> reply(getNumber(step, frame.input) + 1));
        if (hasEarlierVersion) {
            system.earlierVersions.add(new LiveSystem());
        }

        RepairResult result = hasEarlierVersion ? system.replay(forgery) : system.replay(forgery, credit);

        assertThat(result.stopCauses())
                .isEqualTo(hasEarlierVersion ? Map.of() : Map.of(credit, Set.of(StopCause.NOT_REPRODUCIBLE)));
        assertThat(system.getValue("seller", "balance")).isEqualTo(hasEarlierVersion ? Value.of(80) : Value.ABSENT);
    }

    @Test
    void changedHandlerOfACallWithoutADifferenceStopsNothing() {
        system.defineHandler(
                "copy", (_, _) -> call("other", "get", "v"), (step, _) -> setNumber(step, "y", getNumber(step, "x")));
        long forgery = system.runForgery("k", "set", "x=1");
        system.runCommand("k", "copy", "");
        system.defineHandler("get", (_, _) -> reply("changed"));

        system.replay(forgery);

        assertThat(system.getValue("k", "y")).isEqualTo(Value.of(0));
    }

    @Test
    void rerunGetsTheRecordedRandomSeed() {
        system.defineHandler("draw", (step, frame) -> setNumber(step, "y", getNumber(step, "x") + frame.randomSeed));
        long forgery = system.runForgery("k", "set", "x=1000");
        system.runCommand("k", "draw", "");
        long seed = Objects.requireNonNull(system.steps.getLast().randomSeed());

        system.replay(forgery);

        assertThat(system.getValue("k", "y")).isEqualTo(Value.of(seed));
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 100})
    void failedStepObservesOnlyWhatItReadsOfItsOwnAdd(long threshold) {
        system.defineHandler("fail", (step, _) -> {
            step.write(new Action.Add("x", 1));
            step.atLeast("x", threshold);
            return Reply.ofFailure(Reply.Status.HANDLER_FAILED, "");
        });
        long forgery = system.runForgery("k", "set", "x=5");
        long failed = system.runCommand("k", "fail", "");

        RepairResult result = threshold == 3 ? system.replay(forgery, failed) : system.replay(forgery);

        assertThat(result.stopCauses()).hasSize(threshold == 3 ? 1 : 0);
    }

    /** Returns the id of the forgery. */
    private long creditAtForgedRate() {
        system.defineHandler("credit", (_, _) -> call("rates", "get", "rate"), (step, _) -> {
            step.write(new Action.Add("balance", getRepliedNumber(step)));
            return reply(getRepliedNumber(step));
        });
        system.runCommand("rates", "set", "rate=80");
        long forgery = system.runForgery("rates", "set", "rate=99");
        system.runCommand("seller", "credit", "");
        return forgery;
    }

    private void defineCounter(boolean isPinned) {
        system.defineHandler("take", (step, _) -> setNumber(step, "counter", getNumber(step, "counter") + 1));
        if (isPinned) {
            system.pinnedFields.add("counter");
        }
    }
}
