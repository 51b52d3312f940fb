package dev.untaint.core.message;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;

/** A message between two nodes. The transport tells the receiver the sender's node id. */
public sealed interface Message
        permits ShardMessage, Routed, PlacementMessage, ControlMessage, ContextMessage, ReplacementMessage {
    Codec<Message> CODEC = Codecs.get(Message.class);

    /** Bounds the list elements in a shard's message, and so the memory that its decoding takes. */
    int MAX_ELEMENTS_FROM_SHARD = 1 << 19;
}
