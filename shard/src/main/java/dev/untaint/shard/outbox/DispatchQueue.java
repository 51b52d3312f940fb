package dev.untaint.shard.outbox;

import dev.untaint.model.record.RequestInfo;
import org.jspecify.annotations.Nullable;

/**
 * The entries that wait for one consumer: an effect type, or a receiver of child requests. Owner thread only.
 *
 * <p>A <b>bulk</b> entry is one that no current command paces: it was held, is a recovered effect, or descends from a
 * held child request. Any number of those can become due at once. They have a queue of their own, so that live entries
 * do not wait behind them, and they do not count as a backlog, which refusing commands would not shorten.
 */
final class DispatchQueue<E extends DueQueue.Entry> {
    /** While both kinds are due, live entries get seven eighths of the consumer, and no bulk entry starves. */
    private static final int LIVE_POLLS_PER_BULK_POLL = 7;

    private final DueQueueGroup<E> queues;
    private final BacklogMeter backlog = new BacklogMeter();
    private DueQueue<E> live;
    private DueQueue<E> bulk;
    private int livePollCount;

    DispatchQueue(DueQueueGroup<E> queues) {
        this.queues = queues;
        live = queues.createQueue();
        bulk = queues.createQueue();
    }

    void add(E entry) {
        (entry.isBulk ? bulk : live).add(entry);
    }

    /** Removes and returns an entry that is due by {@code dueClockMillis} and in memory, or returns null. */
    @Nullable E poll(long dueClockMillis) {
        E entry = livePollCount >= LIVE_POLLS_PER_BULK_POLL ? bulk.poll(dueClockMillis) : null;
        entry = entry != null ? entry : live.poll(dueClockMillis);
        entry = entry != null ? entry : bulk.poll(dueClockMillis);
        if (entry != null) {
            livePollCount = entry.isBulk ? 0 : Math.min(livePollCount + 1, LIVE_POLLS_PER_BULK_POLL);
        }
        return entry;
    }

    boolean isEmpty() {
        return live.isEmpty() && bulk.isEmpty();
    }

    boolean hasDueEntry(long dueClockMillis) {
        return live.hasDueEntry(dueClockMillis) || bulk.hasDueEntry(dueClockMillis);
    }

    /** Returns the earliest due time of a spilled entry, or {@link Long#MAX_VALUE}. */
    long getSpilledFloorMillis() {
        return Math.min(live.getSpilledFloorMillis(), bulk.getSpilledFloorMillis());
    }

    /** Passes all entries to {@link DueQueueGroup#pollRetired}. */
    void retireQueues() {
        live = queues.retireQueue(live);
        bulk = queues.retireQueue(bulk);
    }

    /** Passes the entries of each queue that has spilled some to {@link DueQueueGroup#pollRetired}. */
    void retireSpilledQueues() {
        live = queues.retireIfSpilled(live);
        bulk = queues.retireIfSpilled(bulk);
    }

    /**
     * Counts a new entry of a request of {@code principal}. No command paces a reconciler's entries either, but they
     * are not bulk, so that no later child request overtakes a booking.
     */
    void onProduced(E entry, long delayMillis, String principal) {
        if (!entry.isBulk && !principal.equals(RequestInfo.RECONCILER_PRINCIPAL)) {
            backlog.onProduced(delayMillis);
        }
    }

    /** {@code entry} now waits for something other than the consumer's capacity. */
    void onDeferred(E entry) {
        if (!entry.isBulk) {
            backlog.onDeferred();
        }
    }

    void onConsumed(E entry) {
        if (!entry.isBulk) {
            backlog.onConsumed();
        }
    }

    /** See {@link BacklogMeter#updateExcessCount}. */
    long updateExcessCount(long nowMillis, long dueClockMillis) {
        return backlog.updateExcessCount(nowMillis, live.hasDueEntry(dueClockMillis));
    }
}
