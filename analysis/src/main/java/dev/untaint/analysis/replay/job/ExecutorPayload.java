package dev.untaint.analysis.replay.job;

/** A task for the executor of a shard, or its result. A task may run any number of times, and needs one result. */
public record ExecutorPayload(int shardId, long taskId, byte[] content) {}
