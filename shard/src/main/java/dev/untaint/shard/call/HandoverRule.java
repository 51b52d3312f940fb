package dev.untaint.shard.call;

import dev.untaint.model.record.CallOwner;
import java.util.List;

/**
 * Decides which running calls a stop, a move or a split waits for, and which it leaves to the next owner of their keys.
 * That may run other code, so even a resumable call first gets some time to end.
 *
 * @param holdStartMillis since when new calls have been held or refused
 * @param leavesClientCommands whether the handover has waited long enough for the roots of commands with an idempotency
 *     key, which their forwarders then resend
 */
public record HandoverRule(long holdStartMillis, boolean leavesClientCommands) {
    /** For this long, a handover waits for effect attempts and for the roots of commands with an idempotency key. */
    public static final long REPEATABLE_WORK_TIMEOUT_MILLIS = 5_000;

    private static final long GRACE_MILLIS = 100;

    boolean canLeaveCall(Call call, long nowMillis) {
        Attempt attempt = call.attempt;
        return attempt != null
                && !mustFinishHere(call)
                && !call.isInExchange()
                && (call.stepCount == 0
                        || nowMillis - Math.min(attempt.lastStepMillis, holdStartMillis) >= GRACE_MILLIS);
    }

    boolean mustFinishHere(Call call) {
        Attempt attempt = call.attempt;
        return attempt == null
                || attempt.hasIncompleteRecord
                || (call.execution != null && !call.execution.canResume())
                || (attempt.owner instanceof CallOwner.Client && !leavesClientCommands);
    }

    /**
     * Returns whether {@code call} should leave its next exchange over HTTP to the next owner. It must not if the
     * handover waits for one of the shard's {@code calls} that may wait for it.
     */
    boolean defersExchange(Call call, List<Call> calls) {
        return !mustFinishHere(call)
                && calls.stream()
                        .noneMatch(other -> other.request.id() == call.request.id()
                                && !other.path.equals(call.path)
                                && (mustFinishHere(other) || other.isInExchange()));
    }
}
