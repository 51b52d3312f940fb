package dev.untaint.config;

import dev.untaint.model.topology.ShardInfo;
import java.net.URI;
import java.nio.file.Path;

/**
 * A shard, and its home process: the one that serves it first.
 *
 * @param shard the shard's index within its service, from 0
 * @param shardId unique in the cluster and stored in the log, so it never changes and is never reused
 * @param logGroup the log group that stores the shard's stream
 */
public record ServiceNodeConfig(
        String name,
        String service,
        int shard,
        int shardId,
        int logGroup,
        String host,
        int port,
        URI httpUrl,
        Path dataDirectory,
        Path pidFile)
        implements ServiceProcessConfig {
    @Override
    public int getNodeId() {
        return shardId;
    }

    public ShardInfo toShardInfo() {
        return new ShardInfo(shardId, service, shard, logGroup);
    }
}
