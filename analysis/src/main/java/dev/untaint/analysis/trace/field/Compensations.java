package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.Counter;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.fold.WritePosition;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.analysis.trace.collection.RowQueue;
import dev.untaint.analysis.trace.field.FieldTable.Column;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The compensations of one partition, and which of them each shard's feed lacks. A field that changes again before it
 * is sent is queued once. One thread changes compensations; between such phases, one thread per shard may write chunks.
 */
public final class Compensations {
    private static final int COMPENSATION_TAG =
            FeedItem.Compensation.class.getAnnotation(Tag.class).value();
    private static final Codec<Value> VALUE_CODEC = Codecs.get(Value.class);
    private static final Codec<List<FeedItem.OperationCall>> OPERATIONS_CODEC =
            Codecs.createListCodec(Codecs.get(FeedItem.OperationCall.class));

    // FEED_STATE is the shard id and these flags.
    private static final long SHARD_MASK = NodeIds.MAX_SHARDS - 1;
    private static final long DIRTY = 1L << 16;
    /** The compensation is a list of operations, which is read from the retained timeline in parts. */
    private static final long IN_TIMELINE = 1L << 17;

    private static final long QUEUED = 1L << 18;
    /** The feed has a compensation of the field, so one that is no longer needed must be withdrawn. */
    private static final long SENT = 1L << 19;
    /** The shard's stream has the compensation of the committed repair. */
    private static final long APPLIED = 1L << 20;
    /** Only the shard can tell whether it can apply the compensation. */
    private static final long UNEVALUATED = 1L << 21;

    /** This partition's part of one shard's feed. */
    private final class ShardQueue {
        final int shardId;
        final RowQueue rows = new RowQueue(allocator);
        /** Queued fields that wait until the tracer is idle. */
        final RowQueue deferredRows = new RowQueue(allocator);

        /** Fields whose key has moved to another shard since they were sent. */
        final RowQueue movedRows = new RowQueue(allocator);

        long dirtyCount;
        long unevaluatedCount;

        ShardQueue(int shardId) {
            this.shardId = shardId;
        }
    }

    private final PageAllocator allocator;
    private final FieldTable table;
    private final FieldQueue foldQueue;
    private final Int2ObjectOpenHashMap<Timeline> timelines;
    private final Int2ObjectOpenHashMap<ShardQueue> queues = new Int2ObjectOpenHashMap<>();

    /** The values of {@link #queues}, which each call of the tracer visits. */
    private final List<ShardQueue> queueList = new ArrayList<>();

    /** Each compensation's encoding after its key and field. */
    private final ByteArena encodings;

    private final ByteWriter writer = new ByteWriter();
    private long dirtyCount;

    Compensations(
            FieldTable table,
            FieldQueue foldQueue,
            Int2ObjectOpenHashMap<Timeline> timelines,
            PageAllocator allocator) {
        this.allocator = allocator;
        encodings = new ByteArena(allocator);
        this.table = table;
        this.foldQueue = foldQueue;
        this.timelines = timelines;
    }

    public boolean isDirty(int row) {
        return hasFlag(row, DIRTY);
    }

    public long getDirtyCount() {
        return dirtyCount;
    }

    /** Takes the result of a complete fold. */
    void update(int row, Timeline timeline, boolean isRetained) {
        FoldState state = timeline.getResumeState();
        if (!state.isDirty()) {
            timeline.sentEndOffset = 0;
            markClean(row);
            return;
        }
        boolean changed = markDirty(row, timeline.getShardId());
        int realBytes = FeedItem.Compensation.getContentBytes(state.getReal());
        int cleanBytes = FeedItem.Compensation.getContentBytes(state.getClean());
        setUnevaluated(row, state.isSymbolic() || realBytes + cleanBytes > FeedItem.Compensation.MAX_CHANGE_BYTES);
        if (isRetained && state.isSymbolic()) {
            setFlag(row, IN_TIMELINE, true);
            changed = true;
        } else {
            timeline.sentEndOffset = 0;
            List<FeedItem.OperationCall> operations = new ArrayList<>();
            if (state.isSymbolic()) {
                // The encoding also serves a later owner of the shard, so it has the evaluated operations too.
                timeline.collectOperations(
                        state.getPendingWrites().start(), timeline.getResumeOffset(), Long.MAX_VALUE, operations);
            }
            changed |= storeEncoding(row, timeline.getVersion(), state.getClean(), operations, realBytes);
        }
        if (changed) {
            enqueue(row);
        }
    }

    /**
     * Takes the result of a counter that has no gap. With {@code coversSubsets}, adds that cancel out leave it dirty.
     */
    void update(int row, Counter counter, boolean coversSubsets) {
        FoldState state = counter.fold();
        if (!state.isDirty() && !coversSubsets) {
            markClean(row);
            return;
        }
        boolean changed = markDirty(row, counter.summary.lastShardId);
        if (storeEncoding(row, counter.summary.lastWritePosition, state.getClean(), List.of(), 0) || changed) {
            enqueue(row);
        }
    }

    /** Takes a field that a member has created, and that no later step has used. */
    void undoCreation(int row, MemberWrites.Creation creation) {
        markDirty(row, creation.shardId());
        storeEncoding(row, creation.position(), Value.ABSENT, List.of(), creation.valueBytes());
        enqueue(row);
    }

    public void markApplied(int row) {
        setFlag(row, APPLIED, true);
    }

    /** Queues every compensation of the shards whose feeds start again. */
    public void restartFeeds(BitSet shardIds) {
        for (int shardId = shardIds.nextSetBit(0); shardId >= 0; shardId = shardIds.nextSetBit(shardId + 1)) {
            ShardQueue queue = queues.get(shardId);
            if (queue != null) {
                queue.rows.clear();
                queue.deferredRows.clear();
                queue.movedRows.clear();
            }
        }
        for (int row = 0; row < table.getFieldCount(); row++) {
            if (shardIds.get(getShardId(row))) {
                setFlag(row, SENT | QUEUED, false);
                if (isDirty(row)) {
                    enqueue(row);
                }
            }
        }
    }

    /** Adds the shards that have a compensation, and those that have unsent items. */
    public void collectShards(BitSet shardsWithWork, BitSet unsentFeeds) {
        for (ShardQueue queue : queueList) {
            if (queue.dirtyCount > 0) {
                shardsWithWork.set(queue.shardId);
            }
            if (!queue.rows.isEmpty() || !queue.deferredRows.isEmpty() || !queue.movedRows.isEmpty()) {
                unsentFeeds.set(queue.shardId);
            }
        }
    }

    /** Adds the shards that must evaluate a compensation before the repair may commit. */
    public void collectEvaluatingShards(BitSet shardIds) {
        for (ShardQueue queue : queueList) {
            if (queue.unevaluatedCount > 0) {
                shardIds.set(queue.shardId);
            }
        }
    }

    public int getQueuedCount(int shardId) {
        ShardQueue queue = queues.get(shardId);
        return queue == null ? 0 : queue.rows.size() + queue.deferredRows.size();
    }

    /**
     * Moves unsent items of one shard into {@code chunk}, until it is full. Most fields are folded once, so a first
     * compensation is sent while the tracer works. One that has changed would change again, and waits for {@code idle}.
     */
    public void writeItems(int shardId, ChunkWriter chunk, boolean idle) {
        ShardQueue queue = queues.get(shardId);
        if (queue == null) {
            return;
        }
        while (chunk.getRemainingBytes() > 0 && !queue.movedRows.isEmpty()) {
            chunk.addItem(createWithdrawal(queue.movedRows.dequeue()));
        }
        while (chunk.getRemainingBytes() > 0 && (!queue.rows.isEmpty() || (idle && !queue.deferredRows.isEmpty()))) {
            int row = (queue.rows.isEmpty() ? queue.deferredRows : queue.rows).dequeue();
            if (getShardId(row) != shardId || !hasFlag(row, QUEUED)) {
                continue;
            }
            if (!idle && hasFlag(row, SENT | IN_TIMELINE)) {
                queue.deferredRows.enqueue(row);
            } else {
                setFlag(row, QUEUED, false);
                writeItem(row, chunk);
            }
        }
    }

    public long getAllocatedBytes() {
        long byteCount = encodings.getAllocatedBytes();
        for (ShardQueue queue : queueList) {
            byteCount += queue.rows.getHeapBytes() + queue.deferredRows.getHeapBytes() + queue.movedRows.getHeapBytes();
        }
        return byteCount;
    }

    private void writeItem(int row, ChunkWriter chunk) {
        if (!isDirty(row) || hasFlag(row, APPLIED)) {
            if (hasFlag(row, SENT) && !hasFlag(row, APPLIED)) {
                chunk.addItem(createWithdrawal(row));
            }
            setFlag(row, SENT, false);
        } else if (!hasFlag(row, IN_TIMELINE)) {
            ByteWriter item = chunk.startItem();
            item.writeByte(COMPENSATION_TAG);
            table.writeNames(row, item);
            encodings.copyTo(table.get(row, Column.COMPENSATION_ADDRESS), item);
            setFlag(row, SENT, true);
        } else if (!foldQueue.contains(row)) {
            // A field that waits for a fold is queued again when that completes.
            writeOperations(row, timelines.get(row), chunk);
        }
    }

    /** Sends the result of the operations that the trace has had evaluated, so the shard does not run them again. */
    private void writeOperations(int row, Timeline timeline, ChunkWriter chunk) {
        FoldState state = timeline.getResumeState();
        FoldState.Evaluated evaluated = state.getEvaluatedPrefix();
        WritePosition start = evaluated.writes().end();
        Value base = evaluated.value();
        boolean extendsFeed = hasFlag(row, SENT) && start.offset() < timeline.sentEndOffset;
        EvaluatedPrefix prefix = timeline.getPrefix();
        if (prefix.getEnd().offset() > start.offset()) {
            start = prefix.getEnd();
            base = prefix.getValue();
        }
        List<FeedItem.OperationCall> operations = new ArrayList<>();
        timeline.sentEndOffset = timeline.collectOperations(
                extendsFeed ? WritePosition.ofStep(timeline.sentEndOffset) : start,
                timeline.getResumeOffset(),
                chunk.getRemainingBytes(),
                operations);
        String key = timeline.name.getKey();
        String field = timeline.name.getField();
        int realBytes = FeedItem.Compensation.getContentBytes(state.getReal());
        chunk.addItem(
                extendsFeed
                        ? new FeedItem.Extension(key, field, timeline.getVersion(), operations, realBytes)
                        : new FeedItem.Compensation(key, field, timeline.getVersion(), base, operations, realBytes));
        setFlag(row, SENT, true);
        if (timeline.sentEndOffset < timeline.getResumeOffset()) {
            enqueue(row);
        }
    }

    private FeedItem createWithdrawal(int row) {
        FieldName name = table.getName(row);
        return new FeedItem.Withdrawal(name.getKey(), name.getField());
    }

    private void markClean(int row) {
        if (isDirty(row)) {
            setDirty(row, false);
            enqueue(row);
        }
    }

    /** Returns whether the feed needs the compensation even if its encoding is unchanged. */
    private boolean markDirty(int row, int shardId) {
        boolean wasEncoded = isDirty(row) && !hasFlag(row, IN_TIMELINE);
        if (wasEncoded && shardId == getShardId(row)) {
            return false;
        }
        setDirty(row, false);
        moveTo(row, shardId);
        setDirty(row, true);
        setFlag(row, IN_TIMELINE, false);
        return true;
    }

    /** Returns whether the encoding has changed. */
    private boolean storeEncoding(
            int row, long version, Value clean, List<FeedItem.OperationCall> operations, int realBytes) {
        writer.clear();
        writer.writeSigned(version);
        VALUE_CODEC.write(writer, clean);
        OPERATIONS_CODEC.write(writer, operations);
        writer.writeSigned(realBytes);
        long address = table.get(row, Column.COMPENSATION_ADDRESS);
        if (address != ByteArena.NONE && encodings.contentEquals(address, writer.getArray(), writer.size())) {
            return false;
        }
        table.set(row, Column.COMPENSATION_ADDRESS, encodings.replace(address, writer.getArray(), writer.size()));
        return true;
    }

    private void moveTo(int row, int shardId) {
        if (shardId == getShardId(row)) {
            return;
        }
        if (hasFlag(row, SENT)) {
            getQueue(row).movedRows.enqueue(row);
        }
        table.set(row, Column.FEED_STATE, (table.get(row, Column.FEED_STATE) & APPLIED) | shardId);
    }

    private void setUnevaluated(int row, boolean unevaluated) {
        if (unevaluated != hasFlag(row, UNEVALUATED)) {
            setFlag(row, UNEVALUATED, unevaluated);
            getQueue(row).unevaluatedCount += unevaluated ? 1 : -1;
        }
    }

    private void setDirty(int row, boolean dirty) {
        if (dirty != isDirty(row)) {
            setUnevaluated(row, false);
            setFlag(row, DIRTY, dirty);
            getQueue(row).dirtyCount += dirty ? 1 : -1;
            dirtyCount += dirty ? 1 : -1;
        }
    }

    private void enqueue(int row) {
        if (!hasFlag(row, QUEUED)) {
            setFlag(row, QUEUED, true);
            getQueue(row).rows.enqueue(row);
        }
    }

    private ShardQueue getQueue(int row) {
        ShardQueue queue = queues.get(getShardId(row));
        if (queue == null) {
            queue = new ShardQueue(getShardId(row));
            queues.put(queue.shardId, queue);
            queueList.add(queue);
        }
        return queue;
    }

    int getShardId(int row) {
        return (int) (table.get(row, Column.FEED_STATE) & SHARD_MASK);
    }

    private boolean hasFlag(int row, long flag) {
        return (table.get(row, Column.FEED_STATE) & flag) != 0;
    }

    private void setFlag(int row, long flags, boolean value) {
        long state = table.get(row, Column.FEED_STATE);
        table.set(row, Column.FEED_STATE, value ? state | flags : state & ~flags);
    }
}
