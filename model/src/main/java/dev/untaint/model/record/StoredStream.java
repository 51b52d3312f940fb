package dev.untaint.model.record;

import dev.untaint.model.id.NodeIds;

/**
 * How a log group stores a shard's stream. Each copy of a stream has a stream id of its own, so a copy that is
 * incomplete or has moved away shares nothing with a later one.
 *
 * @param streamId what the history knows as the shard id
 * @param transferId the transfer that made the copy, or 0
 * @param basePosition the records up to here are pages of a base state, so a store cannot resume among them
 * @param firstVisiblePosition earlier records had expired when they were copied, and only rebuild the store
 * @param splitPosition records up to here may concern keys that the shard has given up
 */
public record StoredStream(
        int shardId, int streamId, long transferId, long basePosition, long firstVisiblePosition, long splitPosition) {
    /** The ids from {@link NodeIds#MAX_SHARDS} up to this one are for copies. It is a limit of the stored format. */
    public static final int MAX_STREAM_IDS = 0xFF00;

    /** Returns a stream that has never been copied or split. */
    public static StoredStream createOriginal(int shardId) {
        return new StoredStream(shardId, shardId, 0, 0, 0, 0);
    }

    public StoredStream withSplitPosition(long position) {
        return new StoredStream(shardId, streamId, transferId, basePosition, firstVisiblePosition, position);
    }
}
