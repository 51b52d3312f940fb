package dev.untaint.core.shard;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.shard.stream.ShardContext;

/** Passes the messages of log nodes to a shard's life cycle or its present session. It runs on the owner thread. */
final class GroupMessageDispatcher {
    private final ShardContext context;
    private final StreamLifecycle lifecycle;

    GroupMessageDispatcher(ShardContext context, StreamLifecycle lifecycle) {
        this.context = context;
        this.lifecycle = lifecycle;
    }

    void dispatchMessage(int senderNodeId, StreamMessage.FromGroup message) {
        if (message instanceof StreamMessage.LayoutUpdate update) {
            lifecycle.onLayoutUpdate(update);
        } else if (message instanceof StreamMessage.ShardDirective directive) {
            lifecycle.adoptLayout(directive.layout().changes());
        }
        if (context.group.isInGroup(senderNodeId) && !lifecycle.onGroupMessage(senderNodeId, message)) {
            dispatchToSession(lifecycle.getSession(), senderNodeId, message);
        }
    }

    private void dispatchToSession(Session session, int senderNodeId, StreamMessage.FromGroup message) {
        long writerEpoch = session.stream.getWriterEpoch();
        boolean releasing = lifecycle.isReleasing();
        switch (message) {
            case StreamMessage.AppendAck ack
            when ack.writerEpoch() == writerEpoch -> {
                if (ack.clusterTimeMillis() != ClusterClock.UNKNOWN_MILLIS) {
                    context.clusterClock.addSample(ack.clusterTimeMillis(), context.getMonotonicMillis());
                }
                lifecycle.onAck(ack);
                followLeader(senderNodeId, ack.term());
                session.calls.admission.retryParkedCalls();
            }
            case StreamMessage.ShardDirective directive
            when directive.writerEpoch() == writerEpoch -> {
                followLeader(senderNodeId, directive.stamp().term());
                session.execute(() -> session.repair.onDirective(directive));
            }
            case StreamMessage.NotLeader(int leaderReplica)
            when context.group.isLeader(senderNodeId) -> session.stream.onLeaderLost(leaderReplica);
            case StreamMessage.PolicyReply reply when !releasing -> session.calls.policy.onMessage(reply);
            case StreamMessage.Fetched fetched -> session.recovery.onFetched(fetched);
            case StreamMessage.FeedChunk chunk when !releasing -> session.repair.onChunk(chunk);
            case StreamMessage.RevisionChunk chunk when !releasing -> session.repair.revisions.onChunk(chunk);
            case StreamMessage.OutputResult result when !releasing -> session.repair.lookups.outputs.onResult(result);
            case StreamMessage.TaskRequest request -> session.tasks.onMessage(senderNodeId, request);
            case StreamMessage.RecentMembers members -> session.repair.lookups.onRecentMembers(members);
            case StreamMessage.LookupResult result when !releasing -> session.repair.lookups.onResult(result);
            default -> {
                // It belongs to an earlier session, or comes from a replica that the shard has turned away from.
            }
        }
    }

    private void followLeader(int nodeId, long term) {
        if (context.group.followLeader(nodeId, term)) {
            lifecycle.getSession().stream.resendAppends();
        }
    }
}
