package dev.untaint.shard.host;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.shard.Shard;
import dev.untaint.shard.call.GracefulStop;
import dev.untaint.shard.call.HandoverRule;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one shard to another process without failing a call. The successor catches up first, and the shard's effect
 * attempts and exchanges over HTTP end. Then the shard refuses new calls, which wait at their callers, and releases its
 * stream once the {@link HandoverRule} waits for no running one. If they take too long, it serves again, and repeats
 * the attempt when they have ended. It runs on the owner thread.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long RESPONSE_TIMEOUT_MILLIS = 1_000;
    /** How long a successor's readiness is valid. */
    private static final long READY_MILLIS = 100;

    private static final long QUIESCE_TIMEOUT_MILLIS = 200;
    private static final long IDLE_CHECK_MILLIS = 2;
    /** After this many attempts, a drained process doubles the timeout each time, because its shards must move. */
    private static final int SHORT_ATTEMPT_COUNT = 5;

    private static final int MAX_TIMEOUT_DOUBLINGS = 4;
    private static final int MAX_PAUSE_DOUBLINGS = 6;
    private static final int MAX_SUCCESSORS = 4;
    /** After this long, a stopping process gives up a successor that lags, or makes its last attempt. */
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
    private final Set<Integer> unavailableIds = new HashSet<>();
    private final long startMillis;
    private int successorId = Member.NONE;
    private int attemptCount;
    private long responseMillis;
    private long servingMillis;
    private long readyUntilMillis = Long.MIN_VALUE;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private long lastReadyMillis = Long.MIN_VALUE;
    private long pauseStartMillis = NOT_PAUSED;
    private long failureMillis;
    private boolean lastAttemptFailed;

    Handover(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
        startMillis = host.getMonotonicMillis();
        servingMillis = startMillis;
        failureMillis = startMillis;
    }

    /** Call it at each tick. Returns false once a stopping process should wait no longer. */
    boolean requestTakeover(long nowMillis) {
        if (nowMillis - responseMillis > RESPONSE_TIMEOUT_MILLIS) {
            onUnavailable(successorId);
        }
        int nextId = selectSuccessor();
        if (nextId != successorId) {
            successorId = nextId;
            responseMillis = nowMillis;
            readyUntilMillis = Long.MIN_VALUE;
        }
        if (successorId == Member.NONE) {
            if (!host.stopping) {
                unavailableIds.clear();
            }
            return false;
        }
        host.environment.network().send(successorId, new PlacementMessage.PrepareTakeover(info.id()));
        if (shard.isServing() || shard.isQuiescing()) {
            servingMillis = nowMillis;
        }
        if (nowMillis < readyUntilMillis) {
            lastReadyMillis = nowMillis;
        }
        boolean isSuccessorReady = nowMillis < lastReadyMillis + RESPONSE_TIMEOUT_MILLIS;
        return !lastAttemptFailed
                && nowMillis - startMillis < (isSuccessorReady ? ShardHost.MAX_HANDOVER_MILLIS : STOP_TIMEOUT_MILLIS)
                && nowMillis - servingMillis < RESPONSE_TIMEOUT_MILLIS;
    }

    void onStatus(int senderNodeId, PlacementMessage.Readiness readiness) {
        if (readiness == PlacementMessage.Readiness.UNAVAILABLE) {
            onUnavailable(senderNodeId);
        } else if (senderNodeId == successorId) {
            responseMillis = host.getMonotonicMillis();
            readyUntilMillis =
                    readiness == PlacementMessage.Readiness.READY ? responseMillis + READY_MILLIS : Long.MIN_VALUE;
        }
    }

    void onUnavailable(int nodeId) {
        if (nodeId == successorId) {
            unavailableIds.add(nodeId);
            readyUntilMillis = Long.MIN_VALUE;
        }
    }

    void startAttemptIfReady(long nowMillis) {
        if (nowMillis < readyUntilMillis && shard.isStoreFailing() && !shard.isServing() && !shard.isQuiescing()) {
            LOG.warn("{} gives up {}, since its store keeps failing", host.self.name(), info.getName());
            shard.handOver();
            return;
        }
        if (nowMillis >= readyUntilMillis
                || nowMillis < nextAttemptMillis
                || !shard.isServing()
                || !prepareAttempt(nowMillis)) {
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
        } else if (shard.releaseIfIdle()) {
            host.handoverMillis = now;
            LOG.info(
                    "{} hands {} over to node {} in attempt {}",
                    host.self.name(),
                    info.getName(),
                    successorId,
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

    private int selectSuccessor() {
        Assignment assignment = host.table.getAssignment(info.id());
        if (!host.stopping && !shard.isStoreFailing()) {
            return assignment.targetId();
        }
        return IntStream.concat(
                        IntStream.of(assignment.targetId(), assignment.standbyId(), assignment.ownerId(), info.id()),
                        host.table
                                .streamMembers()
                                .filter(member -> member.service().equals(info.service()))
                                .mapToInt(Member::nodeId))
                .filter(nodeId -> nodeId != Member.NONE && nodeId != host.self.nodeId() && !host.isDrained(nodeId))
                .distinct()
                .limit(MAX_SUCCESSORS)
                .filter(nodeId -> !unavailableIds.contains(nodeId))
                .findFirst()
                .orElse(Member.NONE);
    }
}
