package dev.untaint.core.repair;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.TraceId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The commands that a {@link Selector} marks whatever its other components say. Both lists are sorted.
 *
 * @param toMillis inclusive; the creation of the repair, after which no command is marked
 */
public record Inclusion(long[] requestIds, List<TraceId> traceIds, long toMillis) {
    /** A trace is included from {@code fromMillis} on. */
    boolean matches(RequestInfo request, long fromMillis) {
        return namesId(request.id()) || matchesIndirectly(request, fromMillis);
    }

    /** Returns whether the request matches by its trace id, or by the id of a request that it replaces. */
    boolean matchesIndirectly(RequestInfo request, long fromMillis) {
        boolean hasTrace = Collections.binarySearch(traceIds, request.traceId()) >= 0;
        for (long replacedId : request.listReplacedIds()) {
            if (namesId(replacedId) || (hasTrace && isInRange(replacedId, fromMillis))) {
                return true;
            }
        }
        return hasTrace && isInRange(request.id(), fromMillis);
    }

    boolean namesId(long requestId) {
        return Arrays.binarySearch(requestIds, requestId) >= 0 && isInRange(requestId, 0);
    }

    private boolean isInRange(long requestId, long fromMillis) {
        long timeMillis = Ids.getTimeMillis(requestId);
        return timeMillis >= fromMillis && timeMillis <= toMillis;
    }
}
