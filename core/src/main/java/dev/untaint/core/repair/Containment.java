package dev.untaint.core.repair;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;

/**
 * A principal whose commands are refused, whose child requests wait, and whose taint closure has its effects held.
 *
 * @param fromMillis earlier requests of the principal taint nothing
 * @param obsoleteProblem why a release of schema version 3 stopped tracing the closure; it has no effect on holds
 */
public record Containment(long id, String principal, long fromMillis, long createdMillis, String obsoleteProblem) {
    /** Returns whether the principal sent {@code request}, or its original, at {@code fromMillis} or later. */
    public boolean covers(RequestInfo request) {
        return principal.equals(request.principal())
                && Ids.getTimeMillis(getOriginalId(request)) >= fromMillis
                && !request.isReconciler();
    }

    static long getOriginalId(RequestInfo request) {
        Rerun rerun = request.findResubmission();
        return rerun == null ? request.id() : rerun.originalId();
    }
}
