package dev.untaint.shard.outbox;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effects that wait for their next attempt, and the bounds on running attempts. Each type has a queue and bounds of
 * its own, so a receiver that hangs delays no other type. One attempt may exceed a bound in bytes. Owner thread only.
 */
final class WaitingEffects {
    private static final long MAX_TYPE_ATTEMPT_BYTES = 8 << 20;
    private static final long MAX_ATTEMPT_BYTES = 24 << 20;

    private final class TypeState {
        final DispatchQueue<PendingEffect> queue = new DispatchQueue<>(queues);
        int attemptCount;
        long attemptBytes;

        boolean canStartAttempt() {
            return attemptCount < Effects.MAX_CONCURRENT_ATTEMPTS
                    && attemptBytes < MAX_TYPE_ATTEMPT_BYTES
                    && totalAttemptBytes < MAX_ATTEMPT_BYTES;
        }
    }

    private final DueQueueGroup<PendingEffect> queues;
    /** The type that was polled least recently is first. */
    private final LinkedHashMap<String, TypeState> statesByType = new LinkedHashMap<>();

    private long totalAttemptBytes;

    WaitingEffects(DueQueueGroup<PendingEffect> queues) {
        this.queues = queues;
    }

    void add(PendingEffect entry) {
        getState(entry).queue.add(entry);
    }

    /** Removes and returns a due effect whose attempt may start, or returns null. */
    @Nullable PendingEffect poll(long dueClockMillis) {
        for (Map.Entry<String, TypeState> type : statesByType.entrySet()) {
            TypeState state = type.getValue();
            PendingEffect entry = state.canStartAttempt() ? state.queue.poll(dueClockMillis) : null;
            if (entry != null) {
                statesByType.putLast(type.getKey(), state);
                return entry;
            }
        }
        return null;
    }

    /** {@code change} is 1 for an attempt that starts, and -1 for one that ends. */
    void countAttempt(int change, PendingEffect entry) {
        TypeState state = getState(entry);
        state.attemptCount += change;
        state.attemptBytes += (long) change * entry.heapBytes;
        totalAttemptBytes += (long) change * entry.heapBytes;
    }

    boolean isEmpty() {
        return statesByType.values().stream().allMatch(state -> state.queue.isEmpty());
    }

    /** Returns whether an attempt could start, if its effect were not spilled. */
    boolean isLoading(long dueClockMillis) {
        return statesByType.values().stream()
                .anyMatch(state -> state.canStartAttempt() && state.queue.getSpilledFloorMillis() <= dueClockMillis);
    }

    /** Passes all effects to {@link DueQueueGroup#pollRetired}. */
    void retireQueues() {
        statesByType.values().forEach(state -> state.queue.retireQueues());
    }

    DispatchQueue<PendingEffect> getQueue(PendingEffect entry) {
        return getState(entry).queue;
    }

    /** Returns the sum of {@link BacklogMeter#updateExcessCount} over all types. */
    long updateExcessCount(long nowMillis, long dueClockMillis) {
        long excessCount = 0;
        for (TypeState state : statesByType.values()) {
            excessCount += state.queue.updateExcessCount(nowMillis, dueClockMillis);
        }
        return excessCount;
    }

    private TypeState getState(PendingEffect entry) {
        return statesByType.computeIfAbsent(entry.stored.emit().type(), _ -> new TypeState());
    }
}
