package dev.untaint.server.admin.cluster;

import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PlacementStatus;
import dev.untaint.model.codec.ProtocolVersions;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.Move;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.admin.routing.Routing;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that show which process serves each shard, and that drain processes. The coordinator answers them. */
public final class PlacementEndpoints {
    private record StateRequest(@Nullable String state) {}

    private record ProcessJson(
            String name,
            String service,
            String host,
            int port,
            String httpUrl,
            String state,
            String health,
            int protocolVersion,
            List<String> servedShards,
            List<String> standbyShards) {}

    private record ShardJson(
            String name,
            String service,
            int logGroup,
            @Nullable String owner,
            boolean serving,
            @Nullable String standby,
            boolean standbyCurrent,
            @Nullable String movingTo,
            long callsPerSecond) {}

    private record MoveJson(
            String time,
            String shard,
            @Nullable String from,
            @Nullable String to,
            String cause) {}

    private record PlacementJson(
            int protocolVersion,
            long moveCount,
            long failoverCount,
            boolean awaitsHeartbeats,
            List<ProcessJson> processes,
            List<String> removedProcesses,
            List<ShardJson> shards,
            List<MoveJson> moves) {}

    /** One status, with its table. */
    private record View(PlacementStatus status, PlacementTable table) {
        PlacementJson toJson() {
            List<Member> members = table.streamMembers()
                    .filter(member -> member.state() != Member.State.REMOVED)
                    .toList();
            return new PlacementJson(
                    members.stream()
                            .filter(member -> member.state() == Member.State.ACTIVE)
                            .mapToInt(Member::protocolVersion)
                            .reduce(ProtocolVersions.SUPPORTED.max(), Math::min),
                    status.state().moveCount(),
                    status.state().failoverCount(),
                    status.awaitsHeartbeats(),
                    members.stream().map(this::describeProcess).toList(),
                    table.streamMembers()
                            .map(Member::name)
                            .filter(name -> members.stream()
                                    .noneMatch(member -> member.name().equals(name)))
                            .toList(),
                    status.topology().getShards().stream()
                            .map(this::describeShard)
                            .toList(),
                    status.state().moves().reversed().stream()
                            .map(this::describeMove)
                            .toList());
        }

        private ProcessJson describeProcess(Member member) {
            MemberReport report = status.reports().get(member.nodeId());
            List<ShardReport> shards = report == null ? List.of() : report.shards();
            return new ProcessJson(
                    member.name(),
                    member.service(),
                    member.host(),
                    member.port(),
                    member.httpUrl(),
                    Json.formatConstant(member.state()),
                    report == null ? "down" : report.stopping() ? "stopping" : "up",
                    member.protocolVersion(),
                    listShardNames(shards, Set.of(ShardReport.Role.SERVING)),
                    listShardNames(
                            shards,
                            Set.of(
                                    ShardReport.Role.STANDBY,
                                    ShardReport.Role.CATCHING_UP,
                                    ShardReport.Role.DISCONNECTED)));
        }

        private List<String> listShardNames(List<ShardReport> shards, Set<ShardReport.Role> roles) {
            return shards.stream()
                    .filter(shard ->
                            roles.contains(shard.role()) && status.topology().findShard(shard.shardId()) != null)
                    .map(shard -> getShardName(shard.shardId()))
                    .toList();
        }

        private ShardJson describeShard(ShardInfo shard) {
            Assignment assignment = table.getAssignment(shard.id());
            ShardReport owner = status.findShardReport(assignment.ownerId(), shard.id());
            ShardReport standby = status.findShardReport(assignment.standbyId(), shard.id());
            return new ShardJson(
                    shard.getName(),
                    shard.service(),
                    shard.group(),
                    findProcessName(assignment.ownerId()),
                    owner != null && owner.role() == ShardReport.Role.SERVING,
                    findProcessName(assignment.standbyId()),
                    standby != null && standby.role() == ShardReport.Role.STANDBY,
                    assignment.isMoving() ? findProcessName(assignment.targetId()) : null,
                    owner == null ? 0 : owner.callsPerSecond());
        }

        private MoveJson describeMove(Move move) {
            return new MoveJson(
                    Instant.ofEpochMilli(move.timeMillis()).toString(),
                    getShardName(move.shardId()),
                    findProcessName(move.fromNodeId()),
                    findProcessName(move.toNodeId()),
                    move.failover() ? "failover" : "handover");
        }

        private String getShardName(int shardId) {
            ShardInfo shard = status.topology().findShard(shardId);
            return shard == null ? "shard_id " + shardId : shard.getName();
        }

        private @Nullable String findProcessName(int nodeId) {
            Member member = table.findMember(nodeId);
            return member == null ? null : member.name();
        }
    }

    private final LocalReplicas local;
    private final Routing routing;

    public PlacementEndpoints(LocalReplicas local, Routing routing) {
        this.local = local;
        this.routing = routing;
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/placement", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, context -> {
            local.submit(new MetadataCommand.Barrier());
            Json.respond(context, readView().toJson());
        }));
        routes.get("/v1/placement/processes/{name}", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::getState));
        routes.post("/v1/placement/processes/{name}", routing.onCoordinator(LeaderClient.LONG_TIMEOUT, this::setState));
    }

    private void getState(Context context) {
        String name = context.pathParam("name");
        local.submit(new MetadataCommand.Barrier());
        Member.State state = local.readCoordinator(
                        coordinator -> Optional.ofNullable(coordinator.findMemberState(name)))
                .orElseThrow(() -> ApiException.createNotFound("no process has had the name " + name));
        Json.respond(context, new StateRequest(Json.formatConstant(state)));
    }

    private void setState(Context context) {
        String name = context.pathParam("name");
        String stateName = Json.readBody(context, StateRequest.class).state;
        Member.State state = Stream.of(Member.State.values())
                .filter(value -> Json.formatConstant(value).equals(stateName))
                .findFirst()
                .orElseThrow(() -> ApiException.createInvalid("state must be active, draining or removed"));
        local.submit(
                context,
                "process.state",
                name,
                Json.formatConstant(state),
                new MetadataCommand.SetMemberState(name, state));
        Json.respond(context, readView().toJson());
    }

    private View readView() {
        View view = new View(local.readCoordinator(Coordinator::getPlacementStatus), new PlacementTable());
        view.table.applyDelta(view.status.state().table());
        return view;
    }
}
