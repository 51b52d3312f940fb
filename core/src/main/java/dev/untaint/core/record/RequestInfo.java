package dev.untaint.core.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every call and step of a request carries.
 *
 * @param parentId the sender of a child request, or {@link Ids#NONE}
 * @param rerun present for a resubmitted request and its descendants, and on the step that sends one. A child request
 *     that a replay has sent has one too.
 */
public record RequestInfo(
        long id,
        long parentId,
        String principal,
        TraceId traceId,
        @Nullable Rerun rerun) {
    /** The principal of reconcilers and of their descendants. No client may have it. */
    public static final String RECONCILER_PRINCIPAL = "untaint:reconciler";

    public RequestInfo(long id, long parentId, String principal, TraceId traceId) {
        this(id, parentId, principal, traceId, null);
    }

    /** Returns false for the descendants and the sender of a resubmitted request, too. */
    public boolean isResubmitted() {
        return rerun != null && rerun.requestId() == id && !rerun.isRedelivery();
    }

    /** Returns {@link #rerun}, unless that only names the id under which a replay has sent this request. */
    public @Nullable Rerun findResubmission() {
        return rerun == null || rerun.isRedelivery() ? null : rerun;
    }

    /** Returns the id that handlers see. For a child request, that is what {@code send} has returned. */
    public long getSentId() {
        return rerun != null && rerun.isRedelivery() ? rerun.originalId() : id;
    }

    /** Returns whether this is the one step of a reconciler, which nothing marks. */
    public boolean isReconciler() {
        return parentId == Ids.NONE && principal.equals(RECONCILER_PRINCIPAL);
    }

    /** Returns the child request {@code childId} that this one sends. */
    public RequestInfo createChild(long childId) {
        return new RequestInfo(
                childId,
                id,
                principal,
                traceId,
                rerun != null && rerun.requestId() == childId ? rerun : findResubmission());
    }

    /**
     * Returns the undone requests whose work this one repeats. New descendants are not paired with the original's, so
     * each of them stands for all of those.
     */
    public List<Long> listReplacedIds() {
        return rerun == null || rerun.isRedelivery() ? List.of() : rerun.listReplacedIds(id);
    }
}
