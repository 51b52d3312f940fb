package dev.untaint.core.report.exposed;

import dev.untaint.core.report.block.PartOutput;
import dev.untaint.core.report.block.ReportBlock;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects attempts of queries into {@link ReportBlock.ExposedIds}. It buffers them, because a bitmap is built many
 * times faster from a list than by insertions. One task uses it.
 */
final class ExposedIdWriter implements ExposedQueries.AttemptVisitor {
    /** It has many divisors, so that usual numbers of log groups count equally many partitions. */
    private static final int PARTITION_COUNT = 48;

    private static final int MAX_BUFFERED_BYTES = 8 << 20;
    private static final int BYTES_PER_ID = 6;
    private static final int BYTES_PER_CONTAINER = 256;

    private final PartOutput output;
    private final boolean discarded;

    /** By epoch and {@link QueryIdSet#getContainerId}. */
    private final Int2ObjectMap<Long2ObjectOpenHashMap<IntArrayList>> bitIndexes = new Int2ObjectOpenHashMap<>();

    private Long2ObjectOpenHashMap<IntArrayList> lastContainers = new Long2ObjectOpenHashMap<>();
    private int lastEpoch;
    private int bufferedBytes;

    ExposedIdWriter(PartOutput output, boolean discarded) {
        this.output = output;
        this.discarded = discarded;
    }

    @Override
    public void visit(long requestId, int epoch) {
        if (epoch != lastEpoch || bufferedBytes == 0) {
            lastEpoch = epoch;
            lastContainers = bitIndexes.computeIfAbsent(epoch, _ -> new Long2ObjectOpenHashMap<>());
        }
        long containerId = QueryIdSet.getContainerId(requestId);
        IntArrayList indexes = lastContainers.get(containerId);
        if (indexes == null) {
            indexes = new IntArrayList();
            lastContainers.put(containerId, indexes);
            bufferedBytes += BYTES_PER_CONTAINER;
        }
        indexes.add(QueryIdSet.getBitIndex(requestId));
        bufferedBytes += BYTES_PER_ID;
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            flush();
        }
    }

    void flush() {
        bitIndexes.forEach((epoch, containers) -> {
            Map<Integer, QueryIdSet> partitions = new TreeMap<>();
            containers.forEach((containerId, indexes) -> partitions
                    .computeIfAbsent(getPartition(containerId), _ -> new QueryIdSet())
                    .addBits(containerId, indexes.toIntArray()));
            partitions.forEach((partition, ids) ->
                    output.addBlock(new ReportBlock.ExposedIds(partition, epoch, discarded, ids.encode())));
        });
        bitIndexes.clear();
        bufferedBytes = 0;
    }

    /** A range of the log has a short range of times, and so has ids of few partitions. */
    private static int getPartition(long containerId) {
        return (QueryIdSet.getBitIndex(containerId) >>> Character.SIZE) % PARTITION_COUNT;
    }
}
