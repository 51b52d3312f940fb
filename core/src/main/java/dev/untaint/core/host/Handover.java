package dev.untaint.core.host;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.PlacementMessage;
import dev.untaint.core.placement.Assignment;
import dev.untaint.core.placement.Member;
import dev.untaint.core.shard.Shard;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one shard to another process without failing a call. The successor catches up first. Then the shard refuses
 * new calls, which wait at their callers, and releases its stream once the running ones have ended. If they take too
 * long, it serves again, and repeats the attempt later. It runs on the owner thread.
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
    /** A stopping process then stops the shard without a successor. */
    private static final long STOP_TIMEOUT_MILLIS = 10_000;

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

    Handover(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
        startMillis = host.getMonotonicMillis();
        servingMillis = startMillis;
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
            return false;
        }
        host.environment.network().send(successorId, new PlacementMessage.PrepareTakeover(info.id()));
        if (shard.isServing() || shard.isQuiescing()) {
            servingMillis = nowMillis;
        }
        return nowMillis - startMillis < STOP_TIMEOUT_MILLIS && nowMillis - servingMillis < RESPONSE_TIMEOUT_MILLIS;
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

    /** The successor's response must reflect the shard that this process has handed over last. */
    void startAttemptIfReady(long nowMillis) {
        if (nowMillis < readyUntilMillis
                && nowMillis >= nextAttemptMillis
                && responseMillis > host.handoverMillis + READY_MILLIS
                && shard.isServing()) {
            int doublingCount = host.isDrained(host.self.nodeId())
                    ? Math.clamp((long) attemptCount - SHORT_ATTEMPT_COUNT, 0, MAX_TIMEOUT_DOUBLINGS)
                    : 0;
            attemptCount++;
            shard.setQuiescing(true);
            releaseWhenIdle(nowMillis + (QUIESCE_TIMEOUT_MILLIS << doublingCount));
        }
    }

    private void releaseWhenIdle(long deadlineMillis) {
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
            host.environment.clock().schedule(IDLE_CHECK_MILLIS, () -> releaseWhenIdle(deadlineMillis));
        } else {
            shard.setQuiescing(false);
            long pauseMillis =
                    QUIESCE_TIMEOUT_MILLIS << (host.stopping ? 0 : Math.min(attemptCount, MAX_PAUSE_DOUBLINGS));
            // The random part separates two shards whose running calls wait for each other.
            nextAttemptMillis = now + pauseMillis + host.environment.random().nextLong(pauseMillis);
        }
    }

    private int selectSuccessor() {
        Assignment assignment = host.table.getAssignment(info.id());
        if (!host.stopping) {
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
