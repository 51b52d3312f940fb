package dev.untaint.shard.outbox;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.InterruptedRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.ChildList;
import dev.untaint.protocol.message.InspectionMessage.ListChildren;
import dev.untaint.protocol.message.InspectionMessage.WaitingChild;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;

/**
 * Lists the child requests that this shard has sent, and its commands with an idempotency key, that need attention. One
 * that cannot be resumed stays in the store until an administrator dismisses it. Those that wait are in the {@link
 * Outbox}.
 */
public final class InterruptedChildren {
    private static final int MAX_LISTED_WAITING_CHILDREN = 1_000;
    private static final int MAX_REASON_LENGTH = 300;

    private final SessionScope session;
    private final ShardContext context;
    private final Outbox outbox;

    /** The children whose dismissal is not yet durable. */
    private final LongOpenHashSet dismissingIds = new LongOpenHashSet();

    private Topology countedTopology;
    private long count;

    InterruptedChildren(SessionScope session, ShardContext context, Outbox outbox) {
        this.outbox = outbox;
        this.session = session;
        this.context = context;
        countedTopology = context.topology;
    }

    public long getCount() {
        return count;
    }

    public void restore(Runnable onDone) {
        createScan().readAll(page -> count += selectOwnEntries(page).size(), onDone);
    }

    /** Follows the record that ends {@code request}. */
    public void add(ChildSummary request, String reason) {
        session.stream.appendAttached(new StreamRecord.RequestInterrupted(
                request, reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))));
        count++;
    }

    /** As {@link #add}, for a child request. */
    public void addChild(RequestInfo child, Op.Send send, String reason) {
        ChildSummary summary = ChildSummary.create(child, send);
        if (child.rerun() == null) {
            add(summary, reason);
        } else {
            session.stream.appendAttached(
                    new StreamRecord.RequestStopped(new InterruptedRequest(summary, reason, send.input())));
            count++;
        }
    }

    /** Stops counting the commands whose keys have another owner now. */
    void onLayoutChanged() {
        Topology previous = countedTopology;
        Topology next = context.topology;
        countedTopology = next;
        if (count > 0) {
            session.stream.awaitDurable(
                    session.stream.getLastPosition(),
                    () -> createScan()
                            .readAll(
                                    page -> count -= page.stream()
                                            .filter(entry -> isOwn(entry, previous) && !isOwn(entry, next))
                                            .count(),
                                    () -> {}));
        }
    }

    /** A shard that is not serving stays silent. */
    public void onListChildren(int senderNodeId, ListChildren query) {
        if (!session.isServing(context.getMonotonicMillis())) {
            return;
        }
        session.stream.awaitDurable(
                session.stream.getLastPosition(),
                () -> createScan()
                        .readPage(
                                query.afterId(),
                                page -> send(
                                        senderNodeId,
                                        new ChildList(
                                                query.inspectionId(),
                                                selectOwnEntries(page.entries),
                                                page.isFull() ? page.lastId : Ids.NONE,
                                                page.isFull() ? List.of() : listWaitingChildren()))));
    }

    public void onDismissChildren(int senderNodeId, InspectionMessage.DismissChildren order) {
        if (!session.isServing(context.getMonotonicMillis())
                || Arrays.stream(order.childIds()).anyMatch(dismissingIds::contains)) {
            return;
        }
        LongOpenHashSet childIds = new LongOpenHashSet(order.childIds());
        dismissingIds.addAll(childIds);
        session.storeWriter.submit(
                () -> childIds.longStream().filter(this::isListed).toArray(), session.guard(listedIds -> {
                    count -= listedIds.length;
                    session.stream.awaitDurable(
                            session.stream.append(new StreamRecord.InterruptionsDismissed(listedIds)), () -> {
                                dismissingIds.removeAll(childIds);
                                send(
                                        senderNodeId,
                                        new InspectionMessage.ChildrenDismissed(
                                                order.inspectionId(), listedIds.length));
                            });
                }));
    }

    private boolean isListed(long requestId) {
        byte[] value = context.store.get(Table.INTERRUPTED.createKey(requestId));
        return value != null && isOwn(InterruptedRequest.decode(value), context.topology);
    }

    private List<WaitingChild> listWaitingChildren() {
        return outbox.streamWaitingEntries()
                .limit(MAX_LISTED_WAITING_CHILDREN)
                .map(this::describeWait)
                .toList();
    }

    private WaitingChild describeWait(PendingSend entry) {
        ChildSummary child = ChildSummary.create(entry.child, entry.send);
        return entry.waiting == null
                ? new WaitingChild(
                        child,
                        CallMessage.WaitCause.BLOCKED,
                        context.topology.getShard(entry.receiverId).getName() + " does not answer")
                : new WaitingChild(child, entry.waiting.cause(), entry.waiting.reason());
    }

    private TableScan<InterruptedRequest> createScan() {
        return new TableScan<>(
                session, context.store, Table.INTERRUPTED, (_, value) -> InterruptedRequest.decode(value));
    }

    private List<InterruptedRequest> selectOwnEntries(List<InterruptedRequest> entries) {
        return entries.stream().filter(entry -> isOwn(entry, context.topology)).toList();
    }

    /** The store also has the entries of the shard from which this one was split. */
    private boolean isOwn(InterruptedRequest entry, Topology topology) {
        ChildSummary request = entry.request();
        if (request.parentId() != Ids.NONE) {
            return Ids.getShardId(request.id()) == context.info.id();
        }
        ShardInfo owner = topology.findOwner(request.service(), request.key());
        return owner != null && owner.id() == context.info.id();
    }

    private void send(int nodeId, InspectionMessage message) {
        context.environment.network().send(nodeId, message);
    }
}
