package dev.untaint.control.health;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicaControl;
import dev.untaint.protocol.environment.ShardAddresses;
import dev.untaint.protocol.health.LoopMonitor;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Responds to a log node's probes, and passes what the node receives to the {@link LeaderHealth} of its replicas. */
public final class LogNodeHealth {
    private final LogNodeContext node;
    private final LoopMonitor loop;
    private final Map<Integer, LeaderHealth> replicasByLogId = new TreeMap<>();
    private volatile boolean isDegraded;

    /** Call it, and all methods but {@link #isDegraded}, on the owner thread. */
    public LogNodeHealth(LogNodeContext node) {
        this.node = node;
        loop = new LoopMonitor(node.environment().clock());
        node.environment().clock().schedule(LoopMonitor.TICK_MILLIS, this::onTick);
    }

    public void addReplica(int logId, ReplicaControl log) {
        replicasByLogId.put(logId, new LeaderHealth(node, logId, log, loop));
    }

    /** Takes each message without its envelope, as {@link ShardAddresses#deliverMessage} passes it. */
    public void onMessage(int senderId, Message message) {
        switch (message) {
            case StreamMessage.Append _ -> updateReplica(node.getGroup(), health -> health.onAppend(senderId));
            case ControlMessage.GroupDirective directive ->
                updateReplica(node.getGroup(), health -> health.onDirective(directive));
            case ControlMessage.ExchangeMessage _ ->
                updateReplica(node.getGroup(), health -> health.onExchangeMessage(senderId));
            case ControlMessage.LineageEnvelope envelope ->
                updateReplica(
                        envelope.receiverLogId(), health -> health.onWitnessMessage(senderId, envelope.senderLogId()));
            case HealthMessage.Probe probe
            when probe.delaysMillis().length == NodeIds.REPLICA_COUNT -> {
                HealthMessage.ProbeReply reply = loop.createReply(probe);
                LeaderHealth probed = replicasByLogId.get(probe.logId());
                node.send(senderId, probed == null ? reply : reply.withReplaySpeed(probed.measureReplaySpeedPercent()));
                updateReplica(probe.logId(), health -> health.onProbe(senderId, probe, true));
            }
            case HealthMessage.RelayedProbe(int observerNodeId, HealthMessage.Probe probe) ->
                updateReplica(probe.logId(), health -> health.onProbe(observerNodeId, probe, false));
            case HealthMessage.ProbeReply reply ->
                replicasByLogId.values().stream()
                        .filter(health -> health.getObserverId() == reply.observerId())
                        .forEach(health -> health.onProbeReply(senderId, reply));
            default -> {}
        }
    }

    /** Returns whether the node has yielded a leadership for its own disk or CPU, and is still slow. */
    public boolean isDegraded() {
        return isDegraded;
    }

    /** Returns nothing unless this node leads the log. */
    public List<HealthFinding> listFindings(int logId) {
        LeaderHealth health = replicasByLogId.get(logId);
        return health == null ? List.of() : health.listFindings();
    }

    private void updateReplica(int logId, Consumer<LeaderHealth> update) {
        LeaderHealth health = replicasByLogId.get(logId);
        if (health != null) {
            update.accept(health);
        }
    }

    private void onTick() {
        node.environment().clock().schedule(LoopMonitor.TICK_MILLIS, this::onTick);
        long now = node.getMonotonicMillis();
        loop.onTick(now);
        boolean hasDegradedReplica = false;
        long repairDiskDelayMillis = replicasByLogId.values().stream()
                .mapToLong(LeaderHealth::getRepairDiskDelayMillis)
                .sum();
        for (LeaderHealth health : replicasByLogId.values()) {
            health.onTick(now, repairDiskDelayMillis);
            hasDegradedReplica |= health.isDegraded();
        }
        isDegraded = hasDegradedReplica;
    }
}
