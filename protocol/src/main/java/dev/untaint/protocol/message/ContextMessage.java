package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.Outcome;

/**
 * Lets a server that received a context header run a handler as a part of that request. The header only names a waiting
 * handler, so the request's id, principal and epoch never leave the shards. Tags 120-127.
 */
public sealed interface ContextMessage extends Message {
    /** Asks the handler that waits under the ticket to call a handler of the sender's service. */
    @Tag(120)
    record Join(long joinId, String ticket, String key, String handler, boolean queryHandler, byte[] input)
            implements ContextMessage {}

    @Tag(121)
    record JoinReply(long joinId, Outcome outcome, byte[] body) implements ContextMessage {}
}
