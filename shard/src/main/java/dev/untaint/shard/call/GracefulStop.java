package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which calls a stopping shard still serves, and when a stop or a move has waited long enough for its running
 * work.
 */
public final class GracefulStop {
    /** The time for a resumable call's exchange over HTTP, which is never sent again. */
    public static final long MAX_MILLIS = 35_000;

    private static final long WAIT_TIMEOUT_MILLIS = 20_000;
    /** For this long the shard takes new calls of clients' requests, and waits for a lease to finish them. */
    private static final long CLIENT_GRACE_MILLIS = 3_000;
    /** The time for the calls that are in transit. */
    private static final long MIN_MILLIS = 250;
    /** A pause ends by itself if its handover is cancelled. */
    private static final long PAUSE_MILLIS = 250;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    private HandoverRule rule = new HandoverRule(0, false);
    private List<Call> blockingCalls = new ArrayList<>();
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
        if (!session.isDraining()) {
            rule = new HandoverRule(startMillis, false);
        }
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
        // Without a handover before it, no other process may be about to repeat an effect.
        if (isIdle() && (rule.leavesClientCommands() || !parts.effects.hasRunningAttempts())) {
            return elapsedMillis >= MIN_MILLIS;
        } else if (!session.isServing(nowMillis)) {
            return elapsedMillis >= CLIENT_GRACE_MILLIS;
        }
        return elapsedMillis >= (hasOpenExchanges() ? MAX_MILLIS : WAIT_TIMEOUT_MILLIS);
    }

    /**
     * Starts no effect attempt and no exchange of a resumable call for a short time, in which all else is served. Call
     * it at each tick until the handover holds new calls, which extends the pause.
     */
    public void pauseSlowWork(boolean leavesClientCommands) {
        long now = context.getMonotonicMillis();
        rule = new HandoverRule(now, leavesClientCommands);
        session.pauseEffects(now + PAUSE_MILLIS);
    }

    public boolean hasEffectAttempts() {
        return parts.effects.hasRunningAttempts();
    }

    public boolean hasOpenExchanges() {
        return parts.runner.getCalls().stream().anyMatch(call -> call.attempt != null && call.isInExchange());
    }

    /** Ends the pause after a failed attempt of a handover, and keeps the calls that it had to wait for. */
    public void onHandoverFailed() {
        session.pauseEffects(Long.MIN_VALUE);
        blockingCalls = new ArrayList<>(parts.runner.getCalls());
        blockingCalls.removeIf(call -> !rule.mustFinishHere(call));
    }

    /** Returns whether a call that the last attempt had to wait for would also fail the next. */
    public boolean hasBlockingCalls(boolean leavesClientCommands) {
        HandoverRule nextRule = new HandoverRule(context.getMonotonicMillis(), leavesClientCommands);
        blockingCalls.removeIf(call -> call.hasEnded() || !nextRule.mustFinishHere(call));
        return !blockingCalls.isEmpty();
    }

    public void abortBlockingCalls() {
        String reason = context.info.getName() + " is stopping";
        session.execute(() -> blockingCalls.forEach(call -> parts.runner.abort(call, Outcome.UNAVAILABLE, reason)));
    }

    /** Returns whether closing the session would fail no request. */
    public boolean isIdle() {
        long now = context.getMonotonicMillis();
        return parts.runner.getCalls().stream().allMatch(call -> rule.canLeaveCall(call, now))
                && parts.pendingReplies.isEmpty();
    }

    /** Call it before the session is closed, so that the clients' commands that it leaves are resent. */
    public void leaveCalls() {
        long now = context.getMonotonicMillis();
        parts.runner.getCalls().forEach(call -> call.leftToNextOwner = rule.canLeaveCall(call, now));
    }

    boolean defersExchange(Call call) {
        return (session.isDraining() || session.areEffectsPaused())
                && rule.defersExchange(call, parts.runner.getCalls());
    }
}
