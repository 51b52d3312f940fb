package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.outbox.OutboxHost;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.List;

/**
 * Removes the pending effects of the requests that a repair omits only because they are past the retention. The group
 * applies the selector to each. Those requests keep their writes, so each effect goes on the worklist. After a crash
 * the scan starts again. It also runs while the shard serves nothing, since one that has missed several repairs must
 * finish each.
 */
final class ExpiredEffects {
    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final Commit commit;
    private final long expiredBeforeMillis;
    private final EffectResolver resolver;
    private boolean started;
    private boolean done;

    ExpiredEffects(RepairFollower repair, Commit commit, long expiredBeforeMillis, EffectResolver resolver) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.commit = commit;
        this.resolver = resolver;
        this.expiredBeforeMillis = expiredBeforeMillis;
        done = expiredBeforeMillis == 0;
    }

    boolean isDone() {
        return done;
    }

    /** Returns whether {@code effect} must wait, because the selector may match it. */
    boolean holdsEffect(StoredEffect effect) {
        return !done
                && effect.getRequestMillis() < expiredBeforeMillis
                && Ids.getTimeMillis(effect.emit().effectId()) <= commit.selectorEndMillis();
    }

    /** Must follow the pairing, whose members' effects are in the outbox until then. It may be repeated. */
    void start() {
        if (!done && !started) {
            started = true;
            readPage(Ids.NONE);
        }
    }

    private void readPage(long afterId) {
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> new TableScan<>(
                                session, context.store, Table.EFFECT, (_, value) -> StoredEffect.CODEC.decode(value))
                        .readPage(afterId, this::processPage));
    }

    private void processPage(TableScan.Page<StoredEffect> page) {
        List<StoredEffect> effects =
                page.entries.stream().filter(this::holdsEffect).toList();
        int[] remainingCount = {effects.size()};
        for (StoredEffect effect : effects) {
            var item = new StreamMessage.LookupItem(RequestOrigin.ofEffect(effect), commit.epoch() - 1);
            repair.lookups.addExact(item, (verdict, _) -> {
                // An old request can still be a member: a delayed child, or one just before the selector's start.
                if (verdict == OutboxHost.Verdict.DROPPED
                        && context.ownsKey(effect.key())
                        && !resolver.isUnresolved(effect.emit().effectId())) {
                    removeEffect(effect);
                }
                if (--remainingCount[0] == 0) {
                    finishPage(page);
                }
            });
        }
        if (effects.isEmpty()) {
            finishPage(page);
        }
    }

    private void finishPage(TableScan.Page<StoredEffect> page) {
        repair.addProgress();
        if (page.isFull()) {
            readPage(page.lastId);
        } else {
            done = true;
        }
    }

    private void removeEffect(StoredEffect effect) {
        Op.Emit emit = effect.emit();
        Effects.State state = repair.effects.getState(emit.effectId());
        if (state == Effects.State.EXECUTED) {
            return;
        }
        EffectStatus status = state == Effects.State.NOT_ATTEMPTED ? EffectStatus.CANCELLED : EffectStatus.UNKNOWN;
        if (status == EffectStatus.CANCELLED) {
            // One append cannot hold the largest payload twice. A crash can repeat this record, and a worklist ignores
            // that.
            session.stream.append(new StreamRecord.Withheld(
                    commit.epoch(),
                    effect.requestId(),
                    effect.requestId(),
                    effect.key(),
                    WithheldKind.EXPIRED_REQUEST_EFFECT,
                    emit.type(),
                    emit.effectId(),
                    emit.payload()));
        }
        var member = new MemberEffect(emit.effectId(), effect.requestId(), emit.type(), emit.payload());
        session.stream.append(member.resolve(commit.epoch(), status));
        repair.effects.replaceWithTombstone(emit.effectId());
    }
}
