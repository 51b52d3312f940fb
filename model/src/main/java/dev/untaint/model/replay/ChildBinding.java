package dev.untaint.model.replay;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import org.jspecify.annotations.Nullable;

/**
 * The send of a child request in a corrected history.
 *
 * @param input null if the child is not sent
 * @param start no step of the child precedes it
 * @param due null if the send has no delay
 */
public record ChildBinding(
        CallAddress sender,
        byte @Nullable [] input,
        StepOrder start,
        @Nullable StepOrder due) {
    public static ChildBinding createUnsent(CallAddress sender) {
        return new ChildBinding(sender, null, StepOrder.MIN, null);
    }

    /** Returns the order at which the child runs if it has no original. */
    public StepOrder getDueOrder() {
        return due == null ? start : due;
    }

    public long getDueMillis() {
        return Timestamps.getTimeMillis(getDueOrder().timestamp());
    }

    public long getSendMillis() {
        return Timestamps.getTimeMillis(start.timestamp());
    }

    /** Returns {@code child} with the time of this send, which a derived id lacks. */
    public RequestInfo toSelectable(RequestInfo child) {
        return input == null ? child : child.withSendMillis(getSendMillis());
    }
}
