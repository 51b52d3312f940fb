package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.ReplayCounts;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sequences of repairs of generated programs under live traffic, each compared with a serial re-execution. */
class ReplayPropertyTest {
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 300);

    @Test
    void agreesWithSerialOracle() {
        runScenarios(null);
    }

    @Test
    void agreesWithSerialOracleIfEnginesFail() {

        var counts = new RecoveryCounts();

        runScenarios(counts);

        assertThat(counts.recoveryCount).isGreaterThan(SEED_COUNT);
        assertThat(counts.restartCount).isLessThanOrEqualTo(counts.recoveryCount / 200);
        assertThat(counts.repeatedEvaluationCount).isLessThan(counts.survivorEvaluationCount / 10);
    }

    private static final class RecoveryCounts {
        long recoveryCount;
        long restartCount;
        long survivorEvaluationCount;
        long repeatedEvaluationCount;
    }

    private static void runScenarios(@Nullable RecoveryCounts recoveryCounts) {
        ReplayCounts total = ReplayCounts.ZERO;
        List<Throwable> failures = new ArrayList<>();
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT && failures.size() < 20; seed++) {
            try {
                total = total.merge(new Scenario(seed, recoveryCounts).run());
            } catch (RuntimeException | AssertionError error) {
                failures.add(new AssertionError(
                        "seed " + seed + ": "
                                + (error instanceof AssertionError
                                        ? error.getMessage()
                                        : error + " at " + error.getStackTrace()[0]),
                        error));
            }
        }
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    failures.stream().map(Throwable::getMessage).collect(Collectors.joining("\n")),
                    failures.getFirst().getCause());
        }
        assertTrue(
                LongStream.of(
                                total.rerunRequests(),
                                total.changedResponses(),
                                total.stoppedRequests(),
                                total.restoredRequests(),
                                total.unsentChildren(),
                                total.newChildren())
                        .allMatch(count -> count >= SEED_COUNT / 100),
                total::toString);
    }

    private static final class Scenario {
        final SplittableRandom random;
        final RandomProgram.Shape shape;
        final LiveCluster cluster;
        final CheckedRepairs repairs;
        final int requestCount;

        long retainedFromMillis;

        /** Present if engines fail. */
        final @Nullable RecoveryCounts recoveryCounts;

        /** Of the removals and replays that are not reverted. */
        final List<Integer> standingEpochs = new ArrayList<>();

        Scenario(int seed, @Nullable RecoveryCounts recoveryCounts) {
            this.recoveryCounts = recoveryCounts;
            random = new SplittableRandom(seed);
            shape = new RandomProgram.Shape(
                    1 + random.nextInt(8),
                    1 + random.nextInt(3),
                    choose(5, 20, 50),
                    choose(0, 0, 10, 50),
                    choose(0, 0, 50),
                    choose(0, 20),
                    choose(0, 10, 30));
            cluster = new LiveCluster(random.split(), recoveryCounts == null ? 1 + random.nextInt(3) : choose(2, 3, 3));
            List.of("command", "fixed", "query")
                    .forEach(name ->
                            cluster.code.handlers.put(name, invocation -> new RandomProgram(shape, invocation)));
            repairs = new CheckedRepairs(cluster);
            if (random.nextInt(4) == 0) {
                repairs.pins.add(new Pin("s0", "f0"));
            }
            requestCount =
                    Integer.getInteger("requestCount", recoveryCounts == null ? choose(2, 4, 12) : choose(6, 12));
        }

        int choose(int... values) {
            return values[random.nextInt(values.length)];
        }

        ReplayCounts run() {
            if (random.nextInt(4) == 0) {
                runTraffic();
                cluster.runSteps(Integer.MAX_VALUE);
                cluster.histories.forEach(history -> history.expire(history.getEndOffset()));
                cluster.nowMillis += 1_000;
                retainedFromMillis = cluster.nowMillis;
            }
            ReplayCounts total = ReplayCounts.ZERO;
            for (int repairCount = 1 + random.nextInt(4); repairCount > 0; repairCount--) {
                runTraffic();
                total = total.merge(runRepair());
            }
            repairs.assertNoViolation();

            return total;
        }

        void runTraffic() {
            for (long heldId : List.copyOf(cluster.heldChildren.keySet())) {
                if (random.nextInt(3) == 0) {
                    repairs.releaseChild(heldId);
                }
            }
            for (int count = 0; count < requestCount; count++) {
                cluster.startRequest(
                        "p" + random.nextInt(5),
                        RandomProgram.createTarget(shape, random, random.nextInt(100), false, 0, 0));
                cluster.runSteps(random.nextInt(12));
            }
        }

        /** A late start marks children without their senders. */
        long chooseStartMillis() {
            return random.nextBoolean()
                    ? retainedFromMillis
                    : Math.max(retainedFromMillis, cluster.nowMillis - random.nextInt(5_000));
        }

        ReplayCounts runRepair() {
            RepairKind kind = RepairKind.values()[standingEpochs.isEmpty() ? choose(0, 1, 1, 1) : random.nextInt(4)];
            int targetEpoch = kind.hasTarget() ? standingEpochs.get(random.nextInt(standingEpochs.size())) : 0;
            if (kind == RepairKind.REVERT) {
                standingEpochs.remove(Integer.valueOf(targetEpoch));
            }
            Selector selector = kind.hasTarget()
                    ? Selector.NONE
                    : new Selector("p" + random.nextInt(5), chooseStartMillis(), cluster.nowMillis++, null, null);
            var limits = random.nextBoolean()
                    ? new EngineLimits(0, 1 + random.nextInt(30), 8, 2, 1 + random.nextInt(10), 1_000_000)
                    : EngineLimits.create(1 << 24);
            TestRepair repair = repairs.createRepair(random.split(), kind, targetEpoch, selector, limits);
            if (recoveryCounts != null && kind.replays()) {
                repair.faults = new EngineFaults(random.split(), cluster.histories.size());
            }
            for (int roundCount = random.nextInt(3); roundCount > 0; roundCount--) {
                cluster.nowMillis += choose(0, 3_000);
                StepOrder knownUntil = cluster.getKnownOrder();
                repair.runRound(knownUntil);
                if (recoveryCounts != null && kind.replays()) {
                    long[] evaluationCounts = repair.countRepeatedEvaluations(knownUntil);
                    recoveryCounts.survivorEvaluationCount += evaluationCounts[0];
                    recoveryCounts.repeatedEvaluationCount += evaluationCounts[1];
                }
                runTraffic();
            }
            if (random.nextInt(4) > 0) {
                cluster.drain();
            }
            repair.commitsAsTracer = kind == RepairKind.REMOVE
                    && cluster.closures[0].stream().allMatch(closure -> closure.engineRun() == null);
            repairs.commit(repair);
            if (recoveryCounts != null) {
                recoveryCounts.recoveryCount += repair.recoveryCount;
                recoveryCounts.restartCount += repair.restartCount;
            }
            if (!kind.hasTarget()) {
                standingEpochs.add(cluster.epoch);
            }

            return Objects.requireNonNull(repair.getCounts().replay());
        }
    }
}
