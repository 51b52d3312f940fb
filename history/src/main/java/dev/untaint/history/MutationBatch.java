package dev.untaint.history;

import dev.untaint.core.history.RecordIndexer;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.StoreLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the records of a range of offsets change in the stores of their streams. Not thread-safe. */
final class MutationBatch {
    /** A mutation repeats the key of its record, so a batch's heap is not bounded by the size of its range. */
    private static final long MAX_HEAP_BYTES = HistoryOptions.limitToHeap(16 << 20);

    private static final int MUTATION_OVERHEAD_BYTES = 112;

    private final Int2ObjectMap<StreamChanges> streams = new Int2ObjectOpenHashMap<>();
    private long endOffset;
    private long heapBytes;

    /** The mutations of one stream. */
    static final class StreamChanges {
        private final int streamId;
        private final Map<Entry, Entry> entriesByKey = new HashMap<>();

        /** In the order of their allocation, which is that of their addresses. */
        private final List<Entry> entries = new ArrayList<>();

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

        /**
         * Returns the last mutation of each key, in key order, in which RocksDB inserts several times faster. It omits
         * the deletion of a key that is not in {@code storedKeys}: most entries but fields live for a few seconds.
         */
        List<Mutation> listLastMutations(StoredKeys storedKeys) throws IOException {
            List<Entry> needed = new ArrayList<>();
            for (Entry entry : entries) {
                if (entry.mutation.value() != null || storedKeys.mayContain(entry.mutation.key())) {
                    needed.add(entry);
                }
            }
            needed.sort(null);
            return needed.stream().map(entry -> entry.mutation).toList();
        }

        /** Returns the mutation that {@code mutation} replaces. */
        private @Nullable Mutation putMutation(Mutation mutation) {
            Entry added = new Entry(mutation);
            Entry existing = entriesByKey.putIfAbsent(added, added);
            if (existing == null) {
                entries.add(added);
                return null;
            }
            Mutation replaced = existing.mutation;
            existing.mutation = mutation;
            return replaced;
        }
    }

    /** The keys that a stream's store may have. */
    interface StoredKeys {
        boolean mayContain(byte[] key) throws IOException;
    }

    /** The last mutation of a key. It has a copy of the key's first 16 bytes, so that few comparisons load the key. */
    private static final class Entry implements Comparable<Entry> {
        Mutation mutation;

        private final long firstWord;
        private final long secondWord;

        Entry(Mutation mutation) {
            this.mutation = mutation;
            firstWord = readWord(mutation.key(), 0);
            secondWord = readWord(mutation.key(), Long.BYTES);
        }

        /** Reads 8 bytes in big-endian order, with zeros after the end of {@code key}. */
        private static long readWord(byte[] key, int offset) {
            long word = 0;
            for (int index = offset; index < offset + Long.BYTES; index++) {
                word = word << Byte.SIZE | (index < key.length ? Byte.toUnsignedInt(key[index]) : 0);
            }
            return word;
        }

        @Override
        public int compareTo(Entry other) {
            if (firstWord != other.firstWord) {
                return Long.compareUnsigned(firstWord, other.firstWord);
            }
            return secondWord != other.secondWord
                    ? Long.compareUnsigned(secondWord, other.secondWord)
                    : Arrays.compareUnsigned(mutation.key(), other.mutation.key());
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Entry entry && Arrays.equals(mutation.key(), entry.mutation.key());
        }

        @Override
        public int hashCode() {
            return (int) ByteSlice.computeHash(0, mutation.key());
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
        Mutation replaced = stream.putMutation(mutation);
        stream.position = position;
        heapBytes += getHeapBytes(mutation) - (replaced == null ? 0 : getHeapBytes(replaced));
    }

    private static long getHeapBytes(Mutation mutation) {
        byte[] value = mutation.value();
        return (long) MUTATION_OVERHEAD_BYTES + mutation.key().length + (value == null ? 0 : value.length);
    }
}
