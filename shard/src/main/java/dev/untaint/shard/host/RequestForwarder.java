package dev.untaint.shard.host;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.StepException;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ShardMessage;
import dev.untaint.shard.ForwardedRequest;
import dev.untaint.shard.IngressRequest;
import dev.untaint.shard.IngressResponse;
import dev.untaint.shard.RequestBudget;
import dev.untaint.shard.call.PendingReplies;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes a process's client requests to the owners of their keys, in this process or another. It belongs to no shard,
 * so a process takes requests whichever shards it serves, and a move fails none. It runs on the owner thread.
 */
final class RequestForwarder {
    final PendingReplies pendingReplies;

    private final HostContext host;
    private final IntFunction<@Nullable HostedShard> findHostedShard;
    private final RequestBudget budget = new RequestBudget();
    private long lastCallId;
    private long forwardedCount;

    RequestForwarder(HostContext host, IntFunction<@Nullable HostedShard> findHostedShard) {
        this.host = host;
        this.findHostedShard = findHostedShard;
        // A random start keeps a late reply to an earlier process from matching a request of this one.
        lastCallId = host.environment.random().nextLong() >>> 9;
        int forwarderId = NodeIds.ofForwarder(host.self.nodeId());
        pendingReplies = new PendingReplies(
                host.environment.clock(),
                host.options.timeoutMillis(),
                () -> ++lastCallId,
                (shardId, message) -> host.router.send(forwarderId, 0, shardId, message),
                () -> host.topology);
    }

    long getForwardedCount() {
        return forwardedCount;
    }

    void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        ShardInfo owner = host.topology.findOwner(host.self.service(), request.key());
        if (owner == null) {
            onResponse.accept(request.createRefusal(
                    host.code, Outcome.UNAVAILABLE, "service " + host.self.service() + " is not part of the cluster"));
            return;
        } else if (host.topology.isRetired(owner.service()) && !request.isKeyedCommand(host.code)) {
            // Only the owner's journal tells whether a keyed command has run.
            onResponse.accept(IngressResponse.createFailure(
                    Outcome.INVALID_REQUEST, DeploymentHistory.describeRetirement(owner.service())));
            return;
        }
        HostedShard local = findHostedShard.apply(owner.id());
        if (local != null && local.shard.isServing()) {
            local.health.onCall(host.self.nodeId());
            local.shard.submit(request, response -> {
                if (mayRepeat(request, response) && !local.shard.isServing() && !local.isStopping()) {
                    // Its shard may have moved.
                    forward(response.requestId() == Ids.NONE ? request : request.markResent(), owner.id(), onResponse);
                } else {
                    onResponse.accept(response);
                }
            });
        } else if (local != null
                && local.isStopping()
                && !local.shard.wasHandedOver()
                && host.router.getNodeId(owner.id()) == host.self.nodeId()) {
            onResponse.accept(request.createRefusal(host.code, Outcome.UNAVAILABLE, owner.getName() + " is stopping"));
        } else {
            forward(request, owner.id(), onResponse);
        }
    }

    /**
     * A command that has an id may have recorded reads. Without an idempotency key, a repetition would be a second
     * request in the history.
     */
    private boolean mayRepeat(IngressRequest request, IngressResponse response) {
        Outcome outcome = response.output().outcome();
        if (outcome.isInterruption() && request.isKeyedCommand(host.code)) {
            return true;
        }
        return outcome == Outcome.UNAVAILABLE
                && (response.requestId() == Ids.NONE || Ids.isQuery(response.requestId()));
    }

    private void forward(IngressRequest request, int ownerId, Consumer<IngressResponse> onResponse) {
        int inputBytes = request.input().length;
        HandlerInfo handler;
        try {
            handler = request.validate(host.self.service(), host.code, host.options.limits());
        } catch (StepException error) {
            onResponse.accept(new IngressResponse(error.toOutput(), Ids.NONE, 0, false));
            return;
        }
        if (!budget.hasCapacity(inputBytes)) {
            onResponse.accept(request.createRefusal(
                    host.code, Outcome.OVERLOADED, host.self.name() + " has too many requests in progress"));
            return;
        }
        forwardedCount++;
        budget.countRequest(1, inputBytes);
        pendingReplies.start(new ForwardedRequest(ownerId, request, !handler.query(), response -> {
            budget.countRequest(-1, inputBytes);
            onResponse.accept(response);
        }));
    }

    void onMessage(int senderId, ShardMessage message) {
        switch (message) {
            case CallMessage.ForwardReply reply -> ForwardedRequest.deliverReply(pendingReplies, reply);
            case CallMessage.KeepAlive(long callId) -> pendingReplies.keepAlive(callId);
            case CallMessage.ProbeReply _ -> pendingReplies.onProbeReply(senderId);
            case CallMessage.Refused refused -> pendingReplies.onRefused(senderId, refused);
            default -> {
                // A forwarder makes no other requests.
            }
        }
    }
}
