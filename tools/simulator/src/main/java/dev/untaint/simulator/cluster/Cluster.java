package dev.untaint.simulator.cluster;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataSnapshot;
import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillFile;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.CrashHistory;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ShardAddresses;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.Shard;
import dev.untaint.simulator.environment.Checkpoint;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.MachineClock;
import dev.untaint.simulator.environment.PagedHistory;
import dev.untaint.simulator.environment.ReplicaSet;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes, logs and network of one simulation. The constructor starts every node. */
public final class Cluster {
    private static final long MAX_CLOSURE_SIZE = 1_000_000;
    private static final long TRACER_BUDGET_BYTES = 1L << 40;

    /** A run has few records, so only a low limit makes a replay read them in pieces. */
    private static final List<Integer> TAIL_RECORD_COUNTS = List.of(LogNodeContext.DEFAULT_MAX_TAIL_RECORDS, 1, 7);

    private final EventQueue events;
    private final ClusterOptions options;
    private final Topology topology;
    private final SimulatedNetwork network;
    private final Function<SimulatedProcess, ServiceCode> serviceFactory;
    private final DurableState durableState;
    private final List<ReplicaSet<LogGroup>> groupLogs = new ArrayList<>();
    private final ReplicaSet<Coordinator> metadataLog;
    private final List<LogNode> logNodes = new ArrayList<>();
    private final List<ShardNode> shardNodes = new ArrayList<>();
    private final List<ShardNode> joinedNodes = new ArrayList<>();
    private final List<String> earlyGrants = new ArrayList<>();
    private long retentionMillis;
    private long occupiedTracerBytes;
    private @Nullable Supplier<SpillFile> spillFiles;

    public Cluster(EventQueue events, ClusterOptions options, Function<SimulatedProcess, ServiceCode> serviceFactory) {
        this.events = events;
        this.options = options;
        retentionMillis = options.retentionMillis();
        this.serviceFactory = serviceFactory;
        topology = options.createTopology();
        network = new SimulatedNetwork(events);
        network.addFilter(this::recordEarlyGrant);
        SimulatedProcess inertProcess = new SimulatedProcess(events, createClock());
        inertProcess.crash();
        durableState = new DurableState(events, createContext(NodeIds.ofLogNode(0, 0), inertProcess));
        metadataLog = new ReplicaSet<>(
                "metadata group",
                events,
                network,
                (node, log) -> new Coordinator(node, log, MetadataSnapshot.EMPTY),
                Cluster::saveCoordinator,
                durableState::applyMetadataEntry);
        while (groupLogs.size() < options.groupCount()) {
            startGroup();
        }
        topology.getShards().forEach(shard -> shardNodes.add(new ShardNode(this, shard)));
    }

    /** Starts a shard that is not part of the layout yet. */
    public ShardNode startShard(String service, int group) {
        long index = shardNodes.stream()
                .filter(node -> node.getInfo().service().equals(service))
                .count();
        shardNodes.add(new ShardNode(this, new ShardInfo(shardNodes.size(), service, (int) index, group)));
        return shardNodes.getLast();
    }

    /** Starts a process without a home shard. The log nodes refuse it while the metadata group lacks its member. */
    public ShardNode startJoinedNode(String service) {
        int nodeId = NodeIds.FIRST_JOINED_NODE + joinedNodes.size();
        network.addPartition((sender, receiver) ->
                sender == nodeId && NodeIds.isLogNode(receiver) && !durableState.hasMember(nodeId));
        joinedNodes.add(new ShardNode(this, new ShardInfo(nodeId, service, nodeId, 0)));
        return joinedNodes.getLast();
    }

    /** Starts the nodes of the next log group. */
    public void startGroup() {
        int group = groupLogs.size();
        durableState.addGroup();
        groupLogs.add(new ReplicaSet<>(
                "log group " + group,
                events,
                network,
                (node, log) -> new LogGroup(
                        node, log, GroupSnapshot.EMPTY, new PagedHistory(new MemoryHistory(node.topology()))),
                Cluster::saveGroup,
                commands -> durableState.applyGroupEntry(group, commands)));
        for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
            logNodes.add(new LogNode(this, NodeIds.ofLogNode(group, replica)));
        }
    }

    private static Checkpoint<Coordinator> saveCoordinator(Coordinator coordinator) {
        Codec<MetadataSnapshot> codec = Codecs.get(MetadataSnapshot.class);
        MetadataSnapshot snapshot = coordinator.createSnapshot();
        return (node, log) -> new Coordinator(node, log, codec.decode(codec.encode(snapshot)));
    }

    private static Checkpoint<LogGroup> saveGroup(LogGroup group) {
        Codec<GroupSnapshot> codec = Codecs.get(GroupSnapshot.class);
        GroupSnapshot snapshot = group.createSnapshot();
        PagedHistory history = ((PagedHistory) group.getStoredHistory()).copy();
        return (node, log) -> new LogGroup(node, log, codec.decode(codec.encode(snapshot)), history.copy());
    }

    /** The extreme rates are the ones that test leases, so a clock is exact, fastest or slowest. */
    MachineClock createClock() {
        return new MachineClock(
                events, options.maxClockDrift() * events.getRandom().nextInt(-1, 2));
    }

    LogNodeContext createContext(int nodeId, SimulatedProcess process) {
        Environment environment = network.createEnvironment(nodeId, process);
        ClusterClock clock = new ClusterClock(nodeId, this::getStartedGroupCount, environment);
        var tracerBudget = new MemoryBudget(TRACER_BUDGET_BYTES, spillFiles);
        tracerBudget.createReservation().resize(occupiedTracerBytes);
        return new LogNodeContext(
                nodeId,
                this::getTopology,
                this::getStartedGroupCount,
                environment,
                clock,
                retentionMillis,
                MAX_CLOSURE_SIZE,
                tracerBudget,
                TAIL_RECORD_COUNTS.get(Math.floorMod(events.getSeed(), TAIL_RECORD_COUNTS.size())),
                new ShardAddresses(),
                new CrashHistory());
    }

    ServiceCode createServiceCode(SimulatedProcess process) {
        return serviceFactory.apply(process);
    }

    public EventQueue getEvents() {
        return events;
    }

    public ClusterOptions getOptions() {
        return options;
    }

    public long getRetentionMillis() {
        return retentionMillis;
    }

    /** A log node gets the new setting at its next start. */
    public void setRetentionMillis(long retentionMillis) {
        this.retentionMillis = retentionMillis;
    }

    /** Gives each log node a disk for spilling from its next start on. */
    public void setSpillFiles(Supplier<SpillFile> spillFiles) {
        this.spillFiles = spillFiles;
    }

    /** Occupies so much of the budget of each log node that starts later that its tracers and engines spill. */
    public void occupyTracerMemory() {
        occupiedTracerBytes = TRACER_BUDGET_BYTES / 4 * 3;
    }

    /** Includes the groups that have yet to join. */
    public int getStartedGroupCount() {
        return groupLogs.size();
    }

    /** Returns the initial layout. {@link DurableState} has the present one. */
    public Topology getTopology() {
        return topology;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public DurableState getDurableState() {
        return durableState;
    }

    public ReplicaSet<LogGroup> getGroupLog(int group) {
        return groupLogs.get(group);
    }

    public ReplicaSet<Coordinator> getMetadataLog() {
        return metadataLog;
    }

    public List<LogNode> getLogNodes() {
        return logNodes;
    }

    public List<LogNode> getMetadataNodes() {
        return logNodes.subList(0, NodeIds.REPLICA_COUNT);
    }

    /** Returns the home machines in the order of their shards, and then those of the joined processes. */
    public List<ShardNode> getShardNodes() {
        return joinedNodes.isEmpty()
                ? shardNodes
                : Stream.concat(shardNodes.stream(), joinedNodes.stream()).toList();
    }

    public List<ShardNode> getShardNodes(String service) {
        return getShardNodes().stream()
                .filter(node -> node.getInfo().service().equals(service))
                .toList();
    }

    /** Returns the processes that would start a step of the shard now, were they not paused. */
    public List<ShardNode.Instance> listServingInstances(ShardInfo info) {
        return getShardNodes(info.service()).stream()
                .flatMap(node -> node.getInstances().stream())
                .filter(instance -> !instance.process().isCrashed()
                        && isServing(instance.host().findShard(info.id())))
                .toList();
    }

    private static boolean isServing(@Nullable Shard shard) {
        return shard != null && shard.isOwner() && (shard.isServing() || shard.isFinishingCalls());
    }

    /** Describes each time that a stream was granted while an earlier owner could still serve. */
    public List<String> getEarlyGrants() {
        return earlyGrants;
    }

    private Envelope recordEarlyGrant(Envelope envelope) {
        if (envelope.message() instanceof StreamMessage.StreamOpened grant) {
            ShardInfo info = shardNodes
                    .get(
                            envelope.route() == null
                                    ? envelope.receiver()
                                    : envelope.route().receiverId())
                    .getInfo();
            for (ShardNode.Instance instance : listServingInstances(info)) {
                if (Objects.requireNonNull(instance.host().findShard(info.id())).getWriterEpoch()
                        < grant.writerEpoch()) {
                    earlyGrants.add("node %d got %s at %d ms, while node %d had a lease"
                            .formatted(envelope.receiver(), info.getName(), events.getMillis(), instance.nodeId()));
                }
            }
        }
        return envelope;
    }

    public Node getNode(int nodeId) {
        if (NodeIds.isJoinedNode(nodeId)) {
            return joinedNodes.get(nodeId - NodeIds.FIRST_JOINED_NODE);
        }
        return NodeIds.isLogNode(nodeId) ? logNodes.get(nodeId - NodeIds.ofLogNode(0, 0)) : shardNodes.get(nodeId);
    }

    public ShardNode getOwner(String service, String key) {
        return shardNodes.get(Objects.requireNonNull(durableState.getTopology().findOwner(service, key))
                .id());
    }
}
