package dev.untaint.shard.host;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.health.CandidateProber;
import dev.untaint.protocol.health.CandidateProber.Suspicion;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Probes the replicas of a shard's log group while an owner gets no acknowledgements, or a standby no responses. It
 * runs on the owner thread.
 */
final class LeaderObserver {
    /** Two heartbeats. A pause of this process adds no ticks. */
    private static final int ACK_TIMEOUT_TICKS = 10;

    private final Network network;
    private final int shardId;
    private final Shard shard;
    private @Nullable CandidateProber prober;
    private int silentTickCount;

    LeaderObserver(Network network, int shardId, Shard shard) {
        this.network = network;
        this.shardId = shardId;
        this.shard = shard;
    }

    void onAck() {
        silentTickCount = 0;
    }

    void onProbeReply(int senderNodeId, HealthMessage.ProbeReply reply) {
        if (prober != null) {
            prober.onReply(senderNodeId, reply);
        }
    }

    void onTick(long nowMillis) {
        ShardInfo info = shard.getTopology().findShard(shardId);
        if (info == null || (shard.isStandby() && shard.getRole() != ShardReport.Role.DISCONNECTED)) {
            silentTickCount = 0;
            prober = null;
            return;
        }
        if (prober == null || !prober.hasCandidate(NodeIds.ofLogNode(info.group(), 0))) {
            prober = CandidateProber.createForLog(network, shardId, info.group(), info.group());
        }
        silentTickCount = Math.min(silentTickCount + 1, ACK_TIMEOUT_TICKS);
        prober.onTick(nowMillis, silentTickCount == ACK_TIMEOUT_TICKS ? Suspicion.SILENCE : Suspicion.NONE);
    }
}
