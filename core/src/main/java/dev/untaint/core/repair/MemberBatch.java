package dev.untaint.core.repair;

import dev.untaint.core.cluster.SpillArena;
import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Members of a closure, immutable and sorted by id.
 *
 * <p>Between tracers, a batch may instead hold the start times of child requests, in place of their causes. A round is
 * then complete only when those have arrived too. Such a batch is never part of a closure.
 *
 * <p>The content can move from the heap to a spill file, which changes no result. Thread-safe.
 */
public final class MemberBatch {
    /** The encoding is that of a record with the components {@code long[] ids, long[] causes}. */
    public static final Codec<MemberBatch> CODEC = new Codec<>() {
        private final Codec<long[]> arrays = Codecs.get(long[].class);

        @Override
        public void write(ByteWriter writer, MemberBatch batch) {
            arrays.write(writer, batch.ids());
            arrays.write(writer, batch.causes());
        }

        @Override
        public MemberBatch read(ByteReader reader) {
            return new MemberBatch(arrays.read(reader), arrays.read(reader));
        }
    };

    public static final long MARKED = 0;

    /** Bounds the time that the owner thread of a log group spends on one batch. */
    public static final int MAX_SIZE = 16_384;

    private final SpillableLongs ids;
    private final SpillableLongs causes;

    /** For each id, {@code causes} has {@link #MARKED}, or an earlier member that sent it or wrote what it observed. */
    public MemberBatch(long[] ids, long[] causes) {
        this.ids = new SpillableLongs(ids);
        this.causes = new SpillableLongs(causes);
    }

    public static MemberBatch merge(List<MemberBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        LongArrayList ids = new LongArrayList();
        LongArrayList causes = new LongArrayList();
        for (MemberBatch batch : batches) {
            ids.addElements(ids.size(), batch.ids());
            causes.addElements(causes.size(), batch.causes());
        }
        MemberBatch merged = new MemberBatch(ids.toLongArray(), causes.toLongArray());
        LongArrays.radixSort(merged.ids(), merged.causes());
        return merged;
    }

    /** Returns a negative number, which no cause is. */
    public static long encodeStartTime(long startMillis) {
        return -startMillis;
    }

    public static long decodeStartTime(long encodedTime) {
        return -encodedTime;
    }

    public boolean hasStartTimes() {
        return size() > 0 && causes.get(0) < 0;
    }

    public int size() {
        return ids.size();
    }

    long countMarkedRequests() {
        return IntStream.range(0, size())
                .filter(index -> causes.get(index) == MARKED)
                .count();
    }

    /** Returns a negative number if {@code id} is not in this batch. */
    public int indexOf(long id) {
        int low = 0;
        int high = size() - 1;
        if (high < 0 || id < getId(low) || id > getId(high)) {
            return -1;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getId(middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return getId(low) == id ? low : -1;
    }

    public long getId(int index) {
        return ids.get(index);
    }

    /** The caller must not change the result. For a spilled batch it is a copy, which is cached while in use. */
    public long[] ids() {
        return ids.getArray();
    }

    /** Like {@link #ids}. */
    public long[] causes() {
        return causes.getArray();
    }

    /** Returns the size of the content, or 0 if it is spilled. */
    public long getHeapBytes() {
        return ids.getHeapBytes() + causes.getHeapBytes();
    }

    void spillTo(SpillArena arena) {
        ids.spillTo(arena);
        causes.spillTo(arena);
    }

    @Override
    public String toString() {
        return "MemberBatch[size=" + size() + ", idHash=" + Arrays.hashCode(ids()) + "]";
    }
}
