package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A forgery sets x to 9. An honest command sets sum to x + y and emits it, between two untainted writes of y. */
class ScopedReplayOracleTest {
    private static final ShardId SHARD = new ShardId("s", 0);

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
        ScopedReplayOracle oracle = createOracle();

        RepairResult result = oracle.applyRepair();
        oracle.checkFinalValues("s", "k", Map.of("y", Value.of(5), "sum", Value.of(2)));

        assertThat(oracle.finish().examples()).isEmpty();
        assertThat(result.responses()).isEqualTo(Map.of(reader, LiveSystem.reply(2)));
        assertThat(result.changes()).extracting(RepairResult.FieldChange::field).containsExactlyInAnyOrder("x", "sum");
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
        ScopedReplayOracle oracle = createOracle();

        oracle.applyRepair();
        oracle.checkFinalValues("s", "k", Map.of("y", Value.of(5), "sum", Value.of(11)));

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

    private void claimStop(long requestId, long pass) {
        removedIds.add(requestId);
        system.claimedStops.put(requestId, new RepairClaim.Stop(pass, Set.of(StopCause.NOT_REPLAYABLE)));
    }

    private Set<Check> listFailedChecks() {
        ScopedReplayOracle oracle = createOracle();
        oracle.applyRepair();
        return oracle.finish().violationCounts().keySet();
    }

    private ScopedReplayOracle createOracle() {
        var claim = new RepairClaim(
                RepairClaim.Kind.REPLAY,
                0,
                Long.MAX_VALUE,
                request -> request.id() == forgery,
                (_, _) -> false,
                system,
                removedIds,
                system.claimedStops);
        var oracle = new ScopedReplayOracle(OperationEvaluator.NONE, claim, rerunIds, (_, _) -> {}, new Violations());
        system.steps.forEach(step -> oracle.addStep(SHARD, step));
        system.effectIds.forEach(id -> oracle.addEffectAttempt(SHARD, id));
        oracle.addActivation(SHARD);
        return oracle;
    }
}
