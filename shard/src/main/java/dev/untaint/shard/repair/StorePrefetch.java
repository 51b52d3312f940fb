package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the staged fields from the store while the repair is still being traced, and discards the values. The sweep
 * then finds them in the page cache, and its read path compiled. One read runs at a time. Owner thread only.
 */
final class StorePrefetch {
    /** The fields of a larger feed are so dense that the sweep's own reads, in the store's order, cost much less. */
    private static final int MAX_FIELD_COUNT = 65_536;

    /** Bounds the memory of the queue and of one read. */
    private static final int MAX_FIELD_BYTES = 256;

    private static final int FIELDS_PER_READ = 256;

    private final RepairFollower repair;
    private final ArrayDeque<Compensation> queue = new ArrayDeque<>();
    private int fieldCount;
    private boolean reading;

    StorePrefetch(RepairFollower repair) {
        this.repair = repair;
    }

    void addFields(List<Compensation> values) {
        if (values.isEmpty() || values.getFirst().key().equals(values.getLast().key())) {
            return; // The fields of one key are adjacent in the store.
        }
        for (int index = 0; index < values.size() && fieldCount < MAX_FIELD_COUNT; index++, fieldCount++) {
            var compensation = values.get(index);
            if (compensation.getChangeBytes() + compensation.key().length() <= MAX_FIELD_BYTES) {
                queue.add(compensation);
            }
        }
        startRead();
    }

    void stop() {
        fieldCount = MAX_FIELD_COUNT;
        queue.clear();
    }

    private void startRead() {
        if (repair.getWorkShare().isReduced()) {
            stop();
        }
        if (reading || queue.isEmpty()) {
            return;
        }
        List<Compensation> items = new ArrayList<>();
        while (!queue.isEmpty() && items.size() < FIELDS_PER_READ) {
            items.add(queue.removeFirst());
        }
        reading = true;
        Store store = repair.context.store;
        repair.session.submit(
                () -> store.getAll(items.stream()
                                .map(item -> StoreLayout.createFieldKey(item.key(), item.field()))
                                .toList())
                        .size(),
                _ -> {
                    reading = false;
                    startRead();
                },
                _ -> stop()); // The sweep repeats the read, and handles its error.
    }
}
