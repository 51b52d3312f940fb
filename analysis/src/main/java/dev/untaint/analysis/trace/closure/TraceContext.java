package dev.untaint.analysis.trace.closure;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.fold.RemovalLookup;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.BatchSpiller;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;

/** What all parts of one tracer share. Only the tracer's thread changes it, between parallel phases. */
public final class TraceContext implements RemovalLookup {
    public final TraceJob job;
    public final History history;
    public final Topology topology;
    public final EarlierClosures earlierClosures;
    public final Members members;
    public final PinnedFields pinnedFields;
    public final PageAllocator allocator;
    /** Lookups end here. The records from here to the input's endOffset are the tail, which has not been scanned. */
    public long endOffset;

    private final long[] serviceHashes;

    /** Creates a context that keeps everything on the heap. */
    public TraceContext(TraceJob job, History history, Topology topology) {
        this(job, history, topology, new MemoryBudget(0));
    }

    /** {@code budget} supplies the spill files. */
    public TraceContext(TraceJob job, History history, Topology topology, MemoryBudget budget) {
        allocator = new PageAllocator(budget.createSpillFile());
        members = new Members(allocator, new BatchSpiller(budget));
        this.job = job;
        pinnedFields = new PinnedFields(job.pins());
        this.history = history;
        this.topology = topology;
        earlierClosures = new EarlierClosures(job.earlierClosures(), allocator, job.scope() != null);
        serviceHashes = new long
                [topology.getShards().stream().mapToInt(ShardInfo::id).max().orElse(0) + 1];
        for (ShardInfo shard : topology.getShards()) {
            serviceHashes[shard.id()] = Terms.hashService(shard.service());
        }
    }

    /** Returns the hash that identifies the shard's service, or 0 for a shard that is newer than the topology. */
    public long getServiceHash(int shardId) {
        return shardId < serviceHashes.length ? serviceHashes[shardId] : 0;
    }

    @Override
    public int findRemovalEpoch(long requestId, long offset) {
        return members.contains(requestId)
                ? FoldState.CURRENT_EPOCH
                : earlierClosures.findRemovalEpoch(requestId, offset);
    }

    /** Returns the cause with which the child request of {@code sender} joins. */
    public long getChildCause(RequestInfo sender, long childId) {
        return matchesChild(sender, childId) ? MemberBatch.MARKED : sender.id();
    }

    /** Adds {@code requestId}, whose first step is at {@code offset} and has a member as {@code cause}. */
    public void addConsequence(long requestId, long offset, Cause cause, Candidates found) {
        if (!job.frozen() && job.followsCause(cause) && findRemovalEpoch(requestId, offset) == FoldState.SURVIVES) {
            found.add(requestId, cause.requestId());
        }
    }

    public boolean matchesChild(RequestInfo sender, long childId) {
        return job.marks(sender.createChild(childId));
    }
}
