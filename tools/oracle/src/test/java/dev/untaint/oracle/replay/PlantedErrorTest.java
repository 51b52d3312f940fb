package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.call;
import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.reply;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static dev.untaint.oracle.replay.LiveSystem.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The oracle rejects wrong claims. A forgery sets x to 9, and an honest command copies x to y and emits it. */
class PlantedErrorTest {
    private static final Key KEY = new Key("s", "k");

    private final LiveSystem system = new LiveSystem();
    private final long forgery = system.runForgery("k", "set", "x=9");

    PlantedErrorTest() {
        system.defineHandler("copy", (step, _) -> {
            step.emit("email", encodeText(getNumber(step, "x")), 0);
            return setNumber(step, "y", getNumber(step, "x"));
        });
    }

    @Test
    void rejectsAKeptForgery() {
        system.replay();

        assertViolates(Check.MARKED);
        assertViolatesInSlices(Check.MARKED);
    }

    @Test
    void rejectsTheRemovalOfARequestThatCanRunAgain() {
        long copy = runCopy();

        system.replay(forgery, copy);

        assertViolates(Check.JUSTIFIED);
        assertViolatesInSlices(Check.JUSTIFIED, forgery, copy);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void rejectsTheRemovalOfAnUnreplayableRequestWithoutADifference(RepairClaim.Kind kind) {
        system.unreplayableHandlers.add("get");

        long reader = system.runCommand("k", "get", "other");

        system.applyRepair(kind, 0, forgery, reader);

        assertViolates(Check.JUSTIFIED);
        assertViolatesInSlices(Check.JUSTIFIED, forgery, reader);
    }

    @Test
    void rejectsRequestsThatJustifyOnlyEachOther() {
        system.defineHandler(
                "swap",
                (step, frame) -> {
                    setNumber(step, frame.input, 1);
                    return sleep();
                },
                (step, _) -> reply(getNumber(step, "a") + getNumber(step, "b")));
        system.unreplayableHandlers.add("swap");
        var first = system.startCommand("user", "k", "swap", "a");
        var second = system.startCommand("user", "k", "swap", "b");
        List.of(first, second, first, second).forEach(LiveSystem.LiveCall::runStep);

        system.replay(forgery, first.request.id(), second.request.id());

        assertViolates(Check.JUSTIFIED);
        assertViolatesInSlices(Check.JUSTIFIED, forgery, first.request.id(), second.request.id());
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void rejectsAKeptRequestThatMustStop(RepairClaim.Kind kind) {
        system.unreplayableHandlers.add("copy");
        runCopy();

        system.applyRepair(kind, 0, forgery);

        assertViolates(Check.CLOSED_UNDER_OBSERVATION);
        assertThat(verifyInSlices(forgery).examples()).anyMatch(example -> example.contains("NOT_REPLAYABLE"));
    }

    @Test
    void rejectsARerunOfCodeThatIsNotDeterministic() {
        AtomicLong counter = new AtomicLong();
        system.defineHandler(
                "copy", (step, _) -> setNumber(step, "y", getNumber(step, "x") + counter.incrementAndGet()));
        runCopy();

        system.replay(forgery);

        assertThat(system.oracle.finish().examples()).singleElement().asString().contains("NOT_REPRODUCIBLE");
        assertThat(verifyInSlices(forgery).examples())
                .singleElement()
                .asString()
                .contains("NOT_REPRODUCIBLE");
    }

    @Test
    void rejectsARerunOfARequestThatSawATimeout() {
        system.defineHandler("copy", (_, _) -> call("k", "get", "x"), (_, _) -> reply(""));
        system.losesReplies = true;
        runCopy();

        system.replay(forgery);

        assertThat(system.oracle.finish().examples()).singleElement().asString().contains("INTERRUPTED");
        assertThat(verifyInSlices(forgery).examples())
                .singleElement()
                .asString()
                .contains("INTERRUPTED");
    }

    @Test
    void rejectsAWrongStopReason() {
        system.unreplayableHandlers.add("copy");
        long copy = runCopy();
        system.claimedStops.put(copy, new RepairClaim.Stop(1, Set.of(StopCause.FAILED)));

        system.replay(forgery, copy);

        assertViolates(Check.JUSTIFIED);
        assertViolatesInSlices(Check.JUSTIFIED, forgery, copy);
    }

    @Test
    void rejectsAResubmitThatRestoresNothing() {
        long copy = runCopy();
        system.applyRepair(RepairClaim.Kind.REMOVE, 0, forgery, copy);

        system.applyRepair(RepairClaim.Kind.RESUBMIT, 1, forgery, copy);

        assertViolates(Check.JUSTIFIED);
    }

    @Test
    void rejectsARevertThatRestoresWhatAnotherSelectorMatches() {
        system.replay(forgery);
        system.replay(forgery);

        system.applyRepair(RepairClaim.Kind.REVERT, 1);

        assertViolates(Check.MARKED);
    }

    @Test
    void rejectsAnUncorrectedValue() {
        runCopy();
        system.replay(forgery);

        system.oracle.checkFinalValues(KEY, Map.of("y", Value.of(9)));

        assertViolates(Check.FINAL_VALUES);
    }

    @Test
    void rejectsAnOmittedChangeAndARepeatedOne() {
        runCopy();
        List<RepairResult.FieldChange> changes = system.replay(forgery).changes();

        system.oracle.compareRows(Check.CHANGES, changes, List.of(changes.getFirst(), changes.getFirst()));

        assertThat(system.oracle.finish().violationCounts()).isEqualTo(Map.of(Check.CHANGES, 2L));
    }

    @Test
    void rejectsAnAttemptedEffectThatRunsAgainWithTheNewPayloadOrANewId() {
        runCopy();
        system.replay(forgery);
        long effectId = system.effectIds.getFirst();

        system.oracle.checkExecutedEffect(effectId, encodeText(9));
        system.oracle.checkExecutedEffect(effectId, encodeText(0));
        system.oracle.checkExecutedEffect(effectId + 100, encodeText(9));

        assertThat(system.oracle.finish().violationCounts()).isEqualTo(Map.of(Check.EFFECTS, 2L));
    }

    @Test
    void rejectsAPendingEffectThatRunsAlthoughItsPayloadHasChanged() {
        runCopy();
        long effectId = system.effectIds.getFirst();
        system.pendingEffectIds.add(effectId);
        system.replay(forgery);

        system.oracle.checkExecutedEffect(effectId, encodeText(0));
        system.oracle.checkExecutedEffect(effectId, encodeText(9));

        assertThat(system.oracle.finish().violationCounts()).isEqualTo(Map.of(Check.EFFECTS, 2L));
    }

    @Test
    void rejectsASecondReleaseOfAnEmit() {
        runCopy();
        system.pendingEffectIds.addAll(system.effectIds);
        RepairResult.Emit held = system.replay(forgery).effects().held().getFirst();

        system.releaseEffect(held);
        system.releaseEffect(held);

        assertViolates(Check.EFFECTS);
    }

    @Test
    void rejectsTheReleaseOfAChildThatIsNotHeld() {
        system.replay(forgery);

        system.oracle.releaseChild(1, 1_000, 1_000);

        assertViolates(Check.CHILDREN);
    }

    private long runCopy() {
        return system.runCommand("k", "copy", "");
    }

    private void assertViolatesInSlices(Check check, long... removedIds) {
        assertThat(verifyInSlices(removedIds).violationCounts()).containsOnlyKeys(check);
    }

    /** Claims a replay that has run every request again. */
    private Verdict verifyInSlices(long... removedIds) {
        LongSet rerunIds = LongOpenHashSet.toSet(
                system.steps.stream().mapToLong(step -> step.request().id()));
        return new SlicedReplay(system, LongOpenHashSet.of(removedIds), rerunIds).finish();
    }

    private void assertViolates(Check check) {
        assertThat(system.oracle.finish().violationCounts()).containsOnlyKeys(check);
    }
}
