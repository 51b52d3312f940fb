package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.group.FieldAccessReader.Access;
import dev.untaint.core.group.FieldAccessReader.StepAccesses;
import dev.untaint.core.history.CounterSummary;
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
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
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
    private final HistoryReader reader;
    private final FieldAccessReader accessReader;
    private final BooleanSupplier isExpired;
    private final Topology topology;
    private final int epoch;
    private final long maxIdMillis;
    private final long endOffset;
    private final LongSet knownIds = new LongOpenHashSet();
    private final LongSet earlierIds = new LongOpenHashSet();
    private final LongArrayList foundIds = new LongArrayList();

    /** By field: the end offset of each range whose writes have been followed, by its start offset. */
    private final Map<FieldId, TreeMap<Long, Long>> followedRanges = new HashMap<>();

    /** By field: the sum of the magnitudes of the followed adds' deltas. */
    private final Long2DoubleOpenHashMap deltaMagnitudesByTerm = new Long2DoubleOpenHashMap();

    private final Set<Overwrite> overwrites = new LinkedHashSet<>();
    private final Set<Overwrite> memberOverwrites = new LinkedHashSet<>();
    private int followedCount;
    private int readRecordCount;
    private int readAddCount;

    /** Once {@code isExpired} returns true, the search ends as if it had exceeded a limit. */
    DependentSearch(History history, Topology topology, int epoch, long maxIdMillis, BooleanSupplier isExpired) {
        this.history = history;
        reader = history.createReader();
        accessReader = new FieldAccessReader(reader, topology);
        this.isExpired = isExpired;
        this.topology = topology;
        this.epoch = epoch;
        this.maxIdMillis = maxIdMillis;
        endOffset = history.getEndOffset();
    }

    /** The result omits {@code requestIds}. It may repeat some of {@code earlierRoundIds}. */
    BoundedIds findDependents(long[] requestIds, long[] earlierRoundIds) {
        earlierIds.addAll(LongArrayList.wrap(earlierRoundIds));
        knownIds.addAll(LongArrayList.wrap(requestIds));
        for (long requestId : requestIds) {
            followRequest(requestId);
        }
        return followFoundRequests();
    }

    /** A trace skips a member's put, so that ends no dependency. */
    void markMemberOverwrites(LongPredicate isMember) {
        overwrites.stream()
                .filter(put -> (put.skipCount > 0 && isDependentOverwrite(put)) || isMember.test(put.requestId))
                .forEach(memberOverwrites::add);
    }

    /** An earlier round has followed its requests' puts, but possibly without adds. */
    private boolean isDependentOverwrite(Overwrite put) {
        return knownIds.contains(put.requestId) || (put.id.includesAdds && earlierIds.contains(put.requestId));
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
        visitOffsets(Index.REQUEST, Terms.ofRequest(requestId), fromOffset, endOffset, offset -> {
            StoredRecord stored = reader.readRecord(offset);
            if (stored != null
                    && stored.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId) {
                followStep(topology.getShard(stored.shardId()).service(), offset, step);
            }
        });
    }

    private void followStep(String service, long offset, StreamRecord.Step step) {
        long keyTerm = Terms.ofKey(service, step.key());
        for (Op op : step.ops()) {
            if (op instanceof Op.Send send) {
                addRequest(send.childId());
            } else if (op instanceof Op.Write write && !exceedsLimit()) {
                FieldId id = new FieldId(keyTerm, step.key(), write.field(), checkAffectsAdds(keyTerm, write));
                followWrite(id, offset, 0);
                if (write instanceof Op.Put && !id.includesAdds && !(write.after() instanceof Value.Bytes)) {
                    checkPreviousWrite(service, id, offset);
                }
            }
        }
    }

    /** Undoing the put at {@code putOffset} can restore a tainted value to which no add applies. */
    private void checkPreviousWrite(String service, FieldId id, long putOffset) {
        long offset = accessReader.findPreviousWrite(service, id.key, id.field, putOffset);
        if (offset == HistoryReader.NONE) {
            return;
        }
        StepAccesses step = accessReader.readStep(offset);
        if (step == null || hasOperation(id, step)) {
            followWrite(id.withAdds(), putOffset, 0);
        } else {
            overwrites.add(new Overwrite(id.withAdds(), putOffset, step.requestId(), 0));
            followEarlierWriters(service, id, offset);
        }
    }

    /**
     * Follows again the consecutive writes of earlier rounds that end at {@code lastOffset}. They stopped at the
     * next put, since they did not know its request as dependent.
     */
    private void followEarlierWriters(String service, FieldId id, long lastOffset) {
        long offset = lastOffset;
        while (!earlierIds.isEmpty() && offset != HistoryReader.NONE && !exceedsLimit()) {
            StepAccesses step = accessReader.readStep(offset);
            if (step != null && hasOperation(id, step)) {
                followWrite(id.withAdds(), lastOffset, 0);
                return;
            }
            if (step == null || !(earlierIds.contains(step.requestId()) || knownIds.contains(step.requestId()))) {
                return;
            }
            addRequest(step.requestId());
            if (step.getAccesses(id.key, id.field).contains(Access.PUT)) {
                return;
            }
            readAddCount++;
            offset = accessReader.findPreviousWrite(service, id.key, id.field, offset);
        }
    }

    /** Returns whether undoing {@code write}, or running it on another value, can taint a later add. */
    private boolean checkAffectsAdds(long keyTerm, Op.Write write) {
        if (write instanceof Op.Add add) {
            double magnitude = Math.abs((double) add.delta());
            double sum = deltaMagnitudesByTerm.addTo(Terms.ofField(keyTerm, add.field()), magnitude) + magnitude;
            // The deltas of a check's other rounds count too, and it has at most MAX_COUNT rounds.
            return !CounterSummary.isSmall((long) (sum * BoundedIds.MAX_COUNT));
        }
        return write instanceof Op.Apply
                || write.before() instanceof Value.Bytes
                || isLargeNumber(write.before())
                || isLargeNumber(write.after());
    }

    private static boolean isLargeNumber(Value value) {
        return value instanceof Value.Int(long number) && !CounterSummary.isSmall(number);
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
        visitOffsets(Index.KEY_SCAN, id.keyTerm, offset + 1, lastOffset + 1, scanOffset -> {
            StepAccesses step = accessReader.readStep(scanOffset);
            if (step != null) {
                addRequest(step.requestId());
            }
        });
    }

    /** Returns the offset of the step that ends the range, or else {@code lastOffset}. */
    private long addReaders(FieldId id, long firstOffset, long lastOffset, int skipCount) {
        int putCount = skipCount;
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
                if (exceedsLimit()) {
                    break;
                }
                StepAccesses step = accessReader.readStep(offset);
                if (step == null) {
                    readRecordCount++;
                } else if (visitAccesses(id, step)) {
                    if (++putCount >= 2 * skipCount) {
                        overwrites.add(new Overwrite(id, offset, step.requestId(), putCount));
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

    private static boolean hasOperation(FieldId id, StepAccesses step) {
        return step.getAccesses(id.key, id.field).contains(Access.APPLY);
    }

    /** Adds the request of {@code step} if that observes the field. Returns whether it overwrites the field. */
    private boolean visitAccesses(FieldId id, StepAccesses step) {
        boolean isOverwritten = false;
        boolean hasOnlyAdds = true;
        boolean hasOperation = hasOperation(id, step);
        for (Access access : step.getAccesses(id.key, id.field)) {
            if (access != Access.APPLY && (id.includesAdds || access != Access.ADD || hasOperation)) {
                hasOnlyAdds = false;
                if (access == Access.PUT) {
                    // A repair may have undone a write of an earlier epoch.
                    isOverwritten |= step.epoch() >= epoch;
                } else if (!isOverwritten) {
                    addRequest(step.requestId());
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
                || foundIds.size() > BoundedIds.MAX_COUNT
                || isExpired.getAsBoolean();
    }

    private void visitOffsets(Index index, long term, long fromOffset, long toOffset, LongConsumer visitor) {
        if (!exceedsLimit()) {
            reader.visitOffsets(index, term, false, fromOffset, toOffset, offset -> {
                readRecordCount++;
                visitor.accept(offset);
                return !exceedsLimit();
            });
        }
    }

    private void addRequest(long requestId) {
        if (Ids.getTimeMillis(requestId) <= maxIdMillis && knownIds.add(requestId)) {
            foundIds.add(requestId);
        }
    }
}
