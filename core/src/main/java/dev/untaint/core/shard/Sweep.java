package dev.untaint.core.shard;

import dev.untaint.core.shard.StagedFeed.StagedKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compensates the keys that no call accesses. It takes them in the store's order, loads batches of them on background
 * threads, and applies those on the owner thread. A crash loses its state, and the next feed has what is left.
 *
 * <p>A key that is not cached has no step that the store lacks, and gets none until it is compensated. So what a batch
 * loads is valid for each key that is still pending afterwards. Most keys never enter the cache: until the store has
 * their records, the cache restores their fields from the feed.
 */
final class Sweep {
    private static final int BATCH_FIELDS = 1_024;

    /** A batch stops loading here, and its remainder becomes the next batch. */
    private static final int BATCH_BYTES = 1 << 20;

    private static final int MAX_BATCHES = 4;

    /** {@code state} is null if the key was cached when its batch started. */
    private record Item(StagedKey staged, @Nullable KeyState state) {}

    private final Session session;
    private final ShardContext context;
    private final StagedFeed feed;
    private final Compensations compensations;
    private final RepairPacer pacer;
    private final ArrayDeque<List<Item>> unloadedBatches = new ArrayDeque<>();
    private final ArrayDeque<Iterator<Item>> loadedBatches = new ArrayDeque<>();

    /** Keys that were locked or could not be compensated. They are tried again from the next tick on. */
    private final List<StagedKey> deferredKeys = new ArrayList<>();

    private final ArrayDeque<StagedKey> retriedKeys = new ArrayDeque<>();
    private int loadingCount;

    Sweep(Session session, ShardContext context, StagedFeed feed, Compensations compensations, RepairPacer pacer) {
        this.session = session;
        this.context = context;
        this.feed = feed;
        this.compensations = compensations;
        this.pacer = pacer;
    }

    void start() {
        if (feed.getEncoded().hasPendingKeys()) {
            session.submit(
                    feed.getEncoded().createSortTask(),
                    order -> {
                        feed.setSweepOrder(order);
                        pacer.resumeWork();
                    },
                    error -> {
                        throw error;
                    });
        }
    }

    void onTick() {
        retriedKeys.addAll(deferredKeys);
        deferredKeys.clear();
    }

    /** Works until the pacer or a background thread makes it wait. */
    void resume() {
        startBatches();
        while (!loadedBatches.isEmpty() && pacer.hasCapacity()) {
            Iterator<Item> batch = loadedBatches.getFirst();
            applyItem(batch.next());
            if (!batch.hasNext()) {
                loadedBatches.removeFirst();
                startBatches();
            }
        }
    }

    private void startBatches() {
        while (loadingCount + loadedBatches.size() < MAX_BATCHES && pacer.hasCapacity()) {
            List<Item> batch = unloadedBatches.isEmpty() ? createBatch() : unloadedBatches.removeFirst();
            if (batch.isEmpty()) {
                return;
            }
            loadingCount++;
            session.submit(() -> loadBatch(batch), loadedCount -> onLoaded(batch, loadedCount), error -> {
                loadingCount--;
                batch.forEach(item -> deferredKeys.add(item.staged()));
                session.onStoreError(error);
            });
        }
    }

    private List<Item> createBatch() {
        List<Item> batch = new ArrayList<>();
        for (int fieldCount = 0; fieldCount < BATCH_FIELDS && pacer.hasCapacity(); ) {
            StagedKey staged = retriedKeys.isEmpty() ? feed.takeUnsweptKey() : retriedKeys.removeFirst();
            if (staged == null) {
                break;
            }
            String key = staged.key();
            batch.add(new Item(staged, session.cache.contains(key) ? null : session.cache.createUnsweptState(key)));
            fieldCount += staged.compensations().size();
            pacer.charge(1);
        }
        return batch;
    }

    /** Runs on a background thread, and returns how many items it has loaded. */
    private int loadBatch(List<Item> batch) {
        FieldLoader loader = new FieldLoader(context.store);
        int count = 0;
        for (; count < batch.size() && loader.getLoadedBytes() < BATCH_BYTES; count++) {
            Item item = batch.get(count);
            if (item.state() != null) {
                loader.add(item.state(), item.staged().compensations());
            }
        }
        loader.flush();
        return count;
    }

    private void onLoaded(List<Item> batch, int loadedCount) {
        loadingCount--;
        loadedBatches.add(List.copyOf(batch.subList(0, loadedCount)).iterator());
        if (loadedCount < batch.size()) {
            unloadedBatches.add(List.copyOf(batch.subList(loadedCount, batch.size())));
        }
        pacer.resumeWork();
    }

    private void applyItem(Item item) {
        StagedKey staged = item.staged();
        pacer.charge(staged.compensations().size());
        if (!feed.isPending(staged)) {
            return;
        }
        KeyState loaded = session.cache.contains(staged.key()) ? null : item.state();
        KeyState key = loaded == null ? session.cache.getState(staged.key()) : loaded;
        long positionBefore = session.stream.getLastPosition();
        if (key.locked || !compensations.apply(key, staged.compensations())) {
            deferredKeys.add(staged);
            return;
        }
        long position = session.stream.getLastPosition();
        feed.markApplied(staged, position);
        // The feed can restore only an encoded key, and keeps one position for all its fields.
        if (loaded == null || !staged.isEncoded() || position != positionBefore + 1) {
            session.cache.updateSize(session.cache.adopt(key));
        }
    }
}
