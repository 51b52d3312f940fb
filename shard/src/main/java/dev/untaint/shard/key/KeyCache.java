package dev.untaint.shard.key;

import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.StoreWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The keys in memory. Beyond its size, it evicts keys that are unlocked and fully in the store, by the second-chance
 * algorithm. Exact LRU order would write to three old objects per access, which each young collection must then scan.
 */
public final class KeyCache {
    private static final int MAX_SKIPPED_KEYS = 4;
    private static final int MAX_SECOND_CHANCES = 32;

    /** Has writes to keys that are not cached. */
    public interface Overlay {
        /** Writes to {@code key} what the store lacks at {@code appliedPosition}. */
        void restoreFields(KeyState key, long appliedPosition);
    }

    private final ShardContext context;
    private final StoreWriter storeWriter;
    private final LinkedHashMap<String, KeyState> keys = new LinkedHashMap<>(1024);

    /** The feeds whose sweep has compensated keys outside the cache, until the store has those records. */
    private final List<Overlay> overlays = new ArrayList<>();

    private long bytes;

    public KeyCache(ShardContext context, StoreWriter storeWriter) {
        this.context = context;
        this.storeWriter = storeWriter;
    }

    public long getBytes() {
        return bytes;
    }

    public boolean contains(String key) {
        return keys.containsKey(key);
    }

    /** The result stays valid while it is locked, or until the next {@link #updateSize}. */
    public KeyState getState(String key) {
        KeyState state = keys.get(key);
        if (state == null) {
            context.count(Counter.CACHE_MISSES);
            state = createState(key, overlays.size());
            keys.put(key, state);
        } else {
            state.referenced = true;
        }
        return state;
    }

    /** Returns a state, without caching it, for an uncached key that the newest overlay's sweep has yet to apply. */
    public KeyState createUnsweptState(String key) {
        return createState(key, overlays.size() - 1);
    }

    private KeyState createState(String key, int overlayCount) {
        KeyState state = new KeyState(key, context.store);
        for (int index = 0; index < overlayCount; index++) {
            overlays.get(index).restoreFields(state, storeWriter.getAppliedPosition());
        }
        return state;
    }

    /** Overlays must be added in the order of their epochs. */
    public void addOverlay(Overlay overlay) {
        overlays.add(overlay);
    }

    public void removeOverlay(Overlay overlay) {
        overlays.remove(overlay);
    }

    /** Adds a state that was loaded elsewhere, and returns the one that is cached. */
    public KeyState adopt(KeyState loaded) {
        KeyState cached = keys.get(loaded.key);
        if (cached != null) {
            return cached;
        }
        keys.put(loaded.key, loaded);
        return loaded;
    }

    /** Counts the growth of an unlocked key, and evicts. */
    public void updateSize(KeyState state) {
        long appliedPosition = storeWriter.getAppliedPosition();
        if (state.getBytes() > context.options.cacheBytes() / 2) {
            state.trim(appliedPosition);
        }
        bytes += state.getBytes() - state.accountedBytes;
        state.accountedBytes = state.getBytes();
        int skippedCount = 0;
        int secondChanceCount = 0;
        while (bytes > context.options.cacheBytes() && skippedCount < MAX_SKIPPED_KEYS) {
            KeyState eldest = keys.pollFirstEntry().getValue();
            if (eldest.referenced && secondChanceCount++ < MAX_SECOND_CHANCES) {
                eldest.referenced = false;
                keys.put(eldest.key, eldest);
            } else if (eldest.locked || eldest.pinCount > 0 || !eldest.isStored(appliedPosition)) {
                keys.put(eldest.key, eldest);
                skippedCount++;
            } else {
                bytes -= eldest.accountedBytes;
            }
        }
    }
}
