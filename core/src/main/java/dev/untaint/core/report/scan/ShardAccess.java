package dev.untaint.core.report.scan;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.group.StreamState;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

    /** Returns the present state of the group's streams. */
    List<StreamState> listStreams();
}
