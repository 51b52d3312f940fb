package dev.untaint.core.shard.call;

import dev.untaint.core.record.CallOwner;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;

/** Decides which calls a stopping shard still serves, and when it has waited long enough for its running work. */
public final class GracefulStop {
    /** The time for a resumable call's exchange over HTTP, which is never sent again. */
    public static final long MAX_MILLIS = 35_000;

    private static final long WAIT_TIMEOUT_MILLIS = 20_000;
    /** For this long the shard takes new calls of clients' requests, and waits for a lease to finish them. */
    private static final long CLIENT_GRACE_MILLIS = 3_000;
    /** The time for the calls that are in transit. */
    private static final long MIN_MILLIS = 250;
    /** A resumable call gets this long for its next step, since the next owner may run other code. */
    private static final long RESUMABLE_GRACE_MILLIS = 100;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    private boolean started;
    private long startMillis;

    GracefulStop(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public void start() {
        started = true;
        startMillis = context.getMonotonicMillis();
    }

    /** Returns whether a new call of {@code request} must not start, since no running call waits for it. */
    public boolean refusesCall(RequestInfo request) {
        if (!session.isDraining()
                || (started
                        && request.parentId() == Ids.NONE
                        && context.getMonotonicMillis() < startMillis + CLIENT_GRACE_MILLIS)) {
            return false;
        }
        return parts.runner.getCalls().stream().noneMatch(call -> call.request.id() == request.id());
    }

    /** Call it at each tick after {@link #start}. Returns whether the shard may close its session. */
    public boolean advance(long nowMillis) {
        long elapsedMillis = nowMillis - startMillis;
        if (isIdle()) {
            return elapsedMillis >= MIN_MILLIS;
        } else if (!session.isServing(nowMillis)) {
            return elapsedMillis >= CLIENT_GRACE_MILLIS;
        }
        boolean exchangeOpen =
                parts.runner.getCalls().stream().anyMatch(call -> call.attempt != null && isInExchange(call));
        return elapsedMillis >= (exchangeOpen ? MAX_MILLIS : WAIT_TIMEOUT_MILLIS);
    }

    /** Returns whether closing the session would fail no request. */
    public boolean isIdle() {
        long now = context.getMonotonicMillis();
        return parts.runner.getCalls().stream().allMatch(call -> canLeaveToNextOwner(call, now))
                && parts.pendingReplies.isEmpty()
                && !parts.effects.hasRunningAttempts();
    }

    private static boolean canLeaveToNextOwner(Call call, long nowMillis) {
        Attempt attempt = call.attempt;
        return attempt != null
                && !(attempt.owner instanceof CallOwner.Client)
                && !isInExchange(call)
                && (call.stepCount == 0 || nowMillis - attempt.lastStepMillis >= RESUMABLE_GRACE_MILLIS);
    }

    private static boolean isInExchange(Call call) {
        return call.execution != null && call.execution.isInExchange();
    }
}
