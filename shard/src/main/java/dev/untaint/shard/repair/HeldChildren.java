package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.store.StoredSend;
import dev.untaint.model.store.Table;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.outbox.Outbox;
import dev.untaint.shard.outbox.OutboxHost.Verdict;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.TableScan;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The child requests that repairs hold on this shard. The store has them, and memory only their keys and handlers. They
 * never expire, and move with their keys. Owner thread only.
 */
public final class HeldChildren {
    /** {@code subject} is that of {@link Finding.Kind#HELD_CHILDREN}. */
    private record Entry(String key, String subject) {}

    final TableScan<HeldChild> table;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();
    private @Nullable List<Finding> findings;

    HeldChildren(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        table = new TableScan<>(session, context.store, Table.HELD_CHILD, (_, value) -> HeldChild.CODEC.decode(value));
    }

    public void restore(Runnable onDone) {
        table.readAll(page -> page.forEach(this::addEntry), onDone);
    }

    /** Forgets the children of the keys that have moved to another shard. */
    public void onLayoutChanged() {
        entries.values().removeIf(entry -> !context.ownsKey(entry.key));
        findings = null;
    }

    List<Finding> listFindings() {
        if (findings == null) {
            findings = Finding.sumCounts(
                    entries.values().stream().map(entry -> new Finding(Finding.Kind.HELD_CHILDREN, entry.subject, 1)));
        }
        return findings;
    }

    boolean isHeld(long childId) {
        return entries.containsKey(childId);
    }

    /** Replaces a held child with the same id. */
    void holdChild(HeldChild child) {
        session.stream.append(new StreamRecord.SendHeld(child));
        addEntry(child);
    }

    /** Moves {@code child} into the outbox. Returns false, and changes nothing, if the shard has run out of ids. */
    boolean tryRelease(HeldChild child) {
        // An old id could be below the receiver's watermark, or belong to the shard that this one was split from.
        long newId = context.ids.createId(context.getClusterMillis(), false);
        if (newId == Ids.NONE) {
            return false;
        }
        StreamRecord.SendAdded added = child.createRelease(newId);
        repair.outbox.add(StoredSend.create(added), session.stream.append(added), true);
        removeEntry(child);
        return true;
    }

    /** Releases a child that this shard holds, like {@link #tryRelease}. Its row outlasts that. */
    boolean tryReleaseHeld(HeldChild child) {
        boolean isReleased = tryRelease(child);
        if (isReleased) {
            // One append cannot hold the largest input twice.
            session.stream.append(new StreamRecord.HeldChildResolved(child, repair.getEpoch(), true));
        }
        return isReleased;
    }

    /** Drops the children that the repair of {@code epoch} has undone or holds anew, and then runs {@code onDone}. */
    void dropUndoneChildren(int epoch, LongPredicate isHeldAnew, Runnable onDone) {
        if (entries.isEmpty()) {
            onDone.run();
        } else {
            session.stream.awaitDurable(
                    session.stream.getLastPosition(), () -> lookUpPage(epoch, isHeldAnew, Ids.NONE, onDone));
        }
    }

    private void lookUpPage(int epoch, LongPredicate isHeldAnew, long afterId, Runnable onDone) {
        table.readPage(afterId, page -> {
            Runnable onPageDone = page.isFull() ? () -> lookUpPage(epoch, isHeldAnew, page.lastId, onDone) : onDone;
            List<HeldChild> children = page.entries.stream()
                    .filter(child -> child.epoch() < epoch && isHeld(child.getId()))
                    .toList();
            int[] remainingCount = {children.size()};
            for (HeldChild child : children) {
                // Each earlier repair has looked it up, or else one has held it again.
                RequestInfo request = child.sender().createChild(child.getId());
                var item = new StreamMessage.LookupItem(
                        RequestOrigin.ofHeldChild(child, context.getDueClockMillis()), epoch - 1);
                repair.lookups.addExact(item, (verdict, _) -> {
                    if (verdict != Verdict.SURVIVING) {
                        dropChild(child, request, verdict);
                    } else if (isHeldAnew.test(child.getId())) {
                        session.stream.append(new StreamRecord.HeldChildResolved(child, epoch, false));
                    }
                    if (--remainingCount[0] == 0) {
                        onPageDone.run();
                    }
                });
            }
            repair.addProgress();
            if (children.isEmpty()) {
                onPageDone.run();
            }
        });
    }

    private void dropChild(HeldChild child, RequestInfo request, Verdict verdict) {
        session.stream.append(new StreamRecord.EntriesDeleted(List.of(Table.HELD_CHILD.createKey(child.getId())), 0));
        session.stream.appendAttached(new StreamRecord.HeldChildResolved(child, repair.getEpoch(), false));
        if (verdict == Verdict.DROPPED) {
            repair.outbox.interruptedChildren.addChild(request, child.send(), Outbox.DROP_REASON);
        }
        context.count(Counter.CHILDREN_DROPPED);
        removeEntry(child);
    }

    private void addEntry(HeldChild child) {
        if (context.ownsKey(child.key())) {
            entries.put(
                    child.getId(),
                    new Entry(
                            child.key(),
                            child.send().service() + "/" + child.send().handler()));
            findings = null;
        }
    }

    private void removeEntry(HeldChild child) {
        entries.remove(child.getId());
        findings = null;
    }
}
