package dev.untaint.server.admin.cluster;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.LayoutStatus;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The calls that show and change the layout. The coordinator answers them. A call that starts a change returns once
 * that is durable, and may be repeated. The cluster file only says which nodes exist.
 */
public final class LayoutEndpoints {
    private record GroupRequest(@Nullable Integer group) {}

    private record MoveRequest(
            @Nullable String node, @Nullable Integer group) {}

    /** Without {@code source}, the shard of the service with the most keys is split. */
    private record ShardRequest(
            @Nullable String node, @Nullable String source) {}

    /** {@code nodes} has the entries of a cluster file for all shards of the service. */
    private record ServiceRequest(
            @Nullable List<JsonNode> nodes, @Nullable Map<String, @Nullable String> applicationSettings) {}

    private record RetirementRequest(
            @Nullable String service, @Nullable Boolean retired) {}

    private record ShardJson(
            String node, String service, int shard, int shardId, int logGroup, double keyShare, boolean retired) {}

    private record ChangeJson(String description, long copiedBytes, int handoverAttempts, String waitingFor) {}

    private record LayoutJson(
            int version,
            int logGroups,
            List<ShardJson> shards,
            @Nullable ChangeJson change) {}

    private final LocalReplicas local;
    private final Routing routing;
    private final Supplier<ClusterFile> cluster;

    public LayoutEndpoints(LocalReplicas local, Routing routing, Supplier<ClusterFile> cluster) {
        this.local = local;
        this.routing = routing;
        this.cluster = cluster;
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/layout", createHandler(_ -> new MetadataCommand.Barrier()));
        routes.post("/v1/layout/groups", createHandler(this::parseGroupRequest));
        routes.post("/v1/layout/moves", createHandler(this::parseMoveRequest));
        routes.post("/v1/layout/shards", createHandler(this::parseShardRequest));
        routes.post("/v1/layout/services", createHandler(this::registerService));
        routes.post("/v1/layout/retirements", createHandler(LayoutEndpoints::parseRetirementRequest));
        routes.post("/v1/layout/cancel", createHandler(_ -> new MetadataCommand.CancelLayoutChange()));
    }

    private Handler createHandler(Function<Context, MetadataCommand> parseRequest) {
        return routing.onCoordinator(LeaderClient.LONG_TIMEOUT, context -> {
            readStatus(); // Only the coordinator's cluster file counts.
            MetadataCommand command = parseRequest.apply(context);
            if (command instanceof MetadataCommand.LayoutCommand) {
                // The body of a new service may have secrets in its settings.
                String details = command instanceof MetadataCommand.ChangeLayout(LayoutChange.AddService added)
                        ? added.service()
                        : context.body();
                local.submit(context, "layout.change", "cluster", context.path() + " " + details, command);
            } else {
                local.submit(command);
            }
            Json.respond(context, createJson(readStatus()));
        });
    }

    private LayoutStatus readStatus() {
        return local.readCoordinator(Coordinator::getLayoutStatus);
    }

    private MetadataCommand parseGroupRequest(Context context) {
        int group = requireMember("group", Json.readBody(context, GroupRequest.class).group);
        if (cluster.get().getLogNodes(group).isEmpty()) {
            throw ApiException.createNotFound("the coordinator's cluster file has no log group " + group);
        }
        return new MetadataCommand.ChangeLayout(new LayoutChange.AddGroup(group));
    }

    private MetadataCommand parseMoveRequest(Context context) {
        MoveRequest request = Json.readBody(context, MoveRequest.class);
        return new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(
                getShardId(requireMember("node", request.node)), requireMember("group", request.group)));
    }

    private MetadataCommand parseShardRequest(Context context) {
        ShardRequest request = Json.readBody(context, ShardRequest.class);
        ServiceNodeConfig node = getNode(requireMember("node", request.node));
        String conflict = local.readCoordinator(coordinator -> coordinator.findMemberConflict(node.toMember()));
        if (!conflict.isEmpty()) {
            throw ApiException.createConflict(conflict + "; give the node another name or shard_id");
        }
        Topology topology = readStatus().topology();
        int namedId = request.source == null ? -1 : getShardId(request.source);
        ShardInfo source = topology.getShards().stream()
                .filter(shard -> shard.service().equals(node.service()) && (namedId < 0 || shard.id() == namedId))
                .max(Comparator.comparingDouble(shard -> topology.getKeyShare(shard.id())))
                .orElseThrow(() -> ApiException.createInvalid("service " + node.service() + " has no active shard"
                        + (request.source == null ? "" : " named " + request.source)));
        return new MetadataCommand.ChangeLayout(topology.createSplit(source.id(), node.toShardInfo()));
    }

    /** Makes the service's processes members, so that no other host needs a new cluster file. */
    private MetadataCommand registerService(Context context) {
        ServiceRequest request = Json.readBody(context, ServiceRequest.class);
        List<ServiceNodeConfig> nodes = requireMember("nodes", request.nodes).stream()
                .map(LayoutEndpoints::parseNode)
                .sorted(Comparator.comparingInt(ServiceNodeConfig::shard))
                .toList();
        if (nodes.isEmpty()
                || IntStream.range(0, nodes.size())
                        .anyMatch(index -> nodes.get(index).shard() != index
                                || !nodes.get(index)
                                        .service()
                                        .equals(nodes.getFirst().service()))) {
            throw ApiException.createInvalid("nodes must be the shards of one service, from 0 without gaps");
        }
        var change = new LayoutChange.AddService(
                nodes.getFirst().service(),
                nodes.stream().map(ServiceNodeConfig::toShardInfo).toList(),
                listChangedSettings(request));
        Topology topology = readStatus().topology();
        if (!topology.hasService(change.service())) {
            ClusterFile file = cluster.get();
            try {
                var _ = file.withAddedNodes(nodes.stream()
                        .filter(node -> !file.nodes().contains(node))
                        .map(NodeConfig.class::cast)
                        .toList());
            } catch (InvalidConfigException e) {
                throw ApiException.createInvalid(String.valueOf(e.getMessage()));
            }
            nodes.forEach(node -> local.submit(
                    context, "process.add", node.name(), node.host(), new MetadataCommand.SaveMember(node.toMember())));
        }
        return new MetadataCommand.ChangeLayout(change);
    }

    private List<LayoutChange.Setting> listChangedSettings(ServiceRequest request) {
        Map<String, String> known = cluster.get().applicationSettings();
        return Stream.ofNullable(request.applicationSettings)
                .flatMap(settings -> settings.entrySet().stream())
                .map(entry -> new LayoutChange.Setting(
                        entry.getKey(), requireMember("application_settings." + entry.getKey(), entry.getValue())))
                .filter(setting -> !setting.value().equals(known.get(setting.name())))
                .sorted(Comparator.comparing(LayoutChange.Setting::name))
                .toList();
    }

    private static ServiceNodeConfig parseNode(JsonNode json) {
        try {
            if (ConfigJson.convert(json, NodeConfig.class) instanceof ServiceNodeConfig node) {
                return node;
            }
        } catch (InvalidConfigException e) {
            throw ApiException.createInvalid(String.valueOf(e.getMessage()));
        }
        throw ApiException.createInvalid("each of nodes must have the role service");
    }

    private static MetadataCommand parseRetirementRequest(Context context) {
        RetirementRequest request = Json.readBody(context, RetirementRequest.class);
        return new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(
                requireMember("service", request.service), requireMember("retired", request.retired)));
    }

    /** The coordinator's file need not have the nodes of an added service. */
    private int getShardId(String name) {
        return createJson(readStatus()).shards.stream()
                .filter(shard -> shard.node.equals(name))
                .mapToInt(ShardJson::shardId)
                .findFirst()
                .orElseGet(() -> getNode(name).shardId());
    }

    private ServiceNodeConfig getNode(String name) {
        return cluster.get().getServiceNodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        ApiException.createNotFound("the coordinator's cluster file has no service node " + name));
    }

    private static <T> T requireMember(String name, @Nullable T value) {
        if (value == null) {
            throw ApiException.createInvalid("the body needs " + name);
        }
        return value;
    }

    private LayoutJson createJson(LayoutStatus status) {
        Map<Integer, String> names = new HashMap<>();
        cluster.get().getServiceNodes().forEach(node -> names.put(node.shardId(), node.name()));
        // A home process has its shard's id as its node id.
        local.readCoordinator(Coordinator::getPlacementStatus)
                .state()
                .table()
                .members()
                .forEach(member -> names.putIfAbsent(member.nodeId(), member.name()));
        Topology topology = status.topology();
        topology.getShards().forEach(shard -> names.putIfAbsent(shard.id(), shard.getName()));
        LayoutState.Transfer transfer = status.transfer();
        return new LayoutJson(
                topology.getVersion(),
                topology.getGroupCount(),
                topology.getShards().stream()
                        .map(shard -> new ShardJson(
                                names.getOrDefault(shard.id(), shard.getName()),
                                shard.service(),
                                shard.index(),
                                shard.id(),
                                shard.group(),
                                topology.getKeyShare(shard.id()),
                                topology.isRetired(shard.service())))
                        .toList(),
                transfer == null
                        ? null
                        : new ChangeJson(
                                describeChange(transfer.change(), names),
                                status.copiedBytes(),
                                transfer.attemptCount(),
                                status.waitingFor()));
    }

    private static String describeChange(LayoutChange change, Map<Integer, String> names) {
        return switch (change) {
            case LayoutChange.AddGroup(int group) -> "add log group " + group;
            case LayoutChange.AddService added -> "add service " + added.service();
            case LayoutChange.SetRetired(String service, boolean retired, long _) ->
                (retired ? "retire" : "reinstate") + " service " + service;
            case LayoutChange.MoveStream(int shardId, int group) ->
                "move " + names.get(shardId) + " to log group " + group;
            case LayoutChange.SplitShard split ->
                "split " + names.get(split.shardId()) + " from " + names.get(split.sourceShardId());
        };
    }
}
