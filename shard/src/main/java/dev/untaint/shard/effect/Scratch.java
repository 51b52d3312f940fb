package dev.untaint.shard.effect;

import dev.untaint.model.spill.SpillArena;
import dev.untaint.model.spill.SpillFile;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The working memory for the pairing of one key, which can have any number of effects: the heap up to an allowance, and
 * then a spill file. One thread uses it at a time.
 */
final class Scratch implements AutoCloseable {
    private final Supplier<SpillFile> files;
    private long allowanceBytes;
    private @Nullable SpillArena arena;

    Scratch(long allowanceBytes, Supplier<SpillFile> files) {
        this.allowanceBytes = allowanceBytes;
        this.files = files;
    }

    /** Returns whether {@code byteCount} belong on the heap. Once it has returned false, it always does. */
    boolean tryReserveHeap(long byteCount) {
        allowanceBytes -= byteCount;
        return allowanceBytes >= 0;
    }

    /** Returns zeros. */
    ByteBuffer allocate(int byteCount) {
        if (tryReserveHeap(byteCount)) {
            return ByteBuffer.allocate(byteCount);
        }
        arena = arena == null ? new SpillArena(files.get()) : arena;
        return arena.allocate(byteCount);
    }

    IntBuffer allocateInts(int count) {
        return allocate(Math.multiplyExact(count, Integer.BYTES)).asIntBuffer();
    }

    LongBuffer allocateLongs(int count) {
        return allocate(Math.multiplyExact(count, Long.BYTES)).asLongBuffer();
    }

    /** Returns the indexes below {@code count}, sorted by {@code comparator}. */
    IntBuffer sortIndexes(int count, IntComparator comparator) {
        IntBuffer indexes = allocateInts(count);
        for (int index = 0; index < count; index++) {
            indexes.put(index, index);
        }
        Arrays.quickSort(
                0, count, (left, right) -> comparator.compare(indexes.get(left), indexes.get(right)), (left, right) -> {
                    int index = indexes.get(left);
                    indexes.put(left, indexes.get(right)).put(right, index);
                });
        return indexes;
    }

    /** Nothing that it has allocated may be used afterwards. */
    @Override
    public void close() {
        if (arena != null) {
            arena.deleteFile();
        }
    }
}
