package dev.untaint.shard.replay;

import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.TaskItem.PredictedReply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the replies to one run's calls that have no original. After n equal replies of a handler, it guesses n more,
 * so a loop of such calls takes a logarithmic number of tasks. Not thread-safe.
 */
final class ReplyGuesser {
    private static final int MIN_EQUAL_COUNT = 3;

    private record HandlerId(String service, String handler) {}

    private static final class ReplyHistory {
        @Nullable PredictedReply last;

        int equalCount;
        int guessCount;
    }

    private final Map<HandlerId, ReplyHistory> historyByHandler = new HashMap<>();

    /** Returns {@code predicted} unless it is null, and otherwise a guess or null. */
    @Nullable PredictedReply chooseReply(CallTarget target, @Nullable PredictedReply predicted) {
        ReplyHistory history = historyByHandler.computeIfAbsent(
                new HandlerId(target.service(), target.handler()), _ -> new ReplyHistory());
        if (predicted == null) {
            history.guessCount++;
            return history.equalCount >= Math.max(MIN_EQUAL_COUNT, history.guessCount) ? history.last : null;
        }
        history.equalCount = history.last != null && isSameReply(history.last, predicted) ? history.equalCount + 1 : 1;
        history.last = predicted;
        return predicted;
    }

    private static boolean isSameReply(PredictedReply left, PredictedReply right) {
        RecordedOutput leftOutput = left.output();
        RecordedOutput rightOutput = right.output();
        return leftOutput != null
                && rightOutput != null
                && left.callCount() == right.callCount()
                && OpComparison.isSameOutput(leftOutput, rightOutput);
    }
}
