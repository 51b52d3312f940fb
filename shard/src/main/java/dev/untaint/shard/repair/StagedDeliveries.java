package dev.untaint.shard.repair;

import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.protocol.message.StreamMessage.Commit;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The child requests that a replay holds after its commit. If the feed is on disk, only their ids stay in memory. After
 * a crash, the next feed has those without a {@link StreamRecord.SendAdded}. Only the owner thread changes them.
 */
final class StagedDeliveries {
    private static final int OVERHEAD_BYTES = 64;
    private static final byte[] ON_DISK = new byte[0];

    /** The encoded items, by child id. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> items = new Long2ObjectLinkedOpenHashMap<>();

    private final LongArrayList unwrittenIds = new LongArrayList();
    private @Nullable SpilledFeed disk;
    private long allocatedBytes;

    void apply(FeedItem.DeliveryChange change) {
        switch (change) {
            case FeedItem.DeliveryWithdrawal(long childId) -> items.remove(childId);
            case FeedItem.Delivery delivery -> {
                byte[] item = EncodedCompensations.ITEM_CODEC.encode(delivery);
                items.put(delivery.send().childId(), item);
                unwrittenIds.add(delivery.send().childId());
                allocatedBytes += OVERHEAD_BYTES + item.length;
            }
        }
    }

    /** Only before the activation. */
    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** A background thread calls it, while nothing changes. */
    void writeTo(SpilledFeed target, SpilledFeed.Writer writer) {
        unwrittenIds
                .longStream()
                .filter(items::containsKey)
                .forEach(id -> writer.put(target.createKey(SpilledFeed.Table.DELIVERY, id), items.get(id)));
    }

    /** Frees what {@link #writeTo} has written. */
    void onWritten(SpilledFeed target) {
        disk = target;
        unwrittenIds.longStream().forEach(id -> items.replace(id, ON_DISK));
        unwrittenIds.clear();
        allocatedBytes = 0;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    boolean containsChild(long childId) {
        return items.containsKey(childId);
    }

    /** Holds or releases deliveries, until {@code pacer}, or the lack of a lease or of ids, makes it wait. */
    void applyDeliveries(RepairFollower repair, Commit commit, RepairPacer pacer) {
        while (!items.isEmpty()
                && repair.session.isDispatching(repair.context.getMonotonicMillis())
                && pacer.hasCapacity()) {
            HeldChild child = readFirstDelivery().createHeldChild(commit.epoch());
            if (!repair.releasesHeldWork(commit)) {
                repair.heldChildren.holdChild(child);
            } else if (!repair.heldChildren.tryRelease(child)) {
                return;
            }
            items.removeFirst();
            repair.addProgress();
            pacer.charge(2);
        }
    }

    private FeedItem.Delivery readFirstDelivery() {
        long childId = items.firstLongKey();
        byte[] item = items.get(childId);
        if (item.length == 0) {
            SpilledFeed source = Objects.requireNonNull(disk);
            item = source.readEntry(source.createKey(SpilledFeed.Table.DELIVERY, childId));
        }
        return (FeedItem.Delivery) EncodedCompensations.ITEM_CODEC.decode(item);
    }
}
