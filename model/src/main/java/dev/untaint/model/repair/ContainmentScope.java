package dev.untaint.model.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.selector.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Decides which requests a run marks for one or more containments.
 *
 * @param excludedIds sorted; the requests that committed repairs have excluded as honest
 * @param expiredBeforeMillis the time from which no record of any group had expired at the start of the run
 * @param lossMillis the time of the last accepted loss of any group, or 0
 */
public record ContainmentScope(
        List<Containment> containments,
        long[] excludedIds,
        long retentionMillis,
        long expiredBeforeMillis,
        long lossMillis) {
    /** History keeps expiring between the creation of a containment and its arrival at a log group. */
    private static final long MAX_EXPIRY_MARGIN_MILLIS = 60_000;

    /**
     * Returns the sets that each need a run: each containment alone, and all together. An {@code at_least} can depend
     * on the writes of two principals, and on neither alone.
     */
    public static List<List<Containment>> listTracedSets(Policy policy) {
        List<List<Containment>> sets = new ArrayList<>();
        policy.containments().forEach(containment -> sets.add(List.of(containment)));
        if (sets.size() > 1) {
            sets.add(policy.containments());
        }
        return sets;
    }

    /** Returns a selector with the time range in which the run searches. The scope replaces its other components. */
    public Selector createSelector() {
        long fromMillis = containments.stream()
                .mapToLong(entry -> entry.getSearchStartMillis(retentionMillis))
                .min()
                .orElseThrow();
        return new Selector(containments.getFirst().principal(), fromMillis, Long.MAX_VALUE, null, null);
    }

    public List<String> listPrincipals() {
        return containments.stream().map(Containment::principal).toList();
    }

    /** A derived id needs {@link RequestInfo#withSendMillis}. */
    public boolean marks(RequestInfo request) {
        if (Ids.isDerived(request.id()) && !request.hasTime()) {
            return false;
        }
        for (Containment containment : containments) {
            if (containment.covers(request)) {
                Rerun rerun = request.rerun();
                return !isExcluded(request.id())
                        && (rerun == null || !isExcluded(rerun.requestId()))
                        && !isExcluded(Containment.getOriginalId(request))
                        && !followsSender(containment, request.parentId());
            }
        }
        return false;
    }

    /** Returns whether a contained principal's own request may have expired, so that no run can prove it clean. */
    public boolean mayMiss(long requestId, long requestMillis) {
        return !isExcluded(requestId)
                && containments.stream().anyMatch(containment -> mayHaveExpired(containment, requestMillis));
    }

    /** Returns whether an accepted loss may include a record that tainted the request, so no run can prove it clean. */
    public boolean mayHaveLostTaint(long requestMillis) {
        return requestMillis < lossMillis
                && containments.stream().anyMatch(containment -> containment.mayPrecedeLoss(lossMillis));
    }

    /**
     * Returns whether one of {@code closures} has corrected the payload of a reconciler, which has {@code cause}, while
     * a containment may have been in force. Its step stays, and still has the forged payload.
     */
    public boolean marksReconciler(Cause cause, List<Closure> closures) {
        return containments.stream()
                .anyMatch(entry -> isCorrectedSince(cause, closures, entry.getEarliestHoldMillis()));
    }

    /** Like {@link #marksReconciler}, for the repairs that have committed at {@code fromMillis} or later. */
    public static boolean isCorrectedSince(Cause cause, List<Closure> closures, long fromMillis) {
        return closures.stream()
                .filter(closure ->
                        closure.epoch() > cause.epoch() && closure.cutoverMillis() >= Math.max(1, fromMillis))
                .flatMapToLong(closure ->
                        LongStream.of(cause.requestId(), cause.emitId()).map(closure::findCause))
                .anyMatch(decision -> decision != Closure.NO_CAUSE && !MemberBatch.isKept(decision));
    }

    /**
     * A record names only the parent, so the later descendants of an excluded request cannot be recognized. Instead no
     * child of a retained request is marked: it joins the closure if its sender does. A derived
     * {@code senderId} does not show whether the containment covers the sender.
     */
    private boolean followsSender(Containment containment, long senderId) {
        return senderId != Ids.NONE
                && excludedIds.length > 0
                && (isExcluded(senderId)
                        || (!Ids.isDerived(senderId)
                                && Ids.getTimeMillis(senderId) >= containment.fromMillis()
                                && !mayHaveExpired(containment, Ids.getTimeMillis(senderId))));
    }

    private boolean mayHaveExpired(Containment containment, long requestMillis) {
        long retainedMillis = containment.getRetentionMillis(retentionMillis);
        long marginMillis = Math.min(retainedMillis / 2, MAX_EXPIRY_MARGIN_MILLIS);

        // The retention may have been lower before the containment was created.
        return requestMillis < containment.createdMillis() - retainedMillis + marginMillis
                || requestMillis < Math.min(expiredBeforeMillis, containment.createdMillis());
    }

    private boolean isExcluded(long requestId) {
        return Arrays.binarySearch(excludedIds, requestId) >= 0;
    }
}
