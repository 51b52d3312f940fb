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
 */
public record ExpiredScope(
        int epoch,
        long beforeMillis,
        @Nullable String principal,
        List<TraceId> traceIds,
        @Nullable String tracePrincipal) {
    /** Every directive repeats the scopes of all repairs that its shard has not finished. */
    public static final int MAX_TRACE_IDS = 1_000;

    /** Returns null unless the selector has a default start. A pending effect has no root call. */
    public static @Nullable ExpiredScope create(Closure closure) {
        Selector selector = closure.selector();
        if (selector.fromMillis() == 0 || selector.fromMillis() != selector.defaultFromMillis()) {
            return null;
        }
        List<TraceId> traceIds = selector.traceIds();
        return new ExpiredScope(
                closure.epoch(),
                Math.min(selector.fromMillis(), selector.toMillis() + 1),
                traceIds == null ? selector.principal() : null,
                traceIds != null && traceIds.size() <= MAX_TRACE_IDS && selector.requestIds() == null
                        ? traceIds
                        : List.of(),
                traceIds == null ? null : selector.principal());
    }

    public boolean canMatchEffects() {
        return principal != null || !traceIds.isEmpty();
    }

    /** Evaluates all components but {@code beforeMillis}. */
    public boolean matchesTerms(String requestPrincipal, TraceId traceId) {
        return requestPrincipal.equals(principal)
                || (!traceId.equals(TraceId.NONE)
                        && Collections.binarySearch(traceIds, traceId) >= 0
                        && (tracePrincipal == null || tracePrincipal.equals(requestPrincipal)));
    }
}
