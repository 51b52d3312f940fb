package dev.untaint.server.replica;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.group.LogGroup;
import dev.untaint.control.health.LogNodeHealth;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.PlacementFollower;
import dev.untaint.protocol.environment.ShardAddresses;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.replication.PeerTls;
import dev.untaint.replication.RaftReplica;
import dev.untaint.replication.ReplicaOptions;
import dev.untaint.replication.StateMachineFactory;
import dev.untaint.transport.CpuShortage;
import dev.untaint.transport.JoinExchange;
import dev.untaint.transport.MappedSpillFile;
import dev.untaint.transport.NodeHost;
import dev.untaint.transport.TransportListener;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one log node: its log group's and, in group 0, the metadata group's. It routes the node's messages to
 * their current state machines, which a replica replaces when it rebuilds itself from its peers.
 */
public final class NodeReplicas implements TransportListener, AutoCloseable {
    static final String METADATA_NAME = "metadata";

    private static final int TRACER_HEAP_PERCENT = 60;
    private static final int MIN_TRACER_HEAP_PERCENT = 10;

    /** For the log's caches, and for what each tracer adds in one phase before it checks the budget. */
    private static final long RESERVED_HEAP_BYTES = 512 << 20;

    /** Above the free space at which a log replica stops, so that a repair is refused first. */
    private static final long SPILL_MIN_FREE_BYTES = 128 << 20;

    private static final long CHECK_INTERVAL_MILLIS = 500;
    private static final long METADATA_CHECKPOINT_BYTES = 1 << 20;

    private record Replica(String name, RaftReplica log, ToIntFunction<LogNodeConfig> port) {}

    private final NodeHost host;
    private final LogNodeConfig config;
    private final int preferredGroupLeader;
    private final LogNodeContext context;
    private final PlacementFollower placement;
    private final ShardAddresses.Receiver dispatcher = this::dispatchMessage;
    private final ShardInspections inspections;
    private final LogNodeHealth health;
    private final LossMonitor losses = new LossMonitor(this::hasRecentAppend, this::isGroupRunning);
    private final boolean trackingEnabled;
    private final List<Replica> replicas = new CopyOnWriteArrayList<>();
    private volatile ClusterFile clusterFile;
    private volatile List<String> spareNames;
    private volatile int fileGroupCount;
    private volatile @Nullable GroupMachine group;
    private volatile @Nullable MetadataMachine metadata;
    private @Nullable Future<?> periodicCheck;

    public NodeReplicas(NodeHost host, LogNodeConfig config, int preferredGroupLeader) {
        this.preferredGroupLeader = preferredGroupLeader;
        this.host = host;
        this.config = config;
        clusterFile = host.getClusterFile();
        spareNames = listSpareNames();
        trackingEnabled = clusterFile.settings().trackingEnabled();
        Topology initialTopology = clusterFile.toTopology();
        fileGroupCount = clusterFile.getLogGroupCount();
        Environment environment = host.getEnvironment();
        placement = new PlacementFollower(environment.network(), host.getDirectory()::putMember);
        context = new LogNodeContext(
                config.getNodeId(),
                () -> getTopology(initialTopology),
                () -> fileGroupCount,
                environment,
                host.getLoop().call(() -> new ClusterClock(config.getNodeId(), () -> fileGroupCount, environment)),
                TimeUnit.SECONDS.toMillis(clusterFile.settings().retentionSeconds()),
                clusterFile.settings().maxClosureRequests(),
                createTracerBudget(config.dataDirectory()));
        inspections = new ShardInspections(context, host.getLoop());
        health = host.getLoop().call(() -> new LogNodeHealth(context));
    }

    /** Returns the layout that this node's log group has applied. Any thread may call. */
    private Topology getTopology(Topology initialTopology) {
        GroupMachine machine = group;
        return machine == null ? initialTopology : machine.machine.getTopology();
    }

    /** It also names the replica's directory. */
    static String getGroupName(int group) {
        return "log-" + group;
    }

    /** Returns false if this node has no replica of that log. See {@link RaftReplica#hasBeenCurrent}. */
    boolean isCurrent(int logId) {
        return logId == LogIds.METADATA
                ? config.runsMetadataGroup() && replicas.getLast().log.hasBeenCurrent()
                : replicas.getFirst().log.hasBeenCurrent();
    }

    public void start() throws IOException {
        IncarnationFile.claimDirectory(config, config.dataDirectory().resolve(getGroupName(config.group())));
        if (!clusterFile.settings().abandonOldResubmission()) {
            String name = getGroupName(config.group());
            OldResubmissionCheck.requireFinished(new ReplicaOptions(
                    config.dataDirectory().resolve(name),
                    clusterFile.clusterId(),
                    name,
                    config.replica(),
                    getPeers(LogNodeConfig::replicationPort),
                    0,
                    ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES));
        }
        TrackingSetting.pin(config.dataDirectory(), trackingEnabled);
        var crashFiles =
                new CrashFiles(config.dataDirectory(), Runtime.getRuntime().maxMemory());
        var crashes = new HealthMessage.Crashes(crashFiles.readCrashes());
        context.crashes().setCrashes(context.nodeId(), crashes.workNames());
        context.crashes().setListener(crashFiles::saveActiveWork);
        host.start(this);
        startReplica(
                getGroupName(config.group()),
                LogNodeConfig::replicationPort,
                preferredGroupLeader,
                ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES,
                (log, workingDirectory, checkpointDirectory) -> {
                    GroupMachine machine =
                            GroupMachine.open(context, log, workingDirectory, checkpointDirectory, trackingEnabled);
                    group = machine;
                    losses.setLineage(machine.machine.getLineage());
                    return machine;
                });
        monitorLog(config.group(), replicas.getLast().log);
        if (config.runsMetadataGroup()) {
            // Not the preferred leader of log group 0, so that one crash does not take both.
            startReplica(
                    METADATA_NAME,
                    LogNodeConfig::metadataPort,
                    (preferredGroupLeader + 1) % NodeIds.REPLICA_COUNT,
                    METADATA_CHECKPOINT_BYTES,
                    (log, _, checkpointDirectory) -> {
                        MetadataMachine machine = MetadataMachine.open(
                                context, log, checkpointDirectory, this::getGroupUseMillis, replicas.getFirst().log);
                        metadata = machine;
                        losses.setLineage(machine.machine.getLineage());
                        return machine;
                    });
            monitorLog(LogIds.METADATA, replicas.getLast().log);
        }
        periodicCheck = host.getLoop().scheduleRepeatedly(CHECK_INTERVAL_MILLIS, () -> {
            followClusterFile();
            losses.logChange();
            losses.updateShardCheck();
            context.sendToReplicas(config.group(), crashes);
            placement.sendHeartbeat(Integer.MAX_VALUE, null);
        });
    }

    private void monitorLog(int logId, RaftReplica log) {
        losses.addLog(logId, log);
        host.getLoop().execute(() -> health.addReplica(logId, log));
    }

    private boolean hasRecentAppend() {
        LogGroup own = findGroup();
        return own != null
                && own.getLastAppendMillis()
                        > context.clusterClock().findMillis().orElse(Long.MAX_VALUE) - Leases.DURATION_MILLIS;
    }

    private boolean isGroupRunning() {
        Coordinator coordinator = findCoordinator();
        return coordinator != null && coordinator.isGroupRunning(config.group());
    }

    private long getGroupUseMillis() {
        GroupMachine machine = group;
        return machine == null ? 0 : machine.getLastUseMillis();
    }

    private void startReplica(
            String name,
            ToIntFunction<LogNodeConfig> port,
            int preferredLeader,
            long checkpointBytes,
            StateMachineFactory factory)
            throws IOException {
        var options = new ReplicaOptions(
                config.dataDirectory().resolve(name),
                clusterFile.clusterId(),
                name,
                config.replica(),
                getPeers(port),
                preferredLeader,
                checkpointBytes);
        replicas.add(new Replica(
                name,
                RaftReplica.start(
                        options.withPeerChecks(createPeerTls(), clusterFile.describeFixedProperties(), spareNames)
                                .withCpuShortage(CpuShortage.getInstance()::measure),
                        host.getLoop(),
                        factory),
                port));
    }

    private @Nullable PeerTls createPeerTls() {
        return ClusterTls.find(clusterFile)
                .map(tls -> new PeerTls(
                        tls.createNodeContext(config.name(), Authority.LOG), ClusterTls.PROTOCOL, getPeerSubjects()))
                .orElse(null);
    }

    private List<X500Principal> getPeerSubjects() {
        return clusterFile.getLogNodes(config.group()).stream()
                .map(peer -> ClusterTls.getSubject(peer.name()))
                .toList();
    }

    private List<String> listSpareNames() {
        return host.getDirectory().getReplacements().listSpareNames(config.group());
    }

    /** Any thread may call. */
    public void applyReplacements(ReplacementTable table) {
        host.applyReplacements(table);
        host.getLoop().execute(this::followClusterFile);
    }

    /** Any thread may call. */
    public void announceReplacements(ReplacementTable table) {
        host.announceReplacements(table);
    }

    /** The replica binds its own entry. */
    private List<InetSocketAddress> getPeers(ToIntFunction<LogNodeConfig> port) {
        return clusterFile.getLogNodes(config.group()).stream()
                .map(peer -> InetSocketAddress.createUnresolved(
                        peer.replica() == config.replica()
                                ? clusterFile.settings().getBindHost(peer)
                                : peer.host(),
                        port.applyAsInt(peer)))
                .toList();
    }

    private void followClusterFile() {
        if (!host.getClusterFile().equals(clusterFile) || !listSpareNames().equals(spareNames)) {
            spareNames = listSpareNames();
            clusterFile = host.getClusterFile();
            fileGroupCount = clusterFile.getLogGroupCount();
            replicas.forEach(replica -> replica.log.updatePeers(getPeers(replica.port), spareNames, getPeerSubjects()));
        }
    }

    @Override
    public void onMessage(int senderNodeId, Message message) {
        if (message instanceof PlacementMessage.Update update) {
            placement.onUpdate(senderNodeId, update);
            followShardOwners();
        } else {
            context.shardAddresses().deliverMessage(senderNodeId, message, dispatcher);
        }
    }

    /** A group's leader knows the owners of its own streams. For all other shards, the placement table has them. */
    private void followShardOwners() {
        LogGroup own = findGroup();
        Topology topology = context.topology().get();
        placement
                .getTable()
                .streamAssignments()
                .filter(assignment -> assignment.ownerId() != Member.NONE)
                .forEach(assignment -> {
                    ShardInfo shard = topology.findShard(assignment.shardId());
                    if (own == null || !own.isLeader() || shard == null || shard.group() != context.getGroup()) {
                        context.shardAddresses().setOwner(assignment.shardId(), assignment.ownerId());
                    }
                });
    }

    private void dispatchMessage(int senderNodeId, Message message) {
        GroupMachine groupMachine = group;
        if (message instanceof ControlMessage && !NodeIds.isLogNode(senderNodeId)) {
            return; // A shard has no say in repairs.
        }
        health.onMessage(senderNodeId, message);
        if (message instanceof ControlMessage.TimeSample sample) {
            context.clusterClock().onSample(senderNodeId, sample);
        } else if (message instanceof HealthMessage.Crashes crashes) {
            context.crashes().setCrashes(senderNodeId, crashes.workNames());
        } else if (Coordinator.isReceiver(message)) {
            MetadataMachine metadataMachine = metadata;
            if (metadataMachine != null) {
                metadataMachine.deliverMessage(coordinator -> coordinator.onMessage(senderNodeId, message));
            }
        } else if (message instanceof InspectionMessage.Response response) {
            inspections.onResponse(senderNodeId, response);
        } else if ((message instanceof StreamMessage.OpenStream
                        || message instanceof StreamMessage.Follow
                        || message instanceof StreamMessage.CheckReceipt)
                && !losses.getStopReason(config.group()).isEmpty()) {
            context.send(senderNodeId, new StreamMessage.GroupStopped(losses.getStopReason(config.group())));
        } else if (groupMachine != null) {
            groupMachine.onMessage(senderNodeId, message);
        }
    }

    @Override
    public void onJoin(JoinExchange.Request request, Consumer<JoinExchange.Response> respond) {
        JoinHandler.handleRequest(request, host.getWrittenClusterFile(), context, findCoordinator(), respond);
    }

    @Override
    public void onPeerStalled(int nodeId) {
        LogGroup logGroup = findGroup();
        if (logGroup != null) {
            logGroup.onProcessStalled(nodeId);
        }
        Coordinator coordinator = findCoordinator();
        if (coordinator != null) {
            coordinator.onProcessStalled(nodeId);
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        // Every message to and from a log node is repeated until it has had its effect.
    }

    /** Only the owner thread may call this, and use the result. */
    public @Nullable LogGroup findGroup() {
        GroupMachine machine = group;
        return machine == null ? null : machine.findMachine();
    }

    /** Only the owner thread may call this, and use the result. */
    public @Nullable Coordinator findCoordinator() {
        MetadataMachine machine = metadata;
        return machine == null ? null : machine.findMachine();
    }

    /** Returns null unless this node has a replica of that log. */
    public @Nullable RaftReplica findReplica(int logId) {
        String name = logId == LogIds.METADATA ? METADATA_NAME : getGroupName(logId);
        return replicas.stream()
                .filter(replica -> replica.name.equals(name))
                .map(Replica::log)
                .findAny()
                .orElse(null);
    }

    /** Returns the cluster file without the replacements by spares. */
    public ClusterFile getWrittenClusterFile() {
        return host.getWrittenClusterFile();
    }

    public Executor getOwnerExecutor() {
        return host.getLoop();
    }

    public LogNodeContext getContext() {
        return context;
    }

    public LossMonitor getLosses() {
        return losses;
    }

    public LogNodeHealth getHealth() {
        return health;
    }

    public ShardInspections getInspections() {
        return inspections;
    }

    /** Returns the setting as of start-up, which decides whether the history has indexes. */
    public boolean isTrackingEnabled() {
        return trackingEnabled;
    }

    public Path getDataDirectory() {
        return config.dataDirectory();
    }

    public String getNodeName() {
        return config.name();
    }

    /** Seals the history of this node's log group, which makes its size on disk final. */
    public CompletableFuture<Void> createCheckpoint() {
        return replicas.getFirst().log.createCheckpoint();
    }

    public void dropHistoryCaches() {
        GroupMachine machine = group;
        if (machine != null) {
            machine.getHistory().dropCaches();
        }
    }

    public long getHistoryBytes() {
        GroupMachine machine = group;
        return machine == null
                ? 0
                : machine.getHistory().getDiskBytes()
                        + machine.getHistory().getUnsealedBytes()
                        + replicas.stream()
                                .mapToLong(replica -> replica.log.getParityBytes())
                                .sum();
    }

    /** Blocks until the owner thread has filled the page. */
    public MetricsPage createMetricsPage() {
        MetricsPage page = new MetricsPage(getReadinessError().isEmpty());
        host.getCertificates().findExpiry().ifPresent(page::addCertificateExpiry);
        page.addGauge("log_stopped", losses.getEvidence().isEmpty() ? 0 : 1);
        page.addGauge("history_bytes", (double) getHistoryBytes());
        page.addDisk(config.dataDirectory());
        host.getLoop().run(() -> {
            int findingCount = health.listFindings(config.group()).size()
                    + health.listFindings(LogIds.METADATA).size();
            page.addGauge("partial_failures", findingCount);
            replicas.forEach(replica -> LogNodeMetrics.addReplica(page, replica.name, replica.log));
            Coordinator coordinator = findCoordinator();
            if (coordinator != null && coordinator.isLeader()) {
                LogNodeMetrics.addRepairs(page, coordinator);
            }
        });
        return page;
    }

    /** Returns why this node is not a working member of its groups, or an empty string. */
    public String getError() {
        return host.getCertificates().findError().orElseGet(this::getReplicaError);
    }

    /** Returns {@link #getError}, or else why no peer of this node should stop now, or an empty string. */
    public String getReadinessError() {
        String error = getError();
        return !error.isEmpty()
                ? error
                : replicas.stream()
                        .filter(replica -> !replica.log.isInSync())
                        .map(replica -> "catching up with the leader of " + replica.name)
                        .findFirst()
                        .orElse("");
    }

    /** See {@link LogGroup#isAwaitingCheck}. */
    public boolean isAwaitingCheck() {
        GroupMachine machine = group;
        return machine != null && machine.machine.isAwaitingCheck();
    }

    private String getReplicaError() {
        String loss = losses.getError();
        if (!loss.isEmpty()) {
            return loss;
        }
        for (Replica replica : replicas) {
            String error = replica.log.getError();
            if (!error.isEmpty() || replica.log.getLeaderReplica() < 0) {
                return error.isEmpty() ? "no leader is known" : error;
            }
        }
        if (health.isDegraded()) {
            return "it has given up a leadership, and its disk or CPU is still slow";
        }
        GroupMachine machine = group;
        return machine == null
                ? "the history is loading"
                : Objects.requireNonNullElse(machine.getHistory().getError(), "");
    }

    @Override
    public void close() {
        if (periodicCheck != null) {
            periodicCheck.cancel(false);
        }
        replicas.forEach(replica -> replica.log.giveUpLeadership());
        replicas.forEach(replica -> replica.log.close());
    }

    private static MemoryBudget createTracerBudget(Path spillDirectory) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new MemoryBudget(
                Math.clamp(
                        heapBytes - RESERVED_HEAP_BYTES,
                        heapBytes / 100 * MIN_TRACER_HEAP_PERCENT,
                        heapBytes / 100 * TRACER_HEAP_PERCENT),
                () -> new MappedSpillFile(spillDirectory, SPILL_MIN_FREE_BYTES),
                Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("G1HeapRegionSize")
                        .getValue()));
    }
}
