package dev.untaint.core.trace;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.repair.MemberBatch;

/** What all parts of one tracer share. Only the tracer's thread changes it, between parallel phases. */
final class TraceContext {
    final TraceJob job;
    final History history;
    final Topology topology;
    final EarlierClosures earlierClosures;
    final Members members = new Members();
    /** Lookups end here. The records from here to the input's endOffset are the tail, which has not been scanned. */
    long endOffset;

    private final long[] serviceHashes;

    TraceContext(TraceJob job, History history, Topology topology) {
        this.job = job;
        this.history = history;
        this.topology = topology;
        earlierClosures = new EarlierClosures(job.earlierClosures());
        serviceHashes = new long
                [topology.getShards().stream().mapToInt(ShardInfo::id).max().orElse(0) + 1];
        for (ShardInfo shard : topology.getShards()) {
            serviceHashes[shard.id()] = Terms.hashService(shard.service());
        }
    }

    /** Returns the hash that identifies the shard's service, or 0 for a shard that is newer than the topology. */
    long getServiceHash(int shardId) {
        return shardId < serviceHashes.length ? serviceHashes[shardId] : 0;
    }

    /**
     * Returns {@link FoldState#CURRENT_EPOCH} for a member, the epoch of the earlier repair that undid the request, or
     * {@link FoldState#SURVIVES}. The request has a step or a send at {@code offset}.
     */
    int findRemovalEpoch(long requestId, long offset) {
        return members.contains(requestId)
                ? FoldState.CURRENT_EPOCH
                : earlierClosures.findRemovalEpoch(requestId, offset);
    }

    /** Returns the cause with which the child request of {@code sender} joins. */
    long getChildCause(RequestInfo sender, long childId) {
        return matchesChild(sender, childId) ? MemberBatch.MARKED : sender.id();
    }

    boolean matchesChild(RequestInfo sender, long childId) {
        return job.marks(sender.createChild(childId));
    }
}
