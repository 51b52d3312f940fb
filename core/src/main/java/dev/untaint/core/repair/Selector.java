package dev.untaint.core.repair;

import dev.untaint.core.codec.Since;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.TraceId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the marked commands: those that satisfy every component that is present. A resubmitted request also
 * matches by the id and time of a request that it replaces.
 *
 * @param fromMillis inclusive; 0 if the administrator gave none
 * @param toMillis inclusive
 * @param requestIds sorted
 * @param traceIds sorted
 * @param excludedIds sorted; the requests that the administrator excluded as honest. {@code requestIds} lacks
 *     them, and what replaces one does not match. Once the repair commits, no containment marks them.
 */
public record Selector(
        @Nullable String principal,
        long fromMillis,
        long toMillis,
        long @Nullable [] requestIds,
        @Nullable List<TraceId> traceIds,
        @Since(4) long @Nullable [] excludedIds) {

    public Selector(
            @Nullable String principal,
            long fromMillis,
            long toMillis,
            long @Nullable [] requestIds,
            @Nullable List<TraceId> traceIds) {
        this(principal, fromMillis, toMillis, requestIds, traceIds, null);
    }

    public boolean matches(RequestInfo request) {
        if ((principal != null && !principal.equals(request.principal()))
                || (traceIds != null && Collections.binarySearch(traceIds, request.traceId()) < 0)) {
            return false;
        }
        Rerun rerun = request.rerun();
        if (rerun == null) {
            return matchesId(request.id());
        }
        return !isExcluded(request.id())
                && !isExcluded(rerun.originalId())
                && rerun.earlierIds().stream().noneMatch(this::isExcluded)
                && (matchesId(request.id())
                        || request.listReplacedIds().stream().anyMatch(this::matchesId));
    }

    /** Evaluates the components that depend on the id alone. */
    public boolean matchesId(long requestId) {
        long timeMillis = Ids.getTimeMillis(requestId);
        return timeMillis >= fromMillis
                && timeMillis <= toMillis
                && (requestIds == null || Arrays.binarySearch(requestIds, requestId) >= 0);
    }

    private boolean isExcluded(long requestId) {
        return excludedIds != null && Arrays.binarySearch(excludedIds, requestId) >= 0;
    }
}
