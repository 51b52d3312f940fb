package dev.untaint.core.shard.repair;

import dev.untaint.core.store.Store;
import dev.untaint.core.store.StoreLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the staged fields from the store while the repair is still being traced, and discards the values. The sweep then
 * finds them in the store's caches, and its read path compiled. One read runs at a time. Owner thread only.
 */
final class StorePrefetch {
    /** The fields of a larger feed are so dense that the sweep's own reads, in the store's order, cost much less. */
    private static final int MAX_FIELD_COUNT = 65_536;

    /** Bounds the memory of the queue and of one read. */
    private static final int MAX_FIELD_BYTES = 256;

    private static final int FIELDS_PER_READ = 256;

    private final RepairFollower repair;
    private final ArrayDeque<DecodedChunk.FieldId> queue = new ArrayDeque<>();
    private int fieldCount;
    private boolean reading;

    StorePrefetch(RepairFollower repair) {
        this.repair = repair;
    }

    void addFields(List<DecodedChunk.Change> changes) {
        if (changes.isEmpty()
                || changes.getFirst().id().key().equals(changes.getLast().id().key())) {
            return; // The fields of one key are adjacent in the store.
        }
        for (int index = 0; index < changes.size() && fieldCount < MAX_FIELD_COUNT; index++, fieldCount++) {
            var compensation = changes.get(index).state().compensation();
            if (compensation != null
                    && compensation.getChangeBytes() + compensation.key().length() <= MAX_FIELD_BYTES) {
                queue.add(changes.get(index).id());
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
        List<DecodedChunk.FieldId> ids = new ArrayList<>();
        while (!queue.isEmpty() && ids.size() < FIELDS_PER_READ) {
            ids.add(queue.removeFirst());
        }
        reading = true;
        Store store = repair.context.store;
        repair.session.submit(
                () -> store.getAll(ids.stream()
                                .map(id -> StoreLayout.createFieldKey(id.key(), id.field()))
                                .toList())
                        .size(),
                _ -> {
                    reading = false;
                    startRead();
                },
                _ -> stop()); // The sweep repeats the read, and handles its error.
    }
}
