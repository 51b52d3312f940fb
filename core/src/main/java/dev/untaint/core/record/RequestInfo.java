package dev.untaint.core.record;

import org.jspecify.annotations.Nullable;

/**
 * What every call and step of a request carries.
 *
 * @param parentId the sender of a child request, or {@link Ids#NONE}
 * @param rerun present for a resubmitted request and its descendants, and on the step that sends one
 */
public record RequestInfo(
        long id,
        long parentId,
        String principal,
        TraceId traceId,
        @Nullable Rerun rerun) {
    public RequestInfo(long id, long parentId, String principal, TraceId traceId) {
        this(id, parentId, principal, traceId, null);
    }

    /** Returns false for the descendants and the sender of a resubmitted request, too. */
    public boolean isResubmitted() {
        return rerun != null && rerun.requestId() == id;
    }
}
