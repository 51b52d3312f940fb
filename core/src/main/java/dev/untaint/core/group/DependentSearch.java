package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Finds in one group's history the requests that some requests would taint, directly or not. Unlike a tracer it
 * compares no values, so the result holds whichever of those requests become tainted. It runs once, on any thread.
 */
final class DependentSearch {
    private static final int MAX_READ_RECORDS = 65_536;

    /** Bounds the steps that only add to a followed field, as far as the history has no summary of them. */
    private static final int MAX_READ_ADDS = 4 * MAX_READ_RECORDS;

    private static final int PAGE_OFFSETS = 256;

    private record FieldId(long keyTerm, String key, String field) {}

    private final History history;
    private final Topology topology;
    private final int epoch;
    private final long maxIdMillis;
    private final long endOffset;
    private final LongSet knownIds = new LongOpenHashSet();
    private final LongArrayList foundIds = new LongArrayList();

    /** By field: the end offset of each range whose writes have been followed, by its start offset. */
    private final Map<FieldId, TreeMap<Long, Long>> followedRanges = new HashMap<>();

    private int readRecordCount;
    private int readAddCount;

    DependentSearch(History history, Topology topology, int epoch, long maxIdMillis) {
        this.history = history;
        this.topology = topology;
        this.epoch = epoch;
        this.maxIdMillis = maxIdMillis;
        endOffset = history.getEndOffset();
    }

    /** The result omits {@code requestIds}. */
    BoundedIds findDependents(long[] requestIds) {
        knownIds.addAll(LongArrayList.wrap(requestIds));
        for (long requestId : requestIds) {
            followRequest(requestId);
        }
        for (int index = 0; index < foundIds.size(); index++) {
            followRequest(foundIds.getLong(index));
        }
        return exceedsLimit() ? BoundedIds.BEYOND_LIMIT : BoundedIds.create(foundIds);
    }

    private void followRequest(long requestId) {
        long fromOffset = history.findFirstOffset(Ids.getTimeMillis(requestId));
        visitSteps(Index.REQUEST, Terms.ofRequest(requestId), fromOffset, endOffset, (stored, step) -> {
            if (step.request().id() == requestId) {
                for (Op op : step.ops()) {
                    if (op instanceof Op.Send send) {
                        addRequest(send.childId());
                    } else if (op instanceof Op.Write write) {
                        followWrite(stored, step.key(), write.field());
                    }
                }
            }
            return true;
        });
    }

    /** Adds the requests that observe the field before a later step overwrites it. */
    private void followWrite(StoredRecord write, String key, String field) {
        long keyTerm = Terms.ofKey(topology.getShard(write.shardId()).service(), key);
        FieldId id = new FieldId(keyTerm, key, field);
        TreeMap<Long, Long> ranges = followedRanges.computeIfAbsent(id, _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = ranges.floorEntry(write.offset());
        if (previous != null && write.offset() < previous.getValue()) {
            return;
        }
        Long nextOffset = ranges.higherKey(write.offset());
        long lastOffset = addReaders(id, write.offset() + 1, nextOffset == null ? endOffset - 1 : nextOffset);
        ranges.put(write.offset(), Math.max(lastOffset, write.offset() + 1));
        visitSteps(Index.KEY_SCAN, keyTerm, write.offset() + 1, lastOffset + 1, (_, step) -> {
            addRequest(step.request().id());
            return true;
        });
    }

    /** Returns the offset of the first step that overwrites the field, or else {@code lastOffset}. */
    private long addReaders(FieldId id, long firstOffset, long lastOffset) {
        HistoryReader reader = history.createReader();
        long term = Terms.ofField(id.keyTerm, id.field);
        LongArrayList offsets = new LongArrayList();
        long fromOffset = firstOffset;
        while (fromOffset <= lastOffset && !exceedsLimit()) {
            offsets.clear();
            reader.summarizeField(
                    term,
                    fromOffset,
                    lastOffset + 1,
                    PAGE_OFFSETS,
                    offsets,
                    (_, _, summary) -> !summary.hasThresholds());
            for (long offset : offsets) {
                StoredRecord stored = reader.readRecord(offset);
                if (stored == null || !(stored.record() instanceof StreamRecord.Step step)) {
                    readRecordCount++;
                } else if (visitAccesses(id, step)) {
                    return offset;
                }
            }
            fromOffset = offsets.size() < PAGE_OFFSETS ? lastOffset + 1 : offsets.topLong() + 1;
        }
        return lastOffset;
    }

    /** Adds the request of {@code step} if that observes the field. Returns whether it overwrites the field. */
    private boolean visitAccesses(FieldId id, StreamRecord.Step step) {
        boolean isOverwritten = false;
        boolean hasOnlyAdds = true;
        for (Op op : step.ops()) {
            if (op instanceof Op.FieldOp access
                    && !(op instanceof Op.Add)
                    && access.field().equals(id.field)
                    && step.key().equals(id.key)) {
                hasOnlyAdds = false;
                if (op instanceof Op.Put) {
                    // A repair may have undone a write of an earlier epoch.
                    isOverwritten |= step.epoch() >= epoch;
                } else if (!isOverwritten) {
                    addRequest(step.request().id());
                }
            }
        }
        if (hasOnlyAdds) {
            readAddCount++;
        } else {
            readRecordCount++;
        }
        return isOverwritten;
    }

    private boolean exceedsLimit() {
        return readRecordCount > MAX_READ_RECORDS
                || readAddCount > MAX_READ_ADDS
                || foundIds.size() > BoundedIds.MAX_COUNT;
    }

    private void visitSteps(
            Index index,
            long term,
            long fromOffset,
            long toOffset,
            BiPredicate<StoredRecord, StreamRecord.Step> visitor) {
        if (!exceedsLimit()) {
            history.find(
                    index,
                    term,
                    fromOffset,
                    toOffset,
                    stored -> ++readRecordCount <= MAX_READ_RECORDS
                            && (!(stored.record() instanceof StreamRecord.Step step) || visitor.test(stored, step)));
        }
    }

    private void addRequest(long requestId) {
        if (Ids.getTimeMillis(requestId) <= maxIdMillis && knownIds.add(requestId)) {
            foundIds.add(requestId);
        }
    }
}
