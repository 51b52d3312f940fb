package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.store.StoredField;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compensates the keys that no call accesses, and those with several slices. It takes them in the store's order, loads
 * batches of them on background threads, and applies those on the owner thread. A crash loses its state, and the next
 * feed has what is left.
 *
 * <p>A key that is not cached has no step that the store lacks, and gets none until it is compensated. So what a batch
 * loads is valid for each key that is still pending afterwards. Most keys never enter the cache: until the store has
 * their records, the cache restores their fields from the feed.
 */
final class Sweep {

    private static final int MAX_BATCHES = 4;

    /** {@code state} is null if the slice is a whole key that was cached when its batch started. */
    private record Item(Slice slice, @Nullable KeyState state) {}

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final StagedCompensations feed;
    private final Compensations compensations;
    private final RepairPacer pacer;

    private final ArrayDeque<Iterator<Item>> loadedBatches = new ArrayDeque<>();

    /** Slices that found their key locked, or could not be applied. They are tried again from the next tick on. */
    private final List<Slice> deferredSlices = new ArrayList<>();

    private final ArrayDeque<Slice> retriedSlices = new ArrayDeque<>();
    private int loadingCount;

    Sweep(RepairFollower repair, StagedCompensations feed, Compensations compensations, RepairPacer pacer) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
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
        retriedSlices.addAll(deferredSlices);
        deferredSlices.clear();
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
            List<Item> batch = createBatch();
            if (batch.isEmpty()) {
                return;
            }
            loadingCount++;
            session.submit(() -> loadBatch(batch), this::onLoaded, error -> {
                loadingCount--;
                batch.forEach(item -> deferredSlices.add(item.slice()));
                session.onStoreError(error);
            });
        }
    }

    private List<Item> createBatch() {
        List<Item> batch = new ArrayList<>();
        long changeBytes = 0;
        for (int fieldCount = 0; !Slice.isFull(fieldCount, changeBytes) && pacer.hasCapacity(); ) {
            Slice slice = retriedSlices.isEmpty() ? feed.takeSlice() : retriedSlices.removeFirst();
            if (slice != null) {
                boolean isCached = slice.isWholeKey() && repair.cache.contains(slice.key());
                batch.add(new Item(slice, isCached ? null : repair.cache.createUnsweptState(slice.key())));
                fieldCount += slice.compensations().size();
                changeBytes += slice.getChangeBytes();
            } else if (!feed.readUnsweptKeys()) {
                break;
            }
            pacer.charge(1);
        }
        return batch;
    }

    /** Runs on a background thread. */
    private List<Item> loadBatch(List<Item> batch) {
        FieldLoader loader = new FieldLoader(context.store);
        for (Item item : batch) {
            if (item.state() != null) {
                loader.add(item.state(), item.slice().compensations());
            }
        }
        loader.flush();
        return batch;
    }

    private void onLoaded(List<Item> batch) {
        loadingCount--;
        loadedBatches.add(batch.iterator());
        pacer.resumeWork();
    }

    private void applyItem(Item item) {
        Slice slice = item.slice();
        pacer.charge(slice.compensations().size());
        if (!feed.isKeyPending(slice)) {
            return;
        }
        KeyState loaded = !slice.isWholeKey() || repair.cache.contains(slice.key()) ? null : item.state();
        KeyState key = loaded == null ? repair.cache.getState(slice.key()) : loaded;
        if (!key.locked && !slice.isWholeKey()) {
            copyLoadedFields(slice, Objects.requireNonNull(item.state()), key);
        }
        long positionBefore = session.stream.getLastPosition();
        if (key.locked || !compensations.apply(key, slice.compensations())) {
            deferredSlices.add(slice);
            return;
        }
        long position = session.stream.getLastPosition();
        feed.markApplied(slice, position);
        // The feed can restore only an encoded key, and keeps one position for all its fields.
        if (loaded == null || !slice.isEncoded() || position != positionBefore + 1) {
            repair.cache.updateSize(repair.cache.adopt(key));
        }
        if (!slice.isWholeKey()) {
            compensations.onSliceApplied(slice);
        }
    }

    /** The store may have lagged a cached key, so a field that was loaded with another version is read again. */
    private static void copyLoadedFields(Slice slice, KeyState loaded, KeyState cached) {
        for (Compensation compensation : slice.compensations()) {
            String field = compensation.field();
            if (!cached.hasField(field) && loaded.getVersion(field) == compensation.expectedVersion()) {
                cached.addStoredField(field, new StoredField(compensation.expectedVersion(), loaded.getValue(field)));
            }
        }
    }
}
