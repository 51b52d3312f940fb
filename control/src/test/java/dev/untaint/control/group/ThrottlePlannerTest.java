package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.replay.job.CommandSample;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import dev.untaint.protocol.message.ControlMessage.Throttling;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Each sample covers 1 s of the history, whose replay has taken 2 s. */
class ThrottlePlannerTest {
    private final ThrottlePlanner planner = new ThrottlePlanner();
    private final List<CommandSample.Command> commands = new ArrayList<>();

    @Test
    void hotKeyGetsHalfTheRateAtWhichItWasReplayed() {
        addCommands("pay", 200, _ -> "account", _ -> true);
        addCommands("pay", 300, index -> "user" + index, _ -> false);

        assertThat(planThrottles(false))
                .isEqualTo(new Throttling(List.of(new CommandThrottle("s", "pay", "account", true, 20_000, 100)), 150));
    }

    @Test
    void requestsWithoutAHotKeyAreThrottledByHandlerOrPrefix() {
        addCommands("append", 100, index -> "entry" + index, index -> index != 50);
        addCommands("pay", 1_000, index -> "eu-" + index, _ -> true);
        addCommands("pay", 10, index -> "us-" + index, _ -> false);
        addCommands("view", 100, index -> "eu-" + index, _ -> false);

        assertThat(planThrottles(false).throttles())
                .extracting(throttle -> throttle.handler() + "/" + throttle.key())
                .containsExactly("pay/e", "append/");
    }

    @Test
    void prefixDoesNotSplitASurrogatePair() {
        addCommands("pay", 20, index -> "\uD83D\uDE00" + index, _ -> true);
        addCommands("pay", 20, index -> "\uD83D\uDE01" + index, _ -> false);

        assertThat(planThrottles(false).throttles())
                .extracting(CommandThrottle::key)
                .containsExactly("\uD83D\uDE00");
    }

    @Test
    void handlerWithUntaintedRequestsIsThrottledOnlyAsALastResortAndIfManyAreTainted() {
        addCommands("pay", 1_000, index -> "user" + index, index -> index % 2 == 0);
        addCommands("view", 10_000, index -> "user" + index, index -> index % 10 == 0);

        assertThat(planThrottles(false)).isEqualTo(Throttling.NONE);
        assertThat(planThrottles(true).throttles())
                .containsExactly(new CommandThrottle("s", "pay", "", false, 4_000, 50));
    }

    @Test
    @ExpectedFailure(message = "the untainted requests that are throttled")
    void lastResortThrottlesNoUntaintedRequest() {
        addCommands("pay", 1_000, index -> "user" + index, index -> index % 2 == 0);

        List<CommandThrottle> throttles = planThrottles(true).throttles();

        assertThat(commands.stream()
                        .filter(command -> !command.isChanged())
                        .filter(command -> throttles.stream()
                                .anyMatch(throttle -> throttle.matchesCall(command.handler(), command.key())))
                        .count())
                .as("the untainted requests that are throttled")
                .isZero();
    }

    @Test
    @ExpectedFailure(message = "the throttles of a replay that falls behind")
    void lastResortThrottlesAHandlerWithFewTaintedRequests() {
        addCommands("pay", 1_000, index -> "user" + index, index -> index % 5 == 0);

        assertThat(planThrottles(true).throttles())
                .as("the throttles of a replay that falls behind")
                .isNotEmpty();
    }

    @Test
    void prefixWhoseRequestsAreAllChangedByChanceIsNotThrottled() {
        var random = new SplittableRandom(1);
        addCommands("pay", 2_000, _ -> "user" + random.nextInt(10_000), _ -> random.nextInt(6) > 0);

        assertThat(planThrottles(false)).isEqualTo(Throttling.NONE);
    }

    @Test
    void throttleOutlastsASmallSampleButNotAnUntaintedRequest() {
        addCommands("pay", 8, _ -> "account", _ -> true);
        List<CommandThrottle> throttles = planThrottles(false).throttles();
        commands.subList(1, commands.size()).clear();
        assertThat(planThrottles(false).throttles()).hasSize(1).isEqualTo(throttles);

        addCommands("pay", 1, _ -> "account", _ -> false);
        assertThat(planThrottles(false)).isEqualTo(Throttling.NONE);
    }

    private void addCommands(String handler, int count, IntFunction<String> getKey, IntPredicate isChanged) {
        for (int index = 0; index < count; index++) {
            commands.add(new CommandSample.Command("s", handler, getKey.apply(index), 0, false, isChanged.test(index)));
        }
    }

    private Throttling planThrottles(boolean includesMixed) {
        return planner.planThrottles(
                new CommandSample(commands, 1_000), new ThrottleWindow(0, 1_000, 2_000, 1, includesMixed));
    }
}
