package dev.untaint.config;

import static dev.untaint.config.InvalidConfigException.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of {@code cluster.json}, which is the same on every host. Immutable, and valid once constructed.
 *
 * <p>Lookups scan the node list, so callers on a hot path keep the result.
 *
 * @param clusterId distinguishes this cluster's data and peers from those of any other
 * @param application the name of the application that the service nodes run
 * @param applicationSettings passed to the application without interpretation
 * @param addedNodes the names of the nodes that are not part of the initial layout. The replicated logs decide whether
 *     and how they are used.
 * @param hostZones the zone of each host; empty in a cluster without zones
 * @param restoredFrom the backups that have led to this cluster, the oldest first
 * @param copyId distinguishes the peers of a copy from those of its original, whose data it has; or empty
 */
public record ClusterFile(
        String clusterId,
        String application,
        Map<String, String> applicationSettings,
        Settings settings,
        Path adminTokenFile,
        List<NodeConfig> nodes,
        List<String> addedNodes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> hostZones,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RestoreSource> restoredFrom,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String copyId) {
    public static final String FILE_NAME = "cluster.json";
    public static final int FORMAT_VERSION = 1;

    private static final String HOST_ZONES = "host_zones";
    private static final String RESTORED_FROM = "restored_from";
    private static final String COPY_ID = "copy_id";

    public ClusterFile {
        applicationSettings = Collections.unmodifiableMap(new TreeMap<>(applicationSettings));
        nodes = List.copyOf(nodes);
        require(!clusterId.isBlank(), "cluster_id must not be blank");
        require(copyId.matches("[A-Za-z0-9_-]{0,64}"), "copy_id must have up to 64 letters, digits, - and _");
        addedNodes = List.copyOf(addedNodes);
        restoredFrom = List.copyOf(restoredFrom);
        hostZones = Collections.unmodifiableMap(new TreeMap<>(hostZones));
        hostZones.forEach(NodeValidator::validateZoneName);
        NodeValidator.validate(nodes, settings);
        if (!addedNodes.isEmpty()) {
            NodeValidator.validateAddedNodes(nodes, addedNodes, settings);
        }
    }

    /** Creates a file without zones, of a cluster that is not restored. */
    public ClusterFile(
            String clusterId,
            String application,
            Map<String, String> applicationSettings,
            Settings settings,
            Path adminTokenFile,
            List<NodeConfig> nodes,
            List<String> addedNodes) {
        this(
                clusterId,
                application,
                applicationSettings,
                settings,
                adminTokenFile,
                nodes,
                addedNodes,
                Map.of(),
                List.of(),
                "");
    }

    /** Returns this file with {@code zones} for the hosts that have none. */
    public ClusterFile withDefaultZones(Map<String, String> zones) {
        Map<String, String> merged = new TreeMap<>(zones);
        merged.putAll(hostZones);
        return new ClusterFile(
                clusterId,
                application,
                applicationSettings,
                settings,
                adminTokenFile,
                nodes,
                addedNodes,
                merged,
                restoredFrom,
                copyId);
    }

    /** Returns this file with further nodes, which are listed as added. */
    public ClusterFile withAddedNodes(List<NodeConfig> newNodes) {
        return withNodes(
                Stream.concat(nodes.stream(), newNodes.stream()).toList(),
                Stream.concat(addedNodes.stream(), newNodes.stream().map(NodeConfig::name))
                        .toList());
    }

    /** Returns this file with further or changed settings for the application. */
    public ClusterFile withApplicationSettings(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(applicationSettings);
        merged.putAll(overrides);
        return new ClusterFile(
                clusterId,
                application,
                merged,
                settings,
                adminTokenFile,
                nodes,
                addedNodes,
                hostZones,
                restoredFrom,
                copyId);
    }

    ClusterFile withNodes(List<NodeConfig> newNodes, List<String> newAddedNodes) {
        return new ClusterFile(
                clusterId,
                application,
                applicationSettings,
                settings,
                adminTokenFile,
                newNodes,
                newAddedNodes,
                hostZones,
                restoredFrom,
                copyId);
    }

    /** Reads and validates {@code file}, or throws {@link InvalidConfigException}. */
    public static ClusterFile read(Path file) {
        ObjectNode root = ConfigJson.readObject(file);
        try {
            int version = root.path("format_version").asInt(0);
            require(version == FORMAT_VERSION, "format_version must be %d, but is %d", FORMAT_VERSION, version);
            root.remove(List.of("format_version", "admin_urls"));
            root.putIfAbsent("application_settings", root.objectNode());
            root.putIfAbsent("added_nodes", root.arrayNode());
            for (JsonNode node : root.path("nodes")) {
                if (node instanceof ObjectNode object && object.has("replica")) {
                    object.putIfAbsent("incarnation", root.stringNode(""));
                }
            }
            addEmptyMembers(root);
            ClusterFile cluster = ConfigJson.convert(Settings.addDefaults(root), ClusterFile.class);
            cluster.validateZones();
            return cluster;
        } catch (InvalidConfigException e) {
            throw new InvalidConfigException(file + ": " + e.getMessage(), e);
        }
    }

    /** Replaces {@code file} atomically. It also gets {@code admin_urls}, which only clients read. */
    public void write(Path file) {
        ObjectNode root = ConfigJson.MAPPER.createObjectNode().put("format_version", FORMAT_VERSION);
        root.putPOJO("admin_urls", getAdminUrls());
        ConfigJson.write(file, root.setAll(ConfigJson.toObject(this)));
    }

    /** Returns the content for {@link #fromJson}. */
    public String toJson() {
        return ConfigJson.toObject(this).toString();
    }

    /** Reads the content of another host's file, with {@code settingOverrides} for this host. */
    public static ClusterFile fromJson(String json, Map<String, String> settingOverrides) {
        ObjectNode root = Settings.addDefaults(ConfigJson.MAPPER.readValue(json, ObjectNode.class));
        settingOverrides.forEach(root.withObjectProperty("settings")::put);
        addEmptyMembers(root);
        return ConfigJson.convert(root, ClusterFile.class);
    }

    private static void addEmptyMembers(ObjectNode root) {
        root.putIfAbsent(HOST_ZONES, root.objectNode());
        root.putIfAbsent(RESTORED_FROM, root.arrayNode());
        root.putIfAbsent(COPY_ID, root.stringNode(""));
    }

    /**
     * Throws {@link InvalidConfigException} if the loss of one zone would stop a log group or a service. The
     * constructor does not, since a replacement that precedes {@code host_zones} must still apply.
     */
    public void validateZones() {
        ZoneValidator.validate(this);
    }

    /** Returns the zone of the host of {@code node}, or an empty string. */
    public String getZone(NodeConfig node) {
        return hostZones.getOrDefault(node.host(), "");
    }

    /** The member's failure domain is its zone, or else its host. */
    public Member createMember(ServiceProcessConfig node) {
        return node.toMember(hostZones.getOrDefault(node.host(), node.host()));
    }

    /**
     * Returns the replica that leads {@code group} when all are healthy. Consecutive groups take turns among the zones
     * of their replicas. Replicas agree on it only in the file without replacements.
     */
    public int getPreferredLeader(int group) {
        return getLogNodes(group).stream()
                .sorted(Comparator.comparing(this::getZone))
                .toList()
                .get(NodeIds.getPreferredLeader(group))
                .replica();
    }

    /** Returns what two nodes must have in common to talk to each other. */
    public String describeIdentity() {
        return clusterId + describeFixedProperties();
    }

    /** Returns a suffix for handshakes, with what never changes. */
    public String describeFixedProperties() {
        return describeDataProperties() + (copyId.isEmpty() ? "" : ", copy_id " + copyId);
    }

    /** Returns what the stored data depends on. Each initial layout maps keys to other shards. */
    public String describeDataProperties() {
        return settings.describeFixedSettings() + ", initial layout "
                + Long.toHexString(toTopology().getInitialDigest());
    }

    /** Returns the root token that calls send. */
    public String readAdminToken() {
        return readAdminTokens().getFirst();
    }

    /** Returns the root tokens that nodes accept, one for each line. A rotation has two. */
    public List<String> readAdminTokens() {
        try {
            List<String> tokens = TextFiles.readString(adminTokenFile)
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .toList();
            require(!tokens.isEmpty(), "admin_token_file %s is empty", adminTokenFile);
            return tokens;
        } catch (IOException e) {
            throw new InvalidConfigException("cannot read admin_token_file " + adminTokenFile, e);
        }
    }

    /** Returns the initial layout. A client may route by it, since shards forward calls for keys that have moved. */
    public Topology toTopology() {
        Set<String> added = Set.copyOf(addedNodes);
        return new Topology(
                (int) getLogNodes().stream()
                                .filter(node -> !added.contains(node.name()))
                                .count()
                        / NodeIds.REPLICA_COUNT,
                getServiceNodes().stream()
                        .filter(node -> !added.contains(node.name()))
                        .map(ServiceNodeConfig::toShardInfo)
                        .toList());
    }

    public int getLogGroupCount() {
        return getLogNodes().getLast().group() + 1;
    }

    /** Returns those of the log nodes, and then those of the spares, which respond with 503 while they are unused. */
    public List<URI> getAdminUrls() {
        return Stream.<NodeConfig>concat(getLogNodes().stream(), getSpareNodes().stream())
                .map(NodeConfig::getBaseUrl)
                .toList();
    }

    public List<SpareNodeConfig> getSpareNodes() {
        return getNodes(SpareNodeConfig.class);
    }

    /** Returns the service nodes in order of shard id. */
    public List<ServiceNodeConfig> getServiceNodes() {
        return getNodes(ServiceNodeConfig.class);
    }

    /** Returns the log nodes in order of group and replica. */
    public List<LogNodeConfig> getLogNodes() {
        return getNodes(LogNodeConfig.class);
    }

    /** Returns the replicas of {@code group} in order. */
    public List<LogNodeConfig> getLogNodes(int group) {
        return getLogNodes().stream().filter(node -> node.group() == group).toList();
    }

    public NodeConfig getNode(String name) {
        return getNode(name, NodeConfig.class, "node");
    }

    public NodeConfig getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.getNodeId() == nodeId)
                .findFirst()
                .orElseThrow(() -> new InvalidConfigException("the cluster has no node with id " + nodeId));
    }

    public ServiceNodeConfig getServiceNode(String name) {
        return getNode(name, ServiceNodeConfig.class, "service node");
    }

    public ServiceProcessConfig getServiceProcess(String name) {
        return getNode(name, ServiceProcessConfig.class, "service node");
    }

    public LogNodeConfig getLogNode(String name) {
        return getNode(name, LogNodeConfig.class, "log node");
    }

    public NodeConfig getLogNodeOrSpare(String name) {
        return getSpareNodes().stream().anyMatch(node -> node.name().equals(name)) ? getNode(name) : getLogNode(name);
    }

    /** Returns the address for node-to-node messages. Resolves the host name, so it may block. */
    public InetSocketAddress getAddress(int nodeId) {
        return getNode(nodeId).getAddress();
    }

    private <T extends NodeConfig> T getNode(String name, Class<T> type, String description) {
        return getNodes(type).stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidConfigException("the cluster has no " + description + " named " + name));
    }

    private <T extends NodeConfig> List<T> getNodes(Class<T> type) {
        return nodes.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .sorted(Comparator.comparingInt(NodeConfig::getNodeId))
                .toList();
    }
}
