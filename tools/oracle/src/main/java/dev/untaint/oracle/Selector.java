package dev.untaint.oracle;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The commands that an administrator marked. A null component matches every command. The time bounds are inclusive, in
 * milliseconds since the Unix epoch.
 */
public record Selector(
        @Nullable String principal,
        long fromMillis,
        long toMillis,
        @Nullable Set<Long> requestIds,
        @Nullable Set<String> traceIds) {

    /** Each of {@code traceIds} stands for its {@code toString()}. */
    public static Selector of(
            @Nullable String principal,
            long fromMillis,
            long toMillis,
            long @Nullable [] requestIds,
            @Nullable List<?> traceIds) {
        return new Selector(
                principal,
                fromMillis,
                toMillis,
                requestIds == null ? null : new LongOpenHashSet(requestIds),
                traceIds == null
                        ? null
                        : traceIds.stream().map(Object::toString).collect(Collectors.toSet()));
    }

    public static Selector ofPrincipal(String principal, long fromMillis, long toMillis) {
        return new Selector(principal, fromMillis, toMillis, null, null);
    }

    public static Selector ofRequestIds(Set<Long> requestIds) {
        return new Selector(null, Long.MIN_VALUE, Long.MAX_VALUE, requestIds, null);
    }

    public boolean matches(long requestId, String requestPrincipal, String traceId) {
        return (principal == null || principal.equals(requestPrincipal))
                && (traceIds == null || traceIds.contains(traceId))
                && matchesId(requestId);
    }

    /** Evaluates the conditions that need no step of the request. */
    boolean matchesId(long requestId) {
        long timeMillis = RequestIds.getTimeMillis(requestId);
        return fromMillis <= timeMillis
                && timeMillis <= toMillis
                && (requestIds == null || requestIds.contains(requestId));
    }
}
