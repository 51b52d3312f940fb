package dev.untaint.control.group;

import dev.untaint.analysis.replay.job.CommandSample;
import dev.untaint.analysis.replay.job.CommandSample.Command;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import dev.untaint.protocol.message.ControlMessage.Throttling;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Chooses the requests that a replay throttles, from a sample of those that it has just passed.
 *
 * <p>Whether a request is tainted is known only after it has run, and a wait within it could leave it half applied. So
 * requests are told apart by their root handler and key: a <b>cohort</b> is one handler with one key or one prefix of
 * keys, and it is throttled if the replay changes its requests. Each gets a part of the rate at which it was replayed.
 * One background task at a time calls it.
 */
final class ThrottlePlanner {
    private static final int MAX_THROTTLES = 64;
    private static final int MIN_KEY_COMMANDS = 8;

    /** A prefix also matches keys that the sample lacks, so it needs more evidence. */
    private static final int MIN_PREFIX_COMMANDS = 16;

    /** A prefix has at least one among this many of the sample's changed requests. */
    private static final int PREFIX_SHARE_DIVISOR = 32;

    /** A cohort may have one unchanged request among this many, such as one that has failed early. */
    private static final int UNCHANGED_DIVISOR = 16;

    /** A mixed cohort has at least one changed request among this many. */
    private static final int MIXED_DIVISOR = 4;

    /** Below the timeout of a call. */
    private static final long MAX_INTERVAL_MICROS = 2_000_000;

    /** {@code commands} have one service and handler. */
    private record Cohort(List<Command> commands, String key, boolean isExactKey) {
        long countChanged() {
            return commands.stream().filter(Command::isChanged).count();
        }
    }

    private List<CommandThrottle> throttles = List.of();

    /** The highest recorded rate of the clients' requests in the cohorts. Later samples show the throttled rate. */
    private double demandPerSecond;

    Throttling planThrottles(CommandSample sample, ThrottleWindow window) {
        List<Command> commands = sample.commands().stream()
                .sorted(Comparator.comparing(Command::key))
                .toList();
        List<Cohort> cohorts = new ArrayList<>();
        groupByHandler(commands).forEach(ofHandler -> collectChangedCohorts(ofHandler, cohorts));
        // In a mostly changed handler, some narrow prefixes have only changed requests by chance.
        long changedCount = commands.stream().filter(Command::isChanged).count();
        cohorts.removeIf(cohort -> !cohort.isExactKey && cohort.countChanged() * PREFIX_SHARE_DIVISOR < changedCount);
        cohorts.sort(Comparator.comparingLong(Cohort::countChanged).reversed());
        cohorts.subList(Math.min(cohorts.size(), MAX_THROTTLES / 2), cohorts.size())
                .clear();

        // The part of a cohort's recorded rate that it keeps.
        double fraction =
                (double) (window.toMillis() - window.fromMillis()) / window.elapsedMillis() / (1 << window.level());
        List<CommandThrottle> next = new ArrayList<>();
        cohorts.forEach(cohort -> next.add(createThrottle(cohort, fraction, sample)));
        if (window.includesMixed()) {
            for (Cohort cohort : listMixedCohorts(commands, next, fraction)) {
                cohorts.add(cohort);
                next.add(createThrottle(cohort, fraction, sample));
            }
        }
        throttles.stream()
                .filter(earlier -> isStillNeeded(earlier, commands, next))
                .toList()
                .forEach(next::add);
        throttles = next.stream().limit(MAX_THROTTLES).toList();

        double recordedPerSecond = cohorts.stream()
                        .flatMap(cohort -> cohort.commands.stream())
                        .filter(command -> !command.isChild())
                        .count()
                * 1e3
                / sample.spanMillis();
        demandPerSecond = Math.max(demandPerSecond, recordedPerSecond);
        return throttles.isEmpty()
                ? Throttling.NONE
                : new Throttling(throttles, Math.round(Math.max(0, demandPerSecond - recordedPerSecond * fraction)));
    }

    /** Splits {@code ofHandler}, which is sorted by key, at its keys' characters until a part is a changed cohort. */
    private static void collectChangedCohorts(List<Command> ofHandler, List<Cohort> cohorts) {
        var queue = new ArrayDeque<>(List.of(new Cohort(ofHandler, "", false)));
        for (Cohort cohort; (cohort = queue.poll()) != null; ) {
            long changedCount = cohort.countChanged();
            int size = cohort.commands.size();
            boolean isChanged = (size - changedCount) * UNCHANGED_DIVISOR <= size;
            String firstKey = cohort.commands.getFirst().key();
            int index = Arrays.mismatch(
                    firstKey.toCharArray(), cohort.commands.getLast().key().toCharArray());
            if (changedCount >= MIN_KEY_COMMANDS && index >= 0) {
                List<Cohort> branches = splitAtIndex(cohort.commands, index);
                if (isChanged
                        && size >= MIN_PREFIX_COMMANDS
                        && branches.stream().allMatch(branch -> branch.countChanged() > 0)) {
                    cohorts.add(cohort);
                } else {
                    queue.addAll(branches);
                }
            } else if (changedCount >= MIN_KEY_COMMANDS && isChanged) {
                cohorts.add(new Cohort(cohort.commands, firstKey, true));
            }
        }
    }

    /** The keys of {@code commands} differ first at {@code index}, which may be within a surrogate pair. */
    private static List<Cohort> splitAtIndex(List<Command> commands, int index) {
        Function<Command, String> getPrefix = command -> {
            String key = command.key();
            return index == key.length()
                    ? key
                    : key.substring(0, index + (Character.isHighSurrogate(key.charAt(index)) ? 2 : 1));
        };
        return groupCommands(commands, getPrefix).entrySet().stream()
                .map(entry -> new Cohort(entry.getValue(), entry.getKey(), false))
                .toList();
    }

    /** Returns the fewest whole handlers without which the other changed requests fit into {@code fraction}. */
    private static List<Cohort> listMixedCohorts(
            List<Command> commands, List<CommandThrottle> chosen, double fraction) {
        List<Command> others = commands.stream()
                .filter(command -> chosen.stream().noneMatch(throttle -> matchesCommand(throttle, command)))
                .toList();
        double excess = others.stream().filter(Command::isChanged).count()
                - fraction * commands.stream().filter(Command::isChanged).count();
        List<Cohort> candidates = groupByHandler(others).stream()
                .map(ofHandler -> new Cohort(ofHandler, "", false))
                .filter(cohort -> cohort.countChanged() >= MIN_PREFIX_COMMANDS
                        && cohort.countChanged() * MIXED_DIVISOR >= cohort.commands.size())
                .sorted(Comparator.comparingDouble(cohort -> (double) cohort.commands.size() / cohort.countChanged()))
                .toList();
        int count = 0;
        while (excess > 0 && count < candidates.size()) {
            excess -= candidates.get(count++).countChanged();
        }
        return candidates.subList(0, count);
    }

    /** A throttle can leave too few requests for a cohort. It stays unless one of those is unchanged. */
    private static boolean isStillNeeded(CommandThrottle earlier, List<Command> commands, List<CommandThrottle> next) {
        List<Command> matching = commands.stream()
                .filter(command -> matchesCommand(earlier, command))
                .limit(MIN_PREFIX_COMMANDS)
                .toList();
        return matching.size() < MIN_PREFIX_COMMANDS
                && matching.stream().allMatch(Command::isChanged)
                && next.stream().map(CommandThrottle::withoutRates).noneMatch(earlier.withoutRates()::equals);
    }

    private static CommandThrottle createThrottle(Cohort cohort, double fraction, CommandSample sample) {
        long shardCount =
                cohort.commands.stream().mapToInt(Command::shardId).distinct().count();
        double intervalMicros = 1e3 * sample.spanMillis() * shardCount / cohort.commands.size() / fraction;
        return new CommandThrottle(
                cohort.commands.getFirst().service(),
                cohort.commands.getFirst().handler(),
                cohort.key,
                cohort.isExactKey,
                Math.clamp(Math.round(intervalMicros), 1, MAX_INTERVAL_MICROS),
                (int) (100 * cohort.countChanged() / cohort.commands.size()));
    }

    private static boolean matchesCommand(CommandThrottle throttle, Command command) {
        return throttle.service().equals(command.service()) && throttle.matchesCall(command.handler(), command.key());
    }

    private static List<List<Command>> groupByHandler(List<Command> commands) {
        return List.copyOf(groupCommands(commands, command -> List.of(command.service(), command.handler()))
                .values());
    }

    private static <K> Map<K, List<Command>> groupCommands(List<Command> commands, Function<Command, K> getGroup) {
        return commands.stream().collect(Collectors.groupingBy(getGroup, LinkedHashMap::new, Collectors.toList()));
    }
}
