package dev.untaint.shard.host;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.shard.Shard;
import dev.untaint.shard.call.GracefulStop;
import dev.untaint.shard.call.HandoverRule;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one shard to another process without failing a call. The successor catches up first, and the shard's sweep,
 * effect attempts and exchanges over HTTP end. Then the shard refuses new calls, which wait at their callers, and
 * releases its stream once the {@link HandoverRule} waits for no running one. If they take too long, it serves again,
 * and repeats the attempt when they have ended. It runs on the owner thread.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    /** A stopping owner that does not serve waits this long for its lease, as during an election. */
    private static final long OUTAGE_TIMEOUT_MILLIS = 5_000;

    /** A repair that has not advanced for this long is blocked, and may need this handover to go on. */
    private static final long REPAIR_STALL_MILLIS = 5_000;

    /** A stopping process waits at most this long for a repair, which leaves time for the attempts. */
    private static final long REPAIR_TIMEOUT_MILLIS = 35_000;

    private static final long QUIESCE_TIMEOUT_MILLIS = 200;
    private static final long IDLE_CHECK_MILLIS = 2;
    /** After this many attempts, a drained process doubles the timeout each time, because its shards must move. */
    private static final int SHORT_ATTEMPT_COUNT = 5;

    private static final int MAX_TIMEOUT_DOUBLINGS = 4;
    private static final int MAX_PAUSE_DOUBLINGS = 6;
    /** After this long, a stopping process makes its last attempt. */
    private static final long STOP_TIMEOUT_MILLIS = 10_000;

    /** So that one long call does not cause the last attempt. */
    private static final int MIN_ATTEMPTS_BEFORE_LAST = 2;

    /** The calls that the last attempt holds stay below their timeout. */
    private static final long LAST_QUIESCE_TIMEOUT_MILLIS = 8_000;

    /** A stopping process waits this long for the calls that have failed an attempt. */
    private static final long BLOCKING_CALL_TIMEOUT_MILLIS = 30_000;

    private static final int MAX_EXCHANGE_TIMEOUT_DOUBLINGS = 2;
    private static final long NOT_PAUSED = Long.MIN_VALUE;

    private final HostContext host;
    private final ShardInfo info;
    private final Shard shard;
    private final Successors successors;
    private final long startMillis;
    private int attemptCount;
    private long servingMillis;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private OptionalLong feedProgress = OptionalLong.empty();
    private long feedProgressMillis;
    private long pauseStartMillis = NOT_PAUSED;
    private long failureMillis;
    private boolean lastAttemptFailed;

    Handover(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
        successors = new Successors(host, info);
        startMillis = host.getMonotonicMillis();
        servingMillis = startMillis;
        failureMillis = startMillis;
    }

    /** Call it at each tick. Returns false once a stopping process should wait no longer. */
    boolean requestTakeover(long nowMillis) {
        Successors.Scope scope = host.stopping || shard.isStoreFailing()
                ? Successors.Scope.ANY_PROCESS
                : shard.isFetchingStream() ? Successors.Scope.COPIES : Successors.Scope.TARGET;
        if (!successors.requestTakeover(scope)) {
            return false;
        }
        if (host.stopping) {
            shard.getRepair().expediteWork();
        }
        if (shard.isServing() || shard.isQuiescing() || shard.isRecovering()) {
            servingMillis = nowMillis;
        }
        return !lastAttemptFailed
                && nowMillis - startMillis < ShardHost.MAX_HANDOVER_MILLIS
                && nowMillis - servingMillis < OUTAGE_TIMEOUT_MILLIS;
    }

    void onStatus(int senderNodeId, PlacementMessage.Readiness readiness) {
        successors.onStatus(senderNodeId, readiness);
    }

    void startAttemptIfReady(long nowMillis) {
        if (!successors.hasReadySuccessor() || shard.isQuiescing()) {
            return;
        } else if (!shard.isServing()) {
            releaseIfUnableToServe(nowMillis);
            return;
        } else if (nowMillis < nextAttemptMillis || awaitsRepair(nowMillis) || !prepareAttempt(nowMillis)) {
            return;
        }
        boolean last = host.stopping
                && nowMillis - startMillis >= STOP_TIMEOUT_MILLIS
                && attemptCount >= MIN_ATTEMPTS_BEFORE_LAST;
        int doublingCount = host.isDrained(host.self.nodeId()) || shard.isStoreFailing()
                ? Math.clamp((long) attemptCount - SHORT_ATTEMPT_COUNT, 0, MAX_TIMEOUT_DOUBLINGS)
                : 0;
        attemptCount++;
        pauseStartMillis = NOT_PAUSED;
        shard.setQuiescing(true);
        releaseWhenIdle(
                nowMillis + (last ? LAST_QUIESCE_TIMEOUT_MILLIS : QUIESCE_TIMEOUT_MILLIS << doublingCount), last);
    }

    /** An owner that only lacks its lease may have running calls, and waits. */
    private void releaseIfUnableToServe(long nowMillis) {
        if (shard.isStoreFailing() || shard.isFetchingStream() || (host.stopping && shard.isRecovering())) {
            LOG.warn(
                    "{} gives {} up to node {}, since its store {}",
                    host.self.name(),
                    info.getName(),
                    successors.getLastReadyId(),
                    shard.isStoreFailing() ? "keeps failing" : "is not loaded");
            host.handoverMillis = nowMillis;
            shard.handOver();
        }
    }

    /** Returns whether the successor would need the feed of a repair that this owner is about to finish. */
    private boolean awaitsRepair(long nowMillis) {
        OptionalLong progress = shard.getRepair().findFeedProgress();
        if (!progress.equals(feedProgress)) {
            feedProgress = progress;
            feedProgressMillis = nowMillis;
        }
        return progress.isPresent()
                && !shard.isStoreFailing()
                && nowMillis - feedProgressMillis < REPAIR_STALL_MILLIS
                && !(host.stopping && nowMillis - startMillis >= REPAIR_TIMEOUT_MILLIS);
    }

    /** Returns false while the shard, which still serves, has slow work that is worth waiting for. */
    private boolean prepareAttempt(long nowMillis) {
        GracefulStop stop = shard.getGracefulStop();
        long timeoutMillis = HandoverRule.REPEATABLE_WORK_TIMEOUT_MILLIS;
        boolean leavesClientCommands = nowMillis - startMillis >= timeoutMillis;
        if (stop.hasBlockingCalls(leavesClientCommands)) {
            if (host.stopping && nowMillis - failureMillis >= BLOCKING_CALL_TIMEOUT_MILLIS) {
                stop.abortBlockingCalls();
            }
            return false;
        }
        pauseStartMillis = pauseStartMillis == NOT_PAUSED ? nowMillis : pauseStartMillis;
        stop.pauseSlowWork(leavesClientCommands);
        long pausedMillis = nowMillis - pauseStartMillis;
        return (pausedMillis >= timeoutMillis || !stop.hasEffectAttempts())
                && (pausedMillis >= timeoutMillis << Math.min(attemptCount, MAX_EXCHANGE_TIMEOUT_DOUBLINGS)
                        || !stop.hasOpenExchanges());
    }

    private void releaseWhenIdle(long deadlineMillis, boolean last) {
        long now = host.getMonotonicMillis();
        if (!shard.isQuiescing()) {
            return;
        } else if (!awaitsRepair(now) && shard.releaseIfIdle()) {
            host.handoverMillis = now;
            LOG.info(
                    "{} hands {} over to node {} in attempt {}",
                    host.self.name(),
                    info.getName(),
                    successors.getLastReadyId(),
                    attemptCount);
        } else if (now < deadlineMillis) {
            host.environment.clock().schedule(IDLE_CHECK_MILLIS, () -> releaseWhenIdle(deadlineMillis, last));
        } else if (last) {
            lastAttemptFailed = true;
        } else {
            shard.setQuiescing(false);
            shard.getGracefulStop().onHandoverFailed();
            failureMillis = now;
            long pauseMillis =
                    QUIESCE_TIMEOUT_MILLIS << (host.stopping ? 0 : Math.min(attemptCount, MAX_PAUSE_DOUBLINGS));
            // The random part separates two shards whose running calls wait for each other.
            nextAttemptMillis = now + pauseMillis + host.environment.random().nextLong(pauseMillis);
        }
    }
}
