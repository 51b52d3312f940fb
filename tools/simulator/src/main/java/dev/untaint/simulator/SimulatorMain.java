package dev.untaint.simulator;

import dev.untaint.simulator.invariant.Violation;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs a range of seeds on all cores, or replays one with its transcript. */
@CommandLine.Command(
        name = "simulator",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Simulates the cluster under faults. Exits with status 1 if a seed breaks a promise.")
public final class SimulatorMain implements Callable<Integer> {
    @CommandLine.Option(names = "--first-seed", description = "The first seed of the range.")
    private long firstSeed;

    @CommandLine.Option(names = "--seed-count", description = "The number of seeds.")
    private int seedCount = 2_000;

    @CommandLine.Option(names = "--scale", description = "One of ${COMPLETION-CANDIDATES}.")
    private RandomRun.Scale scale = RandomRun.Scale.SMALL;

    @CommandLine.Option(names = "--all-repairs", description = "Mixes replays, resubmits and reverts with removals.")
    private boolean hasReplays;

    @CommandLine.Option(names = "--causes", description = "Answers effects with commands that name their cause.")
    private boolean hasCauses;

    @CommandLine.Option(names = "--leader-changes", description = "Adds elections while replay engines work.")
    private boolean hasLeaderChanges;

    @CommandLine.Option(names = "--spilling", description = "Makes tracers and replay engines spill to disk.")
    private boolean hasSpilling;

    @CommandLine.Option(names = "--replay", paramLabel = "SEED", description = "Prints the transcript of one seed.")
    private @Nullable Long replayedSeed;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorMain())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    /** Runs {@code seedCount} seeds in parallel, and returns their results in order. */
    static Stream<RunResult> runSeeds(long firstSeed, int seedCount, RandomRun.Scale scale) {
        return runSeeds(firstSeed, seedCount, scale, false);
    }

    static Stream<RunResult> runSeeds(long firstSeed, int seedCount, RandomRun.Scale scale, boolean hasReplays) {
        return runSeeds(firstSeed, seedCount, seed -> new RandomRun(seed, scale, hasReplays, null));
    }

    static Stream<RunResult> runSeeds(long firstSeed, int seedCount, LongFunction<RandomRun> createRun) {
        return LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> createRun.apply(seed).run());
    }

    private RandomRun createRun(long seed, @Nullable Consumer<String> transcript) {
        var run = new RandomRun(seed, scale, hasReplays, transcript);
        run = hasCauses ? run.addConsequences() : run;
        run = hasSpilling ? run.addSpilling() : run;
        return hasLeaderChanges ? run.addLeaderChanges() : run;
    }

    @Override
    public Integer call() {
        if (replayedSeed != null) {
            List<Violation> violations =
                    createRun(replayedSeed, System.out::println).run().violations();
            violations.forEach(System.out::println);
            return violations.isEmpty() ? 0 : 1;
        }
        List<RunResult> results = runSeeds(firstSeed, seedCount, seed -> createRun(seed, null))
                .peek(result -> {
                    if (!result.violations().isEmpty()) {
                        System.out.println(result);
                    }
                })
                .toList();
        long failedCount = results.stream()
                .filter(result -> !result.violations().isEmpty())
                .count();
        System.out.printf(
                "%d seeds, %d failed: %d simulated seconds, %d committed repairs, %d layout changes,"
                        + " %d shard moves, %d acknowledged requests%n",
                results.size(),
                failedCount,
                results.stream().mapToLong(RunResult::simulatedMillis).sum() / 1_000,
                results.stream().mapToLong(RunResult::committedRepairCount).sum(),
                results.stream()
                        .mapToLong(result -> result.layoutChanges().size())
                        .sum(),
                results.stream().mapToLong(result -> result.moves().size()).sum(),
                results.stream().mapToLong(RunResult::acknowledgedCount).sum());
        RunResult.sumCoverage(results).forEach((rule, count) -> System.out.printf("%10d %s%n", count, rule));
        return failedCount == 0 ? 0 : 1;
    }
}
