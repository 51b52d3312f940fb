package dev.untaint.control.group;

import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.StreamSummary;
import java.util.Map;

/** Creates the state of a group whose history was written without a cluster. */
public final class ImportedStreams {
    private ImportedStreams() {}

    /**
     * Returns a state in which every stream is released, and has nothing pending.
     *
     * @param endPositions the last position of each stream, by shard id
     */
    public static GroupSnapshot createSnapshot(
            int group, Topology topology, HistoryWriter history, Map<Integer, Long> endPositions, long idLimitMillis) {
        var state = new GroupState(group, topology, GroupSnapshot.EMPTY, history);
        endPositions.forEach((shardId, endPosition) -> state.putStream(new StreamState(
                shardId, 0, 0, 0, false, true, 0, endPosition, idLimitMillis, 0, StreamSummary.EMPTY, 0)));
        return state.createSnapshot();
    }
}
