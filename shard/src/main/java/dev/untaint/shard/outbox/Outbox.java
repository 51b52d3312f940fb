package dev.untaint.shard.outbox;

import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.InterruptedRequest;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredSend;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.CallMessage.WaitCause;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child requests that this shard has sent and that have not ended. Each is delivered once its step is durable and
 * it is due, and again until its receiver reports its end. The store has them all, and memory a bounded part.
 */
public final class Outbox implements DueQueueGroup.Owner<PendingSend> {
    /** Why a child with {@link OutboxHost.Verdict#DROPPED} is listed as interrupted. */
    public static final String DROP_REASON = InterruptedRequest.DROP_REASON;

    private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

    /** Beyond this sum over all windows, each route has one delivery at a time. */
    private static final long MAX_DELIVERED_BYTES = 32 << 20;

    private static final int MAX_PENDING_LOOKUPS = 4_096;
    private static final long REDELIVERY_MILLIS = 2_000;
    private static final long RECONNECT_MILLIS = 250;

    /** How long a receiver's report of saturation throttles this shard's ingress. */
    private static final long SATURATION_MILLIS = 100;

    public final InterruptedChildren interruptedChildren;

    private final SessionScope session;
    private final ShardContext context;
    private final OutboxHost host;
    private final DueQueueGroup<PendingSend> queues;

    /** The entries in memory. */
    private final Long2ObjectLinkedOpenHashMap<PendingSend> entries = new Long2ObjectLinkedOpenHashMap<>();

    private final Map<Integer, SendRoute> routes = new LinkedHashMap<>();
    private final long[] countsByWaitCause = new long[WaitCause.values().length];
    private long pendingCount;
    private long deliveredBytes;
    private long excessCount;
    private long receiverSaturatedUntilMillis = Long.MIN_VALUE;
    /** The children that were due by this time may have waited before this session. */
    private long restoredDueMillis = Long.MAX_VALUE;

    private boolean waitingCountsRestored;
    private int lookupEpoch;
    private int pendingLookupCount;
    private long pendingLookupBytes;
    private @Nullable Runnable onLookupsDone;

    public Outbox(SessionScope session, ShardContext context, OutboxHost host) {
        this.host = host;
        this.session = session;
        this.context = context;
        interruptedChildren = new InterruptedChildren(session, context, this);
        queues = new DueQueueGroup<>(session, context, this);
    }

    public long getPendingCount() {
        return pendingCount;
    }

    /** Returns the number of children whose receiver has last answered that they wait for {@code cause}. */
    public long getWaitingCount(WaitCause cause) {
        return countsByWaitCause[cause.ordinal()];
    }

    /**
     * Returns false while {@link #getWaitingCount} may lack children that waited before this session, because their
     * receivers have not answered again. Only while the shard is dispatching.
     */
    public boolean hasRestoredWaitingCounts() {
        if (!waitingCountsRestored) {
            long dueMillis = Math.min(restoredDueMillis, context.getDueClockMillis());
            restoredDueMillis = dueMillis;
            waitingCountsRestored = queues.getRetiredFloorMillis() > dueMillis
                    && routes.values().stream().noneMatch(route -> route.hasPendingEntry(dueMillis));
        }
        return waitingCountsRestored;
    }

    public long getHeapBytes() {
        return queues.getHeapBytes() + deliveredBytes;
    }

    /** Returns the entries in memory that a delivery has not ended. */
    Stream<PendingSend> streamWaitingEntries() {
        return entries.values().stream().filter(entry -> entry.waiting != null || entry.redelivered);
    }

    public boolean isSaturated() {
        return excessCount > BacklogMeter.SATURATED_COUNT;
    }

    public boolean hasSaturatedReceiver(long nowMillis) {
        return nowMillis < receiverSaturatedUntilMillis;
    }

    public void restore(RecoveredState state, Runnable onDone) {
        new TableScan<>(
                        session,
                        context.store,
                        Table.SEND,
                        (_, value) -> new PendingSend(StoredSend.CODEC.decode(value)))
                .readAll(
                        page -> {
                            page.forEach(entry -> restoreEntry(entry, state.finishedEpoch()));
                            queues.trim();
                        },
                        onDone);
    }

    private void restoreEntry(PendingSend entry, int finishedEpoch) {
        // An entry with another shard's id stays with that shard, from which this one was split.
        if (Ids.getShardId(entry.id) == context.info.id() && adoptEntry(entry)) {
            // A finished repair has looked up every pending send.
            entry.epoch = Math.max(entry.epoch, finishedEpoch);
            pendingCount++;
            getRoute(entry).enqueue(entry);
        }
    }

    /** Adds a send of the step at {@code position}. For {@code isBulk}, see {@link DispatchQueue}. */
    public void add(StoredSend stored, long position, boolean isBulk) {
        PendingSend entry = new PendingSend(stored);
        entry.isBulk = isBulk;
        entry.addedPosition = position;
        entry.spillPosition = position;
        if (adoptEntry(entry)) {
            pendingCount++;
            session.stream.runWhenDurable(position, () -> {
                if (!entry.completed) {
                    SendRoute route = getRoute(entry);
                    route.ready.onProduced(entry, entry.send.delayMillis(), entry.child.principal());
                    route.enqueue(entry);
                    deliverDueEntries(route);
                }
            });
        }
    }

    @Override
    public boolean adoptEntry(PendingSend entry) {
        ShardInfo owner = context.topology.findOwner(entry.send.service(), entry.send.key());
        if (owner == null) {
            LOG.error(
                    "child request {} stays undelivered: unknown service {}",
                    Ids.formatRequestId(entry.id),
                    entry.send.service());
            return false;
        }
        entry.receiverId = owner.id();
        entries.put(entry.id, entry);
        getRoute(entry).unsettled.add(entry);
        lookUpEntry(entry);
        return true;
    }

    @Override
    public byte[] evictEntry(PendingSend entry) {
        entries.remove(entry.id);
        getRoute(entry).unsettled.remove(entry);
        return entry.encodeState();
    }

    @Override
    public PendingSend readEntry(Store store, long id, long dueMillis, byte[] state) {
        // Only an entry in memory is ever completed.
        byte[] value = store.get(Table.SEND.createKey(id));
        if (value == null) {
            throw new MalformedDataException("the store lacks the pending child request " + Ids.formatRequestId(id));
        }
        return PendingSend.decode(StoredSend.CODEC.decode(value), state);
    }

    @Override
    public void onPageLoaded() {
        requeueRetiredEntries();
        routes.values().forEach(this::deliverDueEntries);
    }

    /** Moves all entries to their keys' present owners. Until a spilled one has moved, it bounds every watermark. */
    public void rerouteEntries() {
        interruptedChildren.onLayoutChanged();
        for (SendRoute route : List.copyOf(routes.values())) {
            for (PendingSend entry : List.copyOf(route.unsettled)) {
                int ownerId = context.topology.followSplits(route.nodeId, entry.send.key());
                if (ownerId != route.nodeId) {
                    boolean deliverable = detachEntry(entry);
                    route.unsettled.remove(entry);
                    entry.receiverId = ownerId;
                    getRoute(entry).unsettled.add(entry);
                    if (deliverable) {
                        getRoute(entry).enqueue(entry);
                    }
                }
            }
            route.retireSpilledQueues();
        }
    }

    public void onTick(long nowMillis) {
        requeueRetiredEntries();
        excessCount = 0;
        long dueClockMillis = context.getDueClockMillis();
        for (SendRoute route : routes.values()) {
            if (session.isDispatching(nowMillis)) {
                for (PendingSend entry : route.delivered.values()) {
                    if (nowMillis >= entry.redeliveryMillis) {
                        entry.redelivered = true;
                        deliver(route, entry, nowMillis);
                    }
                }
            }
            deliverDueEntries(route);
            excessCount += route.ready.updateExcessCount(nowMillis, dueClockMillis);
        }
        queues.trim();
    }

    public void onDisconnect(int nodeId) {
        SendRoute route = routes.get(nodeId);
        if (route != null) {
            long retryMillis = context.getMonotonicMillis() + RECONNECT_MILLIS;
            route.delivered
                    .values()
                    .forEach(entry -> entry.redeliveryMillis = Math.min(entry.redeliveryMillis, retryMillis));
        }
    }

    /** Returns false only if the child request has ended or was dropped. Throws what a read of the store throws. */
    public boolean isPending(long childId) {
        return entries.containsKey(childId) || context.store.get(Table.SEND.createKey(childId)) != null;
    }

    /** Returns a time before which the child has no step, or 0 if it is not in memory. */
    public long findEarliestStartMillis(long childId) {
        PendingSend entry = entries.get(childId);
        return entry == null ? 0 : entry.getEarliestStartMillis();
    }

    public int findReceiver(long childId) {
        PendingSend entry = entries.get(childId);
        return entry == null ? MessagePolicy.NO_RESPONDER : entry.receiverId;
    }

    /** The end of a spilled child is ignored, and reported again at its next delivery. */
    public void onChildEnded(CallMessage.ChildEnded ended) {
        PendingSend entry = entries.get(ended.childId());
        if (entry != null) {
            if (ended.saturated() && !entry.isBulk) {
                receiverSaturatedUntilMillis = context.getMonotonicMillis() + SATURATION_MILLIS;
            }
            complete(entry, ended.outcome(), ended.interruptionReason());
        }
    }

    public void onChildWaiting(CallMessage.ChildWaiting waiting) {
        PendingSend entry = entries.get(waiting.childId());
        if (waiting.cause() == WaitCause.BELOW_WATERMARK) {
            // Only a log that has lost the child's completion has it again. Its outcome is lost too.
            if (entry != null && entry.dueMillis <= context.lossMillis) {
                complete(entry, Outcome.OK, "");
            }
        } else if (entry != null && endDelivery(entry)) {
            SendRoute route = getRoute(entry);
            if (entry.waiting == null) {
                route.ready.onDeferred(entry);
            }
            entry.isBulk |= waiting.cause() == WaitCause.CONTAINED;
            setWaiting(entry, waiting);
            route.enqueue(entry);
            deliverDueEntries(route);
        }
    }

    /** Looks up every entry older than {@code epoch}, drops the members, and then runs {@code onDone}. */
    public void dropUndoneEntries(int epoch, Runnable onDone) {
        lookupEpoch = epoch;
        onLookupsDone = onDone;
        entries.values().forEach(this::lookUpEntry);
        routes.values().forEach(SendRoute::retireSpilledQueues);
        requeueRetiredEntries();
    }

    private void lookUpEntry(PendingSend entry) {
        if (entry.epoch >= lookupEpoch) {
            return;
        }
        pendingLookupCount++;
        pendingLookupBytes += entry.heapBytes;
        entry.spillPosition = Long.MAX_VALUE;
        var item = new StreamMessage.LookupItem(
                RequestOrigin.ofPendingChild(entry.child, entry.ancestry, entry.getEarliestStartMillis()), entry.epoch);
        host.lookUpRequest(item, (verdict, resultEpoch) -> {
            pendingLookupCount--;
            pendingLookupBytes -= entry.heapBytes;
            entry.spillPosition = entry.addedPosition;
            if (verdict == OutboxHost.Verdict.SURVIVING) {
                entry.epoch = resultEpoch;
            } else if (!entry.completed) {
                complete(entry, Outcome.REQUEST_UNDONE, verdict == OutboxHost.Verdict.DROPPED ? DROP_REASON : "");
            }
            requeueRetiredEntries();
        });
    }

    private void requeueRetiredEntries() {
        while (pendingLookupCount < MAX_PENDING_LOOKUPS && pendingLookupBytes <= context.options.getQueueBytes()) {
            PendingSend entry = queues.pollRetired();
            if (entry == null) {
                break;
            }
            getRoute(entry).enqueue(entry);
        }
        Runnable onDone = onLookupsDone;
        if (onDone != null && pendingLookupCount == 0 && queues.getRetiredCount() == 0) {
            onLookupsDone = null;
            onDone.run();
        }
    }

    private void complete(PendingSend entry, Outcome outcome, String interruptionReason) {
        entry.completed = true;
        entries.remove(entry.id);
        pendingCount--;
        detachEntry(entry);
        setWaiting(entry, null);
        getRoute(entry).ready.onConsumed(entry);
        if (outcome != Outcome.OK) {
            boolean dropped = outcome == Outcome.REQUEST_UNDONE || outcome == Outcome.PRINCIPAL_CONTAINED;
            context.count(dropped ? Counter.CHILDREN_DROPPED : Counter.CHILDREN_FAILED);
        }
        long position = session.stream.append(new StreamRecord.SendCompleted(entry.id, outcome));
        if (outcome.isInterruption() || (outcome == Outcome.REQUEST_UNDONE && !interruptionReason.isEmpty())) {
            interruptedChildren.addChild(entry.child, entry.send, interruptionReason);
        }
        session.stream.runWhenDurable(position, () -> getRoute(entry).unsettled.remove(entry));
        deliverDueEntries(getRoute(entry));
    }

    private void setWaiting(PendingSend entry, CallMessage.@Nullable ChildWaiting waiting) {
        if (entry.waiting != null) {
            countsByWaitCause[entry.waiting.cause().ordinal()]--;
        }
        entry.waiting = waiting;
        if (waiting != null) {
            countsByWaitCause[waiting.cause().ordinal()]++;
        }
    }

    /** Removes {@code entry} from its window or its queue. Returns false if it is in neither. */
    private boolean detachEntry(PendingSend entry) {
        return endDelivery(entry) || entry.dequeue();
    }

    private boolean endDelivery(PendingSend entry) {
        boolean ended = getRoute(entry).endDelivery(entry);
        deliveredBytes -= ended ? entry.heapBytes : 0;
        return ended;
    }

    private SendRoute getRoute(PendingSend entry) {
        return routes.computeIfAbsent(entry.receiverId, nodeId -> new SendRoute(nodeId, queues));
    }

    private void deliverDueEntries(SendRoute route) {
        if (!route.hasQueuedEntries()) {
            return;
        }
        long now = context.getMonotonicMillis();
        long dueClockMillis = context.getDueClockMillis();
        while (session.isDispatching(now) && (deliveredBytes < MAX_DELIVERED_BYTES || route.delivered.isEmpty())) {
            PendingSend entry = route.startDelivery(now, dueClockMillis);
            if (entry == null) {
                return;
            }
            deliveredBytes += entry.heapBytes;
            deliver(route, entry, now);
        }
    }

    private void deliver(SendRoute route, PendingSend entry, long nowMillis) {
        context.count(Counter.CHILD_DELIVERIES);
        entry.redeliveryMillis = nowMillis + REDELIVERY_MILLIS;
        long watermark =
                Math.min(Math.min(route.getFloorMillis(), queues.getRetiredFloorMillis()), host.getIdFloorMillis());
        session.send(
                route.nodeId,
                new CallMessage.Deliver(
                        entry.child,
                        entry.epoch,
                        entry.send.key(),
                        entry.send.handler(),
                        entry.send.input(),
                        entry.dueMillis,
                        watermark,
                        session.clock.getTimestamp(),
                        entry.keyedRun,
                        entry.ancestry,
                        entry.isBulk));
    }
}
