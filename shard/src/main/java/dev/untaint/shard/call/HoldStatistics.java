package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardContext;

/**
 * Measures how long fences and a repair's reconcilers hold calls, which a crash loses, and records the commands that
 * time out behind them.
 */
public final class HoldStatistics {
    private static final long MAX_BACKLOG_MILLIS = 300;
    private static final long RECOVERY_MILLIS = 1_000;

    private final ShardContext context;
    private final CallComponents parts;
    private int heldCallCount;
    private long recoveryEndMillis = Long.MIN_VALUE;
    private long longestMillis;
    /** The holds for the repair that has not been activated yet, including its aborted attempts. */
    private long longestPendingMillis;

    private long activationMillis = Long.MIN_VALUE;
    /** The holds that have begun up to this time are those of the activated repair. */
    private long lastHoldStartMillis = Long.MIN_VALUE;

    HoldStatistics(CallComponents parts) {
        this.parts = parts;
        context = parts.context;
    }

    /** Returns the longest hold of the last activated repair. */
    public long getLongestMillis() {
        return longestMillis;
    }

    /**
     * Returns whether calls are held, or the released ones are presumably still running. Their number grows with the
     * hold, so they get as long again.
     */
    public boolean hasBacklog() {
        return heldCallCount > 0
                || context.getMonotonicMillis() < activationMillis + Math.min(longestMillis, MAX_BACKLOG_MILLIS);
    }

    public boolean hasHeldCalls() {
        return heldCallCount > 0;
    }

    /** Returns until when the last hold may slow requests down. */
    public long getRecoveryEndMillis() {
        return heldCallCount > 0 ? context.getMonotonicMillis() + RECOVERY_MILLIS : recoveryEndMillis;
    }

    void beginHold(Call call, long nowMillis) {
        if (call.heldSinceMillis == Call.NOT_HELD) {
            call.heldSinceMillis = nowMillis;
            heldCallCount++;
            context.count(Counter.CALLS_HELD);
        }
    }

    /** Like {@link #beginHold}, for a call that waits for the work of the activated repair. */
    void beginHoldAfterActivation(Call call, long nowMillis) {
        lastHoldStartMillis = nowMillis;
        beginHold(call, nowMillis);
    }

    /**
     * A hold ends with the call, or when its step starts or begins to wait for confirmations. So it includes the lookup
     * and the wait for the key's lock.
     */
    void endHold(Call call) {
        if (call.heldSinceMillis == Call.NOT_HELD) {
            return;
        }
        heldCallCount--;
        long now = context.getMonotonicMillis();
        recoveryEndMillis = now + RECOVERY_MILLIS;
        long heldMillis = now - call.heldSinceMillis;
        if (call.heldSinceMillis <= lastHoldStartMillis) {
            longestMillis = Math.max(longestMillis, heldMillis);
        } else {
            longestPendingMillis = Math.max(longestPendingMillis, heldMillis);
        }
        call.pausedMillis += heldMillis;
        call.heldSinceMillis = Call.NOT_HELD;
        if (heldCallCount == 0) {
            parts.repair.startWorkIfReleased();
        }
    }

    public void onActivation() {
        activationMillis = context.getMonotonicMillis();
        lastHoldStartMillis = activationMillis;
        longestMillis = longestPendingMillis;
        longestPendingMillis = 0;
    }

    void addTimeout(Call call) {
        if (call.heldSinceMillis != Call.NOT_HELD && !call.query && call.request.id() != Ids.NONE) {
            parts.session.stream.append(
                    new StreamRecord.CommandTimedOut(parts.repair.getFinishedEpoch() + 1, call.request.id()));
        }
    }
}
