package dev.untaint.protocol.message;

/**
 * A message from or to a shard, whichever process hosts it. Outside a {@link Routed}, each shard is on its home node.
 */
public sealed interface ShardMessage extends Message permits StreamMessage, CallMessage, InspectionMessage {}
