package dev.untaint.server.admin.cluster;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.replica.NodeReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The calls about the whole cluster: its status, checkpoints and counters. */
public final class ClusterEndpoints {
    private static final String GROUP_CHECKPOINT_PATH = AccessControl.INTERNAL_PATH + "checkpoints";
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(1);

    private record GroupStatus(
            String leader, long pendingSends, long pendingEffects, long historyBytes, List<String> downShards) {}

    private record ClusterStatus(
            String coordinator,
            List<String> logLeaders,
            long pendingSends,
            long pendingEffects,
            long historyBytes,
            List<String> downShards,
            @Nullable Double backupLagSeconds,
            boolean effectsHeld) {}

    private record CoordinatorStatus(
            String coordinator, @Nullable Double backupLagSeconds, boolean effectsHeld) {}

    private final NodeReplicas replicas;
    private final LocalReplicas local;
    private final Routing routing;
    private final LeaderClient leaders;
    private final GroupCalls groups;
    private final HealthEndpoint health;

    public ClusterEndpoints(AdminServices services) {
        replicas = services.replicas();
        local = services.local();
        routing = services.routing();
        leaders = services.leaders();
        groups = services.groups();
        health = new HealthEndpoint(services);
    }

    public void register(RoutesConfig routes) {
        health.register(routes);
        routes.get(
                "/v1/status",
                routing.byGroup(LeaderClient.SHORT_TIMEOUT, this::getGroupStatus, this::getClusterStatus),
                QueryCheck.accept("group"));
        routes.get(
                "/v1/log-nodes",
                context -> Lists.stream(
                        context,
                        List.of(),
                        sink -> leaders.probeLogNodes()
                                .forEach((name, isReady) -> sink.accept(
                                        Json.createObject().put("name", name).put("ready", isReady)))));
        routes.get(
                "/v1/coordinator",
                routing.onCoordinator(
                        LeaderClient.SHORT_TIMEOUT,
                        context -> Json.respond(context, local.readCoordinator(this::createCoordinatorStatus))));
        routes.post(
                "/v1/checkpoints",
                routing.onCoordinator(CHECKPOINT_TIMEOUT, this::createCheckpoints),
                QueryCheck.accept("group"));
        routes.post(GROUP_CHECKPOINT_PATH, routing.onGroup(CHECKPOINT_TIMEOUT, this::createCheckpoint));
        routes.get(
                AccessControl.INTERNAL_PATH + "repair-timelines",
                context -> Json.respond(context, local.readReplica(LogGroup::listTimelines)));
        routes.get(
                AccessControl.INTERNAL_PATH + "monotonic-millis",
                context -> Json.respond(context, replicas.getContext().getMonotonicMillis()));
        routes.get(LeaderClient.LEADER_CHECK_PATH, context -> Json.respond(context, local.readGroup(_ -> true)));
        routes.get(
                LeaderClient.COORDINATOR_CHECK_PATH,
                context -> Json.respond(context, local.readCoordinator(_ -> true)));
        routes.post(AccessControl.INTERNAL_PATH + "drop-history-caches", context -> {
            replicas.dropHistoryCaches();
            Json.respond(context, Map.of());
        });
        routes.get(
                "/v1/counters",
                context -> Json.respond(
                        context,
                        Map.of(
                                "cpu_nanos",
                                ProcessHandle.current()
                                        .info()
                                        .totalCpuDuration()
                                        .orElseThrow()
                                        .toNanos())));
    }

    private void getGroupStatus(Context context) {
        Topology topology = replicas.getContext().topology().get();
        List<StreamState> streams = local.readGroup(LogGroup::getStreams);
        List<String> downShards = local.readGroup(group -> streams.stream()
                .map(StreamState::shardId)
                .filter(group::isShardDown)
                .map(shardId -> topology.getShard(shardId).getName())
                .toList());
        Json.respond(
                context,
                new GroupStatus(
                        replicas.getNodeName(),
                        streams.stream()
                                .mapToLong(stream -> stream.summary().pendingSends())
                                .sum(),
                        streams.stream()
                                .mapToLong(stream -> stream.summary().pendingEffects())
                                .sum(),
                        replicas.getHistoryBytes(),
                        downShards));
    }

    private void getClusterStatus(Context context) throws Exception {
        List<GroupStatus> statuses = collectGroupStatuses();
        if (statuses.size() > 1 && statuses.stream().allMatch(group -> group.pendingSends == 0)) {
            // A child request may have sent another in a group that had answered, and ended before its own answered.
            statuses = collectGroupStatuses();
        }
        try (InputStream body = leaders.get(LeaderClient.COORDINATOR, "/v1/coordinator", LeaderClient.SHORT_TIMEOUT)) {
            CoordinatorStatus coordinator = Json.MAPPER.readValue(body, CoordinatorStatus.class);
            Json.respond(
                    context,
                    new ClusterStatus(
                            coordinator.coordinator,
                            statuses.stream().map(GroupStatus::leader).toList(),
                            statuses.stream()
                                    .mapToLong(GroupStatus::pendingSends)
                                    .sum(),
                            statuses.stream()
                                    .mapToLong(GroupStatus::pendingEffects)
                                    .sum(),
                            statuses.stream()
                                    .mapToLong(GroupStatus::historyBytes)
                                    .sum(),
                            statuses.stream()
                                    .flatMap(group -> group.downShards.stream())
                                    .toList(),
                            coordinator.backupLagSeconds,
                            coordinator.effectsHeld));
        }
    }

    private CoordinatorStatus createCoordinatorStatus(Coordinator coordinator) {
        return new CoordinatorStatus(
                replicas.getNodeName(), coordinator.findBackupLagSeconds(), coordinator.isHoldingEffects());
    }

    private List<GroupStatus> collectGroupStatuses() throws InterruptedException {
        return groups.getFromAll("/v1/status", GroupStatus.class, LeaderClient.SHORT_TIMEOUT);
    }

    private void createCheckpoint(Context context) {
        local.readGroup(_ -> replicas.createCheckpoint()).join();
        Json.respond(context, Map.of());
    }

    private void createCheckpoints(Context context) throws IOException {
        IntPredicate isSelected = routing.selectGroups(context);
        String details = Routing.isGroupCall(context) ? "group " + context.queryParam("group") : "";
        local.submit(context, "checkpoint.create", "cluster", details, new MetadataCommand.Barrier());
        for (int group = 0; group < routing.getGroupCount(); group++) {
            if (isSelected.test(group)) {
                leaders.call(group, "POST", Routing.addGroup(GROUP_CHECKPOINT_PATH, group), null, CHECKPOINT_TIMEOUT)
                        .close();
            }
        }
        Json.respond(context, Map.of());
    }
}
