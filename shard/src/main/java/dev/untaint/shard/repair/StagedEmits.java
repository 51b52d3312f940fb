package dev.untaint.shard.repair;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.EffectItem;
import dev.untaint.shard.effect.EffectItems;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The items of a feed that {@link EffectPairer} needs, by key. At the activation they are all in memory, or all on
 * disk. Only the owner thread changes them.
 */
final class StagedEmits {
    private static final int KEY_OVERHEAD_BYTES = 200;
    private static final int ITEM_OVERHEAD_BYTES = 140;

    /** On disk, one of these follows the key. No entry has the second, so a seek to it skips the key. */
    private static final int ITEM_SEPARATOR = 0;

    private static final int END_SEPARATOR = 1;

    /** A key that has left the feed. A background thread may read its {@code items}. */
    record TakenKey(String key, boolean mayNeedReconciler, EffectItems items) {}

    private static final class KeyItems {
        final Map<CallId, byte[]> encodedItems = new LinkedHashMap<>(2);
        boolean mayNeedReconciler;
    }

    private final LinkedHashMap<String, KeyItems> itemsByKey = new LinkedHashMap<>();

    /** The keys on disk that were taken ahead of the {@link #cursor}. */
    private final Set<String> takenKeys = new HashSet<>();

    private @Nullable SpilledFeed disk;
    private byte[] cursor = new byte[0];
    private long allocatedBytes;

    /** Replaces an earlier item of the same call. */
    void add(EffectItem item, boolean mayNeedReconciler) {
        CallId id = switch (item) {
            case FeedItem.MemberEffect effect -> new CallId(effect.requestId(), Ids.formatEffectId(effect.effectId()));
            case FeedItem.CallEmits call -> new CallId(call.request().id(), call.callId());
            case FeedItem.CallEmitsWithdrawal withdrawal -> new CallId(withdrawal.requestId(), withdrawal.callId());
        };
        KeyItems items = itemsByKey.computeIfAbsent(item.key(), _ -> new KeyItems());
        allocatedBytes +=
                items.encodedItems.isEmpty() ? KEY_OVERHEAD_BYTES + item.key().length() : 0;
        byte[] encoded = EncodedCompensations.ITEM_CODEC.encode(item);
        byte[] replaced = items.encodedItems.put(id, encoded);
        allocatedBytes += encoded.length + (replaced == null ? ITEM_OVERHEAD_BYTES : -replaced.length);
        items.mayNeedReconciler |= mayNeedReconciler;
    }

    /** Only before the activation. */
    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** A background thread calls it, while nothing changes. */
    void writeTo(SpilledFeed target, SpilledFeed.Writer writer) {
        itemsByKey.forEach((key, items) -> {
            items.encodedItems.forEach((id, encoded) -> {
                ByteWriter name = startName(key, ITEM_SEPARATOR);
                name.writeFixedLong(id.requestId());
                name.writeString(id.callPath());
                writer.put(target.createKey(SpilledFeed.Table.EMITS, name.toByteArray()), encoded);
            });
            if (items.mayNeedReconciler) {
                writer.put(createKey(target, SpilledFeed.Table.RECONCILED_KEY, key, ITEM_SEPARATOR), new byte[0]);
            }
        });
    }

    /** Frees what {@link #writeTo} has written. */
    void onWritten(SpilledFeed target) {
        if (!itemsByKey.isEmpty()) {
            disk = target;
            cursor = target.createKey(SpilledFeed.Table.EMITS, new byte[0]);
            itemsByKey.clear();
            allocatedBytes = 0;
        }
    }

    /** On disk, it may be false until {@link #takeNextKey} has returned null. */
    boolean isEmpty() {
        return disk == null && itemsByKey.isEmpty();
    }

    boolean containsKey(String key) {
        if (disk == null) {
            return itemsByKey.containsKey(key);
        }
        byte[] prefix = createKey(disk, SpilledFeed.Table.EMITS, key, ITEM_SEPARATOR);
        return Arrays.compareUnsigned(prefix, cursor) >= 0
                && !takenKeys.contains(key)
                && readFirstItem(disk, prefix, prefix) != null;
    }

    boolean mayNeedReconciler(String key) {
        if (disk == null) {
            KeyItems items = itemsByKey.get(key);
            return items != null && items.mayNeedReconciler;
        }
        return disk.store.get(createKey(disk, SpilledFeed.Table.RECONCILED_KEY, key, ITEM_SEPARATOR)) != null
                && containsKey(key);
    }

    /** Returns the staged items of {@code key}, for a background thread. */
    EffectItems peekItems(String key) {
        SpilledFeed source = disk;
        if (source != null) {
            byte[] prefix = createKey(source, SpilledFeed.Table.EMITS, key, ITEM_SEPARATOR);
            return action -> source.store.scan(prefix, (_, value) -> {
                action.accept(decodeItem(value));
                return true;
            });
        }
        KeyItems items = itemsByKey.get(key);
        List<byte[]> encodedItems = items == null ? List.of() : List.copyOf(items.encodedItems.values());
        return action -> encodedItems.forEach(encoded -> action.accept(decodeItem(encoded)));
    }

    /** The feed must {@link #containsKey contain} {@code key}. */
    TakenKey takeKey(String key) {
        var taken = new TakenKey(key, mayNeedReconciler(key), peekItems(key));
        if (disk == null) {
            itemsByKey.remove(key);
        } else {
            takenKeys.add(key);
        }
        return taken;
    }

    /** Returns null if no key is left. */
    @Nullable TakenKey takeNextKey() {
        while (disk != null) {
            EffectItem next = readFirstItem(disk, disk.createKey(SpilledFeed.Table.EMITS, new byte[0]), cursor);
            if (next == null) {
                disk = null;
                break;
            }
            String key = next.key();
            TakenKey taken = takenKeys.contains(key) ? null : takeKey(key);
            takenKeys.remove(key);
            cursor = createKey(disk, SpilledFeed.Table.EMITS, key, END_SEPARATOR);
            if (taken != null) {
                return taken;
            }
        }
        return itemsByKey.isEmpty() ? null : takeKey(itemsByKey.firstEntry().getKey());
    }

    private static @Nullable EffectItem readFirstItem(SpilledFeed source, byte[] prefix, byte[] firstKey) {
        List<EffectItem> items = new ArrayList<>(1);
        source.store.scanFrom(prefix, firstKey, (_, value) -> !items.add(decodeItem(value)));
        return items.isEmpty() ? null : items.getFirst();
    }

    private static EffectItem decodeItem(byte[] encoded) {
        return (EffectItem) EncodedCompensations.ITEM_CODEC.decode(encoded);
    }

    private static byte[] createKey(SpilledFeed feed, SpilledFeed.Table table, String key, int separator) {
        return feed.createKey(table, startName(key, separator).toByteArray());
    }

    private static ByteWriter startName(String key, int separator) {
        ByteWriter name = new ByteWriter(4 * Long.BYTES + key.length());
        name.writeString(key);
        name.writeByte(separator);
        return name;
    }
}
