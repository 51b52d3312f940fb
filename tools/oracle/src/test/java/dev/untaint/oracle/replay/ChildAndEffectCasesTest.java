package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.EffectPairing.Status.CANCELLED;
import static dev.untaint.oracle.replay.EffectPairing.Status.CHANGED;
import static dev.untaint.oracle.replay.EffectPairing.Status.UNCHANGED;
import static dev.untaint.oracle.replay.EffectPairing.Status.UNPAIRED;
import static dev.untaint.oracle.replay.LiveSystem.decodeText;
import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.reply;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static dev.untaint.oracle.replay.LiveSystem.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The oracle gives the right result for the cases that define new children, pairing and confirmations. */
class ChildAndEffectCasesTest {
    private final LiveSystem system = new LiveSystem();

    ChildAndEffectCasesTest() {
        system.defineHandler("charge", (step, frame) -> {
            step.emit("charge", encodeText(frame.input), 0);
            return reply("");
        });
    }

    @AfterEach
    void assertVerified() {
        assertThat(system.oracle.finish().examples()).isEmpty();
    }

    @Test
    void effectsArePairedByPayloadBeforeByRequest() {
        long forgery = popTwiceAfterForgedDelete((step, head) -> step.emit("shipment", encodeText(head), 0));
        system.pendingEffectIds.add(system.effectIds.getLast());

        RepairResult result = system.replay(forgery);

        assertThat(listHeldPayloads(result)).containsExactly("a");
        assertThat(listStatuses(result)).containsExactly(UNCHANGED, CANCELLED);
    }

    @Test
    void effectsWithoutAnEqualPayloadArePairedByRequestOnlyIfAttempted() {
        long forgery = popTwiceAfterForgedDelete(
                (step, head) -> step.emit("shipment", encodeText(head + getNumber(step, "rate")), 0));
        system.pendingEffectIds.add(system.effectIds.getLast());

        RepairResult result = system.replay(forgery);

        assertThat(result.effects().pairs().values())
                .containsExactly(
                        new EffectPairing.Pair(CHANGED, encodeText("a80")), new EffectPairing.Pair(CANCELLED, null));
        assertThat(listHeldPayloads(result)).containsExactly("b80");
    }

    @Test
    void pendingChildWithAnotherInputIsDroppedAndTheNewOneIsHeld() {
        long forgery = popTwiceAfterForgedDelete(
                (step, head) -> step.send(Target.of("s", "k", "charge"), encodeText(head), 10));
        system.advanceClock(5);
        system.startChild().finish();

        RepairResult result = system.replay(forgery);

        assertThat(result.pendingChildren()).isEmpty();
        assertThat(result.heldChildren()).map(RepairResult.Child::input).containsExactly(encodeText("b"));
    }

    @Test
    void renumberingMovesRequestsAndHoldsTheirCharges() {
        RepairResult result = system.replay(chargeThreeNumberedOrders());

        assertThat(result.movedIds()).hasSize(2);
        assertThat(listStatuses(result)).containsExactly(UNPAIRED, UNPAIRED, UNPAIRED);
        assertThat(listHeldPayloads(result)).containsExactly("A", "B");
        assertThat(result.listRisks()).containsExactly(Risk.MOVES_REQUEST);
    }

    @Test
    void refundsOfRenumberedOrdersNeedAConfirmation() {
        system.compensatedTypes.add("charge");

        RepairResult result = system.replay(chargeThreeNumberedOrders());

        assertThat(listStatuses(result)).containsExactly(UNPAIRED, UNPAIRED, UNPAIRED);
        assertThat(result.listRisks()).containsExactly(Risk.COMPENSATES_EFFECT, Risk.MOVES_REQUEST);
    }

    @Test
    void pinnedCounterLimitsTheRefundsToTheForgeryAndARevertHoldsThatCharge() {
        system.compensatedTypes.add("charge");
        system.pinnedFields.add("counter");

        RepairResult result = system.replay(chargeThreeNumberedOrders());

        assertThat(listStatuses(result)).containsExactly(UNPAIRED, UNCHANGED, UNCHANGED);
        assertThat(result.listRisks()).containsExactly(Risk.KEEPS_PINNED_WRITE);
        system.compensatedEffectIds.add(system.effectIds.getFirst());
        assertThat(listHeldPayloads(system.applyRepair(RepairClaim.Kind.REVERT, 1)))
                .containsExactly("M");
    }

    @Test
    void depositIsNotPairedWithADelayedInstalment() {
        system.defineHandler("buy", (step, _) -> {
            step.emit("charge", encodeText("instalment " + getNumber(step, "rate")), 30);
            step.emit("charge", encodeText("deposit " + getNumber(step, "rate")), 0);
            return reply("");
        });
        long forgery = forgeField("rate", 80, 99);
        system.runCommand("k", "buy", "");
        system.pendingEffectIds.add(system.effectIds.getFirst());

        RepairResult result = system.replay(forgery);

        assertThat(result.effects().pairs().values())
                .containsExactly(
                        new EffectPairing.Pair(CANCELLED, null),
                        new EffectPairing.Pair(CHANGED, encodeText("deposit 80")));
        assertThat(listHeldPayloads(result)).containsExactly("instalment 80");
    }

    @Test
    void newChildRunsBeforeALaterWrite() {
        long forgery = skipChildAfterForgedFlag();
        system.runCommand("k", "set", "s=2");

        RepairResult result = system.replay(forgery);

        assertThat(result.newChildren()).hasSize(1);
        assertThat(system.outbox).isEmpty();
        assertThat(system.getValue("k", "s")).isEqualTo(Value.of(2));
    }

    @Test
    void newChildThatIsNotReplayableStops() {
        long forgery = skipChildAfterForgedFlag();
        system.unreplayableHandlers.add("set");
        RecordedStep sender = system.steps.getLast();
        long childId = system.deriveChildId(
                new CallSite(sender.request(), null, sender.target(), 0, "", null), Target.of("s", "k", "set"), 0, 0);

        RepairResult result = system.replay(forgery, childId);

        assertThat(result.stopCauses()).isEqualTo(Map.of(childId, Set.of(StopCause.NOT_REPLAYABLE)));
        assertThat(system.getValue("k", "s")).isEqualTo(Value.ABSENT);
    }

    @Test
    void laterRemovalKeepsANewChild() {
        long forgery = skipChildAfterForgedFlag();
        system.replay(forgery);

        system.applyRepair(RepairClaim.Kind.REMOVE, 0, forgery, system.runForgery("k", "set", "other=1"));

        assertThat(system.oracle.getFinalValues(new Key("s", "k"))).isEqualTo(Map.of("s", Value.of(1)));
    }

    @Test
    void newChildThatIsNotDueStaysHeldPastItsTime() {
        long forgery = sendChargeWithForgedDelay(45, 1);
        system.startChild().finish();

        RepairResult result = system.replay(forgery);

        assertThat(result.heldChildren()).hasSize(1);
        assertThat(listStatuses(result)).containsExactly(UNPAIRED);
        assertThat(listHeldPayloads(result)).isEmpty();
        system.advanceClock(100);
        assertThat(system.replay(forgery).heldChildren()).isEqualTo(result.heldChildren());
    }

    @Test
    void revertHoldsADroppedChildWhoseChargeWasReleased() {
        RepairResult replayed = system.replay(sendChargeWithForgedDelay(1, 45));
        assertThat(replayed.pendingChildren()).isEmpty();
        long effectId = system.releaseEffect(replayed.effects().held().getFirst());

        RepairResult reverted = system.applyRepair(RepairClaim.Kind.REVERT, 1);

        assertThat(reverted.pendingChildren()).isEmpty();
        assertThat(reverted.heldChildren()).hasSize(1);
        assertThat(listHeldPayloads(reverted)).isEmpty();
        system.oracle.checkExecutedEffect(effectId, encodeText("A"));
    }

    @Test
    void recurringJobRunsItsNewPeriodsInThePastAndIsThenSuspended() {
        system.defineHandler("job", (step, frame) -> {
            step.emit("report", encodeText(frame.input), 0);
            step.send(
                    Target.of("s", "k", "job"), encodeText(Long.parseLong(frame.input) + 1), getNumber(step, "period"));
            return reply("");
        });
        long forgery = forgeField("period", 10, 20);
        system.runCommand("k", "job", "0");
        system.advanceClock(20);
        system.startChild().finish();
        system.advanceClock(15);

        RepairResult result = system.replay(forgery);

        assertThat(listStatuses(result)).containsExactly(UNCHANGED, UNCHANGED);
        assertThat(listHeldPayloads(result)).containsExactly("2", "3");
        assertThat(result.pendingChildren()).isEmpty();
        assertThat(result.heldChildren()).map(RepairResult.Child::input).containsExactly(encodeText(4));
    }

    @Test
    void abortedChildIsReplacedInThePastAndStaysRemovedAfterARevert() {
        system.defineHandler("start", (step, _) -> reply(step.send(Target.of("s", "k", "slow"), encodeText(""), 0)));
        system.defineHandler(
                "slow",
                (step, _) -> {
                    step.write(new Action.Add("sum", getNumber(step, "x") + 1));
                    setNumber(step, "s", 1);
                    return sleep();
                },
                (_, _) -> reply(""));
        long forgery = system.runForgery("k", "set", "x=5");
        system.runCommand("k", "start", "");
        var child = system.startChild();
        child.runStep();
        system.runCommand("k", "set", "s=2");

        RepairResult result = system.replay(forgery, child.request.id());

        assertThat(result.stopCauses().get(child.request.id())).contains(StopCause.UNFINISHED);
        assertThat(result.newChildren())
                .map(RepairResult.Child::request)
                .hasSize(1)
                .doesNotContain(child.request);
        assertThat(system.getValue("k", "s")).isEqualTo(Value.of(2));
        assertThat(system.getValue("k", "sum")).isEqualTo(Value.of(1));
        system.applyRepair(RepairClaim.Kind.REVERT, 1, child.request.id());
        assertThat(system.getValue("k", "sum")).isEqualTo(Value.of(6));
    }

    private List<EffectPairing.Status> listStatuses(RepairResult result) {
        return system.effectIds.stream().map(result.effects()::getStatus).toList();
    }

    private static List<String> listHeldPayloads(RepairResult result) {
        return result.effects().held().stream()
                .map(emit -> decodeText(emit.payload()))
                .toList();
    }

    /** Returns the id of the forgery, as do the following methods. */
    private long forgeField(String field, long honestValue, long forgedValue) {
        system.runCommand("k", "set", field + "=" + honestValue);
        return system.runForgery("k", "set", field + "=" + forgedValue);
    }

    /** The forgery deletes a from the queue a, b, c, and changes the rate from 80 to 99. */
    private long popTwiceAfterForgedDelete(BiConsumer<StepAccess, String> useHead) {
        system.defineHandler("forge", (step, _) -> {
            step.write(new Action.Put("a", Value.ABSENT));
            return setNumber(step, "rate", 99);
        });
        system.defineHandler("pop", (step, _) -> {
            String head = step.getAll().firstKey();
            step.write(new Action.Put(head, Value.ABSENT));
            useHead.accept(step, head);
            return reply("");
        });
        List.of("a=1", "b=1", "c=1", "rate=80").forEach(element -> system.runCommand("queue", "set", element));
        long forgery = system.runForgery("queue", "forge", "");
        system.runCommand("queue", "pop", "");
        system.advanceClock(5);
        system.runCommand("queue", "pop", "");
        return forgery;
    }

    private long chargeThreeNumberedOrders() {
        system.defineHandler("order", (step, frame) -> {
            long number = getNumber(step, "counter") + 1;
            step.send(Target.of("s", "order" + number, "charge"), encodeText(frame.input), 0);
            return setNumber(step, "counter", number);
        });
        long forgery = system.runForgery("k", "order", "M");
        system.runCommand("k", "order", "A");
        system.runCommand("k", "order", "B");
        while (!system.outbox.isEmpty()) {
            system.startChild().finish();
        }
        return forgery;
    }

    private long skipChildAfterForgedFlag() {
        system.defineHandler(
                "sendUnlessFlagged",
                (step, _) -> reply(
                        step.atLeast("flag", 1) ? 0 : step.send(Target.of("s", "k", "set"), encodeText("s=1"), 0)));
        long forgery = system.runForgery("k", "set", "flag=1");
        system.runCommand("k", "sendUnlessFlagged", "");
        return forgery;
    }

    private long sendChargeWithForgedDelay(long honestMillis, long forgedMillis) {
        system.defineHandler(
                "order",
                (step, _) ->
                        reply(step.send(Target.of("s", "k", "charge"), encodeText("A"), getNumber(step, "delay"))));
        long forgery = forgeField("delay", honestMillis, forgedMillis);
        system.runCommand("k", "order", "");
        system.advanceClock(10);
        return forgery;
    }
}
