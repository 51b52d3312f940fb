package dev.untaint.shard;

import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import dev.untaint.shard.call.CallComponents;
import dev.untaint.shard.call.KeyImport;
import dev.untaint.shard.call.OutgoingCalls;
import dev.untaint.shard.key.KeyCache;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.outbox.Outbox;
import dev.untaint.shard.repair.ExpiredWorkLister;
import dev.untaint.shard.repair.FeedStore;
import dev.untaint.shard.repair.RepairFollower;
import dev.untaint.shard.repair.TaskRunner;
import dev.untaint.shard.replay.ReplayExecutor;
import dev.untaint.shard.stream.IdGenerator;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.Recovery;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.StoreWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles all that a shard knows during one ownership of its stream, from requesting it until it is closed or
 * released. Each package uses only those to its right, and reaches the others through {@link SessionUpcalls}.
 *
 * <pre>
 * shard -> call -> repair -> outbox, key -> stream
 * </pre>
 */
final class Session extends SessionScope {
    private static final long DEADLINE_CHECK_MILLIS = 250;
    /** Calls wait out a shorter outage, such as a restart or a log failover. After this long they fail at once. */
    private static final long OUTAGE_MILLIS = 5_000;

    final Recovery recovery;
    final KeyCache cache;
    final Outbox outbox;
    final Effects effects;
    final RepairFollower repair;
    final CallComponents calls;
    final Ingress ingress;
    final Inspector inspector;
    private final KeyScanner scanner;
    final TaskRunner tasks;
    private long notBeforeMillis;
    private long lastServingMillis;
    private long deadlineCheckMillis;
    private boolean recovered;

    /** An outage starts at the first tick that finds it, so a stall of the event loop is no part of it. */
    private boolean servedAtLastTick;

    Session(
            ShardContext context,
            StoreWriter storeWriter,
            FeedStore feedStore,
            Consumer<RuntimeException> onCorruption) {
        super(context, storeWriter, onCorruption);
        lastServingMillis = context.getMonotonicMillis();
        SessionUpcalls upcalls = new SessionUpcalls(this);
        recovery = new Recovery(this, context);
        cache = new KeyCache(context, storeWriter);
        outbox = new Outbox(this, context, upcalls);
        effects = new Effects(this, context, upcalls);
        repair = new RepairFollower(this, context, upcalls, feedStore, cache, outbox, effects);
        calls = new CallComponents(this, context, cache, outbox, effects, repair);
        ingress = new Ingress(this, context);
        inspector = new Inspector(this, context);
        scanner = new KeyScanner(this, context);
        var executor = new ReplayExecutor(
                context.code,
                context.options.limits(),
                target -> OutgoingCalls.findOwnerEvenIfRetired(
                        context, target.service(), target.key(), target.handler(), target.input()),
                calls.codeVersions::getHistory);
        tasks = new TaskRunner(this, context, executor::execute);
    }

    /** {@code idFloorMillis} is the latest time that an id of another process may have. */
    void open(StreamMessage.StreamOpened opened, long idFloorMillis) {
        context.ids.setLimitMillis(0);
        context.ids.skipPast(idFloorMillis);
        // An id from the future could escape a selector that ends now, so the shard lets the clock catch up.
        notBeforeMillis = context.getMonotonicMillis()
                + Math.clamp(
                        context.ids.getLastMillis() - context.getClusterMillis(),
                        0,
                        IdGenerator.RESERVATION_MILLIS + Leases.MAX_EXTENSION_MILLIS);
        calls.codeVersions.onStreamOpened(opened);
        stream.open(opened.writerEpoch(), opened.endPosition());
        recovery.start(opened.endPosition());
    }

    /** The shard is not in the layout yet. Calls that arrive early wait for it, as during a short outage. */
    void standBy(StreamMessage.StreamPending pending) {
        lastServingMillis = context.getMonotonicMillis();
        if (pending.canPrefetch()) {
            recovery.prefetch(pending.copyId());
        }
    }

    void onDisconnect(int nodeId) {
        if (context.group.isLeader(nodeId)) {
            stream.onLeaderLost(-1);
        }
        calls.pendingReplies.onDisconnect(nodeId);
        calls.incomingCalls.onDisconnect(nodeId);
        outbox.onDisconnect(nodeId);
        calls.outgoingAttempts.onDisconnect(nodeId);
    }

    void onLayoutChanged() {
        calls.codeVersions.onLayoutChanged();
        outbox.rerouteEntries();
        repair.heldChildren.onLayoutChanged();
        repair.pairings.heldEmits.onLayoutChanged();
        effects.releaseHeldEffects();
        execute(calls.admission::retryParkedCalls);
    }

    @Override
    protected void onRecovered(RecoveredState state) {
        Runnable restoreEffects = () -> effects.restore(
                () -> calls.deferredEffects.restore(() -> calls.reconciliations.restore(() -> finishRecovery(state))));
        outbox.restore(
                state,
                () -> calls.inbox.markers.restore(
                        state, () -> outbox.interruptedChildren.restore(() -> repair.restoreHeldWork(restoreEffects))));
    }

    private void finishRecovery(RecoveredState state) {
        clock.restore(state);
        calls.codeVersions.recordVersion(state, () -> execute(() -> startWork(state)));
    }

    private void startWork(RecoveredState state) {
        calls.restore(state);
        recovered = true;
        repair.restore(state);
    }

    @Override
    public boolean isRecovered() {
        return recovered;
    }

    @Override
    public boolean isServing(long nowMillis) {
        return !closed
                && repair.isCaughtUp()
                && stream.hasLease(nowMillis)
                && nowMillis >= notBeforeMillis
                && context.ids.hasCapacity();
    }

    @Override
    public boolean isOutOfService(long nowMillis) {
        return closed
                || !context.groupStopReason.isEmpty()
                || (!servedAtLastTick && nowMillis - lastServingMillis > OUTAGE_MILLIS);
    }

    @Override
    public boolean isBacklogFull() {
        return Math.max(stream.getBacklogBytes(), storeWriter.getBacklogBytes()) >= context.options.maxBacklogBytes();
    }

    @Override
    public @Nullable String findSaturation() {
        if (stream.getBacklogBytes() >= context.options.getSaturatedBacklogBytes()) {
            return "a backlog of records for its log";
        } else if (storeWriter.getBacklogBytes() >= context.options.getSaturatedBacklogBytes()) {
            return "a backlog of writes for its disk, which may be full";
        } else if (outbox.isSaturated() || outbox.hasSaturatedReceiver(context.getMonotonicMillis())) {
            return "a backlog of child requests";
        }
        return effects.isSaturated() ? "a backlog of effects" : null;
    }

    @Override
    protected @Nullable StreamSummary createSummary() {
        return recovered ? repair.createSummary(outbox.getPendingCount(), countPendingEffects()) : null;
    }

    ShardMetrics createMetrics(boolean serving) {
        return new ShardMetrics(
                context.getCounts(),
                serving,
                repair.getEpoch(),
                calls.runner.getCallCount(),
                outbox.getPendingCount(),
                outbox.getWaitingCount(CallMessage.WaitCause.BLOCKED),
                calls.outgoingAttempts.getWaitingCount(),
                outbox.interruptedChildren.getCount(),
                countPendingEffects(),
                effects.holds.getHeldCount(),
                outbox.getHeapBytes() + effects.getHeapBytes() + calls.inbox.markers.getHeapBytes(),
                stream.getBacklogBytes(),
                cache.getBytes());
    }

    long countPendingEffects() {
        return effects.getPendingCount() + calls.deferredEffects.legacyEmits.getPendingCount();
    }

    void onTick(long nowMillis) {
        boolean serving = isServing(nowMillis);
        if (serving || servedAtLastTick) {
            lastServingMillis = nowMillis;
        }
        if (!serving && repair.isCaughtUp()) {
            // A group whose commits outlast the lease, as that of a large step can, is slow and not down.
            lastServingMillis = Math.max(lastServingMillis, stream.getAckMillis());
        }
        servedAtLastTick = serving;
        if (nowMillis >= deadlineCheckMillis) {
            deadlineCheckMillis = nowMillis + DEADLINE_CHECK_MILLIS;
            calls.runner.checkDeadlines(nowMillis);

            calls.incomingCalls.repeatConfirmRequests();
            calls.callerChecks.repeatChecks();
        }
        calls.admission.retryParkedCalls();
        calls.reconciliations.onTick();
        calls.pendingReplies.onTick(nowMillis);
        ingress.onTick(nowMillis);
        recovery.onTick(nowMillis);
        calls.queryBuffer.onTick(nowMillis);
        outbox.onTick(nowMillis);
        calls.inbox.markers.onTick(nowMillis);
        calls.outgoingAttempts.onTick(nowMillis);
        calls.trimJournal(nowMillis);
        calls.deferredEffects.onTick(nowMillis);
        effects.onTick(nowMillis);
        repair.lookups.onTick(nowMillis);
        repair.onTick(nowMillis);
        calls.policy.onTick(nowMillis);
        stream.onTick(nowMillis);
    }

    void onInspectionMessage(int senderNodeId, InspectionMessage message) {
        switch (message) {
            case InspectionMessage.Inspect request -> inspector.onInspect(senderNodeId, request);
            case InspectionMessage.ListExpiredWork request ->
                new ExpiredWorkLister(repair).onList(senderNodeId, request);
            case InspectionMessage.ListHeldChildren request -> repair.heldChildRequests.onList(senderNodeId, request);
            case InspectionMessage.ReleaseChildren request -> repair.heldChildRequests.onRelease(senderNodeId, request);
            case InspectionMessage.PreviewPairings request -> repair.pairingRequests.onPreview(senderNodeId, request);
            case InspectionMessage.ReleaseEffects request -> repair.pairingRequests.onRelease(senderNodeId, request);
            case InspectionMessage.RecordOutcomes request ->
                repair.pairingRequests.onRecordOutcomes(senderNodeId, request);
            case InspectionMessage.ListChildren request ->
                outbox.interruptedChildren.onListChildren(senderNodeId, request);
            case InspectionMessage.DismissChildren request ->
                outbox.interruptedChildren.onDismissChildren(senderNodeId, request);
            case InspectionMessage.ListDuplicates request -> effects.duplicates.onList(senderNodeId, request);
            case InspectionMessage.ResolveDuplicates request -> effects.duplicates.onResolve(senderNodeId, request);
            case InspectionMessage.AbortCommand request -> calls.aborts.onAbortCommand(senderNodeId, request);
            case InspectionMessage.ScanKeys request -> scanner.onScan(senderNodeId, request);
            case InspectionMessage.OpenImport request -> KeyImport.openImport(calls, senderNodeId, request);
            case InspectionMessage.ImportKeys request -> new KeyImport(calls, senderNodeId, request).start();
            case InspectionMessage.Response _ -> {}
        }
    }

    @Override
    protected void onCallMessage(int senderNodeId, CallMessage message) {
        switch (message) {
            case CallMessage.Forward forward -> ingress.onForward(senderNodeId, forward);
            case CallMessage.ForwardReply reply -> ingress.onForwardReply(reply);
            case CallMessage.Invoke invoke -> calls.incomingCalls.onInvoke(senderNodeId, invoke);
            case CallMessage.RedirectedInvoke(int nodeId, var invoke) -> calls.incomingCalls.onInvoke(nodeId, invoke);
            case CallMessage.RedirectedForward(int nodeId, var forward) -> ingress.onForward(nodeId, forward);
            case CallMessage.Reply reply -> calls.outgoingCalls.onReply(senderNodeId, reply);
            case CallMessage.Confirm confirm -> calls.outgoingCalls.onConfirm(confirm);
            case CallMessage.CallerConfirm confirm -> calls.incomingCalls.onCallerConfirm(senderNodeId, confirm);
            case CallMessage.CallerConfirmRequest(long callId) ->
                calls.outgoingCalls.onConfirmRequest(senderNodeId, callId);
            case CallMessage.KeepAlive(long callId) -> calls.pendingReplies.keepAlive(callId);
            case CallMessage.Probe _ -> send(senderNodeId, new CallMessage.ProbeReply());
            case CallMessage.ProbeReply _ -> calls.pendingReplies.onProbeReply(senderNodeId);
            case CallMessage.Refused refused -> calls.pendingReplies.onRefused(senderNodeId, refused);
            case CallMessage.ResumableInvoke invoke -> calls.incomingAttempts.onInvoke(senderNodeId, invoke);
            case CallMessage.PollCalls(long[] callIds) -> calls.incomingAttempts.onPoll(senderNodeId, callIds);
            case CallMessage.MissingCalls(long[] callIds) ->
                calls.outgoingAttempts.onMissingCalls(senderNodeId, callIds);
            case CallMessage.Deferred deferred -> calls.outgoingAttempts.onDeferred(senderNodeId, deferred);
            case CallMessage.CheckCallers check -> calls.callerChecks.onCheck(senderNodeId, check);
            case CallMessage.CallersChecked response -> calls.callerChecks.onChecked(senderNodeId, response);
            case CallMessage.CheckOwners check -> calls.cleaner.onCheckOwners(senderNodeId, check.calls());
            case CallMessage.OwnersEnded ended -> calls.cleaner.onOwnersEnded(senderNodeId, ended);
            case CallMessage.FindUnpairedEffects query -> calls.effectLookups.onQuery(senderNodeId, query);
            case CallMessage.UnpairedEffects response -> calls.deferredEffects.onResponse(senderNodeId, response);
            case CallMessage.ChildWaiting waiting -> outbox.onChildWaiting(waiting);
            case CallMessage.Deliver delivery -> calls.inbox.onDeliver(delivery);
            case CallMessage.ChildEnded ended -> outbox.onChildEnded(ended);
        }
    }

    /** Takes no more requests, deliveries or effects. {@link GracefulStop} decides about calls. */
    void drain() {
        calls.stop.start();
        draining = true;
    }

    /** Like {@link #drain}, but it can be reverted, and only running requests may make further calls. */
    void setQuiescing(boolean quiescing) {
        draining = quiescing;
    }

    /** Fails everything in progress. The session then fails each new call at once. */
    void close(String reason) {
        closed = true;
        draining = true;
        calls.runner.abortAll(context.info.getName() + " " + reason);
        calls.pendingReplies.failEntries(_ -> true, "had not answered when " + context.info.getName() + " " + reason);
    }
}
