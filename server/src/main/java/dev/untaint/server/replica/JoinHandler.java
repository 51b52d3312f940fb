package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.coordinator.AuditEntry;
import dev.untaint.core.coordinator.CommandResult;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.placement.Member;
import dev.untaint.transport.JoinExchange;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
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
        Member member = request.member().withNodeId(Member.NONE);
        // The file of a large cluster takes milliseconds to serialize.
        IntConsumer sendFile = nodeId ->
                Thread.startVirtualThread(() -> respond.accept(new JoinExchange.Response(file.toJson(), nodeId, "")));
        if (!request.register() || coordinator == null || !coordinator.isLeader()) {
            sendFile.accept(Member.NONE);
        } else if (file.nodes().stream().anyMatch(listed -> listed.name().equalsIgnoreCase(member.name()))) {
            respond.accept(JoinExchange.Response.createRefusal("the cluster file has a node named " + member.name()));
        } else if (!coordinator.getLayoutStatus().topology().hasService(member.service())) {
            respond.accept(JoinExchange.Response.createRefusal("the cluster has no service named " + member.service()));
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
}
