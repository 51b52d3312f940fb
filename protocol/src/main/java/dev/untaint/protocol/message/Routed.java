package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;

/**
 * A message with the ids of the shards, forwarders or log nodes between which it travels.
 *
 * @param writerEpoch the one in which the sending process last owned the shard {@code senderId}, or 0
 */
@Tag(104)
public record Routed(int senderId, int receiverId, long writerEpoch, ShardMessage body) implements Message {}
