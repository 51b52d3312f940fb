package dev.untaint.model.placement;

/**
 * The state of one shard in one process.
 *
 * @param writerEpoch 0 unless the process has opened the stream
 * @param handedOver the previous owner asked this process to take over
 * @param storeFailing the store keeps failing, so the process should get no shard
 * @param cutOff the process gave the shard up for callers that could not reach it, and has not reached all shards since
 */
public record ShardReport(
        int shardId,
        Role role,
        long writerEpoch,
        boolean handedOver,
        long callsPerSecond,
        boolean storeFailing,
        boolean cutOff) {
    /** What the process does for the shard. */
    public enum Role {
        /** It follows the stream, and its store is far behind. */
        CATCHING_UP,
        /** It follows the stream, and could take over at once. */
        STANDBY,
        /** It asks for the stream, recovers, waits for a lease, or releases the stream. */
        UNAVAILABLE,
        SERVING,
        /** It would follow the stream, but the log group has not responded to it for seconds. */
        DISCONNECTED
    }
}
