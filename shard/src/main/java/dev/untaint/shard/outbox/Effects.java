package dev.untaint.shard.outbox;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The effects that this shard has emitted and not executed. Each is attempted once its step is durable and it is due,
 * and again, with backoff, until it succeeds. Its attempt record is durable before the first attempt starts, so after
 * a crash an effect without one has certainly not reached the outside world. The store has all effects, and memory a
 * bounded part.
 *
 * <p>A tombstone is an entry of {@link Table#ATTEMPT} without one of {@link Table#EFFECT}. It marks an effect that a
 * repair has put on a worklist without undoing its request, so that a later repair does not take it for executed.
 *
 * <pre>
 * waiting -> attempting -> executed, or waiting
 * waiting -> unchecked -> in {@link EffectHolds} -> waiting, or held -> waiting      during a containment
 * in {@link EffectHolds} -> deferred -> in {@link EffectHolds}                       while its request runs
 * waiting -> draining -> waiting                                                    during a split
 * waiting -> suspended -> waiting                                                   after a restore or a loss
 * waiting -> undecided -> waiting                                                   while a new run defers it
 * </pre>
 */
public final class Effects implements DueQueueGroup.Owner<PendingEffect> {
    /** The limit for one type. */
    public static final int MAX_CONCURRENT_ATTEMPTS = 64;

    private static final Logger LOG = LoggerFactory.getLogger(Effects.class);
    private static final long FIRST_BACKOFF_MILLIS = 100;
    private static final long MAX_BACKOFF_MILLIS = 10_000;
    private static final long MAX_CHECKING_BYTES = 16 << 20;
    private static final long DEFERRAL_MILLIS = 500;

    /** What a repair finds of an effect. */
    public enum State {
        NOT_ATTEMPTED,
        ATTEMPTING,
        /** An attempt has started, or a person may have made one, and no success is recorded. */
        ATTEMPTED,
        EXECUTED
    }

    public final EffectHolds holds;
    public final DuplicateEffects duplicates;

    private final SessionScope session;
    private final ShardContext context;
    private final OutboxHost host;

    /** The entries in memory. */
    private final Long2ObjectOpenHashMap<PendingEffect> entries = new Long2ObjectOpenHashMap<>();

    /** By effect id, in ascending order: the position of the record that removes it, until the store has that. */
    private final Long2LongLinkedOpenHashMap removalPositions = new Long2LongLinkedOpenHashMap();

    /** The keys of {@link #removalPositions} that have a tombstone. */
    private final LongOpenHashSet unstoredTombstoneIds = new LongOpenHashSet();

    private final List<PendingEffect> attempting = new ArrayList<>();
    private final Set<String> missingTypes = new HashSet<>();
    private final DueQueueGroup<PendingEffect> queues;
    private final WaitingEffects waiting;
    private DueQueue<PendingEffect> unchecked;
    private DueQueue<PendingEffect> held;
    private DueQueue<PendingEffect> deferred;
    private DueQueue<PendingEffect> draining;
    private DueQueue<PendingEffect> undecided;
    private DueQueue<PendingEffect> suspended;
    private long pendingCount;
    private long excessCount;
    private long checkingBytes;
    private long lastExecutionPosition;
    /** Saves a read of the store for each later effect. */
    private long maxTombstoneId = Ids.NONE;

    public Effects(SessionScope session, ShardContext context, OutboxHost host) {
        this.host = host;
        this.session = session;
        this.context = context;
        holds = new EffectHolds(context, host, this);
        queues = new DueQueueGroup<>(session, context, this);
        waiting = new WaitingEffects(queues);
        unchecked = queues.createQueue();
        held = queues.createQueue();
        deferred = queues.createQueue();
        draining = queues.createQueue();
        undecided = queues.createQueue();
        suspended = queues.createQueue();
        duplicates = new DuplicateEffects(session, context, host, this);
    }

    public static long getBackoffMillis(int failureCount) {
        return Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(failureCount - 1, Short.SIZE));
    }

    public long getPendingCount() {
        return pendingCount;
    }

    long getHeldCount() {
        return held.size() + deferred.size();
    }

    /** Returns the number of due effects that {@link EffectHolds} has yet to get. */
    long getUncheckedCount() {
        return unchecked.size();
    }

    /** Returns whether due effects are being loaded, and are therefore in neither of the two counts. */
    boolean isLoadingDueEffects() {
        return queues.getRetiredCount() > 0 || waiting.isLoading(context.getDueClockMillis());
    }

    public long getHeapBytes() {
        return queues.getHeapBytes() + checkingBytes;
    }

    public long getLastExecutionPosition() {
        return lastExecutionPosition;
    }

    public boolean hasRunningAttempts() {
        return !attempting.isEmpty();
    }

    public boolean isSaturated() {
        return excessCount > BacklogMeter.SATURATED_COUNT;
    }

    public boolean isAttempting(Predicate<String> keyCondition) {
        return attempting.stream().anyMatch(entry -> keyCondition.test(entry.stored.key()));
    }

    public void restore(Runnable onDone) {
        new TableScan<>(session, context.store, Table.EFFECT, (_, value) -> PendingEffect.decode(context.store, value))
                .readAll(
                        page -> {
                            page.forEach(this::restoreEntry);
                            queues.trim();
                        },
                        () -> restoreMaxTombstoneId(onDone));
    }

    private void restoreMaxTombstoneId(Runnable onDone) {
        new TableScan<>(session, context.store, Table.ATTEMPT, (id, _) -> hasStoredTombstone(id) ? id : Ids.NONE)
                .readAll(page -> page.forEach(id -> maxTombstoneId = Math.max(maxTombstoneId, id)), onDone);
    }

    private void restoreEntry(PendingEffect entry) {
        entry.isBulk = entry.dueMillis <= context.getDueClockMillis();
        entries.put(entry.id, entry);
        pendingCount++;
        enqueueIfOwned(entry);
    }

    /** Adds an emit of the step at {@code position}. For {@code isBulk}, see {@link DispatchQueue}. */
    public void add(StoredEffect effect, long position, boolean isBulk) {
        addEntry(new PendingEffect(effect), position, isBulk);
    }

    /** Adds an abandoned effect again, atomically with the last record, which has released it. */
    public void resumeAttempts(StoredEffect effect) {
        PendingEffect entry = new PendingEffect(effect);
        entry.state = State.ATTEMPTED;
        removalPositions.remove(entry.id);
        addEntry(entry, session.stream.appendAttached(new StreamRecord.EffectAttempted(entry.id)), true);
    }

    private void addEntry(PendingEffect entry, long position, boolean isBulk) {
        entry.isBulk = isBulk;
        entry.spillPosition = position;
        entries.put(entry.id, entry);
        pendingCount++;
        session.stream.runWhenDurable(position, () -> {
            if (entries.containsKey(entry.id)) {
                waiting.getQueue(entry).onProduced(entry, entry.stored.emit().delayMillis(), entry.stored.principal());
                enqueueIfOwned(entry);
                startAttempts();
            }
        });
    }

    /** Ends the hold of a drain, and forgets the effects of the keys that the shard has given up. */
    public void releaseHeldEffects() {
        holds.releaseAll();
        draining = queues.retireQueue(draining);
        undecided = queues.retireQueue(undecided);
        waiting.retireQueues();
        requeueRetiredEntries();
    }

    /** Deferred effects have been admitted. */
    public void requeueUndecidedEffects() {
        undecided = queues.retireQueue(undecided);
        requeueRetiredEntries();
        startAttempts();
    }

    /** Keeps an effect that {@link EffectHolds} has found tainted, until {@link #discardHolds}. */
    void hold(long effectId) {
        PendingEffect entry = entries.get(effectId);
        endCheck(entry);
        entry.isBulk = true;
        held.add(entry);
    }

    /** Holds an effect for a while, so that a request that runs for long delays no effect of another. */
    void deferCheck(long effectId) {
        PendingEffect entry = entries.get(effectId);
        endCheck(entry);
        entry.dueMillis = context.getDueClockMillis();
        deferred.add(entry);
    }

    /** Makes the held effects due again. They are checked anew if a containment is in force. */
    void discardHolds() {
        held = queues.retireQueue(held);
        deferred = queues.retireQueue(deferred);
        unchecked = queues.retireQueue(unchecked);
        requeueSuspended();
    }

    /** Makes the effects due again that a restore or an accepted loss has held. */
    void requeueSuspended() {
        suspended = queues.retireQueue(suspended);
        requeueRetiredEntries();
    }

    /** {@code effectId} must have been emitted on this shard, and not be resolved as that of a member. */
    public State getState(long effectId) {
        try {
            PendingEffect entry = findEntry(effectId);
            if (entry == null) {
                return hasTombstone(effectId) ? State.ATTEMPTED : State.EXECUTED;
            }
            return entry.state == State.NOT_ATTEMPTED
                            && (mayHaveLostAttempt(entry.stored.emit()) || duplicates.mayHaveDuplicate(entry.stored))
                    ? State.ATTEMPTED
                    : entry.state;
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return State.ATTEMPTING; // This state alone promises nothing, and makes a repair ask again.
        }
    }

    /** Returns whether an accepted loss or a restore may have dropped the attempt record of {@code emit}. */
    public boolean mayHaveLostAttempt(Op.Emit emit) {
        List<Fork> forks = host.getPolicy().forks();
        if (emit.getDueMillis() <= context.lossMillis || forks.stream().anyMatch(fork -> fork.mayHaveExecuted(emit))) {
            return true;
        }
        PendingEffect entry = forks.isEmpty() ? null : PendingEffect.read(context.store, emit.effectId());
        return entry != null && duplicates.mayHaveDuplicate(entry.stored);
    }

    /** Returns whether the emit of {@code held} may have been released and attempted, under any id. Thread-safe. */
    public boolean mayHaveLostRelease(EffectPairing held) {
        var release = new StreamRecord.EffectReleased(held.source().epoch(), held);
        return mayHaveLostAttempt(held.createReleasedEmit())
                || duplicates.mayHaveDuplicate(StoredEffect.createReleased(release));
    }

    /** Returns whether the cluster is restored, and no compensator may run yet. */
    public boolean isHeldAfterRestore() {
        return host.getPolicy().holdsCompensators();
    }

    /** Returns whether an attempt of {@code effectId} is running, also if a repair has removed the effect since. */
    public boolean hasRunningAttempt(long effectId) {
        return attempting.stream().anyMatch(entry -> entry.id == effectId);
    }

    /**
     * Tells {@code action} whether an attempt has succeeded, when the state may no longer be {@link State#ATTEMPTING}.
     */
    public void awaitAttempt(long effectId, Consumer<Boolean> action) {
        PendingEffect entry = entries.get(effectId);
        if (entry != null && entry.state == State.ATTEMPTING) {
            entry.onAttemptEnded = action;
        } else {
            session.schedule(FIRST_BACKOFF_MILLIS, () -> action.accept(false));
        }
    }

    /** Forgets a pending effect or a tombstone, which the record at {@code position} ends. */
    public void remove(long effectId, long position) {
        PendingEffect entry = entries.get(effectId);
        if (entry == null) {
            try {
                pendingCount -= hasTombstone(effectId) ? 0 : 1;
            } catch (RuntimeException error) {
                session.onStoreError(error);
            }
        } else {
            forgetEntry(entry);
        }
        unstoredTombstoneIds.remove(effectId);
        removalPositions.putAndMoveToLast(effectId, position);
        host.onEffectRemoved(effectId);
    }

    /** Replaces the pending effect that the last record has resolved. */
    public void replaceWithTombstone(long effectId) {
        long position = session.stream.appendAttached(new StreamRecord.EffectAttempted(effectId));
        remove(effectId, position);
        unstoredTombstoneIds.add(effectId);
        maxTombstoneId = Math.max(maxTombstoneId, effectId);
    }

    private boolean hasTombstone(long effectId) {
        return effectId <= maxTombstoneId
                && (removalPositions.containsKey(effectId)
                        ? unstoredTombstoneIds.contains(effectId)
                        : hasStoredTombstone(effectId));
    }

    private boolean hasStoredTombstone(long effectId) {
        return context.store.get(Table.ATTEMPT.createKey(effectId)) != null
                && context.store.get(Table.EFFECT.createKey(effectId)) == null;
    }

    public void onTick(long nowMillis) {
        startAttempts();
        excessCount = waiting.updateExcessCount(nowMillis, context.getDueClockMillis());
        while (!removalPositions.isEmpty()
                && removalPositions.get(removalPositions.firstLongKey()) <= session.storeWriter.getAppliedPosition()) {
            unstoredTombstoneIds.remove(removalPositions.firstLongKey());
            removalPositions.removeFirstLong();
        }
        queues.trim();
    }

    public void startAttempts() {
        if ((waiting.isEmpty() && unchecked.isEmpty() && deferred.isEmpty())
                || !session.isDispatching(context.getMonotonicMillis())
                || session.areEffectsPaused()
                || host.isHoldingCommands()) {
            return;
        }
        long dueClockMillis = context.getDueClockMillis();
        for (PendingEffect entry = waiting.poll(dueClockMillis); entry != null; entry = waiting.poll(dueClockMillis)) {
            dispatchEntry(entry);
        }
        startChecks(unchecked, Long.MAX_VALUE, false);
        startChecks(deferred, dueClockMillis - DEFERRAL_MILLIS, true);
    }

    private void startChecks(DueQueue<PendingEffect> queue, long dueMillis, boolean wasHeld) {
        while (checkingBytes < MAX_CHECKING_BYTES) {
            PendingEffect entry = queue.poll(dueMillis);
            if (entry == null) {
                break;
            }
            startCheck(entry, wasHeld);
        }
    }

    @Override
    public byte[] evictEntry(PendingEffect entry) {
        entries.remove(entry.id);
        return entry.encodeState();
    }

    @Override
    public @Nullable PendingEffect readEntry(Store store, long id, long dueMillis, byte[] state) {
        PendingEffect entry = PendingEffect.read(store, id);
        if (entry != null) {
            entry.dueMillis = dueMillis;
            entry.restoreState(state);
        }
        return entry;
    }

    @Override
    public boolean adoptEntry(PendingEffect entry) {
        // A removal leaves a spilled entry in its queue, and a release can add the same id again.
        boolean pending = !removalPositions.containsKey(entry.id) && !entries.containsKey(entry.id);
        if (pending) {
            entries.put(entry.id, entry);
        }
        return pending;
    }

    @Override
    public void onPageLoaded() {
        requeueRetiredEntries();
        startAttempts();
    }

    /** Returns a copy of an entry that is spilled, and null if the effect is not pending. */
    @Nullable PendingEffect findEntry(long effectId) {
        PendingEffect entry = entries.get(effectId);
        return entry == null && queues.hasSpilledEntries() && !removalPositions.containsKey(effectId)
                ? PendingEffect.read(context.store, effectId)
                : entry;
    }

    private void forgetEntry(PendingEffect entry) {
        entries.remove(entry.id);
        pendingCount--;
        entry.dequeue();
        if (entry.checking) {
            endCheck(entry);
            holds.remove(entry.id);
        }
    }

    private void requeueRetiredEntries() {
        for (PendingEffect entry = queues.pollRetired(); entry != null; entry = queues.pollRetired()) {
            enqueueIfOwned(entry);
        }
    }

    /** After a split, the stores of both shards may have the entry. */
    private void enqueueIfOwned(PendingEffect entry) {
        if (context.ownsKey(entry.stored.key())) {
            waiting.add(entry);
        } else {
            forgetEntry(entry);
        }
    }

    private void dispatchEntry(PendingEffect entry) {
        String type = entry.stored.emit().type();
        if (host.isKeyDraining(entry.stored.key())) {
            draining.add(entry);
        } else if (host.isDeferred(entry.id)) {
            undecided.add(entry);
        } else if (host.isMemberEffect(entry.stored)) {
            retryLater(entry); // The repair removes it.
        } else if (holds.needsCheck(entry.clearedPolicyVersion)) {
            waiting.getQueue(entry).onDeferred(entry);
            unchecked.add(entry);
        } else if (host.getPolicy().holdsAllEffects()
                || (entry.state == State.NOT_ATTEMPTED && duplicates.holdsEffect(entry.stored))) {
            waiting.getQueue(entry).onDeferred(entry);
            entry.isBulk = true;
            entry.clearedPolicyVersion = 0; // The request may join a containment's closure meanwhile.
            suspended.add(entry);
        } else if (context.code.hasEffectType(type)) {
            startAttempt(entry);
        } else {
            if (missingTypes.add(type)) {
                LOG.warn("Effects of type {} wait, because the service has no such effect type", type);
            }
            context.count(Counter.EFFECT_ATTEMPTS_FAILED);
            retryLater(entry);
        }
    }

    private void startCheck(PendingEffect entry, boolean wasHeld) {
        entry.checking = true;
        checkingBytes += entry.heapBytes;
        holds.add(entry.stored, wasHeld, version -> {
            endCheck(entry);
            entry.clearedPolicyVersion = version;
            enqueueIfOwned(entry);
        });
    }

    private void endCheck(PendingEffect entry) {
        entry.checking = false;
        checkingBytes -= entry.heapBytes;
    }

    private void startAttempt(PendingEffect entry) {
        if (entry.state == State.NOT_ATTEMPTED) {
            entry.spillPosition = session.stream.append(new StreamRecord.EffectAttempted(entry.id));
            entry.causeEpoch = host.getEpoch();
        }
        entry.state = State.ATTEMPTING;
        attempting.add(entry);
        waiting.countAttempt(1, entry);
        session.stream.awaitDurable(entry.spillPosition, () -> executeIfOwner(entry));
    }

    /** After a pause, another owner may have executed and compensated the effect before the acknowledgement is read. */
    private void executeIfOwner(PendingEffect entry) {
        if (!session.stream.hasLease(context.getMonotonicMillis())) {
            session.execute(() -> endAttempt(entry, false));
            return;
        }
        Op.Emit emit = entry.stored.emit();
        Cause.Kind kind = context.code.hasReconciler(emit.type())
                ? Cause.Kind.RECONCILED
                : context.code.hasCompensator(emit.type()) ? Cause.Kind.COMPENSABLE : Cause.Kind.IRREVERSIBLE;
        int epoch = entry.causeEpoch;
        context.code.executeEffect(
                emit,
                () -> entry.stored.createCause(context.info.service(), epoch, kind),
                session.guard(succeeded -> endAttempt(entry, succeeded)));
    }

    private void endAttempt(PendingEffect entry, boolean succeeded) {
        attempting.remove(entry);
        waiting.countAttempt(-1, entry);
        entry.state = State.ATTEMPTED;
        context.count(succeeded ? Counter.EFFECTS_EXECUTED : Counter.EFFECT_ATTEMPTS_FAILED);
        // After a split, the effect's new owner repeats the attempt, and records its result.
        if (entries.containsKey(entry.id) && succeeded && !host.isKeyDrained(entry.stored.key())) {
            waiting.getQueue(entry).onConsumed(entry);
            lastExecutionPosition = session.stream.append(new StreamRecord.EffectExecuted(entry.id));
            remove(entry.id, lastExecutionPosition);
        } else if (entries.containsKey(entry.id)) {
            retryLater(entry);
        }
        if (entry.onAttemptEnded != null) {
            entry.onAttemptEnded.accept(succeeded);
        }
        startAttempts();
    }

    private void retryLater(PendingEffect entry) {
        entry.clearedPolicyVersion = 0; // The request may join a containment's closure meanwhile.
        entry.dueMillis = context.getDueClockMillis() + getBackoffMillis(++entry.failureCount);
        enqueueIfOwned(entry);
    }
}
