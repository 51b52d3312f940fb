package dev.untaint.benchmarks.generation;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes a shard's store, as the function of its stream that {@link StoreLayout} defines. */
final class StoreSink implements StreamSink {
    private static final int MAX_BUFFERED_FIELDS = 100_000;

    private final Store store;

    /** Only the last value of a field in a batch is written. */
    private Map<ByteBuffer, Mutation> fields = new HashMap<>();

    /** Sends, effects and markers are deleted within a second, so only those that remain at the end are written. */
    private final Map<ByteBuffer, Mutation> otherEntries = new HashMap<>();

    private long lastPosition;

    StoreSink(Store store) {
        this.store = store;
    }

    @Override
    public Runnable prepareAppend(int shardId, long firstPosition, List<StreamRecord> records, long timeMillis) {
        for (StreamRecord record : records) {
            StoreLayout.forEachMutation(++lastPosition, record, this::addMutation);
        }
        if (fields.size() < MAX_BUFFERED_FIELDS) {
            return () -> {};
        }
        Collection<Mutation> batch = fields.values();
        fields = new HashMap<>();
        // Position 0 makes a shard replay the whole stream over a store whose generation was interrupted.
        return () -> writeSorted(batch, 0);
    }

    /** Call it after the last append. */
    void finish() {
        fields.putAll(otherEntries);
        writeSorted(fields.values(), lastPosition);
    }

    private void addMutation(Mutation mutation) {
        ByteBuffer key = ByteBuffer.wrap(mutation.key());
        if (StoreLayout.hasPrefix(mutation.key(), Table.FIELD.getPrefix())) {
            fields.put(key, mutation);
        } else if (mutation.value() == null) {
            otherEntries.remove(key);
        } else {
            otherEntries.put(key, mutation);
        }
    }

    private void writeSorted(Collection<Mutation> mutations, long position) {
        store.write(
                mutations.stream()
                        .sorted(Comparator.comparing(Mutation::key, Arrays::compareUnsigned))
                        .toList(),
                position);
    }
}
