package dev.untaint.core.repair;

import dev.untaint.core.codec.Since;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.TraceId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the marked commands: those that satisfy every component that is present.
 *
 * @param fromMillis inclusive; 0 if the administrator gave none
 * @param toMillis inclusive
 * @param requestIds sorted
 * @param traceIds sorted
 * @param excludedIds sorted; the requests that the administrator excluded as honest. They do not affect
 *     {@link #matches}, since {@code requestIds} lacks them. Once the repair commits, no containment marks them.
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
        long timeMillis = Ids.getTimeMillis(request.id());
        return timeMillis >= fromMillis
                && timeMillis <= toMillis
                && (principal == null || principal.equals(request.principal()))
                && (requestIds == null || Arrays.binarySearch(requestIds, request.id()) >= 0)
                && (traceIds == null || Collections.binarySearch(traceIds, request.traceId()) >= 0);
    }
}
