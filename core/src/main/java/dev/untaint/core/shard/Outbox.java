package dev.untaint.core.shard;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.MessagePolicy;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.store.StoredSend;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child requests that this shard has sent and that have not ended. Each is delivered once its step is durable and
 * it is due, and again until its receiver reports its end. After a crash, the store restores the outbox.
 */
final class Outbox {
    private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
    private static final int WINDOW_DELIVERIES = 512;
    private static final long WINDOW_BYTES = 8 << 20;
    private static final long REDELIVERY_MILLIS = 2_000;
    private static final long RECONNECT_MILLIS = 250;
    /** How long a receiver's report of saturation throttles this shard's ingress. */
    private static final long SATURATION_MILLIS = 100;

    private static final Comparator<Entry> DUE_ORDER =
            Comparator.<Entry>comparingLong(entry -> entry.dueMillis).thenComparingLong(entry -> entry.child.id());

    private static final class Entry {
        final RequestInfo child;
        final Op.Send send;
        final long dueMillis;
        Route route;
        int epoch;
        long redeliveryMillis;
        boolean completed;

        Entry(StoredSend stored, Route route) {
            child = stored.getChild();
            send = stored.send();
            this.route = route;
            dueMillis = Ids.getTimeMillis(send.childId()) + send.delayMillis();
            epoch = stored.epoch();
        }
    }

    /** The entries for one receiver. */
    private static final class Route {
        final int nodeId;
        /** All whose completion is not durable. The first bounds the watermark. */
        final TreeSet<Entry> unsettled = new TreeSet<>(DUE_ORDER);

        final PriorityQueue<Entry> undelivered = new PriorityQueue<>(DUE_ORDER);
        final Long2ObjectLinkedOpenHashMap<Entry> delivered = new Long2ObjectLinkedOpenHashMap<>();
        long deliveredBytes;

        Route(int nodeId) {
            this.nodeId = nodeId;
        }

        boolean isWindowFull() {
            return delivered.size() >= WINDOW_DELIVERIES || deliveredBytes >= WINDOW_BYTES;
        }
    }

    private final Session session;
    private final ShardContext context;
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, Route> routes = new LinkedHashMap<>();
    private long inputBytes;
    private int blockedCount;
    private long receiverSaturatedUntilMillis = Long.MIN_VALUE;
    private int pendingLookupCount;

    Outbox(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    int getPendingCount() {
        return entries.size();
    }

    boolean isSaturated() {
        return OutboxLimits.isSaturated(blockedCount, entries.size(), inputBytes);
    }

    boolean hasSaturatedReceiver(long nowMillis) {
        return nowMillis < receiverSaturatedUntilMillis;
    }

    void restore(RecoveredState state) {
        for (StoredSend stored : state.sends().values()) {
            if (Ids.getShardId(stored.send().childId()) != context.info.id()) {
                continue; // It stays with the shard from which this one was split.
            }
            // A finished repair has looked up every pending send.
            add(new StoredSend(stored.sender(), Math.max(stored.epoch(), state.finishedEpoch()), stored.send()), 0);
        }
    }

    /** Adds a send of the step at {@code position}. */
    void add(StoredSend stored, long position) {
        Op.Send send = stored.send();
        ShardInfo owner = context.topology.findOwner(send.service(), send.key());
        if (owner == null) {
            LOG.error(
                    "child request {} stays undelivered: unknown service {}",
                    Ids.formatRequestId(send.childId()),
                    send.service());
            return;
        }
        Route route = routes.computeIfAbsent(owner.id(), Route::new);
        Entry entry = new Entry(stored, route);
        entries.put(send.childId(), entry);
        route.unsettled.add(entry);
        inputBytes += send.input().length;
        session.stream.runWhenDurable(position, () -> {
            entry.route.undelivered.add(entry);
            deliverDueEntries(entry.route);
        });
    }

    /** Moves all entries to their keys' present owners at once, so that each watermark covers its receiver's keys. */
    void rerouteEntries() {
        for (Route route : List.copyOf(routes.values())) {
            for (Entry entry : List.copyOf(route.unsettled)) {
                int ownerId = context.topology.followSplits(route.nodeId, entry.send.key());
                if (ownerId != route.nodeId) {
                    route.unsettled.remove(entry);
                    entry.route = routes.computeIfAbsent(ownerId, Route::new);
                    entry.route.unsettled.add(entry);
                    if (route.delivered.remove(entry.child.id()) != null) {
                        route.deliveredBytes -= entry.send.input().length;
                        entry.route.undelivered.add(entry);
                    }
                }
            }
            route.undelivered.removeIf(
                    entry -> entry.route.nodeId != route.nodeId && entry.route.undelivered.add(entry));
        }
    }

    void onTick(long nowMillis) {
        blockedCount = 0;
        for (Route route : routes.values()) {
            if (session.isDispatching(nowMillis)) {
                for (Entry entry : route.delivered.values()) {
                    if (nowMillis >= entry.redeliveryMillis) {
                        deliver(entry, nowMillis);
                    }
                }
            }
            deliverDueEntries(route);
            blockedCount += route.isWindowFull() ? route.undelivered.size() : 0;
        }
    }

    void onDisconnect(int nodeId) {
        Route route = routes.get(nodeId);
        if (route != null) {
            long retryMillis = context.getMonotonicMillis() + RECONNECT_MILLIS;
            route.delivered
                    .values()
                    .forEach(entry -> entry.redeliveryMillis = Math.min(entry.redeliveryMillis, retryMillis));
        }
    }

    int findReceiver(long childId) {
        Entry entry = entries.get(childId);
        return entry == null ? MessagePolicy.NO_RESPONDER : entry.route.nodeId;
    }

    void onChildEnded(CallMessage.ChildEnded ended) {
        Entry entry = entries.get(ended.childId());
        if (entry != null) {
            if (ended.saturated()) {
                receiverSaturatedUntilMillis = context.getMonotonicMillis() + SATURATION_MILLIS;
            }
            complete(entry, ended.outcome());
        }
    }

    /** Looks up every entry older than {@code epoch}, drops the members, and then runs {@code onDone}. */
    void dropUndoneEntries(int epoch, Runnable onDone) {
        for (Entry entry : entries.values()) {
            if (entry.epoch < epoch) {
                pendingLookupCount++;
                session.lookups.add(entry.child, entry.epoch, (undone, lookupEpoch) -> {
                    if (!undone) {
                        entry.epoch = lookupEpoch;
                    } else if (!entry.completed) {
                        complete(entry, Outcome.REQUEST_UNDONE);
                    }
                    if (--pendingLookupCount == 0) {
                        onDone.run();
                    }
                });
            }
        }
        if (pendingLookupCount == 0) {
            onDone.run();
        }
    }

    private void complete(Entry entry, Outcome outcome) {
        long childId = entry.child.id();
        Route route = entry.route;
        entry.completed = true;
        entries.remove(childId);
        inputBytes -= entry.send.input().length;
        if (route.delivered.remove(childId) != null) {
            route.deliveredBytes -= entry.send.input().length;
        }
        if (outcome != Outcome.OK) {
            context.count(outcome == Outcome.REQUEST_UNDONE ? Counter.CHILDREN_DROPPED : Counter.CHILDREN_FAILED);
        }
        long position = session.stream.append(new StreamRecord.SendCompleted(childId, outcome));
        if (entry.child.isResubmitted()) {
            session.policy.resubmitter.onEnded(entry.child, entry.send, outcome);
        }
        session.stream.runWhenDurable(position, () -> entry.route.unsettled.remove(entry));
        deliverDueEntries(route);
    }

    private void deliverDueEntries(Route route) {
        if (route.undelivered.isEmpty()) {
            return;
        }
        long now = context.getMonotonicMillis();
        long dueClockMillis = context.getDueClockMillis();
        while (!route.undelivered.isEmpty() && !route.isWindowFull() && session.isDispatching(now)) {
            Entry entry = route.undelivered.element();
            if (!entry.completed && entry.dueMillis > dueClockMillis) {
                return;
            }
            route.undelivered.remove();
            if (!entry.completed) {
                route.delivered.put(entry.child.id(), entry);
                route.deliveredBytes += entry.send.input().length;
                deliver(entry, now);
            }
        }
    }

    private void deliver(Entry entry, long nowMillis) {
        context.count(Counter.CHILD_DELIVERIES);
        entry.redeliveryMillis = nowMillis + REDELIVERY_MILLIS;
        long watermark = Math.min(entry.route.unsettled.first().dueMillis, session.admission.getIdFloorMillis());
        session.send(
                entry.route.nodeId,
                new CallMessage.Deliver(
                        entry.child,
                        entry.epoch,
                        entry.send.key(),
                        entry.send.handler(),
                        entry.send.input(),
                        entry.dueMillis,
                        watermark));
    }
}
