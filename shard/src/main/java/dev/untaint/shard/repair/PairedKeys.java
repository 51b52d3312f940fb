package dev.untaint.shard.repair;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A Bloom filter of the keys that have pairings in the store. On any other key, a removal can resolve each effect by
 * itself. It is loaded when a feed first needs it. Owner thread only.
 */
final class PairedKeys {
    private static final int HASH_BITS = 23;

    private final SessionScope session;
    private final ShardContext context;
    private final BitSet hashes = new BitSet(0);
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean loaded;

    PairedKeys(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Only once it {@link #isLoaded is loaded}. */
    boolean mayContain(String key) {
        return !hashes.isEmpty() && hashes.get(hashKey(key));
    }

    void add(String key) {
        hashes.set(hashKey(key));
    }

    /** Runs {@code action} later, once it is loaded. */
    void awaitLoaded(Runnable action) {
        waiters.add(action);
        if (waiters.size() == 1 && session.isRecovered()) {
            onRecovered();
        }
    }

    void onRecovered() {
        if (!waiters.isEmpty()) {
            session.storeWriter.submit(this::scanStore, session.guard(storedHashes -> {
                hashes.or(storedHashes);
                loaded = true;
                waiters.forEach(session::execute);
                waiters.clear();
            }));
        }
    }

    private BitSet scanStore() {
        BitSet storedHashes = new BitSet(0);
        for (Table table : List.of(Table.PAIRED_EFFECT, Table.PAIRED_EMIT)) {
            context.store.scan(table.getPrefix(), (_, value) -> {
                storedHashes.set(hashKey(EffectPairing.CODEC.decode(value).key()));
                return true;
            });
        }
        return storedHashes;
    }

    private static int hashKey(String key) {
        return (int) (HashCommon.murmurHash3(ByteSlice.computeHash(0, key)) >>> (Long.SIZE - HASH_BITS));
    }
}
