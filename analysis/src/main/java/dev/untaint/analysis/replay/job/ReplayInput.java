package dev.untaint.analysis.replay.job;

import dev.untaint.model.replay.PassDecision;
import java.util.List;

/**
 * What happened since the last call of the engine.
 *
 * @param endOffset the engine takes the steps before this offset as the whole history. It never decreases, and must not
 *     change between a complete round and the decision about it. While it is negative, the engine only keeps its input.
 * @param cutTimestamp the cutover's timestamp, or the end of the window until there is one. It never decreases.
 * @param decision the latest; the engine applies it before the other components
 * @param markedIds further requests to remove, which the selector does not match
 * @param batches none that was sent under a later decision, or by an engine that {@code engines} lacks
 * @param readyShards shards that can take about 1 MiB of further revisions
 */
public record ReplayInput(
        long endOffset,
        long cutTimestamp,
        PassDecision decision,
        List<Long> markedIds,
        List<PeerBatch> batches,
        List<ExecutorPayload> results,
        List<Integer> readyShards,
        EngineView engines) {

    /** Creates an input for a run in which no engine is replaced. */
    public ReplayInput(
            long endOffset,
            long cutTimestamp,
            PassDecision decision,
            List<Long> markedIds,
            List<PeerBatch> batches,
            List<ExecutorPayload> results,
            List<Integer> readyShards) {
        this(endOffset, cutTimestamp, decision, markedIds, batches, results, readyShards, EngineView.UNCHANGING);
    }
}
