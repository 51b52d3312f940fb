package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.placement.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the random simulation. {@code SimulatorMain --replay SEED} prints the transcript of a seed that fails. */
class RandomRunTest {
    private static final int SEED_COUNT = 2_000;
    private static final int MIXED_SEED_COUNT = 200;
    private static final int MEMBERSHIP_MIXED_SEED_COUNT = 50;
    private static final int CAUSE_SEED_COUNT = 30;
    private static final int LEADER_CHANGE_SEED_COUNT = 40;
    private static final int SPILLING_SEED_COUNT = 12;

    @Test
    void ownerThatWasPausedPastItsLeaseExecutesNoEffect() {
        assertThat(new RandomRun(14_004_183, RandomRun.Scale.SMALL, null).run().violations())
                .isEmpty();
    }

    @Test
    void everyPromiseHoldsForEverySeed() {
        List<RunResult> results =
                SimulatorMain.runSeeds(0, SEED_COUNT, RandomRun.Scale.SMALL).toList();

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(results.stream().mapToLong(RunResult::committedRepairCount).sum())
                .isGreaterThan(SEED_COUNT);
        assertThat(results.stream().mapToLong(RunResult::acknowledgedCount).sum())
                .isGreaterThan(20L * SEED_COUNT);
        assertThat(results.stream()
                        .flatMap(result -> result.moves().stream())
                        .collect(Collectors.partitioningBy(Move::failover, Collectors.counting())))
                .as("failovers and handovers")
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEED_COUNT / 10));
    }

    @Test
    void everyPromiseHoldsForAllKindsOfRepairAndSeedsReachEachRule() {
        List<RunResult> results =
                new ArrayList<>(SimulatorMain.runSeeds(0, MIXED_SEED_COUNT, RandomRun.Scale.SMALL, true)
                        .toList());
        results.addAll(SimulatorMain.runSeeds(0, MEMBERSHIP_MIXED_SEED_COUNT, RandomRun.Scale.MEMBERSHIP, true)
                .toList());
        for (RandomRun.Scale scale : List.of(RandomRun.Scale.SMALL, RandomRun.Scale.MEMBERSHIP)) {
            results.addAll(SimulatorMain.runSeeds(
                            0,
                            CAUSE_SEED_COUNT,
                            seed -> new RandomRun(seed, scale, seed % 4 != 0, null).addConsequences())
                    .toList());
        }

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(RunResult.sumCoverage(results))
                .allSatisfy((rule, count) -> assertThat(count).as(rule).isPositive());
    }

    @Test
    void everyPromiseHoldsIfLeadersChangeDuringReplays() {
        List<RunResult> results = SimulatorMain.runSeeds(
                        0,
                        LEADER_CHANGE_SEED_COUNT,
                        seed -> new RandomRun(
                                        seed,
                                        seed % 4 == 0 ? RandomRun.Scale.GROWING : RandomRun.Scale.SMALL,
                                        true,
                                        null)
                                .addLeaderChanges())
                .toList();

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(RunResult.sumCoverage(results))
                .extractingByKeys("recovery", "recovery of several engines", "run of an earlier coordinator")
                .allSatisfy(count -> assertThat(count).isPositive());
    }

    @Test
    void everyPromiseHoldsIfRepairsSpill() {
        List<RunResult> results = SimulatorMain.runSeeds(
                        0,
                        SPILLING_SEED_COUNT,
                        seed -> new RandomRun(seed, RandomRun.Scale.SMALL, seed % 4 != 0, null).addSpilling())
                .toList();

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(RunResult.sumCoverage(results).get(RandomRun.SPILLED_EXTENT)).isGreaterThan(SPILLING_SEED_COUNT);
    }

    @Test
    void repairFinishesOn1800ShardsOfWhichSomeAreAlwaysDown() {
        RunResult result = new RandomRun(0, RandomRun.Scale.LARGE, null).run();

        assertThat(result.violations()).isEmpty();
        assertThat(result.committedRepairCount()).isPositive();
        assertThat(result.isRepairedBeforeHealing()).isTrue();
    }

    @Test
    void seedDeterminesTheTranscript() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(recordTranscript(seed)).isNotEmpty().isEqualTo(recordTranscript(seed));
        }
    }

    private static List<String> recordTranscript(long seed) {
        List<String> transcript = new ArrayList<>();
        new RandomRun(seed, RandomRun.Scale.SMALL, seed % 2 == 1, transcript::add).run();
        return transcript;
    }
}
