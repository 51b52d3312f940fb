package dev.untaint.model.replay;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call in a corrected history. It replaces every earlier revision with its request id and path. The root call of each
 * request that is rerun, restored or removed has one, if it has a record. A callee of a removed request has none if it
 * only read.
 *
 * @param path the original's; see also {@link DerivedIds#createCalleePath}. A step without details or without a
 *     handler is a call of its own, whose path starts with {@code @}.
 * @param execution present for the kind {@code RERUN}
 * @param orders one for each step, counting those without a record. Those of steps without ops are meaningless.
 * @param binding present for the root of a child request whose send a repair has changed. A callee without a
 *     record has one too, of which only the address of its caller counts.
 * @param keyedRun only for a call without a record
 */
@Evolvable
public record CallRevision(
        RequestInfo request,
        String path,
        String handler,
        Kind kind,
        @Nullable CallExecution execution,
        @Nullable OriginalOutline outline,
        List<StepOrder> orders,
        @Nullable ChildBinding binding,
        @Nullable KeyedRun keyedRun,
        CallChanges changes) {
    public static final Codec<CallRevision> CODEC = Codecs.get(CallRevision.class);

    /** Returns whether this is the root of a child request without an original, which may be held or removed. */
    public boolean isNewChildRoot() {
        return changes.newChild() != null;
    }

    /** Returns the last send that a repair has given the root of a child request, even if this one takes it away. */
    public @Nullable ChildBinding findSend() {
        return binding != null && binding.input() != null ? binding : changes.lastSend();
    }

    /** Returns the time of the request's id, or for the root of a new child, when it is or was due. */
    public long getTimeMillis() {
        CallChanges.NewChild child = changes.newChild();
        return child != null ? child.dueMillis() : Ids.getTimeMillis(request.id());
    }

    /** The ordinals are part of the format. */
    public enum Kind {
        /** Withdraws the same run's earlier revisions: the repair does not change the call. */
        UNCHANGED,
        /** The call has its original's steps: it is restored or moved, or one of its callees has changed. */
        ORIGINAL,
        RERUN,
        /** The call has no step: its request is removed, or its caller does not make it. */
        REMOVED
    }
}
