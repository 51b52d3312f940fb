package dev.untaint.shard.call;

import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;

/**
 * Waits until the records that a call depends on are durable. Owner thread only.
 *
 * <p>Those records are in three places: this shard's stream, the subtrees of callees that replied early, and the steps
 * that led to the call. The other shards send confirmations for the last two. A call has at most one wait at a time.
 * If a confirmation is lost or refused, {@link IncomingCalls} or {@link OutgoingCalls} aborts the call, and the
 * action never runs. See journal/durability-tokens.md.
 */
final class Confirmations {
    /** {@code action} runs once {@code position} is durable, and the calls that are included have confirmed. */
    record Wait(long position, boolean includesCallees, boolean includesCaller, Runnable action) {}

    private final SessionScope session;
    private final ShardContext context;

    Confirmations(CallComponents parts) {
        session = parts.session;
        context = parts.context;
    }

    /** Returns whether the call may record a write. Its own earlier records precede that write in the stream. */
    static boolean areOtherCallsConfirmed(Call call) {
        return call.callerConfirmed && call.unconfirmedCalleeCount == 0;
    }

    /** Returns whether all that the call depends on is durable. */
    boolean isConfirmed(Call call) {
        return areOtherCallsConfirmed(call) && session.stream.isDurable(getLastPosition(call));
    }

    /** Waits for the call's writes and, in a query, for the writes that it has read. */
    void awaitWrites(Call call, Runnable action) {
        if (session.stream.isDurable(call.writePosition)) {
            action.run();
        } else {
            await(call, new Wait(call.writePosition, false, false, action));
        }
    }

    /** Waits until {@link #areOtherCallsConfirmed}. */
    void awaitOtherCalls(Call call, Runnable action) {
        await(call, new Wait(0, true, true, action));
    }

    /** Waits for the records of the call and its callees. Its caller waits for the rest. */
    void awaitSubtree(Call call, Runnable action) {
        await(call, new Wait(getLastPosition(call), true, false, action));
    }

    /** Waits until {@link #isConfirmed}. */
    void awaitAll(Call call, Runnable action) {
        await(call, new Wait(getLastPosition(call), true, true, action));
    }

    /** Like {@link #awaitAll}, but without a deadline, for a call whose callees are running. */
    void runWhenConfirmed(Call call, Runnable action) {
        startWait(call, new Wait(getLastPosition(call), true, true, action));
    }

    void onCalleeConfirmed(Call call) {
        call.unconfirmedCalleeCount--;
        checkWait(call);
    }

    void onCallerConfirmed(Call call) {
        call.callerConfirmed = true;
        checkWait(call);
    }

    private static long getLastPosition(Call call) {
        return Math.max(call.writePosition, call.readPosition);
    }

    private void await(Call call, Wait wait) {
        if (isSatisfied(call, wait)) {
            wait.action.run();
        } else {
            call.deadlineMillis = context.getMonotonicMillis() + context.options.timeoutMillis();
            startWait(call, wait);
        }
    }

    private void startWait(Call call, Wait wait) {
        call.confirmationWait = wait;
        if (wait.includesCaller
                && !call.callerConfirmed
                && call.queryHandler
                && call.origin instanceof IncomingCalls.Caller caller) {
            caller.requestConfirmation(call);
        }
        session.stream.awaitDurable(wait.position, () -> checkWait(call));
    }

    private void checkWait(Call call) {
        Wait wait = call.confirmationWait;
        if (wait != null && isSatisfied(call, wait)) {
            call.confirmationWait = null;
            call.deadlineMillis = Call.NO_DEADLINE;
            wait.action.run();
        }
    }

    private boolean isSatisfied(Call call, Wait wait) {
        return session.stream.isDurable(wait.position)
                && (!wait.includesCallees || call.unconfirmedCalleeCount == 0)
                && (!wait.includesCaller || call.callerConfirmed);
    }
}
