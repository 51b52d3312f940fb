package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Op;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.StoredSend;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWork;
import dev.untaint.protocol.message.InspectionMessage.ExpiredWorkPage;
import dev.untaint.protocol.message.InspectionMessage.ListExpiredWork;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pending child requests and effects of old requests, to which the log node applies a plan's selector. A
 * shard that is not serving does not respond. Owner thread only.
 */
public final class ExpiredWorkLister {
    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;

    public ExpiredWorkLister(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
    }

    public void onList(int senderNodeId, ListExpiredWork request) {
        if (!NodeIds.isLogNode(senderNodeId) || !session.isServing(context.getMonotonicMillis())) {
            return;
        }
        if (request.listsEffects()) {
            sendPage(
                    senderNodeId,
                    request,
                    Table.EFFECT,
                    (_, value) -> StoredEffect.CODEC.decode(value),
                    this::describeEffect);
        } else {
            sendPage(
                    senderNodeId,
                    request,
                    Table.SEND,
                    (_, value) -> StoredSend.CODEC.decode(value),
                    this::describeChild);
        }
    }

    private <T> void sendPage(
            int nodeId,
            ListExpiredWork request,
            Table table,
            BiFunction<Long, byte[], T> decoder,
            Function<T, @Nullable ExpiredWork> describe) {
        new TableScan<>(session, context.store, table, decoder)
                .readPage(
                        request.afterId(),
                        page -> context.environment
                                .network()
                                .send(
                                        nodeId,
                                        new ExpiredWorkPage(
                                                request.inspectionId(),
                                                page.entries.stream()
                                                        .map(describe)
                                                        .filter(Objects::nonNull)
                                                        .filter(work -> work.origin()
                                                                        .request()
                                                                        .getTimeMillis()
                                                                < request.beforeMillis())
                                                        .toList(),
                                                page.isFull() ? page.lastId : Ids.NONE)));
    }

    private @Nullable ExpiredWork describeEffect(StoredEffect effect) {
        Op.Emit emit = effect.emit();
        return context.ownsKey(effect.key())
                ? new ExpiredWork(
                        RequestOrigin.ofEffect(effect),
                        emit.effectId(),
                        context.info.service(),
                        effect.key(),
                        emit.type(),
                        emit.getDueMillis())
                : null;
    }

    /** After a split, a child stays with the shard in its id. */
    private @Nullable ExpiredWork describeChild(StoredSend stored) {
        Op.Send send = stored.send();
        if (Ids.getShardId(send.childId()) != context.info.id()) {
            return null;
        }
        long dueMillis = Ids.getTimeMillis(send.childId()) + send.delayMillis();
        long startMillis = Math.max(dueMillis, repair.outbox.findEarliestStartMillis(send.childId()));
        return new ExpiredWork(
                RequestOrigin.ofPendingChild(stored.getChild(), stored.getChildAncestry(), startMillis),
                Ids.NONE,
                send.service(),
                send.key(),
                send.handler(),
                dueMillis);
    }
}
