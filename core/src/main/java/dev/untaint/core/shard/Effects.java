package dev.untaint.core.shard;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.store.StoredEffect;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The effects that this shard has emitted and not executed. Each is attempted once its step is durable and it is due,
 * and again, with backoff, until it succeeds. Its attempt record is durable before the first attempt starts, so after
 * a crash an effect without one has certainly not reached the outside world.
 */
final class Effects {
    static final int MAX_CONCURRENT_ATTEMPTS = 64;

    private static final long FIRST_BACKOFF_MILLIS = 100;
    private static final long MAX_BACKOFF_MILLIS = 10_000;

    /** What a repair finds of an effect. */
    enum State {
        NOT_ATTEMPTED,
        ATTEMPTING,
        /** An attempt has started, and no success is recorded. */
        ATTEMPTED,
        EXECUTED
    }

    private static final class Entry {
        final String key;
        final StoredEffect stored;
        final Op.Emit emit;
        State state = State.NOT_ATTEMPTED;
        long dueMillis;
        int failureCount;
        long clearedPolicyVersion;

        @Nullable Runnable onAttemptEnded;

        Entry(StoredEffect effect) {
            stored = effect;
            key = effect.key();
            emit = effect.emit();
            dueMillis = Ids.getTimeMillis(emit.effectId()) + emit.delayMillis();
        }
    }

    private final Session session;
    private final ShardContext context;
    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();
    private final PriorityQueue<Entry> waiting =
            new PriorityQueue<>(Comparator.<Entry>comparingLong(entry -> entry.dueMillis)
                    .thenComparingLong(entry -> entry.emit.effectId()));
    private final List<Entry> attempting = new ArrayList<>();

    /** Due effects on keys that are being drained. */
    private final List<Entry> held = new ArrayList<>();

    private long payloadBytes;

    private long lastExecutionPosition;

    Effects(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    static long getBackoffMillis(int failureCount) {
        return Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(failureCount - 1, Short.SIZE));
    }

    int getPendingCount() {
        return entries.size();
    }

    long getLastExecutionPosition() {
        return lastExecutionPosition;
    }

    boolean hasRunningAttempts() {
        return !attempting.isEmpty();
    }

    boolean isSaturated() {
        return OutboxLimits.isSaturated(
                attempting.size() >= MAX_CONCURRENT_ATTEMPTS ? waiting.size() : 0, entries.size(), payloadBytes);
    }

    void restore(RecoveredState state) {
        state.effects().forEach((effectId, effect) -> {
            // After a split, the stores of both shards may have the entry.
            if (session.handover.ownsKey(effect.key())) {
                add(effect, 0);
                if (state.attemptedEffectIds().contains(effectId)) {
                    entries.get(effectId.longValue()).state = State.ATTEMPTED;
                }
            }
        });
    }

    boolean isAttempting(Predicate<String> keyCondition) {
        return attempting.stream().anyMatch(entry -> keyCondition.test(entry.key));
    }

    /** Ends the hold of a drain, and forgets the effects of the keys that the shard has given up. */
    void releaseHeldEffects() {
        session.policy.effectHolds.releaseAll();
        waiting.addAll(held);
        held.clear();
        waiting.removeIf(entry -> {
            boolean givenUp = !session.handover.ownsKey(entry.key);
            if (givenUp) {
                remove(entry.emit.effectId());
            }
            return givenUp;
        });
    }

    /** Adds an emit of the step at {@code position}. */
    void add(StoredEffect effect, long position) {
        Op.Emit emit = effect.emit();
        Entry entry = new Entry(effect);
        entries.put(emit.effectId(), entry);
        payloadBytes += emit.payload().length;
        session.stream.runWhenDurable(position, () -> {
            waiting.add(entry);
            startAttempts();
        });
    }

    /** {@code effectId} must have been emitted on this shard, and not be resolved. */
    State getState(long effectId) {
        Entry entry = entries.get(effectId);
        return entry == null ? State.EXECUTED : entry.state;
    }

    /** Like {@link #getState}, but also valid during the recovery, when it returns false. */
    boolean isKnownAsExecuted(long effectId) {
        return session.isRecovered() && getState(effectId) == State.EXECUTED;
    }

    /** Runs {@code action} when the running attempt of {@code effectId} ends. */
    void awaitAttempt(long effectId, Runnable action) {
        entries.get(effectId).onAttemptEnded = action;
    }

    void remove(long effectId) {
        Entry entry = entries.remove(effectId);
        if (entry != null) {
            payloadBytes -= entry.emit.payload().length;
            session.policy.effectHolds.remove(effectId);
        }
    }

    void startAttempts() {
        if (waiting.isEmpty()
                || !session.isDispatching(context.getMonotonicMillis())
                || session.repair.isHoldingCommands()) {
            return;
        }
        long dueClockMillis = context.getDueClockMillis();
        while (attempting.size() < MAX_CONCURRENT_ATTEMPTS
                && !waiting.isEmpty()
                && waiting.element().dueMillis <= dueClockMillis) {
            Entry entry = waiting.remove();
            long effectId = entry.emit.effectId();
            if (!session.handover.ownsKey(entry.key)) {
                remove(effectId);
            } else if (session.handover.isDraining(entry.key)) {
                held.add(entry);
            } else if (entries.containsKey(effectId)
                    && session.policy.effectHolds.needsCheck(entry.clearedPolicyVersion)) {
                session.policy.effectHolds.add(entry.stored, version -> {
                    entry.clearedPolicyVersion = version;
                    waiting.add(entry);
                });
            } else if (entries.containsKey(effectId) && !session.repair.isMemberEffect(effectId)) {
                long position = entry.state == State.NOT_ATTEMPTED
                        ? session.stream.append(new StreamRecord.EffectAttempted(effectId))
                        : 0;
                entry.state = State.ATTEMPTING;
                attempting.add(entry);
                session.stream.awaitDurable(
                        position,
                        () -> context.code.executeEffect(
                                effectId,
                                entry.emit.type(),
                                entry.emit.payload(),
                                session.guard(succeeded -> endAttempt(entry, succeeded))));
            }
        }
    }

    private void endAttempt(Entry entry, boolean succeeded) {
        long effectId = entry.emit.effectId();
        attempting.remove(entry);
        entry.state = State.ATTEMPTED;
        context.count(succeeded ? Counter.EFFECTS_EXECUTED : Counter.EFFECT_ATTEMPTS_FAILED);
        if (!succeeded) {
            entry.dueMillis = context.getDueClockMillis() + getBackoffMillis(++entry.failureCount);
            waiting.add(entry);
        } else if (entries.containsKey(effectId)) {
            lastExecutionPosition = session.stream.append(new StreamRecord.EffectExecuted(effectId));
            remove(effectId);
        }
        if (entry.onAttemptEnded != null) {
            entry.onAttemptEnded.run();
        }
        startAttempts();
    }
}
