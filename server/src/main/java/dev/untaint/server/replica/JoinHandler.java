package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.transport.JoinExchange;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Responds to a process that joins the cluster. It runs on the owner thread. */
final class JoinHandler {
    private JoinHandler() {}

    /** {@code coordinator} is null on a node outside the metadata group. */
    static void handleRequest(
            JoinExchange.Request request,
            ClusterFile file,
            LogNodeContext node,
            @Nullable Coordinator coordinator,
            Consumer<JoinExchange.Response> respond) {
        Member member = request.member();
        Topology topology = node.topology().get();
        boolean isRunning = member.nodeId() != Member.NONE;
        // The file of a large cluster takes milliseconds to serialize, and a running process has it.
        IntConsumer sendFile = nodeId -> Thread.startVirtualThread(() -> respond.accept(new JoinExchange.Response(
                isRunning ? "" : addSettings(file, topology, member.service()).toJson(), nodeId, "")));
        if (!request.register() || coordinator == null || !coordinator.isLeader()) {
            sendFile.accept(Member.NONE);
            return;
        }
        String refusal = findRefusal(request, file, coordinator);
        if (!refusal.isEmpty()) {
            respond.accept(JoinExchange.Response.createRefusal(refusal));
        } else if (isRunning && (coordinator.hasMember(member.nodeId()) || isListed(member, file))) {
            sendFile.accept(member.nodeId());
        } else {
            var action = new AuditEntry.Action(
                    node.clusterClock().findMillis().orElse(0),
                    member.name(),
                    "process.join",
                    member.service(),
                    member.host() + ":" + member.port());
            coordinator.submit(
                    new MetadataCommand.Audited(
                            action, MetadataCommand.CODEC.encode(new MetadataCommand.SaveMember(member))),
                    result -> {
                        switch (result) {
                            case CommandResult.Accepted(long nodeId) -> sendFile.accept((int) nodeId);
                            case CommandResult.Conflict(String reason) ->
                                respond.accept(JoinExchange.Response.createRefusal(reason));
                            default -> sendFile.accept(Member.NONE);
                        }
                    });
        }
    }

    /** A file that lacks the nodes of an added service lacks the application's settings for it too. */
    private static ClusterFile addSettings(ClusterFile file, Topology topology, String service) {
        if (file.getServiceNodes().stream().anyMatch(listed -> listed.service().equals(service))) {
            return file;
        }
        return file.withApplicationSettings(topology.getChanges().stream()
                .flatMap(change -> change instanceof LayoutChange.AddService added
                                && added.service().equals(service)
                        ? added.settings().stream()
                        : Stream.empty())
                .collect(Collectors.toMap(LayoutChange.Setting::name, LayoutChange.Setting::value)));
    }

    private static String findRefusal(JoinExchange.Request request, ClusterFile file, Coordinator coordinator) {
        Member member = request.member();
        int nodeId = member.nodeId();
        Topology topology = coordinator.getLayoutStatus().topology();
        if (isListed(member, file)) {
            return "";
        } else if (file.nodes().stream().anyMatch(listed -> listed.name().equalsIgnoreCase(member.name()))) {
            return "the cluster file has a node named " + member.name();
        } else if (!topology.hasService(member.service()) && (nodeId == Member.NONE || !request.wasMember())) {
            return "the cluster has no service named " + member.service();
        } else if (nodeId == Member.NONE) {
            return "";
        }
        ShardInfo shard = topology.findShard(nodeId);
        boolean isFree = (NodeIds.isShard(nodeId) || NodeIds.isJoinedNode(nodeId))
                && (shard == null
                        ? NodeIds.isJoinedNode(nodeId) || request.wasMember()
                        : shard.service().equals(member.service()))
                && file.nodes().stream().noneMatch(listed -> listed.getNodeId() == nodeId);
        return isFree
                ? coordinator.findMemberConflict(member)
                : "node id " + nodeId + " is not available to " + member.name();
    }

    private static boolean isListed(Member member, ClusterFile file) {
        return file.getServiceNodes().stream()
                .anyMatch(listed -> listed.name().equals(member.name()) && listed.getNodeId() == member.nodeId());
    }
}
