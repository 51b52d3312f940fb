package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows a resubmitted request and its descendants to their ends. A request's children are listed only after its end,
 * when all its steps are durable. It ignores a child whose delay exceeds that of each descendant that the original
 * started, because the original's successors did not follow such a child either. To allow for jitter, the limit for a
 * child that replaces a started one is twice that delay plus {@link #TIMEOUT_MILLIS}.
 */
public final class RerunTracker {
    /** After this long, the descendants that have not ended are left pending. */
    private static final long TIMEOUT_MILLIS = 60_000;

    private final UndoneRequests requests;
    private final LongPredicate isRequired;
    private final boolean tracksDelayedChildren;
    private final long maxDelayMillis;
    private final long deadlineMillis;

    /** The requests that have not ended, with their due time if they are delayed, else 0. */
    private final Map<Long, Long> dueMillisById = new TreeMap<>();

    private final Set<Long> endedIds = new TreeSet<>();
    private int childCount;
    private boolean failed;
    private boolean missing;

    /** {@code nowMillis} is cluster time. {@code isRequired} tells whether an undone request counts as missing. */
    public RerunTracker(
            UndoneRequests requests,
            LongPredicate isRequired,
            long requestId,
            boolean tracksDelayedChildren,
            long maxDelayMillis,
            long nowMillis) {
        this.requests = requests;
        this.isRequired = isRequired;
        this.tracksDelayedChildren = tracksDelayedChildren;
        this.maxDelayMillis = maxDelayMillis;
        deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        addRequest(requestId, 0);
    }

    /** A later repair may have undone the request, and its resubmission may have replaced it again. */
    private void addRequest(long requestId, long dueMillis) {
        long id = requests.findLastReplacementId(requestId);
        if (requests.isUndone(id)) {
            missing |= isRequired.test(id);
        } else {
            dueMillisById.put(id, dueMillis);
        }
    }

    public Set<Long> getRunningIds() {
        return dueMillisById.keySet();
    }

    /** Offers the ended requests to {@code accept}. The children of those it accepts must reach {@link #onSent}. */
    public void takeEndedIds(Predicate<Long> accept) {
        endedIds.removeIf(accept);
    }

    public void onEnded(long requestId, Outcome outcome) {
        if (dueMillisById.remove(requestId) != null) {
            endedIds.add(requestId);
            missing |= outcome != Outcome.OK;
            failed |= outcome != Outcome.OK && outcome != Outcome.REQUEST_UNDONE;
        }
    }

    public void onSent(long childId, long delayMillis, boolean replacesStarted) {
        long limitMillis = replacesStarted ? 2 * maxDelayMillis + TIMEOUT_MILLIS : maxDelayMillis;
        boolean isTracked = delayMillis == 0 || (tracksDelayedChildren && delayMillis <= limitMillis);
        if (isTracked && ++childCount <= Footprint.MAX_ENTRIES) {
            addRequest(childId, delayMillis == 0 ? 0 : Ids.getTimeMillis(childId) + delayMillis);
        }
    }

    public void onConflict() {
        missing = true;
    }

    public boolean hasFailed() {
        return failed;
    }

    public boolean hasOnlyDelayedRequests() {
        return endedIds.isEmpty() && !dueMillisById.containsValue(0L);
    }

    /** Returns null while the caller should go on tracking. */
    public ResubmissionPlan.@Nullable Completion findCompletion(long nowMillis) {
        if (!endedIds.isEmpty()
                || dueMillisById.values().stream().anyMatch(due -> Math.max(due, nowMillis) < deadlineMillis)) {
            return null;
        }
        if (!dueMillisById.isEmpty() || childCount > Footprint.MAX_ENTRIES) {
            return ResubmissionPlan.Completion.PENDING;
        }
        return missing ? ResubmissionPlan.Completion.MISSING : ResubmissionPlan.Completion.RESTORED;
    }
}
