package dev.untaint.analysis.trace.feed;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.collection.PagedLongs;
import dev.untaint.analysis.trace.collection.RequestSet;
import dev.untaint.analysis.trace.field.ChunkWriter;
import dev.untaint.analysis.trace.field.Partition;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.EffectBatch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the chunks of all shards' feeds from compensations and members' effects. The tracer's thread calls it. */
public final class Feeds {
    private static final int MAX_REPAIR_RECORDS_PER_CALL = 16_384;
    private static final int SHARDS_PER_THREAD = 16;

    /** The chunks of one call, for each thread. A shard gets at least one, and at most {@link #MAX_SHARD_CHUNKS}. */
    private static final int CHUNKS_PER_THREAD = 64;

    private static final int MAX_SHARD_CHUNKS = 32;
    /** Sending this many items costs about one unit of work. */
    private static final int ITEMS_PER_UNIT = 8;

    /** The members' effects on one shard. */
    private final class ShardEffects {
        /** For each effect, its id and the address of its item. */
        final PagedLongs entries = new PagedLongs(context.allocator);

        int count;
        int sentCount;
    }

    private final TraceContext context;
    private final Workers workers;
    private final Partitions partitions;
    private final Int2ObjectOpenHashMap<ShardEffects> effectsByShard = new Int2ObjectOpenHashMap<>();
    private final ByteArena effectItems;
    private final RequestSet resolvedEffectIds;
    /** The shards that have been given a chunk since their feed started. */
    private final BitSet startedFeeds = new BitSet();

    private long effectCount;
    private long repairOffset;
    private int lastShardId = -1;

    public Feeds(TraceContext context, Workers workers, Partitions partitions) {
        this.context = context;
        this.workers = workers;
        this.partitions = partitions;
        effectItems = new ByteArena(context.allocator);
        resolvedEffectIds = new RequestSet(context.allocator);
    }

    public void addEffects(EffectBuffer buffer) {
        buffer.drain((shardId, effectId, item) -> {
            ShardEffects effects = effectsByShard.computeIfAbsent(shardId, _ -> new ShardEffects());
            long index = 2L * effects.count++;
            effects.entries.ensureCapacity(index + 2);
            effects.entries.set(index, effectId);
            effects.entries.set(index + 1, effectItems.add(item, item.length));
            effectCount++;
        });
    }

    public long getEffectCount() {
        return effectCount;
    }

    public long getAllocatedBytes() {
        long byteCount = effectItems.getAllocatedBytes() + resolvedEffectIds.getHeapBytes();
        for (ShardEffects effects : effectsByShard.values()) {
            byteCount += effects.entries.getHeapBytes();
        }
        return byteCount;
    }

    /** Before the commit, a shard's new owner must show that it has all operations, so it evaluates them again. */
    public void restartFeeds(List<Integer> shardIds, boolean isCommitted) {
        BitSet restarted = new BitSet();
        shardIds.forEach(restarted::set);
        restarted.and(startedFeeds);
        if (restarted.isEmpty()) {
            return;
        }
        startedFeeds.andNot(restarted);
        restarted.stream()
                .mapToObj(effectsByShard::get)
                .filter(Objects::nonNull)
                .forEach(effects -> effects.sentCount = 0);
        List<Partition> all = partitions.getAll();
        long fieldCount = all.stream()
                .mapToLong(partition -> partition.table.getFieldCount())
                .sum();
        workers.runTasks(all.size(), fieldCount / ITEMS_PER_UNIT, index -> {
            if (!isCommitted) {
                all.get(index).discardEvaluations(restarted);
            }
            all.get(index).compensations.restartFeeds(restarted);
        });
    }

    /** Adds the shards that have a compensation or an effect, and those that have unsent items. */
    public void collectShards(BitSet shardsWithWork, BitSet unsentFeeds) {
        partitions.getAll().forEach(partition -> partition.compensations.collectShards(shardsWithWork, unsentFeeds));
        effectsByShard.int2ObjectEntrySet().fastForEach(entry -> {
            shardsWithWork.set(entry.getIntKey());
            if (entry.getValue().sentCount < entry.getValue().count) {
                unsentFeeds.set(entry.getIntKey());
            }
        });
    }

    /**
     * Reads the next records of the committed repair, and omits what they have dealt with from all later chunks. Every
     * field must have been registered.
     *
     * @return whether all records before {@code repairEndOffset} have been read
     */
    public boolean readRepairRecords(long repairEndOffset) {
        repairOffset = Math.max(repairOffset, context.endOffset);
        HistoryReader reader = context.history.createReader();
        LongArrayList offsets = new LongArrayList();
        long term = Terms.ofRepair(context.job.epoch());
        reader.findOffsets(
                Index.REPAIR, term, false, repairOffset, repairEndOffset, MAX_REPAIR_RECORDS_PER_CALL, offsets);
        for (int index = 0; index < offsets.size(); index++) {
            RecordView record = reader.read(offsets.getLong(index));
            if (record != null && record.isCompensated()) {
                markApplied(context.getServiceHash(reader.getShardId()), record);
            } else if (record != null && !(record.decode() instanceof StreamRecord.EffectsPaired)) {
                // An interrupted pairing needs all items of its key again.
                EffectBatch.forEachStatus(record.decode(), resolved -> resolvedEffectIds.add(resolved.effectId()));
            }
        }
        boolean isComplete = offsets.size() < MAX_REPAIR_RECORDS_PER_CALL;
        repairOffset = isComplete ? repairEndOffset : offsets.getLong(offsets.size() - 1) + 1;
        return isComplete;
    }

    /** Returns the next chunks of each shard, in order. The next call starts with the shards that this one omits. */
    public List<TraceOutput.Chunk> createChunks(BitSet readyShardIds, boolean idle) {
        int[] shardIds = IntStream.concat(
                        readyShardIds.stream().filter(shardId -> shardId > lastShardId),
                        readyShardIds.stream().filter(shardId -> shardId <= lastShardId))
                .limit((long) SHARDS_PER_THREAD * workers.getParallelism())
                .toArray();
        long itemCount = 0;
        for (int shardId : shardIds) {
            startedFeeds.set(shardId);
            lastShardId = shardId;
            for (Partition partition : partitions.getAll()) {
                itemCount += partition.compensations.getQueuedCount(shardId);
            }
        }
        int maxChunkCount = Math.min(MAX_SHARD_CHUNKS, CHUNKS_PER_THREAD * workers.getParallelism() / shardIds.length);
        List<List<TraceOutput.Chunk>> chunks = new ArrayList<>(Collections.nCopies(shardIds.length, List.of()));
        workers.runTasks(
                shardIds.length,
                itemCount / ITEMS_PER_UNIT,
                index -> chunks.set(index, createShardChunks(shardIds[index], idle, maxChunkCount)));
        return chunks.stream().flatMap(List::stream).toList();
    }

    /** A chunk with a large item counts as several. */
    private List<TraceOutput.Chunk> createShardChunks(int shardId, boolean idle, int maxChunkCount) {
        List<TraceOutput.Chunk> chunks = new ArrayList<>();
        TraceOutput.Chunk chunk;
        for (int chunkCount = 0; chunkCount < maxChunkCount && (chunk = createChunk(shardId, idle)) != null; ) {
            chunks.add(chunk);
            chunkCount += Math.max(1, chunk.items().length / ChunkWriter.MAX_BYTES);
        }
        return chunks;
    }

    private TraceOutput.@Nullable Chunk createChunk(int shardId, boolean idle) {
        ChunkWriter chunk = new ChunkWriter();
        ShardEffects effects = effectsByShard.get(shardId);
        while (effects != null && effects.sentCount < effects.count && chunk.getRemainingBytes() > 0) {
            long index = 2L * effects.sentCount++;
            if (!resolvedEffectIds.contains(effects.entries.get(index))) {
                effectItems.copyTo(effects.entries.get(index + 1), chunk.startItem());
            }
        }
        // A shard keeps a chunk that has compensations, so effects in it would stay in memory uncompressed.
        if (chunk.isEmpty()) {
            partitions.getAll().forEach(partition -> partition.compensations.writeItems(shardId, chunk, idle));
        }
        return chunk.isEmpty() ? null : new TraceOutput.Chunk(shardId, chunk.toByteArray());
    }

    private void markApplied(long serviceHash, RecordView record) {
        long keyTerm = Terms.ofKey(serviceHash, record.getKey());
        Partition partition = partitions.find(keyTerm);
        if (partition == null) {
            return;
        }
        int keyRow =
                partition.table.findKey(keyTerm, serviceHash, record.getKey().toByteArray());
        for (OpCursor change = record.rewindOps(); keyRow != NameTable.NOT_FOUND && change.next(); ) {
            int row = partition.table.findField(keyRow, change.getField().toString());
            if (row != NameTable.NOT_FOUND) {
                partition.compensations.markApplied(row);
            }
        }
    }
}
