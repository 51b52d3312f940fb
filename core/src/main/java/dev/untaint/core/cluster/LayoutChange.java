package dev.untaint.core.cluster;

import dev.untaint.core.codec.Tag;
import java.util.List;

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

    /** Adds a service whose {@code shards}, in the order of their indexes, start with empty streams. */
    @Tag(3)
    record AddService(String service, List<ShardInfo> shards) implements LayoutChange {
        /** Its transfer copies nothing, and only keeps repairs from running while the set of streams changes. */
        @Override
        public int group() {
            return NodeIds.METADATA_GROUP;
        }
    }

    /** A retired service takes no new calls or child requests. Its history stays. The change needs no transfer. */
    @Tag(4)
    record SetRetired(String service, boolean retired) implements LayoutChange {
        @Override
        public int group() {
            return NodeIds.METADATA_GROUP;
        }
    }
}
