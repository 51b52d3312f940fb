package dev.untaint.shard.effect;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.Table;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds effects in the compressed batches that earlier removals left in a store. It reads them all at its first use,
 * and then takes 24 bytes per effect. Thread-safe.
 */
public final class IrreversibleIndex {
    private static final int BATCH_BITS = 24;
    private static final long BATCH_MASK = (1L << BATCH_BITS) - 1;

    private final Store store;
    private final int epoch;
    private final int expiredEpoch;
    private final List<byte[]> batchKeys = new ArrayList<>();
    private long[] effectIds = new long[0];

    /** Sorted. Each is a hash, with the index of a batch in its low bits. */
    private long[] postings = new long[0];

    private boolean built;

    /** Covers the repairs between {@code expiredEpoch} and {@code epoch}, whose records {@code store} must have. */
    public IrreversibleIndex(Store store, int expiredEpoch, int epoch) {
        this.expiredEpoch = expiredEpoch;
        this.store = store;
        this.epoch = epoch;
    }

    public int getEpoch() {
        return epoch;
    }

    public int getExpiredEpoch() {
        return expiredEpoch;
    }

    boolean containsEffect(long effectId) {
        ensureBuilt();
        return Arrays.binarySearch(effectIds, effectId) >= 0;
    }

    /** Adds the batches that may have an effect with the payload or the request of {@code emit}. */
    void findBatches(String key, String type, EffectPairing.Emit emit, BitSet batchIndexes) {
        ensureBuilt();
        long seed = hashKeyAndType(key, type);
        for (long hash : List.of(
                hashPayload(seed, emit.payload()),
                hashRequest(seed, emit.request().id()))) {
            // A posting's batch index counts from 1, so the search finds the position before all postings of the hash.
            for (int index = ~Arrays.binarySearch(postings, hash);
                    index < postings.length && (postings[index] & ~BATCH_MASK) == hash;
                    index++) {
                batchIndexes.set((int) (postings[index] & BATCH_MASK) - 1);
            }
        }
    }

    /** Visits the effects of the batches that {@link #findBatches} has found, unless they have expired since. */
    void forEachEffect(BitSet batchIndexes, Consumer<MemberEffect> action) {
        batchIndexes.stream().forEach(index -> {
            byte[] batch = store.get(batchKeys.get(index));
            if (batch != null) {
                EffectBatch.forEachEffect(batch, action);
            }
        });
    }

    private synchronized void ensureBuilt() {
        if (built) {
            return;
        }
        LongArrayList ids = new LongArrayList();
        LongArrayList entries = new LongArrayList();
        batchKeys.clear();
        store.scanFrom(
                Table.IRREVERSIBLE_BATCH.getPrefix(),
                Table.IRREVERSIBLE_BATCH.createKey(expiredEpoch + 1L),
                (entryKey, batch) -> {
                    if (Table.parseId(entryKey) >= epoch) {
                        return false;
                    }
                    batchKeys.add(entryKey);
                    EffectBatch.forEachEffect(batch, effect -> {
                        long seed = hashKeyAndType(effect.key(), effect.type());
                        ids.add(effect.effectId());
                        entries.add(hashPayload(seed, effect.payload()) | batchKeys.size());
                        entries.add(hashRequest(seed, effect.requestId()) | batchKeys.size());
                    });
                    return true;
                });
        effectIds = ids.toLongArray();
        postings = entries.toLongArray();
        Arrays.sort(effectIds);
        Arrays.sort(postings);
        built = true;
    }

    private static long hashKeyAndType(String key, String type) {
        return ByteSlice.computeHash(ByteSlice.computeHash(0, key), type);
    }

    private static long hashPayload(long seed, byte[] payload) {
        return HashCommon.murmurHash3(ByteSlice.computeHash(seed, payload)) & ~BATCH_MASK;
    }

    private static long hashRequest(long seed, long requestId) {
        return HashCommon.murmurHash3(seed ^ requestId) & ~BATCH_MASK;
    }
}
