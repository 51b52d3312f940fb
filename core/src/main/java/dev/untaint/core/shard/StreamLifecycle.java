package dev.untaint.core.shard;

import dev.untaint.core.cluster.LayoutChange;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.lineage.StreamReceipt;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.shard.repair.FeedStore;
import dev.untaint.core.shard.stream.Counter;
import dev.untaint.core.shard.stream.ReceiptKeeper;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.shard.stream.Standby;
import dev.untaint.core.shard.stream.StoreWriter;
import dev.untaint.core.store.FailedStoreException;
import dev.untaint.core.store.Store;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, follows and releases a shard's stream, and replaces its {@link Session}. It runs on the owner thread.
 *
 * <p>Memory holds nothing that the stream cannot restore, so the response to a closed stream, a corrupt store or an
 * unexpected exception is that to a crash: start a new session.
 *
 * <pre>
 * OPENING -> OPEN -> OPENING ...
 * OPENING <-> STANDBY                           while another process has the stream
 * OPEN -> RELEASING -> STANDBY                  a handover
 * OPEN -> DRAINING -> RELEASING -> STOPPED      any of them -> STOPPED
 * </pre>
 */
final class StreamLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(StreamLifecycle.class);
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

    private boolean preferred;
    private boolean handedOver;
    private Phase phase = Phase.OPENING;
    private long phaseDeadlineMillis = Long.MIN_VALUE;
    private long openSequence = 1;
    private long lastWriterEpoch = -1;
    private int openAttemptCount;
    private long pendingUntilMillis = Long.MIN_VALUE;
    private @Nullable Runnable onStopped;

    StreamLifecycle(ShardContext context, Store feedStore) {
        this.context = context;
        this.feedStore = new FeedStore(context, feedStore);
        storeWriter = new StoreWriter(context, this::rebuildStore);
        receipts = new ReceiptKeeper(context, storeWriter);
        processId = context.environment.random().nextLong();
        session = new Session(context, storeWriter, this.feedStore, this::rebuildStore);
        context.events.setRecovery(() -> restartSession("has failed with an internal error"));
    }

    void start() {
        context.events.execute(() -> receipts.loadReceipt(this::requestStream));
        context.events.execute(this::onTick);
    }

    Session getSession() {
        return session;
    }

    @Nullable Standby findStandby() {
        return standby;
    }

    boolean isOpen() {
        return phase == Phase.OPEN;
    }

    boolean isReleasing() {
        return phase == Phase.RELEASING;
    }

    boolean isStopped() {
        return phase == Phase.STOPPED;
    }

    boolean isOpening() {
        return phase == Phase.OPENING;
    }

    /** Returns whether the shard waits to be added to the layout. */
    boolean isPending(long nowMillis) {
        return nowMillis < pendingUntilMillis && context.topology.findShard(context.info.id()) == null;
    }

    void setPreferred(boolean preferred) {
        this.preferred = preferred;
    }

    boolean wasHandedOver() {
        return handedOver;
    }

    void handOverStream() {
        handedOver = true;
        context.count(Counter.HANDOVERS);
        context.events.execute(() -> releaseStream("has moved"));
    }

    void stop(Runnable onStopped) {
        this.onStopped = onStopped;
        if (phase == Phase.OPENING || phase == Phase.STANDBY) {
            finishStop();
        } else if (phase == Phase.OPEN) {
            session.drain();
            phase = Phase.DRAINING;
        }
    }

    /** Returns false if {@code message} does not concern the life cycle in its present phase. */
    boolean onGroupMessage(int senderNodeId, StreamMessage.FromGroup message) {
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
            case StreamMessage.StreamClosed closed
            when closed.writerEpoch() == session.stream.getWriterEpoch() -> {
                LOG.warn("{} lost its stream in writer epoch {}", context.info.getName(), closed.writerEpoch());
                restartSession("lost its stream");
            }
            case StreamMessage.GroupStopped(String reason)
            when phase == Phase.OPENING || phase == Phase.STANDBY || receipts.isChecking() -> onGroupStopped(reason);
            default -> {
                return false;
            }
        }
        return true;
    }

    void onAck(StreamMessage.AppendAck ack) {
        session.stream.onAck(ack.sequence());
        receipts.onAck(ack, session.stream.getDurablePosition());
    }

    void onLayoutUpdate(StreamMessage.LayoutUpdate update) {
        adoptLayout(update.changes());
        if (update.received() && phase == Phase.OPENING) {
            requestStream();
        }
    }

    /** To the session, a move of its stream is a change of leader: the new group continues the same writer epoch. */
    void adoptLayout(List<LayoutChange> changes) {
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

    private void onTick() {
        if (phase == Phase.STOPPED) {
            return;
        }
        context.schedule(TICK_MILLIS, this::onTick);
        long now = context.getMonotonicMillis();
        if (standby != null) {
            standby.onTick(now, preferred);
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
        } else if (phase == Phase.OPEN && session.recovery.hasFailed()) {
            restartSession("loads its store again");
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
        session.close(reason);
        session.calls.queryBuffer.flush();
        session.clock.releaseReservation();
        session.stream.release();
        enterPhase(Phase.RELEASING, RELEASE_TIMEOUT_MILLIS);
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
        if (!follower.onFollowed(senderNodeId, followed) || wasStopped) {
            restartSession("follows another history");
        }
    }

    private void onStreamOpened(int senderNodeId, StreamMessage.StreamOpened opened) {
        if (phase != Phase.OPENING || opened.processId() != processId || opened.openSequence() != openSequence) {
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

    void enterStandby() {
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
