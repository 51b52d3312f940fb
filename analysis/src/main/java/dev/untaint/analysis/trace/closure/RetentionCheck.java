package dev.untaint.analysis.trace.closure;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;

/**
 * Finds the members that may have expired steps in this group's history. Only the tracer's thread changes it.
 *
 * <p>No step of a request precedes its id. A child request gets its id when it is sent, and may start much later, so
 * one with an older id is still complete if its first step is covered. Only one group has that step, and sends its
 * time to the others. A member is therefore known to be incomplete only when a round is complete.
 */
public final class RetentionCheck {

    private static final int BYTES_PER_ID = 48;

    private final long coveredFromMillis;
    /** No group needs the start time of a child request that was sent at this time or later. */
    private final long sharedBeforeMillis;

    private final LongSortedSet uncoveredIds = new LongAVLTreeSet();
    /** A start time can arrive before its member, which a third group may have found. */
    private final LongOpenHashSet coveredChildIds = new LongOpenHashSet();

    private final Candidates foundStartTimes = new Candidates();

    private long oldestId = Long.MAX_VALUE;

    public RetentionCheck(TraceJob job) {
        coveredFromMillis = job.coveredFromMillis();
        Selector selector = job.selector();
        long[] namedIds = selector.listNamedIds();
        // A request that has expired entirely never becomes a member.
        addRequests(namedIds);
        long firstMarkedMillis =
                Math.max(selector.fromMillis(), namedIds.length == 0 ? 0 : Ids.getTimeMillis(namedIds[0]));
        sharedBeforeMillis = Math.max(firstMarkedMillis, Math.max(job.retainedFromMillis(), coveredFromMillis));
    }

    public void addRequests(long[] sortedIds) {
        oldestId = sortedIds.length == 0 ? oldestId : Math.min(oldestId, sortedIds[0]);
        for (int index = 0;
                index < sortedIds.length && Ids.getTimeMillis(sortedIds[index]) < coveredFromMillis;
                index++) {
            if (!coveredChildIds.contains(sortedIds[index])) {
                uncoveredIds.add(sortedIds[index]);
            }
        }
    }

    public boolean needsStartTime(long requestId) {
        return Ids.getTimeMillis(requestId) < sharedBeforeMillis;
    }

    /** Adds the time of {@code step} to {@code startTimes} if a group may need it. Any thread may call. */
    public void collectStartTime(RecordView step, Candidates startTimes) {
        if (step.isChildMarker() && needsStartTime(step.getRequestId())) {
            startTimes.add(
                    step.getRequestId(), MemberBatch.encodeStartTime(((StreamRecord.Step) step.decode()).timeMillis()));
        }
    }

    /** Adds the results of {@link #collectStartTime}, and clears them. */
    public void addFound(Candidates startTimes) {
        for (int index = 0; index < startTimes.size(); index++) {
            addStartTime(startTimes.getId(index), startTimes.getCause(index));
            foundStartTimes.add(startTimes.getId(index), startTimes.getCause(index));
        }
        startTimes.clear();
    }

    public void addReceived(MemberBatch startTimes) {
        for (int index = 0; index < startTimes.size(); index++) {
            addStartTime(startTimes.ids()[index], startTimes.causes()[index]);
        }
    }

    /** Returns the start times that this tracer has found since the last call. */
    public List<MemberBatch> drainFound() {
        return foundStartTimes.drainBatches();
    }

    /** Returns the oldest request that is not known to be covered, or {@link Ids#NONE}. */
    long findUncoveredId() {
        return uncoveredIds.isEmpty() ? Ids.NONE : uncoveredIds.firstLong();
    }

    /** Returns the least id of a member or a named request, or {@link Long#MAX_VALUE}. */
    long getOldestId() {
        return oldestId;
    }

    public long getAllocatedBytes() {
        return ((long) uncoveredIds.size() + coveredChildIds.size()) * BYTES_PER_ID;
    }

    private void addStartTime(long childId, long encodedTime) {
        if (Ids.getTimeMillis(childId) < coveredFromMillis
                && MemberBatch.decodeStartTime(encodedTime) - Timestamps.MAX_SKEW_MILLIS >= coveredFromMillis) {
            coveredChildIds.add(childId);
            uncoveredIds.remove(childId);
        }
    }
}
