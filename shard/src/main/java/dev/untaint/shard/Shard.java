package dev.untaint.shard;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Store;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.call.GracefulStop;
import dev.untaint.shard.call.PendingReplies;
import dev.untaint.shard.repair.FeedStore;
import dev.untaint.shard.repair.RepairFollower;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ReceiptKeeper;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.shard.stream.Standby;
import dev.untaint.shard.stream.StoreWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of a service shard. It has no threads, I/O, clock or randomness of its own. Every method and
 * callback runs on the owner thread.
 *
 * <p>This class owns the stream's life cycle, and a {@link Session} does the work. Memory holds nothing that the stream
 * cannot restore, so the answer to a closed stream, a corrupt store or an unexpected exception is that to a crash:
 * start a new session.
 *
 * <pre>
 * OPENING -> OPEN -> OPENING ...
 * OPENING <-> STANDBY                           while another process has the stream
 * OPEN -> RELEASING -> STANDBY                  a handover
 * OPEN -> DRAINING -> RELEASING -> STOPPED      any of them -> STOPPED
 * </pre>
 */
public final class Shard {
    /** The longest time for which {@link #stop} waits for running calls. */
    public static final long MAX_DRAIN_MILLIS = GracefulStop.MAX_MILLIS;

    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
    private static final long TICK_MILLIS = 50;
    private static final long OPEN_RESEND_MILLIS = 200;

    /** After this many unanswered requests, the shard asks the metadata group's nodes whether its stream has moved. */
    private static final int OPEN_ATTEMPTS_BEFORE_LAYOUT_REQUEST = 25;

    private static final long RELEASE_TIMEOUT_MILLIS = 2_000;
    private static final long PENDING_TIMEOUT_MILLIS = 3_000;

    private enum Phase {
        STANDBY,
        OPENING,
        OPEN,
        DRAINING,
        RELEASING,
        STOPPED
    }

    private final ShardContext context;
    private final StoreWriter storeWriter;
    private final FeedStore feedStore;

    private final ReceiptKeeper receipts;
    private final long processId;

    private Session session;
    /** Present in the phase STANDBY. */
    private @Nullable Standby standby;

    private Standby.Role standbyRole = new Standby.Role(false, "");
    private boolean handedOver;
    private Phase phase = Phase.OPENING;
    private long phaseDeadlineMillis = Long.MIN_VALUE;
    private long openSequence = 1;
    private long lastWriterEpoch = -1;
    private int openAttemptCount;
    private long pendingUntilMillis = Long.MIN_VALUE;
    private @Nullable Runnable onStopped;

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
        this.feedStore = new FeedStore(context, feedStore);
        storeWriter = new StoreWriter(context, this::rebuildStore);
        receipts = new ReceiptKeeper(context, storeWriter);
        processId = environment.random().nextLong();
        session = new Session(context, storeWriter, this.feedStore, this::rebuildStore);
        context.events.setRecovery(() -> restartSession("has failed with an internal error"));
    }

    /** Starts to open the stream. Call it once. */
    public void start() {
        context.events.execute(() -> receipts.loadReceipt(this::requestStream));
        context.events.execute(this::onTick);
    }

    /** Starts to follow the stream, and opens it when the group offers it. Call it once, in place of {@link #start}. */
    public void startAsStandby() {
        enterStandby();
        start();
    }

    public void onMessage(int senderNodeId, Message message) {
        context.events.execute(() -> {
            if (message instanceof CallMessage call) {
                session.onCallMessage(senderNodeId, call);
            } else if (message instanceof InspectionMessage inspection) {
                session.onInspectionMessage(senderNodeId, inspection);
            } else if (message instanceof StreamMessage.FromGroup fromGroup
                    && NodeIds.isLogNode(senderNodeId)
                    && phase != Phase.STOPPED) {
                onGroupMessage(senderNodeId, fromGroup);
            }
        });
    }

    /** See {@link MessagePolicy.Responders}. */
    public int findResponder(MessagePolicy.Awaited kind, long id) {
        if (kind == MessagePolicy.Awaited.CHILD_REQUEST) {
            return session.outbox.findReceiver(id);
        }
        PendingReplies.Entry entry = session.calls.pendingReplies.find(id);
        return entry == null ? MessagePolicy.NO_RESPONDER : entry.nodeId;
    }

    /** Reports that messages to or from {@code nodeId} may have been lost. */
    public void onDisconnect(int nodeId) {
        context.events.execute(() -> session.onDisconnect(nodeId));
    }

    /** Reports that another process has taken the shard {@code shardId}. */
    public void onOwnerChanged(int shardId) {
        if (shardId != context.info.id()) {
            context.events.execute(() -> {
                session.calls.pendingReplies.onOwnerChanged(shardId);
                session.outbox.onDisconnect(shardId);
                session.calls.outgoingAttempts.onDisconnect(shardId);
            });
        }
    }

    /** Reports that the shard {@code shardId} is slow to answer or has failed, or that it has answered after all. */
    public void setResponsive(int shardId, boolean isResponsive) {
        if (shardId != context.info.id()) {
            context.events.execute(() -> session.calls.pendingReplies.setResponsive(shardId, isResponsive));
        }
    }

    /** Runs or forwards a client's request. {@code onResponse} is called once, possibly before this returns. */
    public void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        context.events.execute(() -> session.ingress.submit(request, onResponse));
    }

    /**
     * Returns whether the shard has recovered, knows the repair state, holds a lease and is not stopping. A shard that
     * waits to be added to the layout also serves, by forwarding every request.
     */
    public boolean isServing() {
        long now = context.getMonotonicMillis();
        return session.isDispatching(now)
                || (now < pendingUntilMillis && context.topology.findShard(context.info.id()) == null);
    }

    /** Returns whether a new call of {@code request} would start without waiting for a lease or a recovery. */
    public boolean acceptsCall(RequestInfo request) {
        return isServing() || (isFinishingCalls() && !session.calls.stop.refusesCall(request));
    }

    /** Returns whether the shard still runs steps, but only so that it can release its stream. */
    public boolean isFinishingCalls() {
        return session.isDraining() && session.isServing(context.getMonotonicMillis());
    }

    /**
     * Returns why calls should fail instead of waiting for this process, or an empty string. It follows the shard's
     * name.
     */
    public String getOutageReason() {
        if (!context.groupStopReason.isEmpty()) {
            return "is not serving: " + context.groupStopReason;
        }
        return (phase == Phase.OPENING || phase == Phase.OPEN)
                        && session.isOutOfService(context.getMonotonicMillis())
                        && !isServing()
                ? "is not serving"
                : "";
    }

    public boolean isOwner() {
        return phase == Phase.OPEN;
    }

    /** Returns 0 unless the present session has opened the stream. */
    public long getWriterEpoch() {
        return session.stream.getWriterEpoch();
    }

    public boolean isStandby() {
        return standby != null;
    }

    public ShardReport.Role getRole() {
        if (standby != null) {
            return standby.getRole();
        }
        return isServing() || isQuiescing() ? ShardReport.Role.SERVING : ShardReport.Role.UNAVAILABLE;
    }

    /** Returns whether the shard has opened its stream, but has not started a call yet. */
    public boolean isRecovering() {
        return phase == Phase.OPEN && !session.repair.isCaughtUp();
    }

    /** Returns whether the shard has opened its stream, and its store still lacks records of it. */
    public boolean isFetchingStream() {
        return phase == Phase.OPEN && session.recovery.isFetching();
    }

    /** Returns that of the present session. */
    public RepairFollower getRepair() {
        return session.repair;
    }

    /** See {@link Standby#isConfirmed}. */
    public boolean isFollowing() {
        return standby != null && standby.isConfirmed();
    }

    public void setStandbyRole(Standby.Role role) {
        standbyRole = role;
    }

    /** See {@link Standby#prepareTakeover}. */
    public boolean prepareTakeover(int cutOffCallerCount) {
        return standby != null && standby.prepareTakeover(cutOffCallerCount);
    }

    /** A quiescing shard starts no requests, deliveries or effects, so that it becomes idle. */
    public void setQuiescing(boolean quiescing) {
        if (phase == Phase.OPEN) {
            session.setQuiescing(quiescing);
        }
    }

    public GracefulStop getGracefulStop() {
        return session.calls.stop;
    }

    public boolean isQuiescing() {
        return phase == Phase.OPEN && session.isDraining();
    }

    /**
     * Releases the stream of a quiescing shard, which becomes a standby. Returns false if it still has running work.
     */
    public boolean releaseIfIdle() {
        if (!isQuiescing() || !session.calls.stop.isIdle()) {
            return false;
        }
        handOver();
        return true;
    }

    /** Releases the stream, and leaves or fails the running calls. Only for an owner. */
    public void handOver() {
        handedOver = true;
        context.count(Counter.HANDOVERS);
        context.events.execute(() -> releaseStream("has moved"));
    }

    public boolean isStoreFailing() {
        return storeWriter.isFailing();
    }

    /** Returns whether the last ownership ended with {@link #handOver}. */
    public boolean wasHandedOver() {
        return handedOver;
    }

    /**
     * Finishes the running calls, releases the stream, writes the store and calls {@code onStopped}, in a bounded time.
     * A background task may still read the store then. Call it once.
     */
    public void stop(Runnable onStopped) {
        context.events.execute(() -> {
            this.onStopped = onStopped;
            if (phase == Phase.OPENING || phase == Phase.STANDBY) {
                finishStop();
            } else if (phase == Phase.OPEN) {
                session.drain();
                phase = Phase.DRAINING;
            }
        });
    }

    /** Returns why the shard's log group has stopped, or an empty string. */
    public String getGroupStopReason() {
        return context.groupStopReason;
    }

    public Topology getTopology() {
        return context.topology;
    }

    public ShardMetrics getMetrics() {
        return session.createMetrics(isServing());
    }

    private void onTick() {
        if (phase == Phase.STOPPED) {
            return;
        }
        context.schedule(TICK_MILLIS, this::onTick);
        long now = context.getMonotonicMillis();
        if (standby != null) {
            standby.onTick(now, standbyRole);
        } else {
            session.onTick(now);
        }
        storeWriter.onTick(now);
        if (phase == Phase.OPEN) {
            receipts.onTick(now);
        }
        boolean expired = now >= phaseDeadlineMillis;
        if (phase == Phase.OPENING && expired) {
            requestStream();
        } else if (phase == Phase.DRAINING) {
            continueDrain(now);
        } else if (phase == Phase.RELEASING && (expired || session.stream.isReleased())) {
            restartSession("has moved");
        }
    }

    private void continueDrain(long nowMillis) {
        if (session.calls.stop.advance(nowMillis)) {
            releaseStream("is stopping");
        }
    }

    private void releaseStream(String reason) {
        session.calls.stop.leaveCalls();
        session.close(reason);
        session.calls.queryBuffer.flush();
        session.clock.releaseReservation();
        session.stream.release();
        enterPhase(Phase.RELEASING, RELEASE_TIMEOUT_MILLIS);
    }

    private void onGroupMessage(int senderNodeId, StreamMessage.FromGroup message) {
        if (message instanceof StreamMessage.LayoutUpdate update) {
            adoptLayout(update.changes());
            if (update.received() && phase == Phase.OPENING) {
                requestStream();
            }
        } else if (message instanceof StreamMessage.ShardDirective directive) {
            adoptLayout(directive.layout().changes());
        }
        if (!context.group.isInGroup(senderNodeId)) {
            return;
        }
        long writerEpoch = session.stream.getWriterEpoch();
        switch (message) {
            case StreamMessage.StreamPending pending
            when phase == Phase.OPENING -> {
                context.group.followLeader(senderNodeId, pending.term());
                pendingUntilMillis = context.getMonotonicMillis() + PENDING_TIMEOUT_MILLIS;
                if (pending.canPrefetch() && !receipts.prepareForPrefetch(pending.copyId())) {
                    restartSession("fetches a new copy of its stream");
                }
                session.standBy(pending);
            }
            case StreamMessage.StreamTaken taken
            when phase == Phase.OPENING && taken.processId() == processId && taken.openSequence() == openSequence -> {
                phase = Phase.STANDBY;
                restartSession("has moved");
            }
            case StreamMessage.StreamOffered _
            when phase == Phase.STANDBY -> {
                LOG.info("This process takes over {}", context.info.getName());
                context.count(Counter.TAKEOVERS);
                phase = Phase.OPENING;
                restartSession("takes over");
            }
            case StreamMessage.Followed followed when standby != null -> onFollowed(standby, senderNodeId, followed);
            case StreamMessage.Fetched fetched when standby != null -> standby.onFetched(fetched);
            case StreamMessage.StreamOpened opened -> onStreamOpened(senderNodeId, opened);
            case StreamMessage.AppendAck ack
            when ack.writerEpoch() == writerEpoch -> {
                if (ack.clusterTimeMillis() != ClusterClock.UNKNOWN_MILLIS) {
                    context.clusterClock.addSample(ack.clusterTimeMillis(), context.getMonotonicMillis());
                }
                session.stream.onAck(ack.sequence());
                receipts.onAck(ack, session.stream.getDurablePosition());
                followLeader(senderNodeId, ack.term());
                session.calls.admission.retryParkedCalls();
            }
            case StreamMessage.ShardDirective directive
            when directive.writerEpoch() == writerEpoch -> {
                followLeader(senderNodeId, directive.stamp().term());
                session.execute(() -> session.repair.onDirective(directive));
            }
            case StreamMessage.StreamClosed closed
            when closed.writerEpoch() == writerEpoch -> {
                LOG.warn("{} lost its stream in writer epoch {}", context.info.getName(), writerEpoch);
                restartSession("lost its stream");
            }
            case StreamMessage.NotLeader(int leaderReplica)
            when context.group.isLeader(senderNodeId) -> session.stream.onLeaderLost(leaderReplica);
            case StreamMessage.PolicyReply reply when phase != Phase.RELEASING -> session.calls.policy.onMessage(reply);
            case StreamMessage.GroupStopped(String reason)
            when phase == Phase.OPENING || phase == Phase.STANDBY || receipts.isChecking() -> onGroupStopped(reason);
            case StreamMessage.Evaluate request -> session.inspector.onEvaluate(request);
            case StreamMessage.Fetched fetched -> session.recovery.onFetched(fetched);
            case StreamMessage.FeedChunk chunk when phase != Phase.RELEASING -> session.repair.onChunk(chunk);
            case StreamMessage.RevisionChunk chunk
            when phase != Phase.RELEASING -> session.repair.revisions.onChunk(chunk);
            case StreamMessage.OutputResult result
            when phase != Phase.RELEASING -> session.repair.lookups.outputs.onResult(result);
            case StreamMessage.TaskRequest request -> session.tasks.onMessage(senderNodeId, request);
            case StreamMessage.RecentMembers members -> session.repair.lookups.onRecentMembers(members);
            case StreamMessage.LookupResult result
            when phase != Phase.RELEASING -> session.repair.lookups.onResult(result);
            default -> {
                // It belongs to an earlier session, or comes from a replica that the shard has turned away from.
            }
        }
    }

    /** To the session, a move of its stream is a change of leader: the new group continues the same writer epoch. */
    private void adoptLayout(List<LayoutChange> changes) {
        if (changes.size() <= context.topology.getVersion()) {
            return;
        }
        context.topology = context.topology.withChanges(changes);
        session.onLayoutChanged();
        ShardInfo self = context.topology.findShard(context.info.id());
        if (self != null && context.group.changeGroup(self.group())) {
            LOG.info("The stream of {} is in log group {}", self.getName(), self.group());
            if (phase == Phase.OPENING) {
                requestStream();
            } else {
                session.stream.resendAppends();
            }
        }
    }

    private void followLeader(int nodeId, long term) {
        if (context.group.followLeader(nodeId, term)) {
            session.stream.resendAppends();
        }
    }

    private void requestStream() {
        StreamReceipt receipt = receipts.findReceipt();
        if (receipt == null || phase == Phase.STOPPED || phase == Phase.STANDBY) {
            return;
        }
        // The leader stays silent while another process has a lease, so silence cannot tell the shard who leads.
        var request =
                new StreamMessage.OpenStream(processId, openSequence, context.topology.getInitialDigest(), receipt);
        context.group.sendToAll(request);
        if (++openAttemptCount % OPEN_ATTEMPTS_BEFORE_LAYOUT_REQUEST == 0) {
            int replica = openAttemptCount / OPEN_ATTEMPTS_BEFORE_LAYOUT_REQUEST % NodeIds.REPLICA_COUNT;
            context.environment.network().send(NodeIds.ofLogNode(NodeIds.METADATA_GROUP, replica), request);
        }
        enterPhase(Phase.OPENING, OPEN_RESEND_MILLIS);
    }

    /** The session ends, since it may have followed a directive of a leader that had lost entries. */
    private void onGroupStopped(String reason) {
        if (context.groupStopReason.isEmpty()) {
            LOG.error("{} cannot serve: {}", context.info.getName(), reason);
        }
        context.groupStopReason = reason;
        if (phase != Phase.OPENING && phase != Phase.STANDBY) {
            restartSession("is not serving: " + reason);
        }
    }

    private void onFollowed(Standby follower, int senderNodeId, StreamMessage.Followed followed) {
        boolean wasStopped = !context.groupStopReason.isEmpty();
        if (!receipts.checkPrefetchedStore(0) || !follower.onFollowed(senderNodeId, followed) || wasStopped) {
            restartSession("follows another history");
        }
    }

    private void onStreamOpened(int senderNodeId, StreamMessage.StreamOpened opened) {
        if (phase != Phase.OPENING || opened.processId() != processId || opened.openSequence() != openSequence) {
            return;
        }
        if (!receipts.checkPrefetchedStore(opened.copyId())) {
            restartSession("has prefetched another copy of its stream");
            return;
        }
        openAttemptCount = 0;
        phase = Phase.OPEN;
        context.count(Counter.STREAM_OPENS);
        context.group.followLeader(senderNodeId, opened.term());
        context.clusterClock.addSample(opened.clusterTimeMillis(), context.getMonotonicMillis());
        boolean noOwnerBetween = opened.lineage().getPreviousBranch().startMillis() == lastWriterEpoch;
        lastWriterEpoch = opened.writerEpoch();
        boolean wasStopped = !context.groupStopReason.isEmpty();
        if (!receipts.startBranch(opened) || wasStopped) {
            // The history that is lost may have changed the layout. The first directive brings the present one.
            context.topology = context.topology.withChanges(List.of());
        }
        adoptLayout(opened.layoutChanges());
        session.open(opened, noOwnerBetween ? 0 : opened.idLimitMillis());
    }

    private void rebuildStore(RuntimeException error) {
        context.events.execute(() -> receipts.loadReceipt(this::requestStream));
        if (error instanceof FailedStoreException) {
            LOG.error("{} reopens its store", context.info.getName(), error);
            storeWriter.reopenStore();
            restartSession("had an I/O error in its store");
            return;
        }
        LOG.error("{} has a corrupt store, and rebuilds it from the log", context.info.getName(), error);
        storeWriter.discardData();
        restartSession("has a corrupt store");
    }

    private void restartSession(String reason) {
        if (onStopped != null) {
            finishStop();
            return;
        }
        try {
            session.close(reason);
        } finally {
            session = new Session(context, storeWriter, feedStore, this::rebuildStore);
            standby = null;
            openSequence++;
            if (phase == Phase.STANDBY || phase == Phase.RELEASING) {
                enterStandby();
            }
            requestStream();
        }
    }

    private void enterStandby() {
        phase = Phase.STANDBY;
        pendingUntilMillis = Long.MIN_VALUE;
        standby = new Standby(context, receipts, session.recovery);
    }

    private void finishStop() {
        if (phase != Phase.STOPPED) {
            phase = Phase.STOPPED;
            standby = null;
            session.close("has stopped");
            receipts.saveIfChanged();
            storeWriter.stop(Objects.requireNonNull(onStopped));
        }
    }

    private void enterPhase(Phase next, long timeoutMillis) {
        phase = next;
        phaseDeadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    }
}
