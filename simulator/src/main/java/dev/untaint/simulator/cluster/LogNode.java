package dev.untaint.simulator.cluster;

import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.Message;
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
    private final Cluster cluster;
    private final int nodeId;
    private final MachineClock clock;
    private final List<Shortage> shortages = new ArrayList<>();
    private Instance instance;

    private record Shortage(long fromMillis, long toMillis) {}

    private record Instance(
            SimulatedProcess process,
            LogNodeContext context,
            Replica<LogGroup> group,
            @Nullable Replica<Coordinator> metadata) {

        void onMessage(Envelope envelope) {
            context.shardAddresses().deliverMessage(envelope.sender(), envelope.toSentMessage(), this::dispatchMessage);
        }

        private void dispatchMessage(int senderId, Message message) {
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
        SimulatedProcess process = new SimulatedProcess(cluster.getEvents(), clock);
        LogNodeContext context = cluster.createContext(nodeId, process);
        int group = NodeIds.getGroup(nodeId);
        Instance started = new Instance(
                process,
                context,
                cluster.getGroupLog(group).startReplica(context, process, isWiped),
                group == NodeIds.METADATA_GROUP
                        ? cluster.getMetadataLog().startReplica(context, process, isWiped)
                        : null);
        cluster.getNetwork().attach(nodeId, new SimulatedNetwork.Endpoint(process, started::onMessage, _ -> {}));
        return started;
    }

    /** The node must belong to the metadata group. */
    public Coordinator getCoordinator() {
        return Objects.requireNonNull(instance.metadata()).getStateMachine();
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

    /** A simulated log node does not follow the placement table, so each process is its own domain by default. */
    public void setFailureDomain(int processNodeId, String failureDomain) {
        instance.context().shardAddresses().setFailureDomain(processNodeId, failureDomain);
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
