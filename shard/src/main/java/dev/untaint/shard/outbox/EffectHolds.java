package dev.untaint.shard.outbox;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * While a principal is contained, holds each due effect until a {@link Clearance} has cleared its request. The same
 * checks clear that principal's child requests, which wait in their senders' outboxes.
 *
 * <p>Nothing here is durable: after a crash, a change of the policy or a repair, everything is checked again. The
 * effects stay in {@link Effects}, which passes on a bounded number at a time.
 */
public final class EffectHolds {
    private static final int MAX_BATCH_EFFECTS = 16_384;
    private static final long RESEND_MILLIS = 250;
    /** Effects count as held once they have waited this long for a verdict. */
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
    private record Item(
            long requestId, long requestMillis, boolean own, boolean wasHeld, long startMillis, LongConsumer release) {}

    private final ShardContext context;
    private final OutboxHost host;
    private final Effects effects;
    private final Long2ObjectLinkedOpenHashMap<Item> unchecked = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Item> checking = new Long2ObjectLinkedOpenHashMap<>();

    private final LongLinkedOpenHashSet uncheckedChildIds = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet checkingChildIds = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet clearedChildIds = new LongLinkedOpenHashSet();

    /** The unanswered effects may include some that were held before. */
    private boolean rechecking = true;

    /** Some of those were still in the store when {@link #check} was created. */
    private boolean lateRecheck;

    private StreamMessage.@Nullable HoldCheck check;
    private long checkMillis;
    private long resendMillis;

    EffectHolds(ShardContext context, OutboxHost host, Effects effects) {
        this.host = host;
        this.effects = effects;
        this.context = context;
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

    private List<Long2ObjectLinkedOpenHashMap<Item>> listStages() {
        return List.of(checking, unchecked);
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
        boolean own = containment != null && effect.getRequestMillis() >= containment.fromMillis();
        unchecked.put(
                effect.emit().effectId(),
                new Item(
                        effect.requestId(),
                        effect.getRequestMillis(),
                        own,
                        wasHeld || rechecking,
                        context.getMonotonicMillis(),
                        release));
    }

    /** Returns whether {@code child} must not start. If so, it is checked, so that a later delivery may succeed. */
    public boolean holdsChild(RequestInfo child) {
        Containment containment = host.getPolicy().findContainment(child.principal());
        if (containment == null || !containment.covers(child) || clearedChildIds.contains(child.id())) {
            return false;
        }
        if (!checkingChildIds.contains(child.id()) && uncheckedChildIds.size() < MAX_CHILD_IDS) {
            uncheckedChildIds.add(child.id());
        }
        return true;
    }

    /** Forgets an effect that a repair has resolved. */
    void remove(long effectId) {
        unchecked.remove(effectId);
        checking.remove(effectId);
    }

    /** Discards all verdicts, and returns each effect to {@link Effects} as not cleared. */
    public void releaseAll() {
        check = null;
        rechecking = true;
        List.of(uncheckedChildIds, checkingChildIds, clearedChildIds).forEach(LongLinkedOpenHashSet::clear);
        for (Long2ObjectLinkedOpenHashMap<Item> items : listStages()) {
            items.values().forEach(item -> item.release.accept(0));
            items.clear();
        }
        effects.discardHolds();
    }

    public void onTick(long nowMillis) {
        if (check == null && unchecked.isEmpty() && uncheckedChildIds.isEmpty()) {
            rechecking = rechecking && hasFurtherEffects();
        } else if (check == null) {
            fillBatch();
            check = createCheck();
            lateRecheck = rechecking && hasFurtherEffects();
            checkMillis = nowMillis;
            resendMillis = nowMillis;
        }
        if (check != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(check);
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
                listCheckedIds(Item::own),
                checking.values().stream()
                        .filter(item -> Ids.isDerived(item.requestId))
                        .map(item -> new StreamMessage.RequestTime(item.requestId, item.requestMillis))
                        .toList());
    }

    private long[] listCheckedIds(Predicate<Item> condition) {
        return LongStream.concat(
                        checking.values().stream().filter(condition).mapToLong(Item::requestId),
                        checkingChildIds.longStream())
                .toArray();
    }

    public void onVerdict(StreamMessage.HoldVerdict verdict) {
        if (check == null || check.checkId() != verdict.checkId()) {
            return;
        }
        LongOpenHashSet dependentIds = new LongOpenHashSet(verdict.dependentRequestIds());
        LongOpenHashSet taintedIds = new LongOpenHashSet(verdict.taintedRequestIds());
        for (var entry : checking.long2ObjectEntrySet()) {
            if (taintedIds.contains(entry.getValue().requestId)) {
                effects.hold(entry.getLongKey());
            } else if (dependentIds.contains(entry.getValue().requestId)) {
                effects.deferCheck(entry.getLongKey());
            } else {
                entry.getValue().release.accept(check.policyVersion());
            }
        }
        checkingChildIds.removeAll(taintedIds);
        checkingChildIds.removeAll(dependentIds);
        clearedChildIds.addAll(checkingChildIds);
        while (clearedChildIds.size() > MAX_CHILD_IDS) {
            clearedChildIds.removeFirstLong();
        }
        // The effects behind a full or overdue batch have waited as long as it has.
        rechecking = checking.size() == MAX_BATCH_EFFECTS || isOverdue() || lateRecheck;
        checkingChildIds.clear();
        checking.clear();
        check = null;
        effects.startAttempts();
    }
}
