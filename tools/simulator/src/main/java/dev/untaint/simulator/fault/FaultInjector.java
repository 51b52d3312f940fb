package dev.untaint.simulator.fault;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.cluster.Node;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.NetworkConditions;
import dev.untaint.simulator.environment.Replica;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectSink;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects random faults, each of which ends by itself after a random time or at {@link #healAll}. */
public final class FaultInjector {
    private static final double MAX_DURATION_MILLIS = 9_000;
    private static final long CHURN_INTERVAL_MICROS = 5_000_000;
    private static final long STOP_TIMEOUT_MICROS = 10_000_000;
    private static final int DEGRADED_SHARD_COUNT = 10;
    private static final long MAX_WALL_OFFSET_MILLIS = 3_600_000;

    /** The kinds of faults. One that concerns only shards takes a random shard in place of a log node. */
    private enum Kind {
        CRASH,
        PAUSE,
        PARTITION,
        UNRELIABLE_NETWORK,
        DROPPED_MESSAGE_TYPE,
        ELECTION,
        STALLED_LOG,
        CLOCK_JUMP,
        POWER_LOSS,
        FAILING_EFFECTS,
        STARVED_CPU,
        SLOW_LOG_DISK,
        BROKEN_LINK,
        SHARD_ISOLATION,
        SHARD_STOP,
        SHARD_OUTDATED_CODE,
        SHARD_REPLACEMENT,
        SHARD_DISK_FULL,
        SHARD_DISK_CORRUPT,
        ZONE_CRASH,
        ZONE_PARTITION
    }

    private static final Set<Kind> SHARD_KINDS = EnumSet.range(Kind.SHARD_ISOLATION, Kind.SHARD_DISK_CORRUPT);
    private static final Set<Kind> ZONE_KINDS = EnumSet.range(Kind.ZONE_CRASH, Kind.ZONE_PARTITION);

    private final Cluster cluster;
    private final EventQueue events;
    private final EffectSink sink;
    private final Consumer<ShardNode> onShardFault;
    private final List<Kind> kinds = new ArrayList<>(List.of(Kind.CRASH));
    private final Set<SimulatedProcess> stoppedProcesses = new HashSet<>();
    private final Map<Long, Runnable> recoveries = new TreeMap<>();
    /** Cluster time is a median of three, so it tolerates one wrong clock in the metadata group. */
    private final LogNode skewedMetadataNode;

    private int remainingCount;
    private boolean isHealed;

    /** {@code onShardFault} is told of half of the faults on shards, so that the workload can aim at them. */
    public FaultInjector(Cluster cluster, EffectSink sink, int maxFaultCount, Consumer<ShardNode> onShardFault) {
        this.onShardFault = onShardFault;
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.sink = sink;
        remainingCount = maxFaultCount;
        skewedMetadataNode = events.drawElement(cluster.getMetadataNodes());
        Stream.of(Kind.values())
                .filter(kind -> ZONE_KINDS.contains(kind) ? cluster.getOptions().hasZones() : events.drawBoolean(0.5))
                .forEach(kinds::add);
    }

    /** Schedules a fault on a random node; a log node that is drawn is usually a leader. */
    public void scheduleFault(long delayMicros) {
        events.schedule(delayMicros, () -> injectFault(drawNode()));
    }

    /** Schedules a fault that closely follows a message, usually on its sender or receiver. */
    public void scheduleFaultAfter(Envelope envelope) {
        Node node = events.drawElement(
                List.of(cluster.getNode(envelope.sender()), cluster.getNode(envelope.receiver()), drawNode()));
        events.schedule(events.drawMicros(0.02, 15), () -> injectFault(node));
    }

    /** Keeps some shards down and some slow until {@link #healAll}, and fails another one every few seconds. */
    public void degradeFleet() {
        for (int count = 0; count < DEGRADED_SHARD_COUNT; count++) {
            recoveries.put(events.createTimestamp(), crashNodes(List.of(events.drawElement(cluster.getShardNodes()))));
            pauseRepeatedly(events.drawElement(cluster.getShardNodes()).getProcess());
        }
        events.schedule(events.getRandom().nextLong(CHURN_INTERVAL_MICROS), this::failShardsRepeatedly);
    }

    private void pauseRepeatedly(SimulatedProcess process) {
        if (!isHealed) {
            long pauseMicros = events.drawMicros(5, 200);
            events.schedule(pauseMicros, pauseProcess(process));
            events.schedule(2 * pauseMicros, () -> pauseRepeatedly(process));
        }
    }

    private void failShardsRepeatedly() {
        if (!isHealed) {
            events.schedule(CHURN_INTERVAL_MICROS, this::failShardsRepeatedly);
            startTimedFault(
                    events.drawBoolean(0.5) ? Kind.PAUSE : Kind.CRASH, events.drawElement(cluster.getShardNodes()));
        }
    }

    /** Ends every fault, and injects no more. */
    public void healAll() {
        isHealed = true;
        events.log(() -> "FAULT all healed");
        List.copyOf(recoveries.keySet()).forEach(this::recover);
        while (!stoppedProcesses.stream().allMatch(SimulatedProcess::isCrashed)) {
            events.runFor(100);
        }
    }

    private Node drawNode() {
        if (events.drawBoolean(0.5)) {
            return events.drawElement(cluster.getShardNodes());
        }
        Replica<?> leader = events.drawBoolean(0.7) ? drawLog().findLeader() : null;
        return leader != null ? cluster.getNode(leader.getNodeId()) : events.drawElement(cluster.getLogNodes());
    }

    private ReplicaSet<?> drawLog() {
        int group = events.getRandom().nextInt(-1, cluster.getStartedGroupCount());
        return group < 0 ? cluster.getMetadataLog() : cluster.getGroupLog(group);
    }

    private void injectFault(Node node) {
        if (!isHealed && remainingCount > 0) {
            remainingCount--;
            Kind kind = events.drawElement(kinds);
            Node target = SHARD_KINDS.contains(kind) ? selectShard(node) : node;
            startTimedFault(kind, target);
            if (target instanceof ShardNode shard && events.drawBoolean(0.5)) {
                onShardFault.accept(shard);
            }
        }
    }

    private void startTimedFault(Kind kind, Node node) {
        long durationMicros = events.drawBoolean(0.4)
                ? events.drawMicros(2_500, MAX_DURATION_MILLIS)
                : events.drawMicros(2, MAX_DURATION_MILLIS);
        long faultId = events.createTimestamp();
        events.log(
                () -> "FAULT " + faultId + ": " + kind + " on " + node.getNodeId() + " for " + durationMicros + " us");
        recoveries.put(faultId, startFault(kind, node));
        events.schedule(durationMicros, () -> recover(faultId));
    }

    private void recover(long faultId) {
        Runnable recovery = recoveries.remove(faultId);
        if (recovery != null) {
            events.log(() -> "FAULT " + faultId + " ends");
            recovery.run();
        }
    }

    /** Returns the action that ends the fault. */
    private Runnable startFault(Kind kind, Node node) {
        return switch (kind) {
            case CRASH -> crashNodes(List.of(node));
            case POWER_LOSS ->
                crashNodes(Stream.<Node>concat(cluster.getLogNodes().stream(), Stream.of(node))
                        .toList());
            case PAUSE -> pauseProcess(node.getProcess());
            case PARTITION -> cluster.getNetwork().addPartition(drawPartition(node.getNodeId()));
            case UNRELIABLE_NETWORK -> degradeNetwork();
            case DROPPED_MESSAGE_TYPE -> dropMessageTypes(node.getNodeId());
            case ELECTION -> {
                drawLog().electLeader();
                yield () -> {};
            }
            case STALLED_LOG -> {
                ReplicaSet<?> log = drawLog();
                log.setStalled(true);
                yield () -> log.setStalled(false);
            }
            case CLOCK_JUMP -> shiftClock(cluster.getMetadataNodes().contains(node) ? skewedMetadataNode : node);
            case FAILING_EFFECTS -> {
                sink.setFailureProbability(events.getRandom().nextDouble());
                yield () -> sink.setFailureProbability(0);
            }
            case STARVED_CPU -> node.getProcess().slowDown(events.getRandom().nextLong(80, 400), false);
            case SLOW_LOG_DISK -> {
                ReplicaSet<?> log = drawLog();
                int replica = events.getRandom().nextInt(NodeIds.REPLICA_COUNT);
                log.setFsyncDelay(replica, events.drawMicros(200, 1_500));
                yield () -> log.setFsyncDelay(replica, 0);
            }
            case BROKEN_LINK ->
                cluster.getNetwork().breakLink(node.getNodeId(), drawNode().getNodeId());
            case SHARD_ISOLATION -> isolateOwner((ShardNode) node);
            case SHARD_STOP -> stopShard((ShardNode) node);
            case SHARD_OUTDATED_CODE -> deployOutdatedCode((ShardNode) node);
            case SHARD_REPLACEMENT -> replaceShard((ShardNode) node);
            case SHARD_DISK_FULL -> {
                SimulatedStore store =
                        ((ShardNode) node).getNewestInstance().disk().drawStore();
                store.setFull(true);
                yield () -> store.setFull(false);
            }
            case SHARD_DISK_CORRUPT -> {
                ((ShardNode) node).getNewestInstance().disk().drawStore().corrupt();
                yield () -> {};
            }
            case ZONE_CRASH -> crashZone(ClusterOptions.getZone(node.getNodeId()));
            case ZONE_PARTITION -> isolateZone(ClusterOptions.getZone(node.getNodeId()));
        };
    }

    /** Crashes every node in {@code zone}, and returns the action that restarts them. */
    public Runnable crashZone(int zone) {
        return crashNodes(Stream.<Node>concat(cluster.getLogNodes().stream(), cluster.getShardNodes().stream())
                .filter(node -> ClusterOptions.getZone(node.getNodeId()) == zone)
                .toList());
    }

    /** Drops all messages between {@code zone} and the others, and returns the action that ends that. */
    public Runnable isolateZone(int zone) {
        return cluster.getNetwork()
                .addPartition((sender, receiver) ->
                        (ClusterOptions.getZone(sender) == zone) != (ClusterOptions.getZone(receiver) == zone));
    }

    private ShardNode selectShard(Node node) {
        return node instanceof ShardNode shard ? shard : events.drawElement(cluster.getShardNodes());
    }

    private Runnable crashNodes(List<Node> nodes) {
        nodes.forEach(node -> node.getProcess().crash());
        return () -> nodes.forEach(this::restartNode);
    }

    private void restartNode(Node node) {
        SimulatedStore.Recovery recovery = events.drawElement(List.of(SimulatedStore.Recovery.values()));
        events.log(() -> "FAULT restart of " + node.getNodeId() + ", " + recovery);
        node.restart(recovery);
    }

    private static Runnable pauseProcess(SimulatedProcess process) {
        process.pause();
        return process::resume;
    }

    /** Cuts the node off from a random set of peers, in one direction or both. */
    private SimulatedNetwork.Partition drawPartition(int nodeId) {
        IntPredicate isCut = events.drawElement(
                List.of(_ -> true, NodeIds::isLogNode, peer -> !NodeIds.isLogNode(peer), drawSubset()));
        boolean blocksOutgoing = events.drawBoolean(0.7);
        boolean blocksIncoming = !blocksOutgoing || events.drawBoolean(0.5);
        return (sender, receiver) -> (blocksOutgoing && sender == nodeId && isCut.test(receiver))
                || (blocksIncoming && receiver == nodeId && isCut.test(sender));
    }

    private IntPredicate drawSubset() {
        long mask = events.getRandom().nextLong();
        return element -> (mask >>> Math.floorMod(element, Long.SIZE - 1) & 1) != 0;
    }

    private Runnable degradeNetwork() {
        RandomGenerator random = events.getRandom();
        cluster.getNetwork()
                .setConditions(
                        new NetworkConditions(random.nextDouble(0.2), random.nextDouble(0.4), random.nextDouble(0.3)));
        return () -> cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
    }

    /** Holds back a quarter of the message types of one node, and finally delivers them late or never. */
    private Runnable dropMessageTypes(int nodeId) {
        IntPredicate isSelected = drawSubset().and(drawSubset());
        List<Envelope> held = new ArrayList<>();
        Runnable removeFilter = cluster.getNetwork().addFilter(envelope -> {
            boolean isHeld = (envelope.sender() == nodeId || envelope.receiver() == nodeId)
                    && isSelected.test(envelope.message().getClass().getName().hashCode());
            if (isHeld) {
                held.add(envelope);
            }
            return isHeld ? null : envelope;
        });
        return () -> {
            removeFilter.run();
            held.stream().filter(_ -> events.drawBoolean(0.5)).forEach(cluster.getNetwork()::inject);
        };
    }

    private Runnable shiftClock(Node node) {
        long magnitudeMillis = events.drawMicros(10, MAX_WALL_OFFSET_MILLIS) / EventQueue.MICROS_PER_MILLI;
        long offsetMillis = events.drawBoolean(0.5) ? magnitudeMillis : -magnitudeMillis;
        events.log(() -> "FAULT wall clock of " + node.getNodeId() + " is off by " + offsetMillis + " ms");
        node.getClock().setWallOffsetMillis(offsetMillis);
        return () -> node.getClock().setWallOffsetMillis(0);
    }

    /** Drops the group's directives to the stream's current owner, which still serves calls and clients. */
    private Runnable isolateOwner(ShardNode node) {
        long writerEpoch = cluster.getDurableState().getStreams().stream()
                .filter(stream -> stream.shardId() == node.getNodeId())
                .mapToLong(StreamState::writerEpoch)
                .sum();
        boolean keepsLease = events.drawBoolean(0.5);
        return cluster.getNetwork().addFilter(envelope -> {
            long messageEpoch = switch (envelope.message()) {
                case StreamMessage.Append append when !keepsLease -> append.writerEpoch();
                case StreamMessage.ShardDirective directive -> directive.writerEpoch();
                case StreamMessage.StreamClosed closed -> closed.writerEpoch();
                default -> -1;
            };
            boolean concernsNode = envelope.sender() == node.getNodeId() || envelope.receiver() == node.getNodeId();
            return concernsNode && messageEpoch == writerEpoch ? null : envelope;
        });
    }

    private Runnable stopShard(ShardNode node) {
        ShardNode.Instance instance = node.getNewestInstance();
        SimulatedProcess process = instance.process();
        stopGracefully(instance, process::crash);
        return () -> {
            process.crash();
            restartNode(node);
        };
    }

    /** As in a rolling deployment, the shard lacks the command handler and the effect types until it has restarted. */
    private Runnable deployOutdatedCode(ShardNode node) {
        crashNodes(List.of(node)).run();
        ShardNode.Instance instance = node.getNewestInstance();
        SimulatedProcess process = instance.process();
        process.markOutdated();
        Runnable restart = () -> {
            process.crash();
            restartNode(node);
        };
        return () -> {
            stopGracefully(instance, restart);
            events.schedule(STOP_TIMEOUT_MICROS, () -> {
                if (!process.isCrashed()) {
                    restart.run();
                }
            });
        };
    }

    private void stopGracefully(ShardNode.Instance instance, Runnable onStopped) {
        if (stoppedProcesses.add(instance.process())) {
            instance.process().executeAfter(0, () -> instance.host().stop(() -> events.schedule(0, onStopped)));
        }
    }

    /** Starts a second process for the shard, and kills the first only when the fault ends. */
    private Runnable replaceShard(ShardNode node) {
        SimulatedProcess previous = node.getProcess();
        Runnable resume = events.drawBoolean(0.5) ? pauseProcess(previous) : () -> {};
        events.schedule(events.drawMicros(100, MAX_DURATION_MILLIS), resume);
        Runnable reconnect = events.drawBoolean(0.5) ? isolateOwner(node) : () -> {};
        node.startReplacement();
        return () -> {
            previous.crash();
            reconnect.run();
        };
    }
}
