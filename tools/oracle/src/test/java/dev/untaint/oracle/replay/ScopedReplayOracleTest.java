package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.call;
import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forgery sets x to 9. An honest command sets sum to x + y and emits it, between two untainted writes of y. */
class ScopedReplayOracleTest {
    private static final Key KEY = new Key("s", "k");

    private final LiveSystem system = new LiveSystem();
    private final long forgery = system.runForgery("k", "set", "x=9");
    private final LongSet removedIds = LongOpenHashSet.of(forgery);
    private final LongSet rerunIds = new LongOpenHashSet();
    private final long reader;

    ScopedReplayOracleTest() {
        system.defineHandler("sum", (step, _) -> {
            long sum = getNumber(step, "x") + getNumber(step, "y");
            step.emit("email", encodeText(sum), 0);
            return setNumber(step, "sum", sum);
        });
        system.runCommand("k", "set", "y=2");
        reader = system.runCommand("k", "sum", "");
        system.runCommand("k", "set", "y=5");
    }

    @Test
    void rerunSeesOnlyTheEarlierWritesOutsideTheScope() {
        rerunIds.add(reader);
        SlicedReplay oracle = verifyReplay();

        RepairResult result = oracle.result;
        oracle.checkFinalValues(KEY, Map.of("y", Value.of(5), "sum", Value.of(2)));

        assertThat(oracle.finish().examples()).isEmpty();
        assertThat(result.responses()).isEqualTo(Map.of(reader, LiveSystem.reply(2)));
        assertThat(oracle.changes).extracting(RepairResult.FieldChange::field).containsExactlyInAnyOrder("x", "sum");
        assertThat(result.effects().getStatus(system.effectIds.getFirst())).isEqualTo(EffectPairing.Status.CHANGED);
    }

    @Test
    void justifiesStopsOfSeveralPasses() {
        long secondReader = system.runCommand("k", "get", "sum");
        system.unreplayableHandlers.addAll(List.of("sum", "get"));
        claimStop(reader, 1);
        claimStop(secondReader, 2);

        assertThat(listFailedChecks()).isEmpty();
    }

    @Test
    void rejectsAnUncorrectedValue() {
        rerunIds.add(reader);
        SlicedReplay oracle = verifyReplay();

        oracle.checkFinalValues(KEY, Map.of("y", Value.of(5), "sum", Value.of(11)));

        assertThat(oracle.finish().violationCounts()).containsOnlyKeys(Check.FINAL_VALUES);
    }

    @Test
    void rejectsATaintedRequestOutsideTheScope() {
        assertThat(listFailedChecks()).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
    }

    @Test
    void rejectsAForgeryOutsideTheScope() {
        removedIds.clear();
        rerunIds.add(reader);

        assertThat(listFailedChecks()).containsExactly(Check.MARKED);
    }

    @Test
    void rejectsTheStopOfAReplayableRequest() {
        claimStop(reader, 1);

        assertThat(listFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    @Test
    void rejectsAnEffectThatIsAttemptedUnderASecondId() {
        rerunIds.add(reader);
        system.effectIds.add(1_000L);

        assertThat(listFailedChecks()).containsExactly(Check.EFFECTS);
    }

    @Test
    void rejectsAChildThatIsNeverDelivered() {
        system.defineHandler("forward", (step, _) -> {
            step.send(Target.of("s", "k", "get"), encodeText("y"), 0);
            return LiveSystem.reply(getNumber(step, "x"));
        });
        rerunIds.addAll(LongSet.of(reader, system.runCommand("k", "forward", "")));

        assertThat(listFailedChecks()).containsExactly(Check.CHILDREN);
    }

    @Test
    void rejectsAnEffectThatIsNeverAttempted() {
        rerunIds.add(reader);
        system.defineHandler("notify", (step, _) -> LiveSystem.reply(step.emit("email", encodeText(""), 0)));
        system.runCommand("other", "notify", "");
        system.effectIds.removeLast();

        assertThat(listFailedChecks()).containsExactly(Check.EFFECTS);
    }

    @Test
    void acceptsACancelledEffectThatIsNeverAttempted() {
        rerunIds.add(reader);
        system.pendingEffectIds.addAll(system.effectIds);

        assertThat(listFailedChecks()).isEmpty();
    }

    @Test
    void sumsTheStepsOfAnAcknowledgedRequestOverTheSlices() {
        rerunIds.add(reader);
        system.defineHandler("chain", (_, _) -> call("a", "set", "x=1"), (step, _) -> setNumber(step, "x", 1));
        long id = system.runCommand("b", "chain", "");
        SlicedReplay oracle = verifyReplay();

        oracle.checkAcknowledgement(id, 2);
        assertThat(oracle.finish().examples()).isEmpty();
        oracle.checkAcknowledgement(id, 3);
        assertThat(oracle.finish().violationCounts()).containsOnlyKeys(Check.ACKNOWLEDGEMENT);
    }

    @Test
    void rejectsARequestOutsideTheScopeThatReadsANewWriteToAKeyOutsideIt() {
        system.defineHandler(
                "branch",
                (step, _) -> call("key" + getNumber(step, "x"), "set", "z=1"),
                (_, _) -> LiveSystem.reply(""));
        rerunIds.addAll(LongSet.of(reader, system.runCommand("k", "branch", "")));
        system.runCommand("key0", "get", "z");

        assertThat(listFailedChecks()).containsExactly(Check.CLOSED_UNDER_OBSERVATION);
    }

    /**
     * Reruns read and write other keys than their originals, between blind writes that fill several chunks. Two
     * requests stop in the second half, so three passes continue one prefix.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void agreesWithTheUnscopedOracle(int seed) {
        system.defineHandler("count", (step, frame) -> {
            step.write(new Action.Add("n", Long.parseLong(frame.input)));
            return LiveSystem.reply("");
        });
        system.defineHandler(
                "copy",
                (step, frame) -> call("c" + (getNumber(step, "x") + Long.parseLong(frame.input)) % 4, "get", "n"),
                (step, _) -> call("c" + Math.floorMod(LiveSystem.getRepliedNumber(step), 4), "count", 100),
                (_, _) -> LiveSystem.reply(""));
        system.defineHandler(
                "unreplayable", (_, _) -> call("c0", "count", 1), (step, _) -> LiveSystem.reply(getNumber(step, "x")));
        system.unreplayableHandlers.add("unreplayable");
        var random = new Random(seed);
        for (int index = 0; index < 20_000; index++) {
            String counter = "c" + Math.max(0, random.nextInt(-12, 4));
            if (index == 10_000 || index == 15_000) {
                claimStop(system.runCommand("k", "unreplayable", ""), index);
            }
            switch (random.nextInt(1_000)) {
                case 0, 1 -> system.runCommand("k", "copy", "" + random.nextInt(3));
                case 2 -> system.runCommand(counter, "set", "n=" + random.nextInt(100));
                default -> system.runCommand(counter, "count", "" + random.nextInt(-5, 10));
            }
        }
        RepairResult expected = system.replay(removedIds.toLongArray());
        rerunIds.addAll(expected.rerunIds());

        SlicedReplay oracle = verifyReplay();
        system.oracle.copyCorrectedState().forEach(oracle::checkFinalValues);

        assertThat(oracle.finish().examples()).isEmpty();
        assertThat(oracle.changes).containsExactlyInAnyOrderElementsOf(expected.changes());
        assertThat(oracle.result.rerunIds()).isEqualTo(expected.rerunIds());
        assertThat(oracle.result.responses()).isEqualTo(expected.responses());
        assertThat(oracle.result.movedIds()).isEqualTo(expected.movedIds());
        assertThat(oracle.result.effects()).isEqualTo(expected.effects());
        assertThat(oracle.queryCount).isGreaterThan(10);
    }

    @Test
    void newChildThatIsDueAfterTheEndOfThePrefixRunsAfterTheLaterRequests() {
        system.defineHandler("remind", (step, _) -> {
            if (getNumber(step, "x") == 0) {
                step.send(Target.of("s", "k", "set"), encodeText("z=1"), 1_000);
            }
            return LiveSystem.reply("");
        });
        rerunIds.addAll(LongSet.of(reader, system.runCommand("k", "remind", "")));
        system.unreplayableHandlers.add("get");
        claimStop(system.runCommand("k", "get", "x"), 1);
        system.defineHandler("overwrite", (step, _) -> setNumber(step, "z", getNumber(step, "x") + 2));
        rerunIds.add(system.runCommand("k", "overwrite", ""));

        SlicedReplay oracle = verifyReplay();

        assertThat(oracle.finish().examples()).isEmpty();
        assertThat(oracle.changes).contains(new RepairResult.FieldChange(KEY, "z", Value.of(11), Value.of(1)));
        assertThat(oracle.result.countRerunOriginals()).isEqualTo(3);
    }

    @Test
    void rerunOnTheKeysOfItsOriginalNeedsNoQuery() {
        rerunIds.add(reader);

        assertThat(verifyReplay().queryCount).isZero();
    }

    private void claimStop(long requestId, long pass) {
        removedIds.add(requestId);
        system.claimedStops.put(requestId, new RepairClaim.Stop(pass, Set.of(StopCause.NOT_REPLAYABLE)));
    }

    private Set<Check> listFailedChecks() {
        return verifyReplay().finish().violationCounts().keySet();
    }

    private SlicedReplay verifyReplay() {
        return new SlicedReplay(system, removedIds, rerunIds);
    }
}
