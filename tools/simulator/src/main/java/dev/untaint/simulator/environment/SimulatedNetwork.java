package dev.untaint.simulator.environment;

import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.Message;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries encoded messages between processes. Without faults, each link delivers in order. A loss may or may not be
 * reported to either end. If two processes claim one node id, each message reaches one of them.
 */
public final class SimulatedNetwork {
    private static final double LOSS_REPORT_PROBABILITY = 0.3;
    private static final double MAX_DELAY_MILLIS = 6_000;

    /** A process's side of the network. */
    public record Endpoint(SimulatedProcess process, Consumer<Envelope> onMessage, IntConsumer onDisconnect) {}

    /** Sees each message when it is sent, and returns it, a replacement, or null to drop it silently. */
    @FunctionalInterface
    public interface Filter {
        @Nullable Envelope apply(Envelope envelope);
    }

    /** Blocks a set of directed links. */
    @FunctionalInterface
    public interface Partition {
        boolean blocks(int sender, int receiver);
    }

    private final EventQueue events;
    private final Map<Integer, List<Endpoint>> endpoints = new HashMap<>();
    private final Long2LongMap lastArrivalMicros = new Long2LongOpenHashMap();
    private final List<Filter> filters = new ArrayList<>();
    private final List<Partition> partitions = new ArrayList<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private long lastCallArrivalMicros;

    public SimulatedNetwork(EventQueue events) {
        this.events = events;
    }

    public void attach(int nodeId, Endpoint endpoint) {
        endpoints.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(endpoint);
    }

    public Environment createEnvironment(int nodeId, SimulatedProcess process) {
        Network network = (receiver, message) -> send(new Envelope(nodeId, receiver, message));
        return new Environment(process, network, process, events.getRandom());
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Returns an action that removes the filter. */
    public Runnable addFilter(Filter filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** Returns an action that heals the partition. */
    public Runnable addPartition(Partition partition) {
        partitions.add(partition);
        return () -> partitions.remove(partition);
    }

    /** Blocks both directions between two nodes, and returns the action that ends that. */
    public Runnable breakLink(int nodeId, int peerId) {
        return addPartition((sender, receiver) ->
                (sender == nodeId && receiver == peerId) || (sender == peerId && receiver == nodeId));
    }

    public boolean hasCallsInTransit() {
        return lastCallArrivalMicros > events.getMicros();
    }

    public boolean isReachable(int sender, int receiver) {
        for (Partition partition : partitions) {
            if (sender != receiver && partition.blocks(sender, receiver)) {
                return false;
            }
        }
        return true;
    }

    private void send(Envelope original) {
        Envelope envelope = original;
        for (Filter filter : filters) {
            envelope = filter.apply(envelope);
            if (envelope == null) {
                return;
            }
        }
        if (!isReachable(envelope.sender(), envelope.receiver()) || events.drawBoolean(conditions.lossProbability())) {
            reportLoss(envelope);
            return;
        }
        inject(envelope);
        boolean isCallRequest = envelope.message() instanceof CallMessage.Invoke
                || envelope.message() instanceof CallMessage.Forward
                || envelope.message() instanceof CallMessage.RedirectedInvoke
                || envelope.message() instanceof CallMessage.RedirectedForward;
        if (!isCallRequest && events.drawBoolean(conditions.duplicateProbability())) {
            deliverAfter(events.drawMicros(1, MAX_DELAY_MILLIS), envelope);
        }
    }

    /** Delivers a message without applying filters or partitions. */
    public void inject(Envelope envelope) {
        if (events.drawBoolean(conditions.delayProbability())) {
            deliverAfter(events.drawMicros(1, MAX_DELAY_MILLIS), envelope);
            return;
        }
        long link = (long) envelope.sender() << Integer.SIZE | envelope.receiver();
        long latencyMicros = events.getRandom().nextLong(50, 1_000);
        long arrivalMicros = Math.max(lastArrivalMicros.get(link), events.getMicros() + latencyMicros);
        lastArrivalMicros.put(link, arrivalMicros);
        deliverAfter(arrivalMicros - events.getMicros(), envelope);
    }

    private void deliverAfter(long delayMicros, Envelope envelope) {
        if (envelope.message() instanceof CallMessage) {
            lastCallArrivalMicros = Math.max(lastCallArrivalMicros, events.getMicros() + delayMicros);
        }
        byte[] bytes = Message.CODEC.encode(envelope.toSentMessage());
        events.schedule(delayMicros, () -> {
            Endpoint endpoint = selectEndpoint(envelope.receiver());
            if (endpoint == null) {
                reportLoss(envelope);
                return;
            }
            endpoint.process().execute(() -> {
                logMessage("->", envelope);
                endpoint.onMessage()
                        .accept(new Envelope(envelope.sender(), envelope.receiver(), Message.CODEC.decode(bytes)));
            });
        });
    }

    private @Nullable Endpoint selectEndpoint(int nodeId) {
        List<Endpoint> candidates = endpoints.computeIfAbsent(nodeId, _ -> new ArrayList<>());
        candidates.removeIf(endpoint -> endpoint.process().isCrashed());
        return candidates.isEmpty() ? null : events.drawElement(candidates);
    }

    private void reportLoss(Envelope envelope) {
        logMessage("-x", envelope);
        reportDisconnect(envelope.sender(), envelope.receiver());
        reportDisconnect(envelope.receiver(), envelope.sender());
    }

    private void reportDisconnect(int nodeId, int peerNodeId) {
        Endpoint endpoint = events.drawBoolean(LOSS_REPORT_PROBABILITY) ? selectEndpoint(nodeId) : null;
        if (endpoint != null) {
            endpoint.process()
                    .executeAfter(
                            events.drawMicros(0.1, 500),
                            () -> endpoint.onDisconnect().accept(peerNodeId));
        }
    }

    private void logMessage(String arrow, Envelope envelope) {
        if (!(envelope.message() instanceof ControlMessage.TimeSample)) {
            events.log(() -> envelope.sender() + " " + arrow + " " + envelope.receiver() + " " + envelope.message());
        }
    }
}
