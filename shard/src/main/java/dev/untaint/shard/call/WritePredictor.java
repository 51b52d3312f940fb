package dev.untaint.shard.call;

import java.util.HashMap;
import java.util.Map;

/**
 * Predicts whether a command handler's next step will write, send or emit. Owner thread only.
 *
 * <p>It keeps a saturating counter for each handler and each number of calls that precede the step. A wrong prediction
 * costs only time: a commit that could have overlapped, or a {@link KeyReservation}. A crash resets the counters.
 */
final class WritePredictor {
    /** Steps after this many calls or more share one counter. */
    private static final int MAX_CALLEE_INDEX = 15;

    private static final int MAX_SCORE = 16;
    private static final int WRITE_THRESHOLD = 8;
    /** A write adds 1, so the score rises if more than two steps in three write. */
    private static final int READ_PENALTY = 2;

    /** Bounded, because only the service's own handlers run steps. */
    private final Map<String, int[]> scoresByHandler = new HashMap<>();

    boolean predictsWrite(Call call) {
        int[] scores = scoresByHandler.get(call.handler);
        return scores != null && scores[getScoreIndex(call)] >= WRITE_THRESHOLD;
    }

    /** Must run before the calls that follow the step are dispatched. */
    void recordStep(Call call, boolean hasOutputs) {
        int[] scores = scoresByHandler.computeIfAbsent(call.handler, _ -> new int[MAX_CALLEE_INDEX + 1]);
        int index = getScoreIndex(call);
        scores[index] = Math.clamp(scores[index] + (hasOutputs ? 1L : -READ_PENALTY), 0, MAX_SCORE);
    }

    private static int getScoreIndex(Call call) {
        return Math.min(call.nextCalleeIndex, MAX_CALLEE_INDEX);
    }
}
