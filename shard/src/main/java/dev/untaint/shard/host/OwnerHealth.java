package dev.untaint.shard.host;

import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.health.CandidateProber;
import dev.untaint.protocol.health.HealthJudge;
import dev.untaint.protocol.health.HealthJudge.Observation;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.ShardMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link HealthJudge} of one shard its observations, and releases the stream on a verdict. It runs on the
 * owner thread.
 *
 * <ul>
 *   <li>Callers that reach only the standby report to it, and its count reaches the owner through the log group.
 *   <li>The owner observes for its clients: while it lacks CPU time, it compares its delay with the standby's.
 * </ul>
 *
 * <p>A former owner does not know which callers were cut off. So it probes the owners of all shards, and reports
 * itself as cut off until each has replied.
 */
final class OwnerHealth {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerHealth.class);

    /** The other candidate is the standby. */
    private static final int OWNER = 0;

    /** The other observer ids are the node ids of callers. */
    private static final int CUT_OFF_CALLERS_ID = -1;

    private static final int CLIENTS_ID = -2;

    /** A report of cut-off callers counts for this long. */
    private static final long WINDOW_MILLIS = 350;

    private static final long PROBE_INTERVAL_MILLIS = 1_000;

    /** The standby's readiness is valid for this long, and until the next tick, however late that is. */
    private static final long READY_MILLIS = 1_000;

    /** The running calls get this long to end, and twice the process's delay. */
    private static final long QUIESCE_TIMEOUT_MILLIS = 200;

    private static final long MAX_QUIESCE_TIMEOUT_MILLIS = 1_000;

    /** A process that has taken the shard for cut-off callers keeps it this long, whoever cannot reach it in turn. */
    private static final long MIN_OWNERSHIP_MILLIS = 30_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final HostContext host;
    private final ShardInfo info;
    private final Shard shard;
    private final HealthJudge judge;
    private final Map<Integer, Long> reportMillisByNode = new HashMap<>();

    /** The shards that have not replied to a probe since this process gave its shard up. */
    private final Set<Integer> unreachedShardIds = new TreeSet<>();

    /** Exists while this process owns the shard and is slow. */
    private @Nullable CandidateProber standbyProber;

    private long standbyReadyMillis = NEVER;
    private long tickMillis = NEVER;
    private long probeMillis = NEVER;
    private long claimMillis = NEVER;
    private long releaseDeadlineMillis = NEVER;

    OwnerHealth(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
        judge = new HealthJudge(HealthJudge.Role.OWNER, 2, OWNER, host.loop);
    }

    /** Returns whether the sender of {@code message} is a caller: it starts a call, or waits for one. */
    static boolean isCall(ShardMessage message) {
        return message instanceof CallMessage.Invoke
                || message instanceof CallMessage.Forward
                || message instanceof CallMessage.RedirectedInvoke
                || message instanceof CallMessage.RedirectedForward
                || message instanceof CallMessage.ResumableInvoke
                || message instanceof CallMessage.PollCalls
                || message instanceof CallMessage.Deliver;
    }

    boolean isCutOff() {
        return !unreachedShardIds.isEmpty();
    }

    void onOwnerReached(int shardId) {
        unreachedShardIds.remove(shardId);
    }

    int getCutOffCallerCount() {
        return reportMillisByNode.size();
    }

    void onOwnerUnreachable(int callerNodeId) {
        if (shard.isStandby()) {
            reportMillisByNode.put(callerNodeId, host.getMonotonicMillis());
        }
    }

    /** This process's node id stands for its clients. */
    void onCall(int callerNodeId) {
        if (!judge.getObservations().isEmpty()) {
            judge.recordServed(callerNodeId, callerNodeId, host.getMonotonicMillis());
        }
    }

    void onCallersCutOff(StreamMessage.CallersCutOff report) {
        long now = host.getMonotonicMillis();
        if (report.writerEpoch() == shard.getWriterEpoch() && now - claimMillis >= MIN_OWNERSHIP_MILLIS) {
            standbyReadyMillis = now;
            long[] delaysMillis = {HealthJudge.NO_RESPONSE, 0};
            judge.addObservation(
                    CUT_OFF_CALLERS_ID,
                    new Observation(Member.NONE, report.callerCount(), delaysMillis, now + WINDOW_MILLIS));
        }
    }

    void onProbeReply(int senderNodeId, HealthMessage.ProbeReply reply) {
        if (standbyProber != null) {
            standbyProber.onReply(senderNodeId, reply);
        }
    }

    void onTakeoverStatus(PlacementMessage.Readiness readiness) {
        if (readiness == PlacementMessage.Readiness.READY) {
            standbyReadyMillis = host.getMonotonicMillis();
        }
    }

    void onTick(long nowMillis) {
        if (isCutOff() && nowMillis - probeMillis >= PROBE_INTERVAL_MILLIS) {
            probeMillis = nowMillis;
            unreachedShardIds.removeIf(shardId ->
                    host.topology.findShard(shardId) == null || host.router.getNodeId(shardId) == host.self.nodeId());
            unreachedShardIds.forEach(host.router::probeOwner);
        }
        if (!reportMillisByNode.isEmpty()) {
            claimMillis = shard.isStandby() ? claimMillis : nowMillis;
            reportMillisByNode.values().removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
            shard.prepareTakeover(getCutOffCallerCount());
        }
        if (!shard.isOwner() || shard.isQuiescing()) {
            judge.clearObservations();
            standbyProber = null;
        } else {
            compareWithStandby(nowMillis);
            if (!judge.selectSuccessors(nowMillis).isEmpty() && tickMillis - standbyReadyMillis < READY_MILLIS) {
                startRelease(nowMillis);
            }
        }
        if (!shard.isQuiescing()) {
            releaseDeadlineMillis = NEVER;
        } else if (releaseDeadlineMillis != NEVER && !shard.releaseIfIdle() && nowMillis >= releaseDeadlineMillis) {
            shard.handOver(); // Its running calls may wait for callees that it cannot reach.
        }
        tickMillis = nowMillis;
    }

    private void compareWithStandby(long nowMillis) {
        long delayMillis = host.loop.getDelayMillis();
        int standbyId = delayMillis < HealthJudge.SLOW_MILLIS
                ? Member.NONE
                : host.table.getAssignment(info.id()).standbyId();
        if (standbyId == Member.NONE || standbyId == host.self.nodeId() || host.isDrained(standbyId)) {
            standbyProber = null;
            // An owner that has recovered must not yield on its last observation.
            judge.addObservation(CLIENTS_ID, new Observation(host.self.nodeId(), 0, new long[2], nowMillis));
            return;
        }
        Network network = host.environment.network();
        if (standbyProber == null || !standbyProber.hasCandidate(standbyId)) {
            standbyProber = new CandidateProber(network, info.id(), info.group(), List.of(standbyId));
        }
        standbyProber.onTick(nowMillis, CandidateProber.Suspicion.OWN_CPU);
        long[] delaysMillis = {delayMillis, standbyProber.estimateDelayMillis(0, delayMillis)};
        judge.addObservation(
                CLIENTS_ID,
                new Observation(host.self.nodeId(), HealthJudge.ESSENTIAL, delaysMillis, nowMillis + WINDOW_MILLIS));
        if (judge.isVerdictPending()) {
            network.send(standbyId, new PlacementMessage.PrepareTakeover(info.id()));
        }
    }

    private void startRelease(long nowMillis) {
        Observation cutOffCallers = judge.getObservations().get(CUT_OFF_CALLERS_ID);
        long delayMillis = host.loop.getDelayMillis();
        LOG.warn(
                "{} gives up {}: {} callers reach only its standby, and it lacks CPU time for {} ms per request",
                host.self.name(),
                info.getName(),
                cutOffCallers == null ? 0 : cutOffCallers.weight(),
                delayMillis);
        if (cutOffCallers != null) {
            host.topology.getShards().forEach(other -> unreachedShardIds.add(other.id()));
        }
        if (delayMillis >= HealthJudge.SLOW_MILLIS) {
            host.degradation.recordMove(nowMillis);
        }
        judge.recordMove(nowMillis);
        releaseDeadlineMillis =
                nowMillis + Math.min(QUIESCE_TIMEOUT_MILLIS + 2 * delayMillis, MAX_QUIESCE_TIMEOUT_MILLIS);
        shard.setQuiescing(true);
    }
}
