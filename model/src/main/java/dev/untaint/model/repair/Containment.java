package dev.untaint.model.repair;

import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;

/**
 * A principal whose commands are refused, whose child requests wait, and whose taint closure has its effects held.
 *
 * @param fromMillis earlier requests of the principal taint nothing
 * @param obsoleteProblem why a release of schema version 3 stopped tracing the closure; it has no effect on holds
 * @param retentionMillis the setting at {@code createdMillis}, or at the upgrade if an earlier release has created the
 *     containment; 0 until the coordinator has recorded that
 * @param inheritedStartMillis the {@link #getSearchStartMillis} of the containment that this one has replaced, or 0
 */
public record Containment(
        long id,
        String principal,
        long fromMillis,
        long createdMillis,
        String obsoleteProblem,
        @Since(6) long retentionMillis,
        @Since(6) long inheritedStartMillis) {
    /** Returns the retention at the creation. A later change of the setting must release nothing. */
    public long getRetentionMillis(long configuredMillis) {
        return retentionMillis > 0 ? retentionMillis : configuredMillis;
    }

    /** Returns this containment with {@code configuredMillis} as its retention, unless it has one. */
    public Containment withDefaultRetention(long configuredMillis) {
        return new Containment(
                id,
                principal,
                fromMillis,
                createdMillis,
                obsoleteProblem,
                getRetentionMillis(configuredMillis),
                inheritedStartMillis);
    }

    /** Returns the time before which the containment knows no taint. Only a later {@code fromMillis} raises it. */
    public long getSearchStartMillis(long configuredRetentionMillis) {
        long retainedFromMillis = createdMillis - getRetentionMillis(configuredRetentionMillis);
        return Math.max(
                fromMillis,
                inheritedStartMillis > 0 ? Math.min(inheritedStartMillis, retainedFromMillis) : retainedFromMillis);
    }

    /**
     * Returns whether the loss accepted at {@code lossMillis}, or 0 for none, may include the reason of a hold.
     * Of a replaced containment, only the search start is known.
     */
    public boolean mayPrecedeLoss(long lossMillis) {
        return lossMillis > 0 && lossMillis >= getEarliestHoldMillis();
    }

    /** Returns the time from which it, or one that it has replaced, may have been in force. */
    public long getEarliestHoldMillis() {
        return inheritedStartMillis > 0 ? Math.max(fromMillis, inheritedStartMillis) : createdMillis;
    }

    /** Returns whether the principal sent {@code request}, or its original, at {@code fromMillis} or later. */
    public boolean covers(RequestInfo request) {
        Rerun rerun = request.findResubmission();
        long timeMillis = rerun == null ? request.getTimeMillis() : Ids.getTimeMillis(rerun.originalId());
        return principal.equals(request.principal()) && timeMillis >= fromMillis;
    }

    static long getOriginalId(RequestInfo request) {
        Rerun rerun = request.rerun();
        return rerun == null ? request.id() : rerun.originalId();
    }
}
