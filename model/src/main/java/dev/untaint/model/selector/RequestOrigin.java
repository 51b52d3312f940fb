package dev.untaint.model.selector;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.store.StoredEffect;

/**
 * All that a {@link Selector} needs to decide on a recorded request, a pending child or a pending effect.
 *
 * @param startMillis a time before which the request has no step that the repair would have to undo
 */
public record RequestOrigin(RequestInfo request, Ancestry ancestry, long startMillis) {
    /** Requires the first step of a child request. */
    public static RequestOrigin ofFirstStep(String service, StreamRecord.Step step) {
        RequestInfo request = step.request();
        Ancestry recorded = step.details().ancestry();
        return new RequestOrigin(
                request,
                recorded.orUnknown(request.parentId()).append(request.id(), service, step.handler()),
                step.timeMillis());
    }

    /** The child has no step before {@code earliestStartMillis}, by the clock of its sender or its receiver. */
    public static RequestOrigin ofPendingChild(RequestInfo child, Ancestry ancestry, long earliestStartMillis) {
        return new RequestOrigin(child, ancestry, earliestStartMillis - Timestamps.MAX_SKEW_MILLIS);
    }

    /** {@code child} has been added by a replay, and has its time. It has no step before {@code dueMillis}. */
    public static RequestOrigin ofNewChild(RequestInfo child, String service, String handler, long dueMillis) {
        long timeId = Ids.create(child.getTimeMillis(), 0, false, 0);
        Ancestry ancestors = Ancestry.NONE.orUnknown(Ids.isDerived(child.parentId()) ? timeId : child.parentId());
        // A selector allows for the skew of live clocks, which the corrected history lacks.
        return new RequestOrigin(
                child, ancestors.append(timeId, service, handler), dueMillis + Timestamps.MAX_SKEW_MILLIS);
    }

    /** The child has no step before {@code nowMillis}. */
    public static RequestOrigin ofHeldChild(HeldChild child, long nowMillis) {
        return ofNewChild(
                child.getChild(),
                child.send().service(),
                child.send().handler(),
                Math.max(child.dueMillis(), nowMillis));
    }

    /** An effect can be cancelled without the steps of its request. */
    public static RequestOrigin ofEffect(StoredEffect effect) {
        return new RequestOrigin(
                new RequestInfo(effect.requestId(), Ids.NONE, effect.principal(), effect.traceId())
                        .withSendMillis(effect.getRequestMillis()),
                effect.ancestry()
                        .orUnknown(
                                Ids.isDerived(effect.requestId())
                                        ? effect.emit().effectId()
                                        : effect.requestId()),
                Long.MAX_VALUE);
    }

    /** The releases that stored an effect without an ancestry include some that stored no trace id. */
    boolean mayLackTraceId() {
        return request.traceId().equals(TraceId.NONE)
                && ancestry.entries()
                        .equals(Ancestry.NONE.orUnknown(request.id()).entries());
    }
}
