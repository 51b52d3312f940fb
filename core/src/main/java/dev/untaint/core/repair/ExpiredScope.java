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
        List<TraceId> effectTraceIds = listEffectTraceIds(selector);
        return new ExpiredScope(
                closure.epoch(),
                Math.min(selector.fromMillis(), selector.toMillis() + 1),
                traceIds == null ? selector.principal() : null,
                effectTraceIds.size() <= MAX_TRACE_IDS ? effectTraceIds : List.of(),
                traceIds == null ? null : selector.principal());
    }

    /** Included traces match for every principal, so they cannot share a list that {@code tracePrincipal} narrows. */
    private static List<TraceId> listEffectTraceIds(Selector selector) {
        List<TraceId> traceIds = selector.traceIds();
        if (traceIds != null) {
            return selector.requestIds() == null ? traceIds : List.of();
        }
        Inclusion include = selector.include();
        return include == null ? List.of() : include.traceIds();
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
