package dev.untaint.shard.outbox;

import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link DueQueue queues} of one owner, which share a memory budget. Owner thread only. */
public final class DueQueueGroup<E extends DueQueue.Entry> {
    /** Converts entries between their forms in memory and in the store. */
    interface Owner<E> {
        /** Forgets an entry that is spilled, and returns what {@link #readEntry} needs beyond the stream's tables. */
        byte[] evictEntry(E entry);

        /** Runs on a background thread. Returns null if the entry no longer exists. */
        @Nullable E readEntry(Store store, long id, long dueMillis, byte[] state);

        /** Takes back an entry that has been loaded. Returns false if it no longer exists. */
        boolean adoptEntry(E entry);

        /** Polls the queues again. */
        void onPageLoaded();
    }

    final Owner<E> owner;

    private final SessionScope session;
    private final ShardContext context;
    private final List<DueQueue<E>> queues = new ArrayList<>();
    private final ArrayDeque<DueQueue<E>> retiredQueues = new ArrayDeque<>();
    private long heapBytes;

    DueQueueGroup(SessionScope session, ShardContext context, Owner<E> owner) {
        this.session = session;
        this.context = context;
        this.owner = owner;
    }

    DueQueue<E> createQueue() {
        DueQueue<E> queue = new DueQueue<>(this, context.createMessageId());
        queues.add(queue);
        return queue;
    }

    /** Passes the entries of {@code queue} to {@link #pollRetired}, and returns an empty queue to use in its place. */
    DueQueue<E> retireQueue(DueQueue<E> queue) {
        if (queue.isEmpty()) {
            return queue;
        }
        retiredQueues.add(queue);
        return createQueue();
    }

    /** Like {@link #retireQueue}, but returns {@code queue} itself unless it has spilled entries. */
    DueQueue<E> retireIfSpilled(DueQueue<E> queue) {
        return queue.hasSpilledEntries() ? retireQueue(queue) : queue;
    }

    /** Removes and returns an entry of a retired queue. Returns null if there is none, or it is being loaded. */
    @Nullable E pollRetired() {
        while (!retiredQueues.isEmpty() && retiredQueues.getFirst().isEmpty()) {
            queues.remove(retiredQueues.removeFirst());
        }
        return retiredQueues.isEmpty() ? null : retiredQueues.getFirst().poll(Long.MAX_VALUE);
    }

    long getRetiredCount() {
        return retiredQueues.stream().mapToLong(DueQueue::size).sum();
    }

    /** Returns the earliest due time of a spilled entry of a retired queue, or {@link Long#MAX_VALUE}. */
    long getRetiredFloorMillis() {
        long floorMillis = Long.MAX_VALUE;
        for (DueQueue<E> queue : retiredQueues) {
            floorMillis = Math.min(floorMillis, queue.getSpilledFloorMillis());
        }
        return floorMillis;
    }

    boolean hasSpilledEntries() {
        for (DueQueue<E> queue : queues) {
            if (queue.hasSpilledEntries()) {
                return true;
            }
        }
        return false;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    void addHeapBytes(long change) {
        heapBytes += change;
    }

    /** If the queues exceed their budget, spills each down to an equal share of half of it. */
    void trim() {
        long budgetBytes = context.options.getQueueBytes();
        if (heapBytes <= budgetBytes) {
            return;
        }
        long shareBytes = budgetBytes
                / 2
                / queues.stream().filter(queue -> queue.getHeapBytes() > 0).count();
        List<Mutation> mutations = new ArrayList<>();
        queues.forEach(queue -> queue.spill(shareBytes, session.storeWriter.getAppliedPosition(), mutations));
        if (!mutations.isEmpty()) {
            submit(
                    store -> {
                        store.write(mutations, store.getAppliedPosition());
                        return mutations.size();
                    },
                    count -> context.count(Counter.QUEUE_ENTRIES_SPILLED, count));
        }
    }

    /** Runs {@code task} in the background, after all earlier tasks and durable records. */
    <T> void submit(Function<Store, T> task, Consumer<T> onSuccess) {
        session.storeWriter.submit(() -> task.apply(context.store), session.guard(onSuccess));
    }
}
