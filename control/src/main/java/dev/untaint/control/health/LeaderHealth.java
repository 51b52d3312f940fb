package dev.untaint.control.health;

import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicaControl;
import dev.untaint.protocol.health.CandidateProber;
import dev.untaint.protocol.health.CandidateProber.Suspicion;
import dev.untaint.protocol.health.Degradation;
import dev.untaint.protocol.health.HealthJudge;
import dev.untaint.protocol.health.HealthJudge.Observation;
import dev.untaint.protocol.health.LoopMonitor;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.HealthMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in the health of its log's leader. The leader judges itself, and observes the logs that it depends
 * on. A follower relays the observations that do not reach the leader. It runs on the owner thread.
 */
final class LeaderHealth {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHealth.class);
    private static final int DISK_OBSERVER_ID = -1;
    private static final int CPU_OBSERVER_ID = -2;
    private static final int REPLAY_OBSERVER_ID = -3;

    /** That of the standby of shard 0. The others follow downwards. */
    private static final int FIRST_STANDBY_OBSERVER_ID = -4;

    /** A repair uses only the leader's disk, and may add this lag. */
    private static final long REPAIR_DISK_DELAY_MILLIS = 500;

    /** The coordinator and each group's leader send each other several lineage checks in this time. */
    private static final long WITNESS_TIMEOUT_MILLIS = 600;

    /**
     * While groups exchange messages, a leader probes one that has sent it none for this long, since a silence
     * alone shows nothing.
     */
    private static final long EXCHANGE_MILLIS = 1_000;

    /** Most pairs of engines may have nothing to exchange throughout a long replay, so a reply counts for this long. */
    private static final long REPLAY_REPLY_MILLIS = 4_000;

    /** Another log, or the own one, as this leader observes it. */
    private static final class ObservedLog {
        final CandidateProber prober;
        long heardMillis;

        ObservedLog(CandidateProber prober, long heardMillis) {
            this.prober = prober;
            this.heardMillis = heardMillis;
        }
    }

    /** Whether a repair works, as the directives of this replica's present leadership tell. */
    private enum RepairWork {
        UNKNOWN,
        NONE,
        STARTED,
        INHERITED
    }

    private final LogNodeContext node;
    private final int logId;
    private final int replica;
    private final ReplicaControl log;
    private final LoopMonitor loop;
    private final HealthJudge judge;
    private final DiskMonitor disks;
    private final ReplaySpeedCheck replaySpeed;
    private final Degradation degradation = new Degradation();
    private final Map<Integer, ObservedLog> observedLogs = new TreeMap<>();

    /** For each shard whose standby does not reach this leader: its last append, or else the standby's first probe. */
    private final Map<Integer, Long> appendMillisByShard = new TreeMap<>();

    private long exchangeStartMillis = Long.MAX_VALUE;
    private RepairWork repairWork = RepairWork.UNKNOWN;
    private boolean isYielding;
    private boolean isReplaying;

    LeaderHealth(LogNodeContext node, int logId, ReplicaControl log, LoopMonitor loop) {
        this.node = node;
        this.logId = logId;
        this.log = log;
        this.loop = loop;
        replica = NodeIds.getReplica(node.nodeId());
        HealthJudge.Role role = logId == LogIds.METADATA ? HealthJudge.Role.COORDINATOR : HealthJudge.Role.LOG_LEADER;
        judge = new HealthJudge(role, NodeIds.REPLICA_COUNT, replica, loop);
        disks = new DiskMonitor(log);
        replaySpeed = new ReplaySpeedCheck(node.environment().background());
    }

    /** Returns the observer id of a log's leader, which is above those of shards and follows the order of log ids. */
    static int getObserverId(int logId) {
        return NodeIds.MAX_SHARDS + logId - LogIds.METADATA;
    }

    int getObserverId() {
        return getObserverId(logId);
    }

    void onProbe(int observerNodeId, HealthMessage.Probe probe, boolean mayRelay) {
        int leader = log.getLeaderReplica();
        int observerId = probe.observerId();
        if (leader == replica && mayObserve(observerId, observerNodeId)) {
            if (NodeIds.isShard(observerId) && node.shardAddresses().getOwnerNodeId(observerId) != observerNodeId) {
                onStandbyProbe(observerNodeId, probe);
                return;
            }
            // Of two leaders that do not reach each other, the one with the higher log id yields first.
            boolean isEssential = !NodeIds.isShard(observerId) && observerId <= getObserverId();
            // Only the leader can compare its own CPU time with that of its idle followers.
            long[] delaysMillis = probe.delaysMillis().clone();
            delaysMillis[replica] = delaysMillis[replica] == HealthJudge.NO_RESPONSE ? HealthJudge.NO_RESPONSE : 0;
            addObservation(observerId, observerNodeId, isEssential ? HealthJudge.ESSENTIAL : 1, delaysMillis);
        } else if (mayRelay
                && leader >= 0
                && leader != replica
                && probe.delaysMillis()[leader] == HealthJudge.NO_RESPONSE) {
            node.send(
                    NodeIds.ofLogNode(node.getGroup(), leader), new HealthMessage.RelayedProbe(observerNodeId, probe));
        }
    }

    /** A standby's broken link is listed, but moves the leadership only while no owner appends to its stream. */
    private void onStandbyProbe(int observerNodeId, HealthMessage.Probe probe) {
        if (probe.delaysMillis()[replica] == HealthJudge.NO_RESPONSE) {
            long now = node.getMonotonicMillis();
            long appendMillis = appendMillisByShard.computeIfAbsent(probe.observerId(), _ -> now);
            int weight = now - appendMillis >= Leases.EXPIRY_MILLIS ? 1 : 0;
            addObservation(
                    FIRST_STANDBY_OBSERVER_ID - probe.observerId(), observerNodeId, weight, probe.delaysMillis());
        }
    }

    /** A service's process counts only for a stream of this group. */
    private boolean mayObserve(int observerId, int observerNodeId) {
        if (!NodeIds.isShard(observerId)) {
            return NodeIds.isLogNode(observerNodeId);
        }
        ShardInfo shard = node.topology().get().findShard(observerId);
        return shard != null && shard.group() == logId;
    }

    private void addObservation(int observerId, int observerNodeId, int weight, long[] delaysMillis) {
        long expiryMillis = node.getMonotonicMillis() + CandidateProber.VALIDITY_MILLIS;
        judge.addObservation(observerId, new Observation(observerNodeId, weight, delaysMillis, expiryMillis));
    }

    void onProbeReply(int senderNodeId, HealthMessage.ProbeReply reply) {
        ObservedLog observed = observedLogs.get(reply.logId());
        if (observed == null) {
            return;
        } else if (reply.logId() == logId || reply.logId() == LogIds.METADATA || logId == LogIds.METADATA) {
            observed.prober.onReply(senderNodeId, reply);
            return;
        }
        // Each replica knows its own delay. Here it would keep all groups probing each other throughout an overload.
        observed.prober.onReply(senderNodeId, reply.withoutDelay());
        replaySpeed.onPeerReply(reply);
        if (isReplaying) {
            observed.heardMillis = node.getMonotonicMillis() + REPLAY_REPLY_MILLIS;
        }
    }

    int measureReplaySpeedPercent() {
        return replaySpeed.measureSpeedPercent();
    }

    void onAppend(int shardId) {
        if (!judge.getObservations().isEmpty()) {
            long now = node.getMonotonicMillis();
            judge.recordServed(shardId, node.shardAddresses().getNodeId(shardId), now);
            appendMillisByShard.replace(shardId, now);
        }
    }

    void onWitnessMessage(int senderNodeId, int witnessLogId) {
        long now = node.getMonotonicMillis();
        judge.recordServed(getObserverId(witnessLogId), senderNodeId, now);
        ObservedLog observed = observedLogs.get(witnessLogId);
        if (observed != null) {
            observed.heardMillis = now;
        }
    }

    /** If only the other direction is broken, the sender hears nothing, and probes. */
    void onExchangeMessage(int senderNodeId) {
        ObservedLog observed = observedLogs.get(NodeIds.getGroup(senderNodeId));
        if (observed != null) {
            observed.prober.onBulkMessage(senderNodeId);
            observed.heardMillis = Math.max(observed.heardMillis, node.getMonotonicMillis());
        }
    }

    void onDirective(ControlMessage.GroupDirective directive) {
        if (log.getLeaderReplica() == replica) {
            RepairWork working = switch (repairWork) {
                case UNKNOWN, INHERITED -> RepairWork.INHERITED;
                case NONE, STARTED -> RepairWork.STARTED;
            };
            repairWork = directive.workShare().isIdle() ? RepairWork.NONE : working;
            replaySpeed.setRunning(
                    repairWork == RepairWork.STARTED
                            && directive.runs().stream().anyMatch(run -> run.engine() != null && run.round() == 1),
                    node.getMonotonicMillis());
        }
        boolean isExchanging = !directive.runs().isEmpty() || directive.layout().transfer() != null;
        isReplaying = directive.layout().transfer() == null
                && directive.runs().stream().allMatch(run -> run.engine() != null);
        exchangeStartMillis = isExchanging ? Math.min(exchangeStartMillis, node.getMonotonicMillis()) : Long.MAX_VALUE;
    }

    /**
     * Returns how much disk lag a repair's work on this leader may explain. A leader that has taken over in mid-repair
     * ascribes any lag to it, since that load follows the role, and each move starts the work again.
     */
    long getRepairDiskDelayMillis() {
        return switch (repairWork) {
            case UNKNOWN, NONE -> 0;
            case STARTED -> REPAIR_DISK_DELAY_MILLIS;
            case INHERITED -> HealthJudge.NO_RESPONSE;
        };
    }

    /** {@code repairDiskDelayMillis} includes the node's other log, which shares the disk. */
    void onTick(long nowMillis, long repairDiskDelayMillis) {
        boolean isLeader = log.getLeaderReplica() == replica;
        disks.onTick(nowMillis, other -> isLeader || other == replica);
        degradation.onTick(nowMillis, getOwnDelayMillis());
        appendMillisByShard
                .keySet()
                .removeIf(shardId -> !judge.getObservations().containsKey(FIRST_STANDBY_OBSERVER_ID - shardId));
        if (isLeader) {
            observeLogs(nowMillis);
            compareDisks(repairDiskDelayMillis);
            compareCpus();
            compareReplaySpeeds();
            judgeLeader(nowMillis);
            return;
        }
        if (isYielding) {
            isYielding = false;
            judge.recordMove(nowMillis);
            if (getOwnDelayMillis() >= HealthJudge.SLOW_MILLIS) {
                degradation.recordMove(nowMillis);
            }
        }
        judge.clearObservations();
        observedLogs.clear();
        repairWork = RepairWork.UNKNOWN;
        replaySpeed.setRunning(false, nowMillis);
        boolean isUnfit = degradation.isDegraded() || loop.getDelayMillis() >= HealthJudge.SLOW_MILLIS;
        log.setVerdict(List.of(), isUnfit ? Set.of(replica) : Set.of());
    }

    private void observeLogs(long nowMillis) {
        boolean needsSpeeds = replaySpeed.tryStartCheck(nowMillis);
        for (int otherLogId = LogIds.METADATA;
                otherLogId < node.topology().get().getGroupCount();
                otherLogId++) {
            ObservedLog observed = observedLogs.computeIfAbsent(otherLogId, id -> createObservedLog(id, nowMillis));
            boolean hasSuspicion;
            if (otherLogId == logId) {
                hasSuspicion = loop.getDelayMillis() >= HealthJudge.SLOW_MILLIS || replaySpeed.isStarved();
            } else if (otherLogId == LogIds.METADATA || logId == LogIds.METADATA) {
                hasSuspicion = nowMillis - observed.heardMillis > WITNESS_TIMEOUT_MILLIS;
            } else {
                hasSuspicion = needsSpeeds
                        || nowMillis - EXCHANGE_MILLIS > Math.max(exchangeStartMillis, observed.heardMillis);
            }
            Suspicion suspicion = otherLogId == logId ? Suspicion.OWN_CPU : Suspicion.SILENCE;
            observed.prober.onTick(nowMillis, hasSuspicion ? suspicion : Suspicion.NONE);
        }
    }

    private ObservedLog createObservedLog(int otherLogId, long nowMillis) {
        return new ObservedLog(
                CandidateProber.createForLog(
                        node.environment().network(), getObserverId(), otherLogId, LogIds.getGroup(otherLogId)),
                nowMillis);
    }

    /** The part of the leader's lag that its late threads or a repair explain is no fault of its disk. */
    private void compareDisks(long repairDiskDelayMillis) {
        long[] delaysMillis = new long[NodeIds.REPLICA_COUNT];
        Arrays.setAll(delaysMillis, disks::getDelayMillis);
        long explainedMillis = loop.getTotalDelayMillis() + repairDiskDelayMillis;
        if (delaysMillis[replica] - explainedMillis < HealthJudge.SLOW_MILLIS) {
            delaysMillis[replica] = 0;
        }
        addObservation(DISK_OBSERVER_ID, node.nodeId(), HealthJudge.ESSENTIAL, delaysMillis);
    }

    private void compareCpus() {
        ObservedLog own = observedLogs.get(logId); // Null until the group has joined the layout.
        long ownDelayMillis = loop.getDelayMillis();
        long[] delaysMillis = new long[NodeIds.REPLICA_COUNT];
        if (own != null && ownDelayMillis >= HealthJudge.SLOW_MILLIS) {
            Arrays.setAll(
                    delaysMillis,
                    other -> other == replica ? ownDelayMillis : own.prober.estimateDelayMillis(other, ownDelayMillis));
        }
        addObservation(CPU_OBSERVER_ID, node.nodeId(), HealthJudge.ESSENTIAL, delaysMillis);
    }

    private void compareReplaySpeeds() {
        ObservedLog own = observedLogs.get(logId);
        long[] delaysMillis = new long[NodeIds.REPLICA_COUNT];
        if (own != null && replaySpeed.isStarved()) {
            Arrays.setAll(
                    delaysMillis,
                    other -> other != replica && ReplaySpeedCheck.isFitSuccessor(own.prober.getCpuTestPercent(other))
                            ? 0
                            : HealthJudge.SLOW_MILLIS);
        }
        addObservation(REPLAY_OBSERVER_ID, node.nodeId(), HealthJudge.ESSENTIAL, delaysMillis);
    }

    private void judgeLeader(long nowMillis) {
        List<Integer> successors = judge.selectSuccessors(nowMillis);
        if (!isYielding && !successors.isEmpty()) {
            LOG.warn(
                    "The leader of {} yields to replica {}: {}{}",
                    LogIds.getName(logId),
                    successors.getFirst(),
                    listFindings(),
                    replaySpeed.isStarved()
                            ? "; its replay gets " + replaySpeed.measureSpeedPercent() + "% of a core per thread"
                            : "");
        }
        isYielding = !successors.isEmpty();
        log.setVerdict(successors, judge.listUnfitCandidates());
    }

    private long getOwnDelayMillis() {
        return Math.max(loop.getDelayMillis(), disks.getDelayMillis(replica));
    }

    boolean isDegraded() {
        return degradation.isDegraded();
    }

    /** Returns nothing on a follower. A replica that lags may be down, so its links are not listed. */
    List<HealthFinding> listFindings() {
        List<HealthFinding> findings = new ArrayList<>();
        for (int other = 0; other < NodeIds.REPLICA_COUNT && log.getLeaderReplica() == replica; other++) {
            int nodeId = NodeIds.ofLogNode(node.getGroup(), other);
            long diskDelayMillis = disks.getDelayMillis(other);
            if (diskDelayMillis >= HealthJudge.SLOW_MILLIS) {
                findings.add(new HealthFinding(HealthFinding.Kind.LAGGING_LOG, nodeId, Member.NONE, diskDelayMillis));
                continue;
            }
            long cpuDelayMillis = other == replica ? loop.getDelayMillis() : 0;
            for (Map.Entry<Integer, Observation> entry : judge.getObservations().entrySet()) {
                Observation observation = entry.getValue();
                long delayMillis = entry.getKey() == CPU_OBSERVER_ID || entry.getKey() == REPLAY_OBSERVER_ID
                        ? 0
                        : observation.delaysMillis()[other];
                if (delayMillis == HealthJudge.NO_RESPONSE) {
                    findings.add(new HealthFinding(HealthFinding.Kind.BROKEN_LINK, nodeId, observation.nodeId(), 0));
                } else {
                    cpuDelayMillis = Math.max(cpuDelayMillis, delayMillis);
                }
            }
            if (cpuDelayMillis >= HealthJudge.SLOW_MILLIS) {
                findings.add(new HealthFinding(HealthFinding.Kind.STARVED_CPU, nodeId, Member.NONE, cpuDelayMillis));
            }
        }
        return findings.stream().distinct().toList();
    }
}
