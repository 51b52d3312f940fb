package dev.untaint.core.shard;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.message.StreamSummary;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a shard knows during one ownership of its stream, from asking for it until it is closed or released. The
 * parts reach each other through this object. Closing it silences their timers and callbacks, so discarding the
 * shard's memory is the same as a restart.
 */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final long DEADLINE_CHECK_MILLIS = 250;
    /** Calls wait out a shorter outage, such as a restart or a log failover. After this long they fail at once. */
    private static final long OUTAGE_MILLIS = 5_000;
    /** Beyond this backlog of the log or the store, ingress refuses commands. */
    private static final long SATURATED_BACKLOG_BYTES = 32 << 20;
    /** Beyond this one, command steps wait. */
    private static final long FULL_BACKLOG_BYTES = 48 << 20;

    final StoreWriter storeWriter;
    final StreamWriter stream;
    final Recovery recovery;
    final KeyCache cache;
    final Ingress ingress;
    final Admission admission;
    final CallRunner calls;
    final Confirmations confirmations;
    final PendingReplies pendingReplies;
    final OutgoingCalls outgoingCalls;
    final IncomingCalls incomingCalls;
    final QueryBuffer queryBuffer;
    final Outbox outbox;
    final Inbox inbox;
    final InterruptedChildren interruptedChildren;
    final OutgoingLinks outgoingLinks;
    final IncomingLinks incomingLinks;
    final GracefulStop stop;
    final Effects effects;
    final Lookups lookups;
    final RepairFollower repair;
    final HoldStatistics holds;
    final KeyHandover handover;
    final PolicyFollower policy;
    final Inspector inspector;

    private final ShardContext context;
    private final Consumer<RuntimeException> onCorruption;
    private long notBeforeMillis;
    private long lastServingMillis;
    private long deadlineCheckMillis;
    private boolean recovered;
    private boolean draining;
    private boolean closed;

    Session(
            ShardContext context,
            StoreWriter storeWriter,
            IncomingLinks incomingLinks,
            Consumer<RuntimeException> onCorruption) {
        this.context = context;
        this.storeWriter = storeWriter;
        this.incomingLinks = incomingLinks;
        this.onCorruption = onCorruption;
        lastServingMillis = context.getMonotonicMillis();
        stream = new StreamWriter(this, context);
        recovery = new Recovery(this, context);
        cache = new KeyCache(context, storeWriter);
        ingress = new Ingress(this, context);
        admission = new Admission(this, context);
        calls = new CallRunner(this, context);
        confirmations = new Confirmations(this, context);
        pendingReplies = new PendingReplies(this, context);
        outgoingCalls = new OutgoingCalls(this, context);
        incomingCalls = new IncomingCalls(this, context);
        queryBuffer = new QueryBuffer(this, context);
        outbox = new Outbox(this, context);
        inbox = new Inbox(this, context);
        interruptedChildren = new InterruptedChildren(this, context);
        outgoingLinks = new OutgoingLinks(this, context);
        stop = new GracefulStop(this, context);
        effects = new Effects(this, context);
        lookups = new Lookups(this, context);
        repair = new RepairFollower(this, context);
        holds = new HoldStatistics(context);
        handover = new KeyHandover(this, context);
        policy = new PolicyFollower(this, context);
        inspector = new Inspector(this, context);
    }

    /** {@code idFloorMillis} is the latest time that an id of another process may have. */
    void open(StreamMessage.StreamOpened opened, long idFloorMillis) {
        context.ids.setLimitMillis(0);
        context.ids.skipPast(idFloorMillis);
        // An id from the future could escape a selector that ends now, so the shard lets the clock catch up.
        notBeforeMillis = context.getMonotonicMillis()
                + Math.clamp(
                        context.ids.getLastMillis() - context.getClusterMillis(), 0, IdGenerator.RESERVATION_MILLIS);
        stream.open(opened.writerEpoch(), opened.endPosition());
        recovery.start(opened.endPosition());
    }

    /** The shard is not in the layout yet. Calls that arrive early wait for it, as during a short outage. */
    void standBy(boolean canPrefetch) {
        lastServingMillis = context.getMonotonicMillis();
        if (canPrefetch) {
            recovery.prefetch();
        }
    }

    void onLayoutChanged() {
        outbox.rerouteEntries();
        effects.releaseHeldEffects();
        execute(admission::retryParkedCalls);
    }

    void onRecovered(RecoveredState state) {
        Runnable restoreEffects = () -> effects.restore(() -> finishRecovery(state));
        outbox.restore(state, () -> inbox.markers.restore(state, () -> interruptedChildren.restore(restoreEffects)));
    }

    private void finishRecovery(RecoveredState state) {
        policy.resubmitter.restore(state);
        recovered = true;
        repair.restore(state);
    }

    boolean isRecovered() {
        return recovered;
    }

    boolean isServing(long nowMillis) {
        return !closed
                && repair.isCaughtUp()
                && stream.hasLease(nowMillis)
                && nowMillis >= notBeforeMillis
                && context.ids.hasCapacity();
    }

    /** Returns whether the shard may start deliveries, effects and compensators. */
    boolean isDispatching(long nowMillis) {
        return !draining && isServing(nowMillis);
    }

    /** For a shard that is not serving: returns whether calls should fail instead of waiting. */
    boolean isOutOfService(long nowMillis) {
        return closed || !context.groupStopReason.isEmpty() || nowMillis - lastServingMillis > OUTAGE_MILLIS;
    }

    boolean isBacklogFull() {
        return Math.max(stream.getBacklogBytes(), storeWriter.getBacklogBytes()) >= FULL_BACKLOG_BYTES;
    }

    /** Returns why the shard needs fewer commands, or null. */
    @Nullable String findSaturation() {
        if (stream.getBacklogBytes() >= SATURATED_BACKLOG_BYTES) {
            return "a backlog of records for its log";
        } else if (storeWriter.getBacklogBytes() >= SATURATED_BACKLOG_BYTES) {
            return "a backlog of writes for its disk, which may be full";
        } else if (outbox.isSaturated() || outbox.hasSaturatedReceiver(context.getMonotonicMillis())) {
            return "a backlog of child requests";
        }
        return effects.isSaturated() ? "a backlog of effects" : null;
    }

    @Nullable StreamSummary createSummary() {
        return recovered ? repair.createSummary(outbox.getPendingCount(), effects.getPendingCount()) : null;
    }

    void onStoreError(@Nullable RuntimeException error) {
        if (error != null && StoreWriter.isCorruption(error)) {
            execute(() -> onCorruption.accept(error));
        } else if (error != null) {
            LOG.error("{} cannot read its store", context.info.getName(), error);
        }
    }

    void onTick(long nowMillis) {
        if (isServing(nowMillis)) {
            lastServingMillis = nowMillis;
        }
        if (nowMillis >= deadlineCheckMillis) {
            deadlineCheckMillis = nowMillis + DEADLINE_CHECK_MILLIS;
            calls.checkDeadlines(nowMillis);
            pendingReplies.checkDeadlines(nowMillis);
            incomingCalls.repeatConfirmRequests();
        }
        admission.retryParkedCalls();
        ingress.onTick(nowMillis);
        recovery.onTick(nowMillis);
        queryBuffer.onTick(nowMillis);
        outbox.onTick(nowMillis);
        inbox.markers.onTick(nowMillis);
        outgoingLinks.onTick(nowMillis);
        stop.onTick(nowMillis);
        effects.onTick(nowMillis);
        lookups.onTick(nowMillis);
        repair.onTick(nowMillis);
        policy.onTick(nowMillis);
        stream.onTick(nowMillis);
    }

    void onCallMessage(int senderNodeId, CallMessage message) {
        switch (message) {
            case CallMessage.Forward forward -> ingress.onForward(senderNodeId, forward);
            case CallMessage.ForwardReply reply -> ingress.onForwardReply(reply);
            case CallMessage.Invoke invoke -> incomingCalls.onInvoke(senderNodeId, invoke);
            case CallMessage.RedirectedInvoke(int nodeId, var invoke) -> incomingCalls.onInvoke(nodeId, invoke);
            case CallMessage.RedirectedForward(int nodeId, var forward) -> ingress.onForward(nodeId, forward);
            case CallMessage.Reply reply -> outgoingCalls.onReply(senderNodeId, reply);
            case CallMessage.Confirm confirm -> outgoingCalls.onConfirm(confirm);
            case CallMessage.CallerConfirm confirm -> incomingCalls.onCallerConfirm(senderNodeId, confirm);
            case CallMessage.CallerConfirmRequest(long callId) -> outgoingCalls.onConfirmRequest(senderNodeId, callId);
            case CallMessage.KeepAlive(long callId) -> pendingReplies.keepAlive(callId);
            case CallMessage.Probe _ -> send(senderNodeId, new CallMessage.ProbeReply());
            case CallMessage.ProbeReply _ -> pendingReplies.onProbeReply(senderNodeId);
            case CallMessage.LinkSync sync -> incomingLinks.onSync(senderNodeId, sync);
            case CallMessage.LinkState state -> outgoingLinks.onLinkState(senderNodeId, state);
            case CallMessage.LinkInvoke(long linkId, var invoke) ->
                incomingCalls.onLinkInvoke(senderNodeId, linkId, invoke);
            case CallMessage.Deferred deferred -> outgoingLinks.onDeferred(senderNodeId, deferred);
            case CallMessage.LinkClosed(long linkId) -> outgoingLinks.onLinkClosed(senderNodeId, linkId);
            case CallMessage.Stopping(long[] requestIds) -> stop.onAnnouncement(senderNodeId, requestIds);
            case CallMessage.ChildWaiting waiting -> outbox.onChildWaiting(waiting);
            case CallMessage.Deliver delivery -> inbox.onDeliver(delivery);
            case CallMessage.ChildEnded ended -> outbox.onChildEnded(ended);
        }
    }

    /** A message to this shard stays in the process, and is neither encoded nor lost. */
    void send(int nodeId, CallMessage message) {
        if (nodeId == context.info.id()) {
            execute(() -> onCallMessage(nodeId, message));
        } else {
            context.environment.network().send(nodeId, message);
        }
    }

    /** Runs {@code task} after the current one, unless the session is closed by then. */
    void execute(Runnable task) {
        context.events.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    void schedule(long delayMillis, Runnable task) {
        context.environment.clock().schedule(delayMillis, () -> execute(task));
    }

    <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        context.environment.background().submit(task, guard(onSuccess), guard(onFailure));
    }

    /** Wraps a callback for the owner thread, as {@link #execute} does. */
    <T> Consumer<T> guard(Consumer<T> callback) {
        return value -> execute(() -> callback.accept(value));
    }

    /** Takes no more requests, deliveries or effects. {@link GracefulStop} decides about calls. */
    void drain() {
        stop.start();
        draining = true;
    }

    boolean isDraining() {
        return draining;
    }

    boolean isIdle() {
        return calls.getCallCount() == 0 && pendingReplies.isEmpty() && !effects.hasRunningAttempts();
    }

    /** Fails everything in progress. The session then fails each new call at once. */
    void close(String reason) {
        closed = true;
        draining = true;
        calls.abortAll(context.info.getName() + " " + reason);
        pendingReplies.failEntries(_ -> true, "had not answered when " + context.info.getName() + " " + reason);
    }
}
