package dev.untaint.shard.outbox;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredMarker;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The markers of the child requests that have ended on this shard, and their senders' watermarks. A child that waits
 * holds its sender's watermark back, so the markers of later ones may be many, and are then read from the store.
 *
 * <p>The watermark is saved in the record that deletes markers, so a crash never loses both.
 */
public final class ChildMarkers implements DueQueueGroup.Owner<ChildMarkers.Marker> {
    private static final long EXPIRY_INTERVAL_MILLIS = 1_000;
    private static final int MARKER_HEAP_BYTES = 150;

    static final class Marker extends DueQueue.Entry {
        Outcome outcome;

        Marker(long childId, long dueMillis, Outcome outcome) {
            super(childId, dueMillis, MARKER_HEAP_BYTES);
            this.outcome = outcome;
        }

        /** A child whose end is not recorded has an unknown outcome, and the journal has its state. */
        static Marker decode(long childId, byte[] value) {
            StoredMarker stored = StoredMarker.CODEC.decode(value);
            return new Marker(
                    childId, stored.dueMillis(), Objects.requireNonNullElse(stored.outcome(), Outcome.OUTCOME_UNKNOWN));
        }
    }

    private static final class Sender {
        final DueQueue<Marker> markers;
        long watermarkMillis;

        Sender(DueQueue<Marker> markers) {
            this.markers = markers;
        }
    }

    private final SessionScope session;
    private final ShardContext context;
    private final DueQueueGroup<Marker> queues;
    private final Map<Integer, Sender> senders = new LinkedHashMap<>();

    /** The markers in memory. */
    private final Long2ObjectOpenHashMap<Marker> markers = new Long2ObjectOpenHashMap<>();

    private long expiryMillis;

    public ChildMarkers(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
        queues = new DueQueueGroup<>(session, context, this);
    }

    public long getHeapBytes() {
        return queues.getHeapBytes();
    }

    public void restore(RecoveredState state, Runnable onDone) {
        state.watermarks().forEach((shardId, millis) -> getSender(shardId.intValue()).watermarkMillis = millis);
        new TableScan<>(session, context.store, Table.MARKER, Marker::decode)
                .readAll(
                        page -> {
                            page.forEach(this::addMarker);
                            queues.trim();
                        },
                        onDone);
    }

    /** Raises the watermark of the delivery's sender, and returns it. */
    public long updateWatermark(CallMessage.Deliver delivery) {
        Sender sender = getSender(Ids.getShardId(delivery.request().id()));
        sender.watermarkMillis = Math.max(sender.watermarkMillis, delivery.watermarkMillis());
        return sender.watermarkMillis;
    }

    /** Returns null if the child has no marker. Throws what a read of the store throws. */
    public @Nullable Outcome findOutcome(long childId) {
        Marker marker = markers.get(childId);
        if (marker == null && getSender(Ids.getShardId(childId)).markers.hasSpilledEntries()) {
            marker = readMarker(context.store, childId);
        }
        return marker == null ? null : marker.outcome;
    }

    /**
     * Returns the outcome in the store, or null. The store deletes a child's journal in the write that saves its
     * outcome, so this is current once the journal has no entry. Throws what a read of the store throws.
     */
    public @Nullable Outcome readStoredOutcome(long childId) {
        Marker marker = readMarker(context.store, childId);
        return marker == null || marker.outcome == Outcome.OUTCOME_UNKNOWN ? null : marker.outcome;
    }

    public void add(long childId, long dueMillis, Outcome outcome) {
        Marker marker = new Marker(childId, dueMillis, outcome);
        marker.spillPosition = session.stream.getLastPosition();
        addMarker(marker);
    }

    /** A resumed child has ended. If its marker is spilled, the journal has the outcome until the store does. */
    public void updateOutcome(long childId, Outcome outcome) {
        Marker marker = markers.get(childId);
        if (marker != null) {
            marker.outcome = outcome;
        }
    }

    public void onTick(long nowMillis) {
        if (nowMillis >= expiryMillis && session.isDispatching(nowMillis)) {
            expiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
            senders.forEach(this::expireMarkers);
        }
        queues.trim();
    }

    @Override
    public byte[] evictEntry(Marker marker) {
        markers.remove(marker.id);
        return new byte[0];
    }

    @Override
    public @Nullable Marker readEntry(Store store, long id, long dueMillis, byte[] state) {
        return readMarker(store, id);
    }

    @Override
    public boolean adoptEntry(Marker marker) {
        markers.put(marker.id, marker);
        return true;
    }

    @Override
    public void onPageLoaded() {
        if (session.isDispatching(context.getMonotonicMillis())) {
            senders.forEach(this::expireMarkers);
        }
    }

    private void expireMarkers(int shardId, Sender sender) {
        LongArrayList childIds = new LongArrayList();
        long lastDueMillis = sender.watermarkMillis - 1;
        for (Marker marker = sender.markers.poll(lastDueMillis);
                marker != null;
                marker = sender.markers.poll(lastDueMillis)) {
            markers.remove(marker.id);
            childIds.add(marker.id);
        }
        if (!childIds.isEmpty()) {
            session.stream.append(
                    new StreamRecord.MarkersExpired(shardId, sender.watermarkMillis, childIds.toLongArray()));
        }
    }

    private static @Nullable Marker readMarker(Store store, long childId) {
        byte[] value = store.get(Table.MARKER.createKey(childId));
        return value == null ? null : Marker.decode(childId, value);
    }

    private void addMarker(Marker marker) {
        markers.put(marker.id, marker);
        getSender(Ids.getShardId(marker.id)).markers.add(marker);
    }

    private Sender getSender(int shardId) {
        return senders.computeIfAbsent(shardId, _ -> new Sender(queues.createQueue()));
    }
}
