package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.store.StoreLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of a feed on disk, in the order of the shard's store. After the activation each key is taken
 * once: by the sweep, in that order, or earlier for a call. The owner thread reads a page at a time.
 */
final class SpilledCompensations {
    private static final int MAX_INLINE_BYTES = 1 << 10;
    private static final int MAX_TAKEN_KEYS_IN_MEMORY = 1_024;
    private static final byte[] EMPTY = new byte[0];

    /** {@code nextEntry} is where the compensations of the page's last key continue, or null if that has no more. */
    record Page(List<Compensation> compensations, byte @Nullable [] nextEntry) {
        static final Page NONE = new Page(List.of(), null);
    }

    private final SpilledFeed disk;
    /** With the entries of {@link SpilledFeed.Table#TAKEN_KEY}, the keys that were taken ahead of the sweep. */
    private final Set<String> takenKeys = new HashSet<>();
    /** The sweep has taken the keys before this entry. Null once it has taken all. */
    private byte @Nullable [] sweepEntry;

    private boolean savingTakenKeys;
    private boolean hasSavedTakenKeys;

    SpilledCompensations(SpilledFeed disk) {
        this.disk = disk;
        sweepEntry = createEntryKey(EMPTY);
    }

    /** Any thread may call this, {@link #remove} and {@link #find}. */
    void put(SpilledFeed.Writer writer, Compensation compensation) {
        byte[] name = StoreLayout.createFieldKey(compensation.key(), compensation.field());
        byte[] encoded = EncodedCompensations.ITEM_CODEC.encode(compensation);
        boolean isLarge = encoded.length > MAX_INLINE_BYTES;
        if (isLarge) {
            writer.put(disk.createKey(SpilledFeed.Table.LARGE_COMPENSATION, createEntryKey(name)), encoded);
        }
        writer.put(createEntryKey(name), isLarge ? EMPTY : encoded);
    }

    void remove(SpilledFeed.Writer writer, String key, String field) {
        writer.put(createEntryKey(key, field), null);
    }

    @Nullable Compensation find(String key, String field) {
        byte[] entryKey = createEntryKey(key, field);
        byte[] value = disk.store.get(entryKey);
        return value == null ? null : decodeEntry(entryKey, value);
    }

    /** A null {@code field} stands for any. */
    boolean contains(String key, @Nullable String field) {
        if (field != null) {
            return disk.store.get(createEntryKey(key, field)) != null;
        }
        boolean[] found = {false};
        disk.store.scan(createPrefix(key), (_, _) -> {
            found[0] = true;
            return false;
        });
        return found[0];
    }

    /** Returns the first page of {@code key}, which is empty if the key has been taken before. */
    Page takeKey(String key) {
        byte[] prefix = createPrefix(key);
        if (sweepEntry == null || Arrays.compareUnsigned(prefix, sweepEntry) < 0 || isTakenAhead(key)) {
            return Page.NONE;
        }
        Page page = readPage(prefix, prefix);
        if (!page.compensations().isEmpty()) {
            takenKeys.add(key);
            saveTakenKeysIfMany();
        }
        return page;
    }

    /** Returns a further page of a key that has been taken. */
    Page continueKey(String key, byte[] nextEntry) {
        return readPage(createPrefix(key), nextEntry);
    }

    boolean hasUnsweptKeys() {
        return sweepEntry != null;
    }

    /** Takes the next keys for the sweep. The page may be empty although there are more. */
    Page takeUnsweptKeys() {
        Page page = readPage(createEntryKey(EMPTY), Objects.requireNonNull(sweepEntry));
        if (page.compensations().isEmpty()) {
            sweepEntry = null;
            return page;
        }
        String lastKey = page.compensations().getLast().key();
        byte[] lastPrefix = createPrefix(lastKey);
        // No UTF-8 field name starts with this byte.
        sweepEntry = ByteBuffer.allocate(lastPrefix.length + 1)
                .put(lastPrefix)
                .put((byte) 0xFF)
                .array();
        return new Page(
                page.compensations().stream()
                        .filter(compensation -> !isTakenAhead(compensation.key()))
                        .toList(),
                isTakenAhead(lastKey) ? null : page.nextEntry());
    }

    private Page readPage(byte[] prefix, byte[] firstEntry) {
        List<Compensation> compensations = new ArrayList<>();
        List<byte[]> nextEntries = new ArrayList<>(1);
        long[] changeBytes = {0};
        disk.store.scanFrom(prefix, firstEntry, (entryKey, value) -> {
            if (Slice.isFull(compensations.size(), changeBytes[0])) {
                if (StoreLayout.hasPrefix(
                        entryKey, createPrefix(compensations.getLast().key()))) {
                    nextEntries.add(entryKey);
                }
                return false;
            }
            compensations.add(decodeEntry(entryKey, value));
            changeBytes[0] += compensations.getLast().getChangeBytes();
            return true;
        });
        return new Page(compensations, nextEntries.isEmpty() ? null : nextEntries.getFirst());
    }

    private Compensation decodeEntry(byte[] entryKey, byte[] value) {
        return (Compensation) EncodedCompensations.ITEM_CODEC.decode(
                value.length > 0
                        ? value
                        : disk.readEntry(disk.createKey(SpilledFeed.Table.LARGE_COMPENSATION, entryKey)));
    }

    private boolean isTakenAhead(String key) {
        return takenKeys.contains(key) || (hasSavedTakenKeys && disk.store.get(createTakenKey(key)) != null);
    }

    /** After a failed write, the keys stay in memory, and the next key tries again. */
    private void saveTakenKeysIfMany() {
        if (savingTakenKeys || takenKeys.size() < MAX_TAKEN_KEYS_IN_MEMORY) {
            return;
        }
        savingTakenKeys = true;
        List<String> keys = List.copyOf(takenKeys);
        disk.write(writer -> keys.forEach(key -> writer.put(createTakenKey(key), EMPTY)), error -> {
            savingTakenKeys = false;
            if (error == null) {
                hasSavedTakenKeys = true;
                keys.forEach(takenKeys::remove);
            }
        });
    }

    private byte[] createTakenKey(String key) {
        return disk.createKey(SpilledFeed.Table.TAKEN_KEY, StoreLayout.createKeyPrefix(key));
    }

    private byte[] createPrefix(String key) {
        return createEntryKey(StoreLayout.createKeyPrefix(key));
    }

    private byte[] createEntryKey(String key, String field) {
        return createEntryKey(StoreLayout.createFieldKey(key, field));
    }

    private byte[] createEntryKey(byte[] name) {
        return disk.createKey(SpilledFeed.Table.COMPENSATION, name);
    }
}
