package dev.untaint.analysis.report.exposed;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.report.scan.WrittenFields;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.QueryBatchView;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queries that one log group's shards served a corrupted value: those with an observation that differs
 * without a closure. It reads all query batches since the first tainted write, and checks them in parallel.
 */
public final class ExposedQueries {
    /** Stored batches may be out of order. No read from before the repair follows by this much. */
    private static final long MAX_REORDER_MILLIS = 10_000;

    /** Covers the difference between the clocks of two shards. */
    private static final long CLOCK_MARGIN_MILLIS = 1_000;

    private static final long OFFSETS_PER_TASK = 32 << 20;

    /** Receives the attempt of a query in one epoch. */
    public interface AttemptVisitor {
        void visit(long requestId, int epoch);
    }

    /** Receives a read that differs without the closure. The batch is only lent. */
    interface ReadVisitor {
        void visit(QueryBatchView batch, int index);
    }

    /** One task. It visits a read of each exposed attempt in its range of offsets, and returns them by epoch. */
    interface RangeScan {
        Map<Integer, QueryIdSet> scanRange(ReadVisitor visitor);
    }

    private final ClosureScan scan;
    private final BitSet shardIds;
    private final Supplier<ExposureCheck> checks;

    /** By shard: an offset after which it has no batch with reads from before the repair. */
    private final Map<Integer, Long> lastOffsets = new ConcurrentHashMap<>();
    /** By shard: the time of an early query that saw the repair. */
    private final Map<Integer, Long> repairedMillis = new ConcurrentHashMap<>();

    private volatile boolean hasLostReads;

    private ExposedQueries(ClosureScan scan) {
        this.scan = scan;
        if (scan.closure().engineRun() != null) {
            RevisedFields fields = new RevisedFields(scan);
            shardIds = fields.shardIds;
            checks = () -> fields;
        } else {
            WrittenFields fields = new WrittenFields(scan);
            DirtyVersionCache cache = new DirtyVersionCache(fields, scan);
            shardIds = fields.shardIds;
            checks = () -> new ReadChecker(fields, cache, scan.memory());
        }
    }

    /**
     * Visits at least one read of each attempt of a query that differs without a committed or planned closure.
     * Other groups may do so too. The query is exposed unless {@link #findDiscarded} visits that attempt in any group.
     *
     * @param flushShards gets the ids of the shards whose reads matter, and has them appended before it returns
     * @param visitor is called on several threads at once
     * @return false if the result may be incomplete, because shards dropped reads or a part of the history has expired
     * @throws MemoryBudgetException if the scan's memory has no room for the search
     */
    public static boolean find(
            ClosureScan scan, Consumer<Set<Integer>> flushShards, Consumer<ScanTasks.Results<QueryRead>> visitor) {
        return scanRanges(
                scan,
                flushShards,
                range -> visitor.accept(
                        action -> range.scanRange((batch, index) -> action.accept(batch.decodeRead(index)))));
    }

    /** As {@link #find}, without an object for each read. {@code runner} runs each task on the task's thread. */
    static boolean scanRanges(ClosureScan scan, Consumer<Set<Integer>> flushShards, Consumer<RangeScan> runner) {
        return scan.isReplayable() && new ExposedQueries(scan).scanBatches(flushShards, runner);
    }

    /** Visits the attempts before the closure's epoch that reached no client, and whose root call was in this group. */
    public static void findDiscarded(ClosureScan scan, AttemptVisitor visitor) {
        History history = scan.history();
        long fromOffset = history.findFirstOffset(getFirstCorruptionMillis(scan.closure(), scan.earlierClosures()));
        for (int epoch = 1; epoch <= scan.closure().epoch(); epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, history.getEndOffset(), stored -> {
                if (stored.record() instanceof StreamRecord.QueryDiscarded(int nextEpoch, long requestId)) {
                    visitor.visit(requestId, nextEpoch - 1);
                }
                return true;
            });
        }
    }

    /**
     * Returns a time, on any shard's clock, before which {@code closure} has corrupted no value. A derived id has no
     * time, but the writes of such a member appeared only with the cutover of an earlier replay.
     */
    public static long getFirstCorruptionMillis(Closure closure, List<Closure> earlierClosures) {
        long firstMillis = closure.findFirstMemberMillis();
        for (Closure earlier : closure.hasDerivedId() ? earlierClosures : List.<Closure>of()) {
            firstMillis = earlier.isReplay() ? Math.min(firstMillis, earlier.cutoverMillis()) : firstMillis;
        }
        return firstMillis - CLOCK_MARGIN_MILLIS;
    }

    private boolean scanBatches(Consumer<Set<Integer>> flushShards, Consumer<RangeScan> runner) {
        if (shardIds.isEmpty()) {
            return true;
        }
        flushShards.accept(shardIds.stream().boxed().collect(Collectors.toSet()));
        long endOffset = scan.history().getEndOffset();
        List<Long> fromOffsets = Stream.iterate(
                        scan.closure().firstOffset(), offset -> offset < endOffset, offset -> offset + OFFSETS_PER_TASK)
                .toList();
        scan.tasks().forEach(fromOffsets, fromOffset -> {
            if (shardIds.stream().anyMatch(shardId -> mayHaveEarlierReads(shardId, fromOffset))) {
                runner.accept(
                        visitor -> scanRange(fromOffset, Math.min(endOffset, fromOffset + OFFSETS_PER_TASK), visitor));
            }
        });
        return !hasLostReads;
    }

    private Map<Integer, QueryIdSet> scanRange(long fromOffset, long toOffset, ReadVisitor visitor) {
        Int2ObjectMap<QueryIdSet.Builder> idsByEpoch = new Int2ObjectArrayMap<>();
        try (ExposureCheck checker = checks.get();
                var decompressor = new ZstdDecompressCtx()) {
            int repairEpoch = scan.closure().epoch();
            scan.history().scanQueryBatches(fromOffset, toOffset, stored -> {
                QueryBatchView batch = mayHaveEarlierReads(stored.shardId(), stored.offset())
                        ? openBatch(stored.record(), decompressor)
                        : null;
                for (int index = 0; batch != null && index < batch.getCount(); index++) {
                    if (batch.getEpoch(index) >= repairEpoch) {
                        addRepairedRead(stored, Ids.getTimeMillis(batch.getRequestId(index)));
                    } else if (checker.isExposed(stored.shardId(), batch, index)
                            && idsByEpoch
                                    .computeIfAbsent(batch.getEpoch(index), _ -> new QueryIdSet.Builder())
                                    .add(batch.getRequestId(index))) {
                        visitor.visit(batch, index);
                    }
                }
                return true;
            });
        }
        Map<Integer, QueryIdSet> sets = new HashMap<>();
        idsByEpoch.forEach((epoch, ids) -> sets.put(epoch, ids.build()));
        return sets;
    }

    private boolean mayHaveEarlierReads(int shardId, long offset) {
        return shardIds.get(shardId) && offset <= lastOffsets.getOrDefault(shardId, Long.MAX_VALUE);
    }

    private @Nullable QueryBatchView openBatch(StreamRecord record, ZstdDecompressCtx decompressor) {
        StreamRecord.QueryBatch batch = (StreamRecord.QueryBatch) record;
        if (batch.lostCount() > 0) {
            hasLostReads = true;
        }
        try {
            return new QueryBatchView(batch.compressedReads(), decompressor);
        } catch (MalformedDataException _) {
            // The log does not decompress a batch when it is appended. One shard's must not fail the whole list.
            hasLostReads = true;
            return null;
        }
    }

    private void addRepairedRead(StoredRecord batch, long timeMillis) {
        if (timeMillis - repairedMillis.computeIfAbsent(batch.shardId(), _ -> timeMillis) > MAX_REORDER_MILLIS) {
            lastOffsets.merge(batch.shardId(), batch.offset(), Math::min);
        }
    }
}
