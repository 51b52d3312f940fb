package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.environment.Background;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits a report's scan into tasks that run in parallel. Only the scan's own thread calls it. */
public final class ScanTasks {
    private static final int TASKS_PER_PHASE = 32;
    private static final long CHUNK_BYTES = 64 << 10;

    /** The results of one task. They are computed while they are visited, which happens once, on the task's thread. */
    public interface Results<T> {
        void forEach(Consumer<T> action);
    }

    private final Workers workers;

    /** Without {@code background}, all tasks run on the calling thread. With it, that must be one of its threads. */
    public ScanTasks(@Nullable Background background) {
        workers = new Workers(background);
    }

    /**
     * Runs {@code task} on batches that together have all members of {@code closure}. Their ranges of ids are disjoint,
     * so each page of a column is decoded about once.
     */
    public void forEachMemberBatch(Closure closure, Consumer<MemberBatch> task) {
        MemberRanges ranges = new MemberRanges(closure.batches());
        forEach(IntStream.range(0, ranges.getCount()).boxed().toList(), index -> task.accept(ranges.copyRange(index)));
    }

    /**
     * Runs {@code task} on each of {@code inputs}. The pool chooses its thread count once per phase, so phases are
     * short. A phase lasts until its first tasks have ended, so a long one among those leaves no thread idle.
     */
    public <T> void forEach(List<T> inputs, Consumer<T> task) {
        AtomicInteger nextIndex = new AtomicInteger();
        while (nextIndex.get() < inputs.size()) {
            int remainingCount = inputs.size() - nextIndex.get();
            int endIndex = nextIndex.get() + TASKS_PER_PHASE;
            AtomicInteger unfinishedCount = new AtomicInteger(TASKS_PER_PHASE);
            workers.runTasks(remainingCount, Long.MAX_VALUE, _ -> {
                if (unfinishedCount.get() > 0) {
                    int index = nextIndex.getAndIncrement();
                    task.accept(inputs.get(index));
                    if (index < endIndex) {
                        unfinishedCount.decrementAndGet();
                    }
                }
            });
        }
    }

    /** Returns a buffer that runs {@code task} on chunks of the items added to it. */
    public <T> ChunkBuffer<T> createChunkBuffer(Consumer<List<T>> task) {
        return new ChunkBuffer<>(task);
    }

    /** Collects the items of a sequential read until they fill one phase. */
    public final class ChunkBuffer<T> {
        private final Consumer<List<T>> task;
        private final List<List<T>> chunks = new ArrayList<>();
        private long byteCount;
        private long chunkEndBytes;

        private ChunkBuffer(Consumer<List<T>> task) {
            this.task = task;
        }

        public void add(T item, long encodedBytes) {
            if (byteCount >= chunkEndBytes) {
                chunks.add(new ArrayList<>());
                chunkEndBytes = byteCount + CHUNK_BYTES;
            }
            chunks.getLast().add(item);
            byteCount += encodedBytes;
            if (byteCount >= TASKS_PER_PHASE * CHUNK_BYTES) {
                flush();
            }
        }

        /** Processes the buffered items. */
        public void flush() {
            forEach(chunks, task);
            chunks.clear();
            byteCount = 0;
            chunkEndBytes = 0;
        }
    }
}
