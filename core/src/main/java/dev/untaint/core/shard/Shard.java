package dev.untaint.core.shard;

import dev.untaint.core.cluster.Environment;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.InspectionMessage;
import dev.untaint.core.message.Message;
import dev.untaint.core.message.MessagePolicy;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.shard.call.GracefulStop;
import dev.untaint.core.shard.call.PendingReplies;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.core.shard.stream.Standby;
import dev.untaint.core.step.ServiceCode;
import dev.untaint.core.store.InMemoryStore;
import dev.untaint.core.store.Store;
import java.util.function.Consumer;

/**
 * The state machine of a service shard. It has no threads, I/O, clock or randomness of its own. Every method and
 * callback runs on the owner thread.
 *
 * <p>This class is its interface. {@link StreamLifecycle} owns the stream, and a {@link Session} does the work.
 */
public final class Shard {
    /** The longest time for which {@link #stop} waits for running calls. */
    public static final long MAX_DRAIN_MILLIS = GracefulStop.MAX_MILLIS;

    private final ShardContext context;
    private final StreamLifecycle lifecycle;
    private final GroupMessageDispatcher groupMessages;

    /** Creates a shard that has no disk for feeds. */
    public Shard(
            ShardInfo info,
            Topology topology,
            ShardOptions options,
            Environment environment,
            Store store,
            ServiceCode code) {
        this(info, topology, options, environment, store, new InMemoryStore(), code);
    }

    /** {@code feedStore} is empty, and takes the feeds that exceed {@link ShardOptions#feedMemoryBytes}. */
    public Shard(
            ShardInfo info,
            Topology topology,
            ShardOptions options,
            Environment environment,
            Store store,
            Store feedStore,
            ServiceCode code) {
        context = new ShardContext(info, topology, options, environment, store, code);
        lifecycle = new StreamLifecycle(context, feedStore);
        groupMessages = new GroupMessageDispatcher(context, lifecycle);
    }

    /** Starts to open the stream. Call it once. */
    public void start() {
        lifecycle.start();
    }

    /** Starts to follow the stream, and opens it when the group offers it. Call it once, in place of {@link #start}. */
    public void startAsStandby() {
        lifecycle.enterStandby();
        start();
    }

    public void onMessage(int senderNodeId, Message message) {
        context.events.execute(() -> {
            if (message instanceof CallMessage call) {
                getSession().onCallMessage(senderNodeId, call);
            } else if (message instanceof InspectionMessage.Inspect question) {
                getSession().inspector.onInspect(senderNodeId, question);
            } else if (message instanceof InspectionMessage.ListChildren question) {
                getSession().outbox.interruptedChildren.onListChildren(senderNodeId, question);
            } else if (message instanceof InspectionMessage.DismissChildren order) {
                getSession().outbox.interruptedChildren.onDismissChildren(senderNodeId, order);
            } else if (message instanceof InspectionMessage.PreviewPairings request) {
                getSession().repair.pairingRequests.onPreview(senderNodeId, request);
            } else if (message instanceof InspectionMessage.ReleaseEffects request) {
                getSession().repair.pairingRequests.onRelease(senderNodeId, request);
            } else if (message instanceof StreamMessage.FromGroup fromGroup
                    && NodeIds.isLogNode(senderNodeId)
                    && !lifecycle.isStopped()) {
                groupMessages.dispatchMessage(senderNodeId, fromGroup);
            }
        });
    }

    /** See {@link MessagePolicy.Responders}. */
    public int findResponder(MessagePolicy.Awaited kind, long id) {
        if (kind == MessagePolicy.Awaited.CHILD_REQUEST) {
            return getSession().outbox.findReceiver(id);
        }
        PendingReplies.Entry entry = getSession().calls.pendingReplies.find(id);
        return entry == null ? MessagePolicy.NO_RESPONDER : entry.nodeId;
    }

    /** Reports that messages to or from {@code nodeId} may have been lost. */
    public void onDisconnect(int nodeId) {
        context.events.execute(() -> {
            if (context.group.isLeader(nodeId)) {
                getSession().stream.onLeaderLost(-1);
            }
            getSession().calls.pendingReplies.onDisconnect(nodeId);
            getSession().calls.incomingCalls.onDisconnect(nodeId);
            getSession().outbox.onDisconnect(nodeId);
            getSession().calls.outgoingAttempts.onDisconnect(nodeId);
        });
    }

    /** Reports that another process has taken the shard {@code shardId}. */
    public void onOwnerChanged(int shardId) {
        if (shardId != context.info.id()) {
            context.events.execute(() -> {
                getSession().calls.pendingReplies.onOwnerChanged(shardId);
                getSession().outbox.onDisconnect(shardId);
                getSession().calls.outgoingAttempts.onDisconnect(shardId);
            });
        }
    }

    /** Reports that the shard {@code shardId} is slow to answer, or has failed. */
    public void onUnresponsive(int shardId) {
        if (shardId != context.info.id()) {
            context.events.execute(() -> getSession().calls.pendingReplies.onUnresponsive(shardId));
        }
    }

    /** Runs or forwards a client's request. {@code onResponse} is called once, possibly before this returns. */
    public void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        context.events.execute(() -> getSession().ingress.submit(request, onResponse));
    }

    /**
     * Returns whether the shard has recovered, knows the repair state, holds a lease and is not stopping. A shard that
     * waits to be added to the layout also serves, by forwarding every request.
     */
    public boolean isServing() {
        long now = context.getMonotonicMillis();
        return getSession().isDispatching(now) || lifecycle.isPending(now);
    }

    /** Returns whether a new call of {@code request} would start without waiting for a lease or a recovery. */
    public boolean acceptsCall(RequestInfo request) {
        return isServing() || (isFinishingCalls() && !getSession().calls.stop.refusesCall(request));
    }

    /** Returns whether the shard still runs steps, but only so that it can release its stream. */
    public boolean isFinishingCalls() {
        return getSession().isDraining() && getSession().isServing(context.getMonotonicMillis());
    }

    /**
     * Returns why calls should fail instead of waiting for this process, or an empty string. It follows the shard's
     * name.
     */
    public String getOutageReason() {
        if (!context.groupStopReason.isEmpty()) {
            return "is not serving: " + context.groupStopReason;
        }
        return (lifecycle.isOpening() || lifecycle.isOpen())
                        && getSession().isOutOfService(context.getMonotonicMillis())
                        && !isServing()
                ? "is not serving"
                : "";
    }

    public boolean isOwner() {
        return lifecycle.isOpen();
    }

    /** Returns 0 unless the present session has opened the stream. */
    public long getWriterEpoch() {
        return getSession().stream.getWriterEpoch();
    }

    public boolean isStandby() {
        return lifecycle.findStandby() != null;
    }

    public boolean isCurrentStandby() {
        Standby standby = lifecycle.findStandby();
        return standby != null && standby.isCurrent();
    }

    /** See {@link Standby#isConfirmed}. */
    public boolean isFollowing() {
        Standby standby = lifecycle.findStandby();
        return standby != null && standby.isConfirmed();
    }

    /** Sets whether the group should prefer this standby to others. */
    public void setPreferred(boolean preferred) {
        lifecycle.setPreferred(preferred);
    }

    /** See {@link Standby#setCutOffCallerCount}. */
    public void setCutOffCallerCount(int callerCount) {
        Standby standby = lifecycle.findStandby();
        if (standby != null) {
            standby.setCutOffCallerCount(callerCount);
        }
    }

    /** See {@link Standby#prepareTakeover}. */
    public boolean prepareTakeover() {
        Standby standby = lifecycle.findStandby();
        return standby != null && standby.prepareTakeover();
    }

    /** A quiescing shard starts no requests, deliveries or effects, so that it becomes idle. */
    public void setQuiescing(boolean quiescing) {
        if (lifecycle.isOpen()) {
            getSession().setQuiescing(quiescing);
        }
    }

    public boolean isQuiescing() {
        return lifecycle.isOpen() && getSession().isDraining();
    }

    /**
     * Releases the stream of a quiescing shard, which becomes a standby. Returns false if it still has running work.
     */
    public boolean releaseIfIdle() {
        if (!isQuiescing() || !getSession().calls.stop.isIdle()) {
            return false;
        }
        lifecycle.handOverStream();
        return true;
    }

    /** Like {@link #releaseIfIdle}, but fails the running calls. */
    public void releaseStream() {
        if (lifecycle.isOpen()) {
            lifecycle.handOverStream();
        }
    }

    /** Returns whether the last ownership ended with {@link #releaseIfIdle}. */
    public boolean wasHandedOver() {
        return lifecycle.wasHandedOver();
    }

    /**
     * Finishes the running calls, releases the stream, writes the store and calls {@code onStopped}, in a bounded time.
     * A background task may still read the store then. Call it once.
     */
    public void stop(Runnable onStopped) {
        context.events.execute(() -> lifecycle.stop(onStopped));
    }

    /** Returns why the shard's log group has stopped, or an empty string. */
    public String getGroupStopReason() {
        return context.groupStopReason;
    }

    public Topology getTopology() {
        return context.topology;
    }

    public ShardMetrics getMetrics() {
        Session session = getSession();
        return new ShardMetrics(
                context.getCounts(),
                isServing(),
                session.repair.getEpoch(),
                session.calls.runner.getCallCount(),
                session.outbox.getPendingCount(),
                session.outbox.getWaitingCount(CallMessage.WaitCause.BLOCKED),
                session.calls.outgoingAttempts.getWaitingCount(),
                session.outbox.interruptedChildren.getCount(),
                session.effects.getPendingCount(),
                session.effects.holds.getHeldCount(),
                session.outbox.getHeapBytes()
                        + session.effects.getHeapBytes()
                        + session.calls.inbox.markers.getHeapBytes(),
                session.stream.getBacklogBytes(),
                session.cache.getBytes());
    }

    private Session getSession() {
        return lifecycle.getSession();
    }
}
