package dev.untaint.protocol.message;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;

/** A message between two nodes. The transport tells the receiver the sender's node id. */
@Evolvable(
        except = {
            Routed.class,
            CallMessage.class,
            ContextMessage.class,
            StreamMessage.Append.class,
            StreamMessage.AppendAck.class,
            StreamMessage.Fetched.class,
            StreamMessage.FeedChunk.class,
            StreamMessage.Lookup.class,
            StreamMessage.LookupResult.class,
            StreamMessage.RecentMembers.class,
            StreamMessage.PolicyReply.class,
            InspectionMessage.Inspect.class,
            InspectionMessage.Inspected.class,
            ControlMessage.Members.class,
            ControlMessage.MembersAck.class,
            ControlMessage.CopyReply.class
        })
public sealed interface Message
        permits ShardMessage,
                Routed,
                PlacementMessage,
                ControlMessage,
                ContextMessage,
                ReplacementMessage,
                HealthMessage {
    Codec<Message> CODEC = Codecs.get(Message.class);

    /** Bounds the list elements in a shard's message, and so the memory that its decoding takes. */
    int MAX_ELEMENTS_FROM_SHARD = 1 << 19;
}
