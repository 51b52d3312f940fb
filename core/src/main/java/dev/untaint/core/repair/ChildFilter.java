package dev.untaint.core.repair;

import dev.untaint.core.record.TraceId;
import dev.untaint.core.selection.RootCallFilter;
import java.util.Collections;
import java.util.List;

/**
 * The criteria from which a selector's request ids were resolved. They still apply to a child request that the
 * resolution could not find, because it had no step and its sender had expired.
 *
 * @param excludedTraceIds sorted
 * @param excludedHandlers each as {@code service/name}. If there is any, no child matches, since it may be the handler
 *     of an expired ancestor.
 */
public record ChildFilter(RootCallFilter rootCall, List<TraceId> excludedTraceIds, List<String> excludedHandlers) {
    public boolean hasExcludedHandlers() {
        return !excludedHandlers.isEmpty();
    }

    boolean matchesChild(TraceId traceId, String service, String handler) {
        return rootCall.matches(service, handler)
                && !hasExcludedHandlers()
                && Collections.binarySearch(excludedTraceIds, traceId) < 0;
    }
}
