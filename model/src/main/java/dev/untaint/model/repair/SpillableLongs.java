package dev.untaint.model.repair;

import dev.untaint.model.spill.SpillArena;
import java.lang.ref.WeakReference;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/** An immutable array of longs that can move from the heap to a spill file. Thread-safe. */
final class SpillableLongs {
    private static final LongBuffer NOT_SPILLED = LongBuffer.allocate(0);
    private static final WeakReference<long @Nullable []> NO_COPY = new WeakReference<>(null);

    private final int size;

    /** Null once spilled. Writing it publishes {@link #spilled}. */
    private volatile long @Nullable [] array;

    private LongBuffer spilled = NOT_SPILLED;
    private volatile WeakReference<long @Nullable []> copy = NO_COPY;

    SpillableLongs(long[] array) {
        this.array = array;
        size = array.length;
    }

    int size() {
        return size;
    }

    long get(int index) {
        long[] values = array;
        return values != null ? values[index] : spilled.get(index);
    }

    long[] getArray() {
        long[] values = array;
        if (values == null) {
            values = copy.get();
        }
        if (values == null) {
            values = new long[size];
            spilled.get(0, values);
            copy = new WeakReference<>(values);
        }
        return values;
    }

    long getHeapBytes() {
        return array == null ? 0 : (long) size * Long.BYTES;
    }

    synchronized void spillTo(SpillArena arena) {
        long[] values = array;
        if (values != null) {
            spilled = arena.allocate(size * Long.BYTES).asLongBuffer().put(0, values);
            array = null;
        }
    }
}
