package dev.untaint.model.record;

import dev.untaint.model.id.Ids;
import java.util.List;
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
    /** The principal of reconcilers and of their descendants. No client may have it. */
    public static final String RECONCILER_PRINCIPAL = "untaint:reconciler";

    /** The principal of an import's commands. No client may have it. */
    public static final String IMPORT_PRINCIPAL = "untaint:import";

    public RequestInfo(long id, long parentId, String principal, TraceId traceId) {
        this(id, parentId, principal, traceId, null);
    }

    /** Returns whether this is the one step of a reconciler, which nothing marks. */
    public boolean isReconciler() {
        return parentId == Ids.NONE && principal.equals(RECONCILER_PRINCIPAL);
    }

    public boolean isReconcilerDescendant() {
        return parentId != Ids.NONE && principal.equals(RECONCILER_PRINCIPAL);
    }

    /** Returns false for the descendants and the sender of a resubmitted request, too. */
    public boolean isResubmitted() {
        return rerun != null && rerun.requestId() == id && !rerun.isRedelivery();
    }

    /** Returns {@link #rerun}, unless that only names the id under which a replay has sent this request. */
    public @Nullable Rerun findResubmission() {
        return rerun == null || rerun.isRedelivery() ? null : rerun;
    }

    /**
     * Returns the time by which selectors, containments and searches decide on this request. For a child that a replay
     * has added, that is the time of its send, also after a release. Without {@link #hasTime}, it is that of the id.
     */
    public long getTimeMillis() {
        return rerun != null && rerun.isRedelivery() && rerun.originalMillis() != 0
                ? rerun.originalMillis()
                : Ids.getTimeMillis(id);
    }

    /** Returns false for a derived id without {@link #withSendMillis}, and for a release before schema version 12. */
    public boolean hasTime() {
        if (rerun != null && rerun.isRedelivery()) {
            return rerun.originalMillis() != 0;
        }
        return !Ids.isDerived(id);
    }

    /** Returns this request with {@code sendMillis} as its time if its id is derived, and otherwise unchanged. */
    public RequestInfo withSendMillis(long sendMillis) {
        return Ids.isDerived(id)
                ? new RequestInfo(id, parentId, principal, traceId, Rerun.createRedelivery(1, id, id, id, sendMillis))
                : this;
    }

    /** Returns the id that handlers see. For a child request, that is what {@code send} has returned. */
    public long getSentId() {
        return rerun != null && rerun.isRedelivery() ? rerun.firstOriginalId() : id;
    }

    /** Returns the id under which a repair has held this request, or {@link #id} if it is not a released child. */
    public long getHeldId() {
        return rerun != null && rerun.isRedelivery() ? rerun.originalId() : id;
    }

    /** Returns the child request {@code childId} that this one sends. */
    public RequestInfo createChild(long childId) {
        return new RequestInfo(childId, id, principal, traceId, rerun == null ? null : rerun.createChild(childId));
    }

    /**
     * Returns the undone requests whose work this one repeats. A new descendant without a certain counterpart
     * stands for each of the original's descendants that it may repeat.
     */
    public List<Long> listReplacedIds() {
        return rerun == null || rerun.isRedelivery() ? List.of() : rerun.listReplacedIds(id);
    }
}
