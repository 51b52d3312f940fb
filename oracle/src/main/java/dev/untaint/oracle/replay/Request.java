package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;

/** A command. {@code senderId} is {@link RequestIds#NONE} unless it is a child request. */
public record Request(long id, long senderId, String principal, String traceId) {
    boolean isChild() {
        return senderId != RequestIds.NONE;
    }

    Request createChild(long childId) {
        return new Request(childId, id, principal, traceId);
    }
}
