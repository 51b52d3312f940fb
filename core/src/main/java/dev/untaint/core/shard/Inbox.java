package dev.untaint.core.shard;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts each delivered child request exactly once. A delivery is rejected while the child runs, by its marker after
 * that, and by its sender's watermark once the marker is deleted. The watermark is saved in the record that deletes
 * markers, so a crash never loses both.
 */
final class Inbox {
    private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);
    private static final long EXPIRY_INTERVAL_MILLIS = 1_000;
    private static final long LOG_INTERVAL_MILLIS = 100;

    private record Marker(long childId, long dueMillis, Outcome outcome) {}

    private static final class Sender {
        final PriorityQueue<Marker> markers =
                new PriorityQueue<>(Comparator.comparingLong(Marker::dueMillis).thenComparingLong(Marker::childId));
        long watermarkMillis;
    }

    private final Session session;
    private final ShardContext context;
    private final Origin origin = new Origin() {
        @Override
        public void respond(Call call, CallOutput output) {
            onCallEnded(call, output);
        }

        @Override
        public void keepAlive() {
            // The sender has no timeout: it delivers again.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            // The sender's watermark is valid only for this shard, so the sender itself must deliver to the owner.
            runningIds.remove(call.request.id());
        }
    };
    private final Map<Integer, Sender> senders = new LinkedHashMap<>();
    private final Long2ObjectOpenHashMap<Marker> markers = new Long2ObjectOpenHashMap<>();
    private final LongOpenHashSet runningIds = new LongOpenHashSet();
    private long expiryMillis;
    private long logMillis = Long.MIN_VALUE;

    Inbox(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void restore(RecoveredState state) {
        state.watermarks().forEach((shardId, millis) -> getSender(shardId.intValue()).watermarkMillis = millis);
        state.markers()
                .forEach((childId, marker) -> addMarker(new Marker(
                        childId,
                        marker.dueMillis(),
                        Objects.requireNonNullElse(marker.outcome(), Outcome.UNAVAILABLE))));
    }

    void onDeliver(CallMessage.Deliver delivery) {
        long childId = delivery.request().id();
        if (!session.isRecovered() || session.isDraining() || runningIds.contains(childId)) {
            return;
        }
        Sender sender = getSender(Ids.getShardId(childId));
        sender.watermarkMillis = Math.max(sender.watermarkMillis, delivery.watermarkMillis());
        Marker marker = markers.get(childId);
        if (marker != null) {
            reportEnd(childId, marker.outcome(), false);
        } else if (delivery.dueMillis() >= sender.watermarkMillis) {
            startChild(delivery);
        }
    }

    private void startChild(CallMessage.Deliver delivery) {
        HandlerInfo handler = context.code.findHandler(delivery.handler());
        Call call = new Call(
                origin,
                delivery.request(),
                delivery.epoch(),
                "",
                delivery.key(),
                delivery.handler(),
                delivery.input(),
                false);
        call.childDueMillis = delivery.dueMillis();
        runningIds.add(delivery.request().id());
        if (handler == null || handler.query()) {
            onCallEnded(
                    call, CallOutput.createFailure(Outcome.INVALID_REQUEST, "the service has no such command handler"));
        } else {
            session.calls.startRoot(call);
        }
    }

    private void onCallEnded(Call call, CallOutput output) {
        long childId = call.request.id();
        Outcome outcome = output.outcome();
        if (outcome != Outcome.OK && outcome != Outcome.REQUEST_UNDONE) {
            logFailure(call, output);
        }
        if (call.markerPosition == 0 && outcome == Outcome.UNAVAILABLE) {
            // It is delivered again. A limit on that would lose child requests to a long enough outage.
            runningIds.remove(childId);
            return;
        }
        session.stream.awaitDurable(call.markerPosition, () -> {
            runningIds.remove(childId);
            if (call.markerPosition != 0) {
                addMarker(new Marker(childId, call.childDueMillis, outcome));
            }
            reportEnd(
                    childId, outcome, call.saturated || session.outbox.isSaturated() || session.effects.isSaturated());
        });
    }

    /** The sender's stream records every final failure, so the process log may skip those of a burst. */
    private void logFailure(Call call, CallOutput output) {
        long now = context.getMonotonicMillis();
        if (now >= logMillis) {
            logMillis = now + LOG_INTERVAL_MILLIS;
            String detail = (call.handler + ": " + output.getMessage()).replaceAll("\\p{Cntrl}", " ");
            LOG.warn(
                    "child request {} failed with {} in {}",
                    Ids.formatRequestId(call.request.id()),
                    output.outcome(),
                    detail);
        }
    }

    private void reportEnd(long childId, Outcome outcome, boolean saturated) {
        session.send(Ids.getShardId(childId), new CallMessage.ChildEnded(childId, outcome, saturated));
    }

    void onTick(long nowMillis) {
        if (nowMillis < expiryMillis || !session.isDispatching(nowMillis)) {
            return;
        }
        expiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
        senders.forEach((shardId, sender) -> {
            LongArrayList childIds = new LongArrayList();
            while (!sender.markers.isEmpty() && sender.markers.element().dueMillis() < sender.watermarkMillis) {
                long childId = sender.markers.remove().childId();
                markers.remove(childId);
                childIds.add(childId);
            }
            if (!childIds.isEmpty()) {
                session.stream.append(
                        new StreamRecord.MarkersExpired(shardId, sender.watermarkMillis, childIds.toLongArray()));
            }
        });
    }

    private void addMarker(Marker marker) {
        markers.put(marker.childId(), marker);
        getSender(Ids.getShardId(marker.childId())).markers.add(marker);
    }

    private Sender getSender(int shardId) {
        return senders.computeIfAbsent(shardId, _ -> new Sender());
    }
}
