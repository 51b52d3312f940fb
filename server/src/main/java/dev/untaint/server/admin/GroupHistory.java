package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one log group's history through its indexes. One thread uses it at a time. */
final class GroupHistory {
    private static final long FIRST_WINDOW_OFFSETS = 1 << 16;
    private static final int MAX_WINDOW_RECORDS = 1 << 14;
    private static final int MIN_CACHED_STEP_OPS = 16;
    private static final int MAX_CACHED_STEPS = 16;

    /** Receives a step and the shard that ran it. */
    interface StepVisitor {
        void visit(StoredRecord stored, ShardInfo shard, StreamRecord.Step step);
    }

    private final History history;
    private final Topology topology;
    private final HistoryReader reader;

    /** By offset, the oldest first. A step that sends many child requests is looked up once for each of them. */
    private final LinkedHashMap<Long, StoredRecord> largeSteps = new LinkedHashMap<>();

    GroupHistory(History history, Topology topology) {
        this.history = history;
        this.topology = topology;
        reader = history.createReader();
    }

    /** Opens the history of this node's group, or throws 503 if the node does not lead it. */
    static GroupHistory open(AdminServices services) {
        return new GroupHistory(services.local().readGroup(LogGroup::getHistory), services.getTopology());
    }

    History getHistory() {
        return history;
    }

    ShardInfo getShard(StoredRecord stored) {
        return topology.getShard(stored.shardId());
    }

    /** Visits a term's steps from {@code fromOffset} on. Terms collide, so the visitor checks each step. */
    void visitSteps(Index index, long term, long fromOffset, StepVisitor visitor) {
        reader.visitOffsets(index, term, false, fromOffset, history.getEndOffset(), offset -> {
            StoredRecord stored = readRecord(offset);
            if (stored != null && stored.record() instanceof StreamRecord.Step step) {
                visitor.visit(stored, getShard(stored), step);
            }
            return true;
        });
    }

    /** Visits the steps of a request, and the step that sent it. */
    void visitRequest(long requestId, StepVisitor visitor) {
        visitSteps(Index.REQUEST, Terms.ofRequest(requestId), 0, visitor);
    }

    /**
     * Visits a term's records newest first, until {@code visitor} returns false. An index is read forward only, so this
     * reads it in windows, which grow while they are sparse and shrink when one is too dense.
     */
    void visitBackward(
            Index index,
            long term,
            boolean writesOnly,
            long fromOffset,
            long toOffset,
            Predicate<StoredRecord> visitor) {
        LongArrayList offsets = new LongArrayList();
        long firstOffset = Math.max(fromOffset, history.getStartOffset());
        long endOffset = Math.min(toOffset, history.getEndOffset());
        long width = FIRST_WINDOW_OFFSETS;
        while (endOffset > firstOffset) {
            long startOffset = Math.max(firstOffset, endOffset - width);
            offsets.clear();
            reader.findOffsets(index, term, writesOnly, startOffset, endOffset, MAX_WINDOW_RECORDS, offsets);
            if (offsets.size() == MAX_WINDOW_RECORDS) {
                width = (endOffset - startOffset) / 4;
                continue;
            }
            for (int element = offsets.size() - 1; element >= 0; element--) {
                StoredRecord stored = reader.readRecord(offsets.getLong(element));
                if (stored != null && !visitor.test(stored)) {
                    return;
                }
            }
            endOffset = startOffset;
            width = offsets.size() < MAX_WINDOW_RECORDS / 4 ? Math.min(width, endOffset) * 2 : width;
        }
    }

    private @Nullable StoredRecord readRecord(long offset) {
        StoredRecord stored = largeSteps.get(offset);
        if (stored != null) {
            return stored;
        }
        stored = reader.readRecord(offset);
        if (stored != null
                && stored.record() instanceof StreamRecord.Step step
                && step.ops().size() >= MIN_CACHED_STEP_OPS) {
            largeSteps.put(offset, stored);
            if (largeSteps.size() > MAX_CACHED_STEPS) {
                largeSteps.pollFirstEntry();
            }
        }
        return stored;
    }
}
