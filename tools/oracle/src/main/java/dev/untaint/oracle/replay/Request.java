package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;

/**
 * A command.
 *
 * @param senderId {@link RequestIds#NONE} unless it is a child request
 * @param timeMillis the time of its id, or of its send if a pass has sent it. A derived id has no time.
 */
public record Request(long id, long senderId, String principal, String traceId, long timeMillis) {
    public Request(long id, long senderId, String principal, String traceId) {
        this(id, senderId, principal, traceId, RequestIds.getTimeMillis(id));
    }

    boolean isChild() {
        return senderId != RequestIds.NONE;
    }

    Request createChild(long childId, Order sendOrder) {
        return new Request(childId, id, principal, traceId, RequestIds.getTimeMillis(sendOrder.timestamp()));
    }
}
