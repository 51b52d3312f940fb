package dev.untaint.model.selector;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.TraceId;
import java.util.List;

/**
 * The criteria from which a selector's request ids were resolved. {@link Selector#matches(RequestOrigin)} applies them
 * to the work of expired requests, which the resolution could not find.
 *
 * @param excludedTraceIds sorted
 * @param excludedHandlers each as {@code service/name}, or as a name that matches in every service
 */
public record ChildFilter(RootCallFilter rootCall, List<TraceId> excludedTraceIds, List<String> excludedHandlers) {
    static final ChildFilter NONE = new ChildFilter(RootCallFilter.NONE, List.of(), List.of());

    public boolean hasExcludedHandlers() {
        return !excludedHandlers.isEmpty();
    }

    /** Returns whether a request of {@code ancestry} up to {@code toMillis} has the root call. */
    public static Match matchRootCall(RootCallFilter rootCall, Ancestry ancestry, long toMillis) {
        return ancestry.entries().stream()
                .filter(entry -> !entry.isOriginalTime())
                .map(entry -> {
                    boolean isInRange = Ids.getTimeMillis(entry.requestId()) <= toMillis;
                    // An unknown entry stands for its request and for all earlier ones.
                    return entry.isKnown() || (isInRange && rootCall.equals(RootCallFilter.NONE))
                            ? Match.of(isInRange && rootCall.matches(entry))
                            : Match.UNKNOWN;
                })
                .reduce(Match.NO, Match::or);
    }

    /** Returns whether a request of {@code ancestry} has one of {@code handlers}. */
    public static Match matchHandlers(List<String> handlers, Ancestry ancestry) {
        return ancestry.entries().stream()
                .map(entry -> entry.isKnown() || handlers.isEmpty()
                        ? Match.of(handlers.stream().anyMatch(name -> new RootCallFilter(null, name).matches(entry)))
                        : Match.UNKNOWN)
                .reduce(Match.NO, Match::or);
    }
}
