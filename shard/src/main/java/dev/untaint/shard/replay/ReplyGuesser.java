package dev.untaint.shard.replay;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.GuessRange;
import dev.untaint.protocol.task.ReplyShift;
import dev.untaint.protocol.task.TaskItem.PredictedReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the replies to one run's calls that have no original. After n replies of a handler that are equal, or that
 * move like their inputs, it guesses n more. So a loop of such calls takes a logarithmic number of tasks. Each shifted
 * reply of the run stays within the {@link GuessRange} of that handler's real replies. Not thread-safe.
 */
final class ReplyGuesser {
    private static final int MIN_REGULAR_COUNT = 3;

    private record HandlerId(String service, String handler) {}

    private static final class ReplyHistory {
        /** Its shift is the one from the reply before it. */
        @Nullable PredictedReply last;

        long[] lastInput = new long[0];
        int regularCount;
        int guessCount;

        /** By the index among a reply's integers. */
        final List<GuessRange> ranges = new ArrayList<>();
    }

    private final Map<HandlerId, ReplyHistory> historyByHandler = new HashMap<>();

    /** Returns {@code predicted} unless it is null, and otherwise a guess or null. */
    @Nullable PredictedReply chooseReply(CallTarget target, @Nullable PredictedReply predicted) {
        ReplyHistory history = getHistory(target);
        if (predicted == null) {
            history.guessCount++;
            return history.regularCount >= Math.max(MIN_REGULAR_COUNT, history.guessCount) ? history.last : null;
        }
        PredictedReply last = history.last;
        RecordedOutput previous = last == null || last.callCount() != predicted.callCount() ? null : last.output();
        RecordedOutput reply = predicted.output() == null ? null : adjustReply(target, predicted, predicted.output());
        long[] input = ReplyShift.parseNumbers(target.input());
        ReplyShift shift = null;
        boolean isRegular = false;
        if (previous != null && reply != null) {
            shift = ReplyShift.findShift(history.lastInput, previous, input, reply);
            isRegular = OpComparison.isSameOutput(adjustReply(target, Objects.requireNonNull(last), previous), reply);
        }
        history.regularCount = isRegular ? history.regularCount + 1 : 1;
        history.last =
                new PredictedReply(predicted.calleeId(), reply, predicted.endTimestamp(), predicted.callCount(), shift);
        history.lastInput = input;
        return predicted;
    }

    /** Takes a reply that the handler of {@code target} has given. Ignores null. */
    void addRealReply(CallTarget target, @Nullable RecordedOutput reply) {
        if (reply == null || reply.outcome() != Outcome.OK) {
            return;
        }
        List<GuessRange> ranges = getHistory(target).ranges;
        long[] numbers = ReplyShift.parseNumbers(reply.body());
        for (int index = 0; index < numbers.length; index++) {
            if (index == ranges.size()) {
                ranges.add(new GuessRange());
            }
            ranges.get(index).addRealValue(numbers[index]);
        }
    }

    /** Returns what {@code lastReply}, which is the predicted one or the original, becomes for {@code target}. */
    RecordedOutput adjustReply(CallTarget target, PredictedReply predicted, RecordedOutput lastReply) {
        ReplyShift shift = predicted.shift();
        List<GuessRange> ranges = getHistory(target).ranges;
        return shift == null || shift.replyIndex() >= ranges.size()
                ? lastReply
                : shift.predictReply(lastReply, target.input(), ranges.get(shift.replyIndex()));
    }

    private ReplyHistory getHistory(CallTarget target) {
        return historyByHandler.computeIfAbsent(
                new HandlerId(target.service(), target.handler()), _ -> new ReplyHistory());
    }
}
