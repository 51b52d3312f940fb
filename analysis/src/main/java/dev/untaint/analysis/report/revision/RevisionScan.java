package dev.untaint.analysis.report.revision;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Finds the keys that a closure of the replay engine has revised in one log group. A tracer's closure has none. */
public final class RevisionScan {
    /** A record's offset and link, and the entry of its key, with the copies while their arrays grow. */
    private static final int BYTES_PER_RECORD = 80;

    private final ClosureScan scan;
    private final ShardInfo shard;
    private final HistoryReader reader;
    private final LongArrayList offsets = new LongArrayList();
    /** For each record, the index of the previous one of its key, or -1. */
    private final IntArrayList previousIndexes = new IntArrayList();
    /** A key whose hash belongs to another takes the next free one. */
    private final Long2IntLinkedOpenHashMap lastIndexesByHash = new Long2IntLinkedOpenHashMap();

    private RevisionScan(ClosureScan scan, ShardInfo shard) {
        this.scan = scan;
        this.shard = shard;
        reader = scan.history().createReader();
        lastIndexesByHash.defaultReturnValue(-1);
    }

    /** Visits each revised key once. {@code visitor} runs on several threads at once, with one task for each shard. */
    public static void visitKeys(ClosureScan scan, Consumer<ScanTasks.Results<RevisedKey>> visitor) {
        EngineRun run = scan.closure().engineRun();
        if (run == null) {
            return;
        }
        HistoryReader reader = scan.history().createReader();
        long endOffset = getEndOffset(scan.history(), run);
        List<ShardInfo> shards = scan.topology().getShards().stream()
                .filter(shard -> !RevisionLog.visitShard(
                        reader,
                        scan.topology(),
                        run.getRevisionRunId(shard.id()),
                        shard.id(),
                        0,
                        endOffset,
                        (_, _) -> false))
                .toList();
        scan.tasks()
                .forEach(
                        shards,
                        shard -> visitor.accept(
                                action -> new RevisionScan(scan, shard).visitShard(run, endOffset, action)));
    }

    /** Returns the revisions that {@code closure} has for a key of {@code owner}, which may be none. */
    public static RevisedKey readKey(
            History history, Topology topology, Closure closure, ShardInfo owner, String key, ReportMemory memory) {
        HistoryReader reader = history.createReader();
        LongArrayList offsets = new LongArrayList();
        EngineRun run = closure.engineRun();
        if (run != null) {
            long term = Terms.ofKeyRevisions(Terms.ofKey(owner.service(), key));
            reader.visitOffsets(Index.REPAIR, term, false, 0, getEndOffset(history, run), offset -> {
                StoredRecord stored = reader.readRecord(offset);
                if (stored != null
                        && stored.record() instanceof StreamRecord.Revised revised
                        && revised.runId().equals(run.getRevisionRunId(revised.shardId()))
                        && revised.key().equals(key)
                        && topology.getShard(stored.shardId()).service().equals(owner.service())) {
                    offsets.add(offset);
                }
                return true;
            });
        }
        LongArrays.reverse(offsets.elements(), 0, offsets.size());
        return new RevisedKey(reader, memory, owner, key, offsets);
    }

    private static long getEndOffset(History history, EngineRun run) {
        return Math.min(history.getEndOffset(), run.revisionEndOffset());
    }

    private void visitShard(EngineRun run, long endOffset, Consumer<RevisedKey> action) {
        try (ReportMemory.Allocation allocation = scan.memory().createAllocation()) {
            RevisionLog.visitShard(
                    reader,
                    scan.topology(),
                    run.getRevisionRunId(shard.id()),
                    shard.id(),
                    0,
                    endOffset,
                    (offset, revised) -> {
                        addRecord(offset, revised.key());
                        allocation.growTo((long) offsets.size() * BYTES_PER_RECORD);
                        return true;
                    });
            lastIndexesByHash.values().forEach((int lastIndex) -> action.accept(createKey(lastIndex)));
        }
    }

    private void addRecord(long offset, String key) {
        long hash = ByteSlice.computeHash(0, key);
        while (lastIndexesByHash.containsKey(hash) && !key.equals(readKeyName(lastIndexesByHash.get(hash)))) {
            hash++;
        }
        previousIndexes.add(lastIndexesByHash.put(hash, offsets.size()));
        offsets.add(offset);
    }

    private RevisedKey createKey(int lastIndex) {
        LongArrayList keyOffsets = new LongArrayList(1);
        for (int index = lastIndex; index >= 0; index = previousIndexes.getInt(index)) {
            keyOffsets.add(offsets.getLong(index));
        }
        String key = readKeyName(lastIndex);
        ShardInfo owner = Objects.requireNonNull(scan.topology().findOwner(shard.service(), key));
        return new RevisedKey(reader, scan.memory(), owner, key, keyOffsets);
    }

    private String readKeyName(int index) {
        RecordView view = reader.read(offsets.getLong(index));
        if (view == null) {
            throw ReportException.createExpired(scan.closure().repairId());
        }
        return view.getKey().toString();
    }
}
