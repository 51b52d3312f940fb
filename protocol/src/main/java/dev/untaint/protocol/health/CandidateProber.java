package dev.untaint.protocol.health;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.HealthMessage;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One observer's probes of the candidates for a role. It probes only while it has a suspicion or a candidate is slow,
 * so a healthy cluster sends nothing. A late reply counts as a reply, since congestion is no fault of its sender. It
 * runs on the owner thread.
 */
public final class CandidateProber {
    /** The observation in a probe is valid for this long. */
    public static final long VALIDITY_MILLIS = 2_500;

    /** The timeout is counted in ticks, to which a pause of the observer does not add. */
    private static final int TIMEOUT_TICKS = 10;

    /** A candidate whose other messages arrive may have the probe or its reply queued behind them. */
    private static final int BUSY_LINK_TIMEOUT_TICKS = 100;

    private static final long SHORT_INTERVAL_MILLIS = 250;
    private static final long LONG_INTERVAL_MILLIS = 1_000;

    /** The short interval applies for this long after the set of slow candidates has changed. */
    private static final long CHANGE_MILLIS = 5_000;

    /** Why the observer probes. */
    public enum Suspicion {
        NONE,
        /** The holder has not responded. */
        SILENCE,
        /** The observer is the holder, and lacks CPU time. */
        OWN_CPU
    }

    private final Network network;
    private final int observerId;
    private final int logId;
    private final List<Integer> nodeIds;
    private final long[] delaysMillis;

    private final int[] cpuTestPercents;

    /** 0 for a candidate that has replied since the last probe. */
    private final int[] waitTickCounts;

    /** The remaining ticks for which a candidate's link counts as busy. */
    private final int[] busyTickCounts;

    private int reportedSlowMask;
    private long changeMillis;
    private long probeMillis;
    private boolean isProbing;

    /** {@code nodeIds} has the process of each candidate. */
    public CandidateProber(Network network, int observerId, int logId, List<Integer> nodeIds) {
        this.network = network;
        this.observerId = observerId;
        this.logId = logId;
        this.nodeIds = nodeIds;
        delaysMillis = new long[nodeIds.size()];
        cpuTestPercents = new int[nodeIds.size()];
        busyTickCounts = new int[nodeIds.size()];
        waitTickCounts = new int[nodeIds.size()];
    }

    /** Returns a prober of the replicas of {@code logId}, which run on the nodes of {@code group}. */
    public static CandidateProber createForLog(Network network, int observerId, int logId, int group) {
        return new CandidateProber(
                network,
                observerId,
                logId,
                IntStream.range(0, NodeIds.REPLICA_COUNT)
                        .mapToObj(replica -> NodeIds.ofLogNode(group, replica))
                        .toList());
    }

    public boolean hasCandidate(int nodeId) {
        return nodeIds.contains(nodeId);
    }

    /**
     * Returns the delay that {@code candidate} would have in the role of a holder that lacks CPU time. Unless it has
     * passed a {@link CpuTest}, it is assumed to be no faster.
     */
    public long estimateDelayMillis(int candidate, long holderDelayMillis) {
        return Math.max(delaysMillis[candidate], cpuTestPercents[candidate] > 0 ? 0 : holderDelayMillis);
    }

    /** See {@link HealthMessage.ProbeReply#cpuTestPercent}. */
    public int getCpuTestPercent(int candidate) {
        return cpuTestPercents[candidate];
    }

    public void onReply(int senderNodeId, HealthMessage.ProbeReply reply) {
        int candidate = nodeIds.indexOf(senderNodeId);
        if (candidate >= 0) {
            waitTickCounts[candidate] = 0;
            cpuTestPercents[candidate] = reply.cpuTestPercent();
            delaysMillis[candidate] = Math.clamp(reply.delayMillis(), 0, HealthJudge.NO_RESPONSE);
        }
    }

    /** Call it for a message of {@code senderNodeId} that is part of a large flow in both directions. */
    public void onBulkMessage(int senderNodeId) {
        int candidate = nodeIds.indexOf(senderNodeId);
        if (candidate >= 0) {
            busyTickCounts[candidate] = 2 * TIMEOUT_TICKS;
        }
    }

    public void onTick(long nowMillis, Suspicion suspicion) {
        boolean hasSuspicion = suspicion != Suspicion.NONE;
        int slowMask = 0;
        for (int candidate = 0; candidate < delaysMillis.length; candidate++) {
            busyTickCounts[candidate] = Math.max(0, busyTickCounts[candidate] - 1);
            if (waitTickCounts[candidate] > (busyTickCounts[candidate] > 0 ? BUSY_LINK_TIMEOUT_TICKS : TIMEOUT_TICKS)) {
                delaysMillis[candidate] = HealthJudge.NO_RESPONSE;
            } else if (waitTickCounts[candidate] > 0) {
                waitTickCounts[candidate]++;
            }
            slowMask |= delaysMillis[candidate] >= HealthJudge.SLOW_MILLIS ? 1 << candidate : 0;
        }
        boolean hasChanged = slowMask != reportedSlowMask || (hasSuspicion && !isProbing);
        isProbing = hasSuspicion || slowMask != 0;
        changeMillis = hasChanged ? nowMillis : changeMillis;
        long intervalMillis = nowMillis - changeMillis < CHANGE_MILLIS ? SHORT_INTERVAL_MILLIS : LONG_INTERVAL_MILLIS;
        if (hasChanged || (isProbing && nowMillis - probeMillis >= intervalMillis)) {
            probeMillis = nowMillis;
            reportedSlowMask = slowMask;
            var probe =
                    new HealthMessage.Probe(observerId, logId, delaysMillis.clone(), suspicion == Suspicion.OWN_CPU);
            for (int candidate = 0; candidate < delaysMillis.length; candidate++) {
                waitTickCounts[candidate] = Math.max(1, waitTickCounts[candidate]);
                network.send(nodeIds.get(candidate), probe);
            }
        }
    }
}
