package dev.untaint.shard.outbox;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.Duplicate;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pending effects of a restored cluster that the original may have executed under other ids, see {@link Fork}. Each
 * waits for an operator. One that is to be executed gets its attempt record, and one that is discarded becomes a
 * tombstone. A shard that cannot serve a request now does not respond. Owner thread only.
 */
public final class DuplicateEffects {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateEffects.class);

    private final SessionScope session;
    private final ShardContext context;
    private final OutboxHost host;
    private final Effects effects;

    /** The effects whose attempt records the store may lack. */
    private final LongOpenHashSet approvedIds = new LongOpenHashSet();

    private boolean hasWarned;

    DuplicateEffects(SessionScope session, ShardContext context, OutboxHost host, Effects effects) {
        this.session = session;
        this.context = context;
        this.host = host;
        this.effects = effects;
    }

    /** Thread-safe. */
    boolean mayHaveDuplicate(StoredEffect effect) {
        List<Fork> forks = host.getPolicy().forks();
        return !forks.isEmpty() && forks.stream().anyMatch(fork -> fork.mayHaveDuplicate(effect));
    }

    /** Returns whether the due {@code effect} awaits an operator. */
    boolean holdsEffect(StoredEffect effect) {
        try {
            boolean isHeld = isUndecided(effect);
            if (isHeld && !hasWarned) {
                hasWarned = true;
                LOG.warn("The original may have executed effects that wait; see `untaint backup duplicates`");
            }
            return isHeld;
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return true;
        }
    }

    private boolean isUndecided(StoredEffect effect) {
        long id = effect.emit().effectId();
        return mayHaveDuplicate(effect)
                && !approvedIds.contains(id)
                && context.store.get(Table.ATTEMPT.createKey(id)) == null;
    }

    public void onList(int senderNodeId, InspectionMessage.ListDuplicates request) {
        if (!canRespond(senderNodeId)) {
            return;
        }
        var scan = new TableScan<>(
                session, context.store, Table.EFFECT, (_, value) -> PendingEffect.decode(context.store, value));
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> scan.readPage(request.afterId(), page -> {
                    List<Duplicate> duplicates = page.entries.stream()
                            .filter(entry -> entry.state == Effects.State.NOT_ATTEMPTED)
                            .map(entry -> entry.stored)
                            .filter(effect -> context.ownsKey(effect.key()) && mayHaveDuplicate(effect))
                            .map(effect ->
                                    new Duplicate(effect.key(), effect.requestId(), effect.principal(), effect.emit()))
                            .toList();
                    sendResponse(
                            senderNodeId,
                            new InspectionMessage.DuplicatesPage(
                                    request.inspectionId(), duplicates, page.isFull() ? page.lastId : Ids.NONE));
                }));
    }

    public void onResolve(int senderNodeId, InspectionMessage.ResolveDuplicates request) {
        if (!canRespond(senderNodeId)
                || !session.isDispatching(context.getMonotonicMillis())
                || host.isHoldingCommands()) {
            return;
        }
        LongArrayList resolvedIds = new LongArrayList();
        try {
            for (long id : request.effectIds()) {
                if (tryResolve(id, request.executes())) {
                    resolvedIds.add(id);
                }
            }
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return;
        }
        var response = new InspectionMessage.DuplicatesResolved(request.inspectionId(), resolvedIds.toLongArray());
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> session.storeWriter.submit(() -> resolvedIds, session.guard(storedIds -> {
                    storedIds.forEach(approvedIds::remove);
                    if (request.executes() && !storedIds.isEmpty()) {
                        effects.requeueSuspended();
                    }
                    sendResponse(senderNodeId, response);
                })));
    }

    /** An effect that a repair or a split is about to take stays as it is. */
    private boolean tryResolve(long effectId, boolean executes) {
        PendingEffect entry = effects.findEntry(effectId);
        if (entry == null
                || entry.state != Effects.State.NOT_ATTEMPTED
                || !isUndecided(entry.stored)
                || !context.ownsKey(entry.stored.key())
                || host.isKeyDraining(entry.stored.key())
                || host.isMemberEffect(entry.stored)) {
            return false;
        } else if (executes) {
            approvedIds.add(effectId);
            session.stream.append(new StreamRecord.EffectAttempted(effectId));
        } else {
            // No receiver knows this id, so a repair must list the effect as unknown, and not compensate it.
            session.stream.append(new StreamRecord.EffectExecuted(effectId));
            effects.replaceWithTombstone(effectId);
        }
        return true;
    }

    private boolean canRespond(int senderNodeId) {
        return NodeIds.isLogNode(senderNodeId) && session.isServing(context.getMonotonicMillis());
    }

    private void sendResponse(int nodeId, InspectionMessage.Response response) {
        context.environment.network().send(nodeId, response);
    }
}
