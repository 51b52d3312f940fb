package dev.untaint.storage;

import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** What the records of a range of offsets change in the stores of their streams. Not thread-safe. */
final class MutationBatch {
    /** A mutation repeats the key of its record, so a batch's heap is not bounded by the size of its range. */
    private static final long MAX_HEAP_BYTES = 4 << 20;

    private static final int MUTATION_OVERHEAD_BYTES = 64;

    private final Int2ObjectMap<StreamChanges> streams = new Int2ObjectOpenHashMap<>();
    private long endOffset;
    private long heapBytes;

    /** The mutations of one stream. */
    static final class StreamChanges {
        private final int streamId;
        private final List<Mutation> mutations = new ArrayList<>();
        private long position;

        private StreamChanges(int streamId) {
            this.streamId = streamId;
        }

        int getStreamId() {
            return streamId;
        }

        /** Returns the position of the last record that has a mutation. */
        long getPosition() {
            return position;
        }

        /** Returns the last mutation of each key, in key order, in which RocksDB inserts several times faster. */
        List<Mutation> listLastMutations() {
            mutations.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
            List<Mutation> lastMutations = new ArrayList<>();
            for (Mutation mutation : mutations) {
                if (!lastMutations.isEmpty()
                        && Arrays.equals(lastMutations.getLast().key(), mutation.key())) {
                    lastMutations.removeLast();
                }
                lastMutations.add(mutation);
            }
            return lastMutations;
        }
    }

    private MutationBatch(long startOffset) {
        endOffset = startOffset;
    }

    /** Reads the records that start from {@code fromOffset} and before {@code toOffset}, or as many as fit. */
    static MutationBatch read(SegmentReader reader, long fromOffset, long toOffset) {
        MutationBatch batch = new MutationBatch(fromOffset);
        while (batch.endOffset < toOffset && batch.heapBytes < MAX_HEAP_BYTES) {
            if (!reader.readFrame(batch.endOffset)) {
                throw new IllegalStateException("offset " + batch.endOffset + " was deleted before it was folded");
            }
            RecordView record = reader.wrapRecord();
            if (RecordIndexer.isWrite(record)) {
                StoreLayout.forEachMutation(
                        reader.getPosition(),
                        record.decode(),
                        mutation -> batch.add(reader.getShardId(), reader.getPosition(), mutation));
            }
            batch.endOffset += reader.getFrameBytes();
        }
        reader.clearCache();
        return batch;
    }

    long getEndOffset() {
        return endOffset;
    }

    Collection<StreamChanges> getStreams() {
        return streams.values();
    }

    private void add(int streamId, long position, Mutation mutation) {
        StreamChanges stream = streams.computeIfAbsent(streamId, StreamChanges::new);
        stream.mutations.add(mutation);
        stream.position = position;
        byte[] value = mutation.value();
        heapBytes += MUTATION_OVERHEAD_BYTES + mutation.key().length + (value == null ? 0 : value.length);
    }
}
