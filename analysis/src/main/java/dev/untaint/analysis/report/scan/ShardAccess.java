package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.PairingsPreviewed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a report needs from the shards of one log group. Its methods block, and are thread-safe. */
public interface ShardAccess {
    /** Returns an evaluation for one task. */
    ShardEvaluation startEvaluation();

    /** Has shards make their queries' reads durable, and returns those that did not confirm it. */
    Set<Integer> flushQueryReads(Set<Integer> shardIds);

    /** Returns the names of the resubmittable handlers of each shard that responds. */
    default Map<ShardInfo, List<String>> listResubmittableHandlers() {
        return Map.of();
    }

    /** Returns null if {@code shard} does not respond. */
    default @Nullable PairingsPreviewed previewPairings(ShardInfo shard, List<FeedItem.CallEmits> calls) {
        return null;
    }

    /** Returns the present state of the group's streams. */
    List<StreamState> listStreams();
}
