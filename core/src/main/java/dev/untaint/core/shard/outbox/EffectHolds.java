package dev.untaint.core.shard.outbox;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.StoredEffect;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * While a principal is contained, holds each due effect until its request and that request's ancestors have ended, it
 * depends on no running request, and the group has then traced it, and longer if the request is tainted. The same
 * checks clear that principal's child requests, which wait in their senders' outboxes.
 *
 * <p>Nothing here is durable: after a crash, a change of the policy or a repair, everything is checked again. The
 * effects stay in {@link Effects}, which passes on a bounded number at a time.
 */
public final class EffectHolds {
    private static final int MAX_BATCH_EFFECTS = 16_384;
    private static final long RESEND_MILLIS = 250;
    /** Effects count as held once they have waited this long for the end of a request, or for a verdict. */
    private static final long OVERDUE_MILLIS = 1_000;
    /** Bounds each set of child ids. A child that does not fit is checked at a later delivery. */
    private static final int MAX_CHILD_IDS = 16_384;

    /**
     * One effect.
     *
     * @param own a contained principal sent the request
     * @param wasHeld the effect may have counted as held before this check
     * @param release gets the version of the policy that has cleared the effect, or 0
     */
    private record Item(long requestId, boolean own, boolean wasHeld, long startMillis, LongConsumer release) {}

    private final ShardContext context;
    private final OutboxHost host;
    private final Effects effects;
    private final RequestEndTracker ends;
    private final DependencyCheck dependencies;
    private final Long2ObjectLinkedOpenHashMap<Item> awaitingEnd = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Item> unchecked = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Item> checking = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2LongLinkedOpenHashMap awaitedSenderIdsByChild = new Long2LongLinkedOpenHashMap();
    private final LongLinkedOpenHashSet uncheckedChildIds = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet checkingChildIds = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet clearedChildIds = new LongLinkedOpenHashSet();

    /** The unanswered effects may include some that were held before. */
    private boolean rechecking = true;

    /** Some of those were still in the store when {@link #check} was created. */
    private boolean lateRecheck;

    private StreamMessage.@Nullable HoldCheck check;
    private StreamMessage.@Nullable HoldVerdict verdict;
    private long blockingRequestId = Ids.NONE;
    private long checkMillis;
    private long resendMillis;

    EffectHolds(SessionScope session, ShardContext context, OutboxHost host, Effects effects) {
        this.host = host;
        this.effects = effects;
        this.context = context;
        ends = new RequestEndTracker(session, context);
        dependencies = new DependencyCheck(session, context);
    }

    public long getHeldCount() {
        boolean countsAll = rechecking || isOverdue();
        long count = effects.getHeldCount() + (countsAll ? effects.getUncheckedCount() : 0);
        for (Long2ObjectLinkedOpenHashMap<Item> items : listStages()) {
            for (Item item : items.values()) {
                count += countsAll || item.wasHeld ? 1 : 0;
            }
        }
        return count;
    }

    /** See {@link StreamMessage.HeldCounts}. */
    public long getBlockingRequestId() {
        return blockingRequestId;
    }

    private List<Long2ObjectLinkedOpenHashMap<Item>> listStages() {
        return List.of(checking, unchecked, awaitingEnd);
    }

    /** Returns false while {@link #getHeldCount} lacks effects that are still being read from the store. */
    public boolean isCountComplete() {
        return !rechecking || !effects.isLoadingDueEffects();
    }

    private boolean isOverdue() {
        return check != null && context.getMonotonicMillis() - checkMillis > OVERDUE_MILLIS;
    }

    /** Returns whether an effect that the policy of {@code clearedVersion} has cleared must go through {@link #add}. */
    boolean needsCheck(long clearedVersion) {
        Policy policy = host.getPolicy();
        return !policy.containments().isEmpty() && clearedVersion != policy.version();
    }

    void add(StoredEffect effect, boolean wasHeld, LongConsumer release) {
        Containment containment = host.getPolicy().findContainment(effect.principal());
        boolean own = containment != null && Ids.getTimeMillis(effect.requestId()) >= containment.fromMillis();
        awaitingEnd.put(
                effect.emit().effectId(),
                new Item(effect.requestId(), own, wasHeld || rechecking, context.getMonotonicMillis(), release));
    }

    /** Returns whether {@code child} must not start. If so, it is checked, so that a later delivery may succeed. */
    public boolean holdsChild(RequestInfo child) {
        Containment containment = host.getPolicy().findContainment(child.principal());
        if (containment == null || !containment.covers(child) || clearedChildIds.contains(child.id())) {
            return false;
        }
        if (!checkingChildIds.contains(child.id())) {
            awaitedSenderIdsByChild.put(child.id(), child.parentId());
        }
        if (awaitedSenderIdsByChild.size() > MAX_CHILD_IDS) {
            awaitedSenderIdsByChild.removeFirstLong();
        }
        return true;
    }

    /** Forgets an effect that a repair has resolved. */
    void remove(long effectId) {
        awaitingEnd.remove(effectId);
        unchecked.remove(effectId);
        checking.remove(effectId);
    }

    /** Discards all verdicts, and returns each effect to {@link Effects} as not cleared. */
    public void releaseAll() {
        check = null;
        verdict = null;
        rechecking = true;
        ends.cancelQueries();
        dependencies.cancel();
        blockingRequestId = Ids.NONE;
        awaitedSenderIdsByChild.clear();
        List.of(uncheckedChildIds, checkingChildIds, clearedChildIds).forEach(LongLinkedOpenHashSet::clear);
        for (Long2ObjectLinkedOpenHashMap<Item> items : listStages()) {
            items.values().forEach(item -> item.release.accept(0));
            items.clear();
        }
        effects.discardHolds();
    }

    public void onRequestsEnded(int shardId, CallMessage.RequestsEnded response) {
        ends.onResponse(shardId, response);
    }

    public void onRunningRequests(int shardId, CallMessage.RunningRequests response) {
        dependencies.onRunningRequests(shardId, response);
        sendCheckIfDue(context.getMonotonicMillis());
    }

    public void onDependents(int group, StreamMessage.DependentResult response) {
        dependencies.onDependents(group, response);
        applyVerdictIfSearched();
    }

    public void onTick(long nowMillis) {
        if (!host.getPolicy().containments().isEmpty()) {
            collectEndedRequests(nowMillis);
            ends.onTick(nowMillis);
            dependencies.probeSilentShards(nowMillis);
        }
        if (check == null && unchecked.isEmpty() && uncheckedChildIds.isEmpty()) {
            rechecking = rechecking && hasFurtherEffects();
        } else if (check == null) {
            fillBatch();
            check = createCheck();
            lateRecheck = rechecking && hasFurtherEffects();
            checkMillis = nowMillis;
            resendMillis = nowMillis;
            dependencies.start();
        }
        dependencies.onTick(nowMillis);
        applyVerdictIfSearched();
        sendCheckIfDue(nowMillis);
    }

    /** The trace must be later than the poll, to see all reads of the requests that the poll has found ended. */
    private void sendCheckIfDue(long nowMillis) {
        if (check != null && !dependencies.isRunning() && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(check);
        }
    }

    /** A request that still runs may yet read a forged value, which would taint its earlier effects and children. */
    private void collectEndedRequests(long nowMillis) {
        LongSet runningIds = awaitingEnd.isEmpty() ? LongSet.of() : host.collectRunningRequestIds();
        for (long effectId : awaitingEnd.keySet().toLongArray()) {
            Item item = awaitingEnd.get(effectId);
            if (!runningIds.contains(item.requestId) && ends.checkEnded(item.requestId)) {
                unchecked.put(effectId, awaitingEnd.remove(effectId));
            } else if (nowMillis - item.startMillis > OVERDUE_MILLIS) {
                awaitingEnd.remove(effectId);
                effects.deferCheck(effectId);
            }
        }
        for (long childId : awaitedSenderIdsByChild.keySet().toLongArray()) {
            if (uncheckedChildIds.size() < MAX_CHILD_IDS && ends.checkEnded(awaitedSenderIdsByChild.get(childId))) {
                awaitedSenderIdsByChild.remove(childId);
                uncheckedChildIds.add(childId);
            }
        }
    }

    private boolean hasFurtherEffects() {
        return effects.getUncheckedCount() > 0 || effects.isLoadingDueEffects();
    }

    private void fillBatch() {
        while (!unchecked.isEmpty() && checking.size() < MAX_BATCH_EFFECTS) {
            checking.put(unchecked.firstLongKey(), unchecked.removeFirst());
        }
        checkingChildIds.addAll(uncheckedChildIds);
        uncheckedChildIds.clear();
    }

    private StreamMessage.HoldCheck createCheck() {
        return new StreamMessage.HoldCheck(
                context.createMessageId(),
                host.getPolicy().version(),
                listCheckedIds(_ -> true),
                listCheckedIds(Item::own));
    }

    private long[] listCheckedIds(Predicate<Item> condition) {
        return LongStream.concat(
                        checking.values().stream().filter(condition).mapToLong(Item::requestId),
                        checkingChildIds.longStream())
                .toArray();
    }

    public void onVerdict(StreamMessage.HoldVerdict response) {
        if (check == null || check.checkId() != response.checkId() || verdict != null) {
            return;
        }
        if (dependencies.repeatIncompletePoll()) {
            check = createCheck();
        } else {
            verdict = response;
            dependencies.startSearch();
            applyVerdictIfSearched();
        }
    }

    private void applyVerdictIfSearched() {
        if (check == null || verdict == null || dependencies.isRunning()) {
            return;
        }
        LongOpenHashSet taintedIds = new LongOpenHashSet(verdict.taintedRequestIds());
        for (var entry : checking.long2ObjectEntrySet()) {
            if (taintedIds.contains(entry.getValue().requestId)) {
                effects.hold(entry.getLongKey());
            } else if (dependencies.checkDependent(entry.getValue().requestId)) {
                effects.deferCheck(entry.getLongKey());
            } else {
                entry.getValue().release.accept(check.policyVersion());
            }
        }
        checkingChildIds.removeAll(taintedIds);
        checkingChildIds.removeIf(dependencies::checkDependent);
        blockingRequestId = dependencies.getBlockingRequestId();
        clearedChildIds.addAll(checkingChildIds);
        while (clearedChildIds.size() > MAX_CHILD_IDS) {
            clearedChildIds.removeFirstLong();
        }
        // The effects behind a full or overdue batch have waited as long as it has.
        rechecking = checking.size() == MAX_BATCH_EFFECTS || isOverdue() || lateRecheck;
        checkingChildIds.clear();
        checking.clear();
        check = null;
        verdict = null;
        effects.startAttempts();
    }
}
