package dev.untaint.replication;

import java.util.concurrent.Executor;

/** The parts of a replica that outlive each {@link RatisSession}. */
record ReplicaContext(
        ReplicaOptions options,
        Executor ownerExecutor,
        PeerNetwork network,
        RejoinGuard guard,
        LineageGuard lineage,
        LogFiles logFiles,
        CheckpointStore checkpoints,
        Proposer.CommitStatistics statistics) {}
