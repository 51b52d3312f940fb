package dev.untaint.shard.host;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ShardMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.Shard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one shard away from an owner that has its lease, but that its callers cannot reach. It runs on the owner
 * thread.
 *
 * <p>Such callers report to the standby, whose count reaches the owner through the log group. If the reports persist,
 * and outnumber the processes whose calls still arrive, the owner releases the stream. An owner that was only paused
 * responds to its callers before that, which ends the reports.
 *
 * <p>The former owner does not know which callers were cut off. So it probes the owners of all shards, and reports
 * itself as cut off until each has replied.
 */
final class ReachabilityMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReachabilityMonitor.class);

    /** A report counts for this long. */
    private static final long WINDOW_MILLIS = 350;

    private static final long CONFIRMATION_MILLIS = 1_000;
    private static final long PROBE_INTERVAL_MILLIS = 1_000;
    private static final long QUIESCE_TIMEOUT_MILLIS = 200;

    /** A process that has taken the shard for cut-off callers keeps it this long, whoever cannot reach it in turn. */
    private static final long MIN_OWNERSHIP_MILLIS = 30_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final HostContext host;
    private final ShardInfo info;
    private final Shard shard;
    private final Map<Integer, Long> reportMillisByNode = new HashMap<>();

    /** The processes whose calls have arrived since {@link #firstCutOffMillis}. This one stands for its clients. */
    private final Set<Integer> callerNodeIds = new HashSet<>();

    /** The shards that have not replied to a probe since this process gave its shard up. */
    private final Set<Integer> unreachedShardIds = new TreeSet<>();

    private long probeMillis = NEVER;
    private long claimMillis = NEVER;
    private long firstCutOffMillis;
    private long lastCutOffMillis = NEVER;
    private long releaseDeadlineMillis = NEVER;

    ReachabilityMonitor(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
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

    void onProbeReply(int shardId) {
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

    void onCall(int callerNodeId) {
        if (lastCutOffMillis != NEVER) {
            callerNodeIds.add(callerNodeId);
        }
    }

    void onCallersCutOff(StreamMessage.CallersCutOff report) {
        if (report.writerEpoch() != shard.getWriterEpoch() || !shard.isServing()) {
            return;
        }
        long now = host.getMonotonicMillis();
        boolean continued = now - lastCutOffMillis <= WINDOW_MILLIS;
        lastCutOffMillis = now;
        if (continued && now - firstCutOffMillis < CONFIRMATION_MILLIS) {
            return;
        }
        if (continued && now - claimMillis >= MIN_OWNERSHIP_MILLIS && report.callerCount() > callerNodeIds.size()) {
            LOG.warn(
                    "{} gives up {}, since {} callers reach only its standby",
                    host.self.name(),
                    info.getName(),
                    report.callerCount());
            releaseDeadlineMillis = now + QUIESCE_TIMEOUT_MILLIS;
            shard.setQuiescing(true);
            host.topology.getShards().forEach(other -> unreachedShardIds.add(other.id()));
        }
        firstCutOffMillis = now;
        callerNodeIds.clear();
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
        if (nowMillis - lastCutOffMillis > WINDOW_MILLIS) {
            lastCutOffMillis = NEVER;
        }
        if (!shard.isQuiescing()) {
            releaseDeadlineMillis = NEVER;
        } else if (releaseDeadlineMillis != NEVER && !shard.releaseIfIdle() && nowMillis >= releaseDeadlineMillis) {
            shard.handOver(); // Its running calls may wait for callees that it cannot reach.
        }
    }
}
