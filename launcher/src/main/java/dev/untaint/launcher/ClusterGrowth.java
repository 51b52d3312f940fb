package dev.untaint.launcher;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Layout;
import dev.untaint.client.Placement;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.server.replica.LogFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Adds log groups, services and shards to a running cluster, and moves streams. Each addition takes the first nodes of
 * the cluster file that the layout does not have yet, so an interrupted one is resumed by repeating it. If there are
 * none and all nodes are on this machine, it creates them. Not thread-safe.
 */
public final class ClusterGrowth implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(1);

    private final ClusterDirectory directory;
    private final @Nullable Integer basePort;
    private final Consumer<Layout> onProgress;
    private final AdminClient admin;

    /** New nodes take ports from {@code basePort}, or else after the highest one on their host. */
    public ClusterGrowth(ClusterDirectory directory, @Nullable Integer basePort, Consumer<Layout> onProgress) {
        this(directory, new AdminClient(directory.readClusterFile()), basePort, onProgress);
    }

    /** Like the other constructor, but uses and closes {@code admin} instead of a client with the root token. */
    public ClusterGrowth(
            ClusterDirectory directory, AdminClient admin, @Nullable Integer basePort, Consumer<Layout> onProgress) {
        this.directory = directory;
        this.basePort = basePort;
        this.onProgress = onProgress;
        this.admin = admin;
    }

    /** Writes the next log group into the cluster file, with its replicas spread over {@code hosts}. */
    public List<NodeConfig> writeGroup(List<String> hosts) {
        ClusterFile file = directory.readClusterFile();
        NodeAllocator allocator = NodeAllocator.continueFile(file, basePort);
        String incarnation = UUID.randomUUID().toString();
        return writeNodes(
                file,
                IntStream.range(0, NodeIds.REPLICA_COUNT)
                        .<NodeConfig>mapToObj(replica -> allocator
                                .createLogNode(file.getLogGroupCount(), replica, hosts.get(replica % hosts.size()))
                                .withIncarnation(incarnation))
                        .toList());
    }

    /** Writes the next shard of {@code service} into the cluster file. Its default group has the fewest shards. */
    public ServiceNodeConfig writeShard(String service, @Nullable Integer group, String host)
            throws InterruptedException {
        ClusterFile file = directory.readClusterFile();
        Layout layout = admin.getLayout();
        int index = listNodes(service).size();
        require(
                layout.shards().stream()
                                .filter(shard -> shard.service().equals(service))
                                .count()
                        <= index,
                "the cluster file lacks shards of service %s; use a copy that has them all",
                service);
        require(index > 0, "the cluster has no service named %s", service);
        int selectedGroup = group != null ? group : layout.findLeastUsedGroup();
        require(
                selectedGroup >= 0 && selectedGroup < layout.logGroups(),
                "log group %d has not been added",
                selectedGroup);
        var shard = new ShardInfo(getNextShardId(file, layout), service, index, selectedGroup);
        ServiceNodeConfig node = NodeAllocator.continueFile(file, basePort)
                .createServiceNode(selectNodeName(shard, admin.getPlacement()), shard, host);
        writeNodes(file, List.of(node));
        return node;
    }

    /** Writes the shards of a new service into the cluster file, spread over {@code hosts} and the log groups. */
    public List<NodeConfig> writeService(
            String service, int shardCount, List<String> hosts, Map<String, String> applicationSettings)
            throws InterruptedException {
        ClusterFile file = directory.readClusterFile().withApplicationSettings(applicationSettings);
        Layout layout = admin.getLayout();
        require(
                shardCount > 0 && shardCount <= NodeIds.MAX_SHARDS,
                "a service needs 1 to %d shards, not %d",
                NodeIds.MAX_SHARDS,
                shardCount);
        require(
                listNodes(service).isEmpty() && !hasService(layout, service),
                "the cluster already has a service named %s",
                service);
        require(
                !isLocal(file)
                        || Applications.load(file.application()).services(file.applicationSettings()).stream()
                                .anyMatch(defined -> defined.name().equals(service)),
                "application '%s' has no service '%s' with the values of the settings %s",
                file.application(),
                service,
                file.applicationSettings().keySet());
        int firstId = getNextShardId(file, layout);
        Placement placement = admin.getPlacement();
        int firstGroup = layout.findLeastUsedGroup();
        NodeAllocator allocator = NodeAllocator.continueFile(file, basePort);
        List<NodeConfig> nodes = new ArrayList<>();
        for (int index = 0; index < shardCount; index++) {
            var shard = new ShardInfo(firstId + index, service, index, (firstGroup + index) % layout.logGroups());
            nodes.add(allocator.createServiceNode(
                    selectNodeName(shard, placement), shard, hosts.get(index % hosts.size())));
        }
        return writeNodes(file, nodes);
    }

    /** The coordinator refuses a node with the name of another process, even a removed one. */
    private String selectNodeName(ShardInfo shard, Placement placement) throws InterruptedException {
        Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        usedNames.addAll(placement.removedProcesses());
        placement.processes().forEach(process -> usedNames.add(process.name()));
        String name = shard.getName();
        for (int attempt = 1; usedNames.contains(name) || admin.isProcessNameUsed(name); attempt++) {
            name = shard.getName() + "-home" + (attempt == 1 ? "" : "-" + attempt);
        }
        return name;
    }

    /** A copy of the file may lack added services, and the layout lacks the nodes that have yet to be added. */
    private static int getNextShardId(ClusterFile file, Layout layout) {
        return 1
                + IntStream.concat(
                                layout.shards().stream().mapToInt(Layout.Shard::shardId),
                                file.getServiceNodes().stream().mapToInt(ServiceNodeConfig::shardId))
                        .max()
                        .orElse(-1);
    }

    /** Returns the layout once it has {@code service}, and all shards serve. It reinstates a retired one. */
    public Layout addService(String service, int shardCount, Map<String, String> applicationSettings)
            throws InterruptedException {
        requireOperator();
        if (hasService(admin.getLayout(), service)) {
            return admin.setServiceRetired(service, false);
        }
        if (listNodes(service).isEmpty()) {
            writeService(service, shardCount, List.of(getLocalHost()), applicationSettings);
        }
        startLocalNodes(listNodes(service));
        admin.addService(listNodes(service), directory.readClusterFile().applicationSettings());
        Layout added = awaitChange(layout -> hasService(layout, service));
        Instant deadline = Instant.now().plus(SERVING_TIMEOUT);
        while (admin.getPlacement().shards().stream()
                .anyMatch(shard -> shard.service().equals(service) && !shard.serving())) {
            if (Instant.now().isAfter(deadline)) {
                throw new LaunchException(
                        "service " + service + " is added, but not all of its shards serve; start its nodes");
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return added;
    }

    private List<ServiceNodeConfig> listNodes(String service) {
        return directory.readClusterFile().getServiceNodes().stream()
                .filter(node -> node.service().equals(service))
                .toList();
    }

    private static boolean hasService(Layout layout, String service) {
        return layout.shards().stream().anyMatch(shard -> shard.service().equals(service));
    }

    /** Returns the layout once it has one more log group. */
    public Layout addGroup() throws InterruptedException {
        requireOperator();
        int group = admin.getLayout().logGroups();
        if (directory.readClusterFile().getLogGroupCount() == group) {
            writeGroup(List.of(getLocalHost()));
        }
        startLocalNodes(directory.readClusterFile().getLogNodes(group));
        admin.addGroup(group);
        return awaitChange(layout -> layout.logGroups() > group);
    }

    /** Returns the layout once {@code service} has one more shard, which is split from {@code source} if given. */
    public Layout addShard(String service, @Nullable Integer group, @Nullable String source)
            throws InterruptedException {
        requireOperator();
        Layout before = admin.getLayout();
        require(
                source == null
                        || before.findShard(source)
                                .filter(shard -> shard.service().equals(service))
                                .isPresent(),
                "service %s has no active shard named %s",
                service,
                String.valueOf(source));
        Optional<ServiceNodeConfig> pending = directory.readClusterFile().getServiceNodes().stream()
                .filter(node -> node.service().equals(service)
                        && before.findShard(node.name()).isEmpty())
                .findFirst();
        ServiceNodeConfig node = pending.isPresent() ? pending.get() : writeShard(service, group, getLocalHost());
        require(
                group == null || group == node.logGroup(),
                "the cluster file has %s, which is added first, with log_group %d",
                node.name(),
                node.logGroup());
        startLocalNodes(List.of(node));
        admin.addShard(node.name(), source);
        return awaitChange(layout -> layout.findShard(node.name()).isPresent());
    }

    /** Returns the layout once {@code group} holds the stream of the shard {@code nodeName}. */
    public Layout moveStream(String nodeName, int group) throws InterruptedException {
        admin.moveStream(nodeName, group);
        return awaitChange(layout -> layout.findShard(nodeName)
                .filter(shard -> shard.logGroup() == group)
                .isPresent());
    }

    /** Fails before any node is written or started, which the refusal of the change itself would not. */
    private void requireOperator() throws InterruptedException {
        JsonNode identity = admin.get("/v1/identity");
        require(
                identity.path("role").asString().equals("operator"),
                "the change needs an operator's token, and %s is a %s",
                identity.path("name").asString(),
                identity.path("role").asString());
    }

    private Layout awaitChange(Predicate<Layout> isComplete) throws InterruptedException {
        while (true) {
            Layout layout = admin.getLayout();
            if (isComplete.test(layout)) {
                return layout;
            } else if (layout.change() == null) {
                throw new LaunchException("the layout change was cancelled");
            }
            onProgress.accept(layout);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private List<NodeConfig> writeNodes(ClusterFile file, List<NodeConfig> nodes) {
        ClusterFile extended = file.withAddedNodes(nodes);
        extended.validateZones();
        if (isLocal(extended)) {
            nodes.forEach(ClusterGrowth::requireNoData);
            nodes.forEach(Ports::requireFree);
            if (extended.settings().tlsEnabled()) {
                CertificateIssuer.issueCertificates(extended, Instant.now());
            }
            nodes.forEach(LogFormatter::formatNode);
        }
        extended.write(directory.getClusterFilePath());
        return nodes;
    }

    /** Data from before a restore would make the cluster report a loss, and adopt the abandoned layout. */
    private static void requireNoData(NodeConfig node) {
        String[] entries = node.dataDirectory().toFile().list((_, name) -> !name.equals("lost+found"));
        require(
                entries == null || entries.length == 0,
                "the data directory %s of the new node %s is not empty; move its contents away first",
                node.dataDirectory(),
                node.name());
    }

    private void startLocalNodes(List<? extends NodeConfig> nodes) throws InterruptedException {
        if (isLocal(directory.readClusterFile())) {
            // The running nodes must know the new addresses before any message needs them.
            Thread.sleep(ClusterFileWatcher.POLL_INTERVAL.multipliedBy(2));
            LocalCluster.open(directory.path()).up(nodes::contains);
        }
    }

    private String getLocalHost() {
        ClusterFile file = directory.readClusterFile();
        require(isLocal(file), "the cluster file has no node to add; write one with --host first");
        return file.nodes().getLast().host();
    }

    private boolean isLocal(ClusterFile file) {
        return directory.hasSpec() && file.nodes().stream().allMatch(NodeConfig::isOnLoopback);
    }

    @Override
    public void close() {
        admin.close();
    }
}
