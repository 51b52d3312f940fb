package dev.untaint.core.cluster;

import dev.untaint.core.codec.Tag;

/** One step from a {@link Topology} to the next. The metadata group decides their order. */
public sealed interface LayoutChange {
    /** Returns the log group that receives the copy. */
    int group();

    @Tag(0)
    record AddGroup(int group) implements LayoutChange {}

    @Tag(1)
    record MoveStream(int shardId, int group) implements LayoutChange {}

    /** The new shard takes the source's keys whose {@link Topology#getSplitHash} is at least {@code firstHash}. */
    @Tag(2)
    record SplitShard(int sourceShardId, int shardId, int index, int group, int firstHash) implements LayoutChange {}
}
