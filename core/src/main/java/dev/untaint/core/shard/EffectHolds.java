package dev.untaint.core.shard;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.store.StoredEffect;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * While a principal is contained, holds each due effect until the group has traced its request, and longer if the
 * request is tainted. Nothing here is durable: after a crash or a change of the policy, every effect is checked again.
 * The effects stay in {@link Effects}, whose limits bound them.
 */
final class EffectHolds {
    private static final int MAX_BATCH_EFFECTS = 16_384;
    private static final long RESEND_MILLIS = 250;

    /** {@code release} gets the version of the policy that has cleared the effect, or 0. */
    private record Item(long requestId, LongConsumer release) {}

    private final Session session;
    private final ShardContext context;
    private final Long2ObjectLinkedOpenHashMap<Item> unchecked = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Item> checking = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Item> held = new Long2ObjectLinkedOpenHashMap<>();
    private StreamMessage.@Nullable HoldCheck check;
    private long resendMillis;

    EffectHolds(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    int getHeldCount() {
        return held.size();
    }

    /** Returns whether an effect that the policy of {@code clearedVersion} has cleared must go through {@link #add}. */
    boolean needsCheck(long clearedVersion) {
        Policy policy = session.policy.getPolicy();
        return !policy.containments().isEmpty() && clearedVersion != policy.version();
    }

    void add(StoredEffect effect, LongConsumer release) {
        Containment containment = session.policy.getPolicy().findContainment(effect.principal());
        boolean marked = containment != null && Ids.getTimeMillis(effect.requestId()) >= containment.fromMillis();
        (marked ? held : unchecked).put(effect.emit().effectId(), new Item(effect.requestId(), release));
    }

    /** Forgets an effect that a repair has resolved. */
    void remove(long effectId) {
        unchecked.remove(effectId);
        checking.remove(effectId);
        held.remove(effectId);
    }

    void releaseAll() {
        check = null;
        for (Long2ObjectLinkedOpenHashMap<Item> items : List.of(held, checking, unchecked)) {
            items.values().forEach(item -> item.release.accept(0));
            items.clear();
        }
    }

    void onTick(long nowMillis) {
        if (check == null && !unchecked.isEmpty()) {
            while (!unchecked.isEmpty() && checking.size() < MAX_BATCH_EFFECTS) {
                checking.put(unchecked.firstLongKey(), unchecked.removeFirst());
            }
            check = new StreamMessage.HoldCheck(
                    context.createMessageId(),
                    session.policy.getPolicy().version(),
                    checking.values().stream().mapToLong(Item::requestId).toArray());
            resendMillis = nowMillis;
        }
        if (check != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(check);
        }
    }

    void onVerdict(StreamMessage.HoldVerdict verdict) {
        if (check == null || check.checkId() != verdict.checkId()) {
            return;
        }
        LongOpenHashSet taintedIds = new LongOpenHashSet(verdict.taintedRequestIds());
        for (var entry : checking.long2ObjectEntrySet()) {
            if (taintedIds.contains(entry.getValue().requestId)) {
                held.put(entry.getLongKey(), entry.getValue());
            } else {
                entry.getValue().release.accept(check.policyVersion());
            }
        }
        checking.clear();
        check = null;
        session.effects.startAttempts();
    }
}
