package dev.untaint.model.placement;

/** A change of a shard's owner. It is a {@code failover} unless the previous owner has handed the shard over. */
public record Move(long timeMillis, int shardId, int fromNodeId, int toNodeId, boolean failover) {}
