package dev.untaint.core.message;

import dev.untaint.core.record.Ids;

/**
 * A request that one shard neither runs nor can start again, with what the history of that shard's group says of it.
 *
 * @param senderId the request that sent it, or {@link Ids#NONE} if that history has no such step
 * @param mayHaveOrphans the root call of a client's request may have ended before one of its callees
 */
public record EndedRequest(long id, long senderId, boolean mayHaveOrphans) {
    /** The most requests in one message. */
    public static final int MAX_BATCH_SIZE = 1_024;
}
