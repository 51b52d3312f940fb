package dev.untaint.core.repair;

import dev.untaint.core.record.TraceId;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the repair of {@code epoch} omits only because they are past the retention.
 *
 * @param beforeMillis exclusive
 * @param principal null unless the selector's principal is all that a pending effect has to match
 * @param traceIds sorted; those of the selector, if their pending effects match
 * @param tracePrincipal the selector's principal, if it narrows {@code traceIds}
 * @param includedTraceIds sorted; they match for every principal
 * @param includedBeforeMillis exclusive; it replaces {@code beforeMillis} for {@code includedTraceIds}
 */
public record ExpiredScope(
        int epoch,
        long beforeMillis,
        @Nullable String principal,
        List<TraceId> traceIds,
        @Nullable String tracePrincipal,
        List<TraceId> includedTraceIds,
        long includedBeforeMillis) {
    /** Every directive repeats the scopes of all repairs that its shard has not finished. */
    public static final int MAX_TRACE_IDS = 1_000;

    /** Returns null unless the selector has a default start. A pending effect has no root call. */
    public static @Nullable ExpiredScope create(Closure closure) {
        Selector selector = closure.selector();
        if (!selector.hasDefaultStart()) {
            return null;
        }
        // With an explicit from or request ids, the default start is that of the included traces alone.
        boolean appliesTerms = selector.fromMillis() == selector.defaultFromMillis();
        List<TraceId> traceIds = selector.traceIds();
        Inclusion include = selector.include();
        return new ExpiredScope(
                closure.epoch(),
                Math.min(selector.fromMillis(), selector.toMillis() + 1),
                appliesTerms && traceIds == null ? selector.principal() : null,
                limitTraceIds(appliesTerms && selector.requestIds() == null ? traceIds : null),
                traceIds == null ? null : selector.principal(),
                limitTraceIds(include == null ? null : include.traceIds()),
                selector.defaultFromMillis());
    }

    private static List<TraceId> limitTraceIds(@Nullable List<TraceId> traceIds) {
        return traceIds != null && traceIds.size() <= MAX_TRACE_IDS ? traceIds : List.of();
    }

    public boolean canMatchEffects() {
        return principal != null || !traceIds.isEmpty() || !includedTraceIds.isEmpty();
    }

    /** {@code timeMillis} is the time of the request's id. */
    public boolean matchesRequest(long timeMillis, String requestPrincipal, TraceId traceId) {
        return (timeMillis < beforeMillis && matchesTerms(requestPrincipal, traceId))
                || (timeMillis < includedBeforeMillis && containsTraceId(includedTraceIds, traceId));
    }

    private boolean matchesTerms(String requestPrincipal, TraceId traceId) {
        return requestPrincipal.equals(principal)
                || (containsTraceId(traceIds, traceId)
                        && (tracePrincipal == null || tracePrincipal.equals(requestPrincipal)));
    }

    private static boolean containsTraceId(List<TraceId> sortedIds, TraceId traceId) {
        return !traceId.equals(TraceId.NONE) && Collections.binarySearch(sortedIds, traceId) >= 0;
    }
}
