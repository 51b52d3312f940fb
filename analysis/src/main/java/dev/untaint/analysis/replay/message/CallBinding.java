package dev.untaint.analysis.replay.message;

import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.protocol.task.ItemResult;
import org.jspecify.annotations.Nullable;

/**
 * What a caller does about one callee in the corrected history.
 *
 * @param invoked false if it does not make the call
 * @param permitted the request's root allows handlers to run again
 * @param input null if it is the original's
 * @param originalInput for a callee that has no record
 * @param originalReplyDigest the {@link ItemResult#digestOutput} of the reply that the caller has recorded, or 0
 * @param originalReply the body of that reply if it may have a hash order, which a digest cannot ignore
 * @param start no step of the callee precedes it, and its tie path is the callee's position
 * @param sleepFloorMillis see {@link dev.untaint.model.replay.RerunClock}
 * @param lastTimestamp no new sleep of the request ends after it
 */
public record CallBinding(
        CallAddress caller,
        boolean invoked,
        boolean permitted,
        boolean queryExpected,
        byte @Nullable [] input,
        byte @Nullable [] originalInput,
        long originalReplyDigest,
        byte @Nullable [] originalReply,
        StepOrder start,
        long sleepFloorMillis,
        long lastTimestamp) {
    public CallBinding withoutOriginalInput() {
        return new CallBinding(
                caller,
                invoked,
                permitted,
                queryExpected,
                input,
                null,
                originalReplyDigest,
                originalReply,
                start,
                sleepFloorMillis,
                lastTimestamp);
    }

    /** Returns the binding that a caller sends if it no longer makes the call. */
    public CallBinding toRetraction() {
        return new CallBinding(
                caller,
                false,
                permitted,
                queryExpected,
                null,
                originalInput,
                originalReplyDigest,
                originalReply,
                StepOrder.MIN,
                0,
                lastTimestamp);
    }
}
