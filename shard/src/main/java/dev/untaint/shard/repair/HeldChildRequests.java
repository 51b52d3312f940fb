package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists and releases held children for the admin API. A shard that cannot serve a request now does not respond, and the
 * log node repeats it. Owner thread only.
 */
public final class HeldChildRequests {
    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final HeldChildren children;

    HeldChildRequests(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        children = repair.heldChildren;
    }

    public void onList(int senderNodeId, InspectionMessage.ListHeldChildren request) {
        if (!isSettled(senderNodeId)) {
            return;
        }
        int epoch = repair.getEpoch();
        awaitDurable(() -> children.table.readPage(
                request.afterId(),
                page -> send(
                        senderNodeId,
                        new InspectionMessage.HeldChildrenPage(
                                request.inspectionId(),
                                epoch,
                                page.entries.stream()
                                        .filter(child -> context.ownsKey(child.key()))
                                        .toList(),
                                page.isFull() ? page.lastId : Ids.NONE))));
    }

    /** Each step releases a page. The last one finds nothing held, so the response names only what is durable. */
    public void onRelease(int senderNodeId, InspectionMessage.ReleaseChildren request) {
        if (!isSettled(senderNodeId)) {
            return;
        }
        long[] heldIds = request.children().stream()
                .mapToLong(InspectionMessage.HeldChildId::childId)
                .filter(children::isHeld)
                .toArray();
        boolean isCurrent = isCurrent(request);
        if (!isCurrent || heldIds.length == 0) {
            awaitDurable(() ->
                    send(senderNodeId, new InspectionMessage.ChildrenReleased(request.inspectionId(), isCurrent)));
            return;
        }
        awaitDurable(() -> session.storeWriter.submit(() -> readChildren(heldIds), session.guard(page -> {
            if (canRelease(request)
                    && page.stream()
                            .filter(child -> children.isHeld(child.getId()))
                            .allMatch(children::tryReleaseHeld)) {
                onRelease(senderNodeId, request);
            }
        })));
    }

    private boolean isSettled(int senderNodeId) {
        return NodeIds.isLogNode(senderNodeId)
                && session.isServing(context.getMonotonicMillis())
                && session.isRepairFinished();
    }

    private boolean isCurrent(InspectionMessage.ReleaseChildren request) {
        return request.epoch() == repair.getEpoch()
                && request.children().stream().allMatch(child -> context.ownsKey(child.key()));
    }

    private boolean canRelease(InspectionMessage.ReleaseChildren request) {
        return isCurrent(request)
                && session.isDispatching(context.getMonotonicMillis())
                && !repair.isHoldingCommands()
                && request.children().stream().noneMatch(child -> repair.host.isKeyDraining(child.key()));
    }

    /** Runs on a background thread. */
    private List<HeldChild> readChildren(long[] childIds) {
        List<HeldChild> page = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < childIds.length && byteCount < TableScan.PAGE_BYTES; index++) {
            byte[] value = context.store.get(Table.HELD_CHILD.createKey(childIds[index]));
            if (value != null) {
                page.add(HeldChild.CODEC.decode(value));
                byteCount += value.length;
            }
        }
        return page;
    }

    private void awaitDurable(Runnable action) {
        session.stream.awaitDurable(session.stream.getLastPosition(), action);
    }

    private void send(int nodeId, InspectionMessage message) {
        context.environment.network().send(nodeId, message);
    }
}
