package dev.untaint.core.host;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.placement.Member;
import dev.untaint.core.shard.Shard;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one shard away from an owner that has its lease, but that its callers cannot reach. It runs on the owner
 * thread.
 *
 * <p>Such callers report to the standby, whose count reaches the owner through the log group. If the reports persist,
 * and outnumber the processes whose calls still arrive, the owner releases the stream. An owner that was only paused
 * responds to its callers before that, which ends the reports.
 */
final class ReachabilityMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReachabilityMonitor.class);

    /** A report or a call counts for this long. */
    private static final long WINDOW_MILLIS = 350;

    private static final long CONFIRMATION_MILLIS = 700;

    /** Applies to reports from less than 1% of all processes, which a congested network causes too. */
    private static final long FEW_CALLERS_CONFIRMATION_MILLIS = 4_000;

    private static final long QUIESCE_TIMEOUT_MILLIS = 200;

    /** A process that has taken the shard for cut-off callers keeps it this long, whoever cannot reach it in turn. */
    private static final long MIN_OWNERSHIP_MILLIS = 30_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final HostContext host;
    private final ShardInfo info;
    private final Shard shard;
    private final Map<Integer, Long> reportMillisByNode = new HashMap<>();
    private final Map<Integer, Long> callMillisByNode = new HashMap<>();

    private long claimMillis = NEVER;
    private long firstCutOffMillis;
    private long lastCutOffMillis = NEVER;
    private long releaseDeadlineMillis = NEVER;

    ReachabilityMonitor(HostContext host, ShardInfo info, Shard shard) {
        this.host = host;
        this.info = info;
        this.shard = shard;
    }

    void onOwnerUnreachable(int callerNodeId) {
        if (shard.isStandby()) {
            reportMillisByNode.put(callerNodeId, host.getMonotonicMillis());
        }
    }

    /** The processes of the owner's failure domain are cut off with it, so their calls do not count. */
    void onCall(int callerNodeId) {
        if (lastCutOffMillis != NEVER) {
            Member caller = host.table.findMember(callerNodeId);
            Member standby =
                    host.table.findMember(host.table.getAssignment(info.id()).standbyId());
            String domain = host.self.failureDomain();
            if (callerNodeId != host.self.nodeId()
                    && (caller == null
                            || !caller.failureDomain().equals(domain)
                            || (standby != null && standby.failureDomain().equals(domain)))) {
                callMillisByNode.put(callerNodeId, host.getMonotonicMillis());
            }
        }
    }

    void onCallersCutOff(StreamMessage.CallersCutOff report) {
        if (report.writerEpoch() != shard.getWriterEpoch() || !shard.isServing()) {
            return;
        }
        long now = host.getMonotonicMillis();
        if (now - lastCutOffMillis > WINDOW_MILLIS) {
            firstCutOffMillis = now;
        }
        lastCutOffMillis = now;
        boolean fewCallers =
                100L * report.callerCount() < host.table.streamMembers().count();
        if (now - firstCutOffMillis >= (fewCallers ? FEW_CALLERS_CONFIRMATION_MILLIS : CONFIRMATION_MILLIS)
                && now - claimMillis >= MIN_OWNERSHIP_MILLIS
                && report.callerCount() > 2 * callMillisByNode.size()) {
            LOG.warn(
                    "{} gives up {}, since {} callers reach only its standby",
                    host.self.name(),
                    info.getName(),
                    report.callerCount());
            releaseDeadlineMillis = now + QUIESCE_TIMEOUT_MILLIS;
            shard.setQuiescing(true);
        }
    }

    void onTick(long nowMillis) {
        if (!shard.isStandby() && !reportMillisByNode.isEmpty()) {
            claimMillis = nowMillis;
        }
        reportMillisByNode.values().removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        callMillisByNode.values().removeIf(millis -> nowMillis - millis > WINDOW_MILLIS);
        shard.setCutOffCallerCount(reportMillisByNode.size());
        if (nowMillis - lastCutOffMillis > WINDOW_MILLIS) {
            lastCutOffMillis = NEVER;
        }
        if (!shard.isQuiescing()) {
            releaseDeadlineMillis = NEVER;
        } else if (releaseDeadlineMillis != NEVER && !shard.releaseIfIdle() && nowMillis >= releaseDeadlineMillis) {
            shard.releaseStream(); // Its running calls may wait for callees that it cannot reach.
        }
    }
}
