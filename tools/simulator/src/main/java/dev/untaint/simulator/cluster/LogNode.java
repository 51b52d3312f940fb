package dev.untaint.simulator.cluster;

import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.group.LogGroup;
import dev.untaint.control.health.LogNodeHealth;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.MachineClock;
import dev.untaint.simulator.environment.Replica;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A log node: a replica of its log group and, in group 0, of the metadata group. */
public final class LogNode implements Node {
    private static final long RECEIPT_TIMEOUT_MILLIS = 3_000;

    private final Cluster cluster;
    private final int nodeId;
    private final MachineClock clock;
    private final List<Shortage> shortages = new ArrayList<>();
    private Instance instance;
    private long leaderlessMillis;
    private boolean isCheckedByShards;

    private record Shortage(long fromMillis, long toMillis) {}

    private record Instance(
            SimulatedProcess process,
            LogNodeContext context,
            LogNodeHealth health,
            Replica<LogGroup> group,
            @Nullable Replica<Coordinator> metadata) {

        void onMessage(Envelope envelope) {
            context.shardAddresses().deliverMessage(envelope.sender(), envelope.toSentMessage(), this::dispatchMessage);
        }

        private void dispatchMessage(int senderId, Message message) {
            health.onMessage(senderId, message);
            if (message instanceof ControlMessage.TimeSample sample) {
                context.clusterClock().onSample(senderId, sample);
            } else if (Coordinator.isReceiver(message)) {
                Objects.requireNonNull(metadata).getStateMachine().onMessage(senderId, message);
            } else {
                group.getStateMachine().onMessage(senderId, message);
            }
        }
    }

    LogNode(Cluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        clock = cluster.createClock();
        instance = startInstance(false);
    }

    private Instance startInstance(boolean isWiped) {
        isCheckedByShards = false;
        leaderlessMillis = cluster.getEvents().getMillis();
        SimulatedProcess process = new SimulatedProcess(cluster.getEvents(), clock);
        LogNodeContext context = cluster.createContext(nodeId, process);
        int group = NodeIds.getGroup(nodeId);
        Instance started = new Instance(
                process,
                context,
                new LogNodeHealth(context),
                cluster.getGroupLog(group).startReplica(context, process, isWiped),
                group == NodeIds.METADATA_GROUP
                        ? cluster.getMetadataLog().startReplica(context, process, isWiped)
                        : null);
        started.health.addReplica(group, started.group);
        if (started.metadata != null) {
            started.health.addReplica(LogIds.METADATA, started.metadata);
        }
        cluster.getNetwork().attach(nodeId, new SimulatedNetwork.Endpoint(process, started::onMessage, _ -> {}));
        return started;
    }

    public LogNodeHealth getHealth() {
        return instance.health();
    }

    /** The node must belong to the metadata group. */
    public Coordinator getCoordinator() {
        return Objects.requireNonNull(instance.metadata()).getStateMachine();
    }

    /**
     * Returns whether the admin API of this metadata node would take a command. After a start, it waits until a
     * shard has appended to log group 0, or has had time to stop it: both logs have the same disks.
     */
    public boolean acceptsCommands() {
        Replica<LogGroup> leader = cluster.getGroupLog(NodeIds.METADATA_GROUP).findLeader();
        long nowMillis = cluster.getEvents().getMillis();
        if (leader == null) {
            leaderlessMillis = nowMillis;
            return isCheckedByShards;
        }
        isCheckedByShards |= nowMillis - leaderlessMillis > RECEIPT_TIMEOUT_MILLIS
                || instance.group().getStateMachine().getLastAppendMillis()
                        > findAgreedTimeMillis().orElse(Long.MAX_VALUE) - Leases.DURATION_MILLIS;
        return isCheckedByShards && !leader.getStateMachine().getLineage().isStopped();
    }

    /** Reserves the tracers' memory budget except for {@code freeBytes}, as a large report does. */
    public MemoryBudget.Reservation reserveTracerMemory(long freeBytes) {
        MemoryBudget.Reservation reservation = instance.context().tracerBudget().createReservation();
        reservation.resize(reservation.getMaxBytes() - freeBytes);
        return reservation;
    }

    /** Calls {@link #reserveTracerMemory}, and closes the reservation after {@code durationMicros}. */
    public void injectMemoryShortage(long freeBytes, long durationMicros) {
        EventQueue events = cluster.getEvents();
        events.schedule(durationMicros, reserveTracerMemory(freeBytes)::close);
        shortages.add(
                new Shortage(events.getMillis(), (events.getMicros() + durationMicros) / EventQueue.MICROS_PER_MILLI));
    }

    /** Returns whether an injected memory shortage overlaps the interval of simulated time. */
    public boolean hasMemoryShortage(long fromMillis, long toMillis) {
        return shortages.stream()
                .anyMatch(shortage -> shortage.fromMillis <= toMillis && fromMillis <= shortage.toMillis);
    }

    public OptionalLong findAgreedTimeMillis() {
        return instance.context().clusterClock().findAgreedMillis();
    }

    @Override
    public int getNodeId() {
        return nodeId;
    }

    @Override
    public MachineClock getClock() {
        return clock;
    }

    @Override
    public SimulatedProcess getProcess() {
        return instance.process();
    }

    @Override
    public void restart(SimulatedStore.Recovery recovery) {
        if (getProcess().isCrashed()) {
            instance = startInstance(recovery == SimulatedStore.Recovery.WIPED);
        }
    }
}
