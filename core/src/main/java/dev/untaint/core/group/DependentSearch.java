package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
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
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds in one group's history the requests that some requests would taint, directly or not. Unlike a tracer it
 * compares no values, so the result holds whichever of those requests become tainted. It runs once, on any thread.
 */
final class DependentSearch {
    private static final int MAX_READ_RECORDS = 65_536;

    private record FieldAccess(long offset, String field) {}

    private final History history;
    private final Topology topology;
    private final int epoch;
    private final long maxIdMillis;
    private final long endOffset;
    private final LongSet knownIds = new LongOpenHashSet();
    private final LongArrayList foundIds = new LongArrayList();
    private final Set<FieldAccess> visitedAccesses = new HashSet<>();
    private int readRecordCount;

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
        return readRecordCount > MAX_READ_RECORDS ? BoundedIds.BEYOND_LIMIT : BoundedIds.create(foundIds);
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
        if (!visitedAccesses.add(new FieldAccess(write.offset(), field))) {
            return;
        }
        long keyTerm = Terms.ofKey(topology.getShard(write.shardId()).service(), key);
        long[] toOffset = {endOffset};
        visitSteps(Index.FIELD, Terms.ofField(keyTerm, field), write.offset() + 1, endOffset, (stored, step) -> {
            boolean isOverwritten = false;
            for (Op op : step.ops()) {
                if (op instanceof Op.FieldOp access
                        && access.field().equals(field)
                        && step.key().equals(key)) {
                    if (op instanceof Op.Put) {
                        // A repair may have undone a write of an earlier epoch.
                        isOverwritten |= step.epoch() >= epoch;
                    } else if (!isOverwritten && !(op instanceof Op.Add)) {
                        addRequest(step.request().id());
                    }
                }
            }
            // Another call of this method covers what follows a visited access.
            if (isOverwritten || !visitedAccesses.add(new FieldAccess(stored.offset(), field))) {
                toOffset[0] = stored.offset() + 1;
                return false;
            }
            return true;
        });
        visitSteps(Index.KEY_SCAN, keyTerm, write.offset() + 1, toOffset[0], (_, step) -> {
            addRequest(step.request().id());
            return true;
        });
    }

    private void visitSteps(
            Index index,
            long term,
            long fromOffset,
            long toOffset,
            BiPredicate<StoredRecord, StreamRecord.Step> visitor) {
        if (readRecordCount <= MAX_READ_RECORDS) {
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
