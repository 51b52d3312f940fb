package dev.untaint.model.topology;

import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.NodeIds;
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

    /** An entry of {@code application_settings}. */
    record Setting(String name, String value) {}

    /**
     * Adds a service whose {@code shards}, in the order of their indexes, start with empty streams.
     *
     * @param settings those in which the file of its nodes differs from the coordinator's
     */
    @Tag(3)
    record AddService(
            String service,
            List<ShardInfo> shards,
            @Since(5) List<Setting> settings) implements LayoutChange {
        public AddService(String service, List<ShardInfo> shards) {
            this(service, shards, List.of());
        }

        /** Its transfer copies nothing, and only keeps repairs from running while the set of streams changes. */
        @Override
        public int group() {
            return NodeIds.METADATA_GROUP;
        }
    }

    /**
     * A retired service takes no new calls or child requests. Its history stays. The change needs no transfer.
     *
     * @param timeMillis the cluster time at which the coordinator has proposed it, or 0 in an earlier release's change
     */
    @Tag(4)
    record SetRetired(
            String service, boolean retired, @Since(12) long timeMillis) implements LayoutChange {
        /** Creates a request, to which the coordinator adds the time. */
        public SetRetired(String service, boolean retired) {
            this(service, retired, 0);
        }

        @Override
        public int group() {
            return NodeIds.METADATA_GROUP;
        }
    }
}
