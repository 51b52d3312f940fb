package dev.untaint.model.selector;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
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
        return namesId(request.id())
                || namesId(request.getHeldId())
                || namesId(request.getSentId())
                || request.listReplacedIds().stream().anyMatch(this::namesId)
                || matchesTrace(request, fromMillis);
    }

    boolean matchesTrace(RequestInfo request, long fromMillis) {
        return Collections.binarySearch(traceIds, request.traceId()) >= 0
                && !Selector.matchesOnlyIfNamed(request)
                && (isInRange(request.getTimeMillis(), fromMillis)
                        || request.listReplacedIds().stream()
                                .anyMatch(id -> isInRange(Ids.getTimeMillis(id), fromMillis)));
    }

    boolean namesId(long requestId) {
        return Arrays.binarySearch(requestIds, requestId) >= 0
                && (Ids.isDerived(requestId) || isInRange(Ids.getTimeMillis(requestId), 0));
    }

    private boolean isInRange(long timeMillis, long fromMillis) {
        return timeMillis >= fromMillis && timeMillis <= toMillis;
    }
}
