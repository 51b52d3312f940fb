package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.FieldVersions;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;

/**
 * Finds in one group's history the requests that some requests would taint, directly or not. Unlike a tracer it
 * compares no values, so the result holds whichever of those requests become tainted. One thread uses it at a time.
 */
final class DependentSearch {
    private static final int MAX_READ_RECORDS = 65_536;

    /** Bounds the steps that only add or apply to a followed field, unless the history summarizes them. */
    private static final int MAX_READ_ADDS = 4 * MAX_READ_RECORDS;

    private static final int PAGE_OFFSETS = 256;

    /** If {@code includesAdds}, an add observes the field, since it may not apply to the clean value. */
    private record FieldId(long keyTerm, String key, String field, boolean includesAdds) {
        FieldId withAdds() {
            return new FieldId(keyTerm, key, field, true);
        }
    }

    /**
     * A put from which the search continues if {@code requestId} is a member.
     *
     * @param skipCount the number of puts that it has then passed; 0 if {@code requestId} wrote the previous value
     */
    private record Overwrite(FieldId id, long offset, long requestId, int skipCount) {}

    private final History history;
    private final Topology topology;
    private final int epoch;
    private final long maxIdMillis;
    private final long endOffset;
    private final LongSet knownIds = new LongOpenHashSet();
    private final LongArrayList foundIds = new LongArrayList();

    /** By field: the end offset of each range whose writes have been followed, by its start offset. */
    private final Map<FieldId, TreeMap<Long, Long>> followedRanges = new HashMap<>();

    private final Set<Overwrite> overwrites = new LinkedHashSet<>();
    private final Set<Overwrite> memberOverwrites = new LinkedHashSet<>();
    private int followedCount;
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
        return followFoundRequests();
    }

    /** A trace skips a member's put, so that ends no dependency. */
    void markMemberOverwrites(LongPredicate isMember) {
        overwrites.stream()
                .filter(put -> (put.skipCount > 0 && knownIds.contains(put.requestId)) || isMember.test(put.requestId))
                .forEach(memberOverwrites::add);
    }

    /** Returns whether the last result is incomplete without {@link #resumeSearch}. */
    boolean hasMemberOverwrites() {
        return !memberOverwrites.isEmpty();
    }

    boolean hasOverwrites() {
        return !overwrites.isEmpty();
    }

    /** Doubles the number of puts that it passes unchecked, so n consecutive puts of members take log(n) calls. */
    BoundedIds resumeSearch() {
        overwrites.removeAll(memberOverwrites);
        memberOverwrites.forEach(put -> followWrite(put.id, put.offset, put.skipCount));
        memberOverwrites.clear();
        return followFoundRequests();
    }

    private BoundedIds followFoundRequests() {
        while (followedCount < foundIds.size()) {
            followRequest(foundIds.getLong(followedCount++));
        }
        overwrites.removeIf(overwrite -> !overwrite.id.includesAdds && knownIds.contains(overwrite.requestId));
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
                        long keyTerm =
                                Terms.ofKey(topology.getShard(stored.shardId()).service(), step.key());
                        FieldId id = new FieldId(keyTerm, step.key(), write.field(), affectsAdds(write));
                        followWrite(id, stored.offset(), 0);
                        if (write instanceof Op.Put && !id.includesAdds && !(write.after() instanceof Value.Bytes)) {
                            checkPreviousWrite(id, stored);
                        }
                    }
                }
            }
            return true;
        });
    }

    /** Undoing {@code put} can restore a tainted value to which no add applies. */
    private void checkPreviousWrite(FieldId id, StoredRecord put) {
        HistoryReader reader = history.createReader();
        String service = topology.getShard(put.shardId()).service();
        FieldVersions.FieldVersion version =
                new FieldVersions(reader, topology, service, id.key, id.field).findVersionBefore(put.offset());
        StoredRecord previous = version == null ? null : reader.readRecord(version.offset());
        if (previous != null && previous.record() instanceof StreamRecord.Step step && !hasOperation(id, step)) {
            overwrites.add(
                    new Overwrite(id.withAdds(), put.offset(), step.request().id(), 0));
        } else if (previous != null) {
            followWrite(id.withAdds(), put.offset(), 0);
        }
    }

    /** Returns whether undoing {@code write}, or running it on another value, can taint a later add. */
    private static boolean affectsAdds(Op.Write write) {
        return write instanceof Op.Apply || write.before() instanceof Value.Bytes;
    }

    /**
     * Adds the requests that observe the field after {@code offset}, until a step overwrites it.
     *
     * @param skipCount the number of puts that the search has passed up to {@code offset}
     */
    private void followWrite(FieldId id, long offset, int skipCount) {
        TreeMap<Long, Long> ranges = followedRanges.computeIfAbsent(id, _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = ranges.floorEntry(offset);
        if (previous != null && offset < previous.getValue()) {
            return;
        }
        Long nextOffset = ranges.higherKey(offset);
        long lastOffset = addReaders(id, offset + 1, nextOffset == null ? endOffset - 1 : nextOffset, skipCount);
        ranges.put(offset, Math.max(lastOffset, offset + 1));
        visitSteps(Index.KEY_SCAN, id.keyTerm, offset + 1, lastOffset + 1, (_, step) -> {
            addRequest(step.request().id());
            return true;
        });
    }

    /** Returns the offset of the step that ends the range, or else {@code lastOffset}. */
    private long addReaders(FieldId id, long firstOffset, long lastOffset, int skipCount) {
        int putCount = skipCount;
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
                    (_, _, summary) -> !id.includesAdds && !summary.hasThresholds());
            for (long offset : offsets) {
                StoredRecord stored = reader.readRecord(offset);
                if (stored == null || !(stored.record() instanceof StreamRecord.Step step)) {
                    readRecordCount++;
                } else if (visitAccesses(id, step)) {
                    if (++putCount >= 2 * skipCount) {
                        overwrites.add(new Overwrite(id, offset, step.request().id(), putCount));
                        return offset;
                    }
                } else if (!id.includesAdds && hasOperation(id, step)) {
                    followWrite(id.withAdds(), offset, putCount);
                    return offset;
                }
            }
            fromOffset = offsets.size() < PAGE_OFFSETS ? lastOffset + 1 : offsets.topLong() + 1;
        }
        return lastOffset;
    }

    private static boolean hasOperation(FieldId id, StreamRecord.Step step) {
        return step.key().equals(id.key)
                && step.ops().stream()
                        .anyMatch(op ->
                                op instanceof Op.Apply apply && apply.field().equals(id.field));
    }

    /** Adds the request of {@code step} if that observes the field. Returns whether it overwrites the field. */
    private boolean visitAccesses(FieldId id, StreamRecord.Step step) {
        boolean isOverwritten = false;
        boolean hasOnlyAdds = true;
        boolean hasOperation = hasOperation(id, step);
        for (Op op : step.ops()) {
            if (op instanceof Op.FieldOp access
                    && !(op instanceof Op.Apply)
                    && (id.includesAdds || !(op instanceof Op.Add) || hasOperation)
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
