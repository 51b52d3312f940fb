package dev.untaint.protocol.message;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages a node accepts from an authenticated sender. Log nodes are trusted. A shard is trusted only
 * for its own service, and may send nothing that is not listed here. It runs on the receiver's owner thread.
 *
 * <p>A process may send in the name of any shard of its service, since it may get that shard at any time.
 * A {@link StreamMessage.FromShard} needs no further rule, because it names no stream: the receiver uses the
 * sender's.
 */
public final class MessagePolicy {
    /** The receiver waits for no answer with that id, so it ignores one. */
    public static final int NO_RESPONDER = -1;

    /** What a shard waits for. */
    public enum Awaited {
        CALL,
        CHILD_REQUEST
    }

    /** Finds the shard to which the receiver sent a call or a child request. */
    @FunctionalInterface
    public interface Responders {
        /** Returns its id, or {@link #NO_RESPONDER}. {@code receiverId} is a shard or a forwarder. */
        int findResponder(int receiverId, Awaited kind, long id);
    }

    private final int nodeId;
    private final IntFunction<@Nullable String> services;
    private final Responders responders;

    /** {@code services} returns the service of a shard id or a node id, or null if there is none. */
    public MessagePolicy(int nodeId, IntFunction<@Nullable String> services, Responders responders) {
        this.nodeId = nodeId;
        this.services = services;
        this.responders = responders;
    }

    public boolean isPermitted(int senderNodeId, Message message) {
        return switch (message) {
            case Routed routed ->
                maySendAs(senderNodeId, routed.senderId())
                        && isBodyPermitted(routed.senderId(), routed.receiverId(), routed.body());
            case PlacementMessage.Heartbeat heartbeat ->
                NodeIds.isLogNode(nodeId)
                        && (heartbeat.report() == null
                                || heartbeat.report().member().service().equals(services.apply(senderNodeId)));
            case PlacementMessage.Update _, PlacementMessage.MissingStandbys _ -> NodeIds.isLogNode(senderNodeId);
            case PlacementMessage.OwnerUnreachable _ -> !NodeIds.isLogNode(nodeId) && !NodeIds.isLogNode(senderNodeId);
            case PlacementMessage _ -> isSameService(senderNodeId, nodeId);
            case HealthMessage.RelayedProbe _ -> NodeIds.isLogNode(senderNodeId);
            case HealthMessage.Probe probe
            when NodeIds.isLogNode(nodeId) ->
                NodeIds.isLogNode(senderNodeId) || maySendAs(senderNodeId, probe.observerId());
            case HealthMessage.Probe _ -> isSameService(senderNodeId, nodeId);
            case HealthMessage.ProbeReply _ -> NodeIds.isLogNode(senderNodeId) || isSameService(senderNodeId, nodeId);
            default -> isBodyPermitted(senderNodeId, nodeId, message);
        };
    }

    private boolean maySendAs(int senderNodeId, int senderId) {
        return NodeIds.isShard(senderId)
                ? isSameService(senderNodeId, senderId)
                : senderId == (NodeIds.isLogNode(senderNodeId) ? senderNodeId : NodeIds.ofForwarder(senderNodeId));
    }

    private boolean isBodyPermitted(int senderId, int receiverId, Message message) {
        if (NodeIds.isLogNode(senderId)) {
            return !(message instanceof CallMessage || message instanceof StreamMessage.FromShard);
        }
        if (NodeIds.isLogNode(nodeId)) {
            return message instanceof StreamMessage.FromShard || message instanceof InspectionMessage.Response;
        }
        if (message instanceof ContextMessage) {
            return true; // Its random ticket is the permission.
        }
        return message instanceof CallMessage call && isCallPermitted(senderId, receiverId, call);
    }

    private boolean isCallPermitted(int senderId, int receiverId, CallMessage message) {
        return switch (message) {
            case CallMessage.Invoke _, CallMessage.Probe _, CallMessage.ProbeReply _ -> true;
            // These apply only to the calls between their sender and their receiver.
            case CallMessage.PollCalls _,
                    CallMessage.MissingCalls _,
                    CallMessage.ResumableInvoke _,
                    CallMessage.Deferred _,
                    CallMessage.CheckOwners _,
                    CallMessage.OwnersEnded _ -> true;
            // A response counts only as that of its sender.
            case CallMessage.FindUnpairedEffects _,
                    CallMessage.UnpairedEffects _,
                    CallMessage.CheckCallers _,
                    CallMessage.CallersChecked _ -> true;
            // These carry a client's principal, or name another node as the sender.
            case CallMessage.Forward _, CallMessage.RedirectedForward _, CallMessage.RedirectedInvoke _ ->
                isSameService(senderId, nodeId);
            // The watermark applies to the shard in the child's id. After a split, its sibling delivers.
            case CallMessage.Deliver delivery ->
                isSameService(senderId, Ids.getShardId(delivery.request().id()));

            case CallMessage.Refused refused -> mayRespond(senderId, receiverId, Awaited.CALL, refused.callId());
            case CallMessage.Reply reply -> mayRespond(senderId, receiverId, Awaited.CALL, reply.callId());
            case CallMessage.ForwardReply reply ->
                isSameService(senderId, nodeId) && mayRespond(senderId, receiverId, Awaited.CALL, reply.callId());
            case CallMessage.CallerConfirm _ -> true; // It applies only to calls that its sender made.
            case CallMessage.CallerConfirmRequest(long callId) ->
                mayRespond(senderId, receiverId, Awaited.CALL, callId);
            case CallMessage.KeepAlive(long callId) -> mayRespond(senderId, receiverId, Awaited.CALL, callId);
            case CallMessage.Confirm confirm ->
                Arrays.stream(confirm.callIds())
                        .allMatch(callId -> mayRespond(senderId, receiverId, Awaited.CALL, callId));
            case CallMessage.ChildEnded ended ->
                mayRespond(senderId, receiverId, Awaited.CHILD_REQUEST, ended.childId());
            case CallMessage.ChildWaiting waiting ->
                mayRespond(senderId, receiverId, Awaited.CHILD_REQUEST, waiting.childId());
        };
    }

    /** Any shard of the responder's service may answer, because a key's former owner redirects. */
    private boolean mayRespond(int senderId, int receiverId, Awaited kind, long id) {
        int responderId = responders.findResponder(receiverId, kind, id);
        return responderId == NO_RESPONDER || isSameService(senderId, responderId);
    }

    private boolean isSameService(int senderId, int shardId) {
        if (senderId == shardId) {
            return true;
        }
        String service = services.apply(NodeIds.isForwarder(senderId) ? NodeIds.getForwardingNode(senderId) : senderId);
        return service != null && service.equals(services.apply(shardId));
    }
}
