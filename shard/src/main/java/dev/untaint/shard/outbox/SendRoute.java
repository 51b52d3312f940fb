package dev.untaint.shard.outbox;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The child requests for one receiver, and the window of those whose delivery awaits an answer.
 *
 * <pre>
 * ready -> delivered -> completed
 *          delivered -> deferred -> retrying -> delivered     the receiver has answered that the child waits
 * </pre>
 *
 * <p>A deferred child is outside the window, so it delays no other. All are delivered again in periodic passes.
 */
final class SendRoute {
    private static final int WINDOW_DELIVERIES = 512;
    private static final long WINDOW_BYTES = 8 << 20;

    /** The part of the window that a pass may use. */
    private static final long RETRY_WINDOW_BYTES = 64 << 10;

    /** The interval between passes is this multiple of the last one's duration, within the bounds below. */
    private static final int PASS_INTERVAL_FACTOR = 4;

    private static final long MIN_PASS_INTERVAL_MILLIS = 500;
    private static final long MAX_PASS_INTERVAL_MILLIS = 5_000;

    final int nodeId;
    final DispatchQueue<PendingSend> ready;

    /** The entries in memory whose completion is not durable. */
    final TreeSet<PendingSend> unsettled = new TreeSet<>(DueQueue.DUE_ORDER);

    final Long2ObjectLinkedOpenHashMap<PendingSend> delivered = new Long2ObjectLinkedOpenHashMap<>();

    private final DueQueueGroup<PendingSend> queues;
    private DueQueue<PendingSend> deferred;
    private DueQueue<PendingSend> retrying;
    private long deliveredBytes;
    private long retryBytes;
    private long passStartMillis;
    private long nextPassMillis = Long.MIN_VALUE;

    SendRoute(int nodeId, DueQueueGroup<PendingSend> queues) {
        this.nodeId = nodeId;
        this.queues = queues;
        ready = new DispatchQueue<>(queues);
        deferred = queues.createQueue();
        retrying = queues.createQueue();
    }

    void enqueue(PendingSend entry) {
        if (entry.waiting == null) {
            ready.add(entry);
        } else {
            deferred.add(entry);
        }
    }

    boolean hasQueuedEntries() {
        return !ready.isEmpty() || !deferred.isEmpty() || !retrying.isEmpty();
    }

    /** Returns whether the receiver has yet to answer for a child that was due by {@code dueClockMillis}. */
    boolean hasPendingEntry(long dueClockMillis) {
        return ready.hasDueEntry(dueClockMillis)
                || delivered.values().stream()
                        .anyMatch(entry -> entry.waiting == null && entry.dueMillis <= dueClockMillis);
    }

    /** Returns the earliest due time of any entry whose completion is not durable. One must be in memory. */
    long getFloorMillis() {
        return Math.min(
                Math.min(unsettled.first().dueMillis, ready.getSpilledFloorMillis()),
                Math.min(deferred.getSpilledFloorMillis(), retrying.getSpilledFloorMillis()));
    }

    /** Moves the next entry into the window and returns it, or returns null. */
    @Nullable PendingSend startDelivery(long nowMillis, long dueClockMillis) {
        if (delivered.size() >= WINDOW_DELIVERIES || deliveredBytes >= WINDOW_BYTES) {
            return null;
        }
        PendingSend retry = retryBytes < RETRY_WINDOW_BYTES ? pollRetry(nowMillis) : null;
        PendingSend entry = retry != null ? retry : ready.poll(dueClockMillis);
        if (entry != null) {
            delivered.put(entry.id, entry);
            addDeliveredBytes(entry, entry.heapBytes);
        }
        return entry;
    }

    /** Removes {@code entry} from the window. Returns false if it is not there. */
    boolean endDelivery(PendingSend entry) {
        boolean removed = delivered.remove(entry.id) != null;
        if (removed) {
            addDeliveredBytes(entry, -entry.heapBytes);
        }
        return removed;
    }

    /** Passes each queue that has spilled entries to {@link DueQueueGroup#pollRetired}. */
    void retireSpilledQueues() {
        ready.retireSpilledQueues();
        deferred = queues.retireIfSpilled(deferred);
        retrying = queues.retireIfSpilled(retrying);
    }

    private void addDeliveredBytes(PendingSend entry, long change) {
        deliveredBytes += change;
        retryBytes += entry.waiting == null ? 0 : change;
    }

    private @Nullable PendingSend pollRetry(long nowMillis) {
        if (retrying.isEmpty()) {
            if (deferred.isEmpty() || nowMillis < nextPassMillis) {
                return null;
            }
            DueQueue<PendingSend> empty = retrying;
            retrying = deferred;
            deferred = empty;
            passStartMillis = nowMillis;
        }
        nextPassMillis = nowMillis
                + Math.clamp(
                        PASS_INTERVAL_FACTOR * (nowMillis - passStartMillis),
                        MIN_PASS_INTERVAL_MILLIS,
                        MAX_PASS_INTERVAL_MILLIS);
        return retrying.poll(Long.MAX_VALUE);
    }
}
