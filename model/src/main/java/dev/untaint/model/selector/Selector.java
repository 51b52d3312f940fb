package dev.untaint.model.selector;

import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.TraceId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the marked commands: those that satisfy every component that is present, and those of {@code include}.
 * A resubmitted request also matches by the id and time of a request that it replaces. The step that sends one is no
 * command of its principal, and matches only if its id is named.
 *
 * @param fromMillis inclusive; 0 if the administrator gave none
 * @param toMillis inclusive
 * @param requestIds sorted
 * @param traceIds sorted
 * @param excludedIds sorted; the requests that the administrator excluded as honest. {@code requestIds} lacks
 *     them, and what replaces one does not match. Once the repair commits, no containment marks them.
 * @param defaultFromMillis the start of the retained history, if the selector starts there because the administrator
 *     gave no start; else 0. Included traces have no other start.
 * @param childFilter present if the selector was resolved to {@code requestIds}, and has a default start or omits a
 *     descendant of an expired request
 */
public record Selector(
        @Nullable String principal,
        long fromMillis,
        long toMillis,
        long @Nullable [] requestIds,
        @Nullable List<TraceId> traceIds,
        @Since(4) long @Nullable [] excludedIds,
        @Since(4) @Nullable Inclusion include,
        @Since(4) long defaultFromMillis,
        @Since(7) @Nullable ChildFilter childFilter) {
    /** Matches no request. */
    public static final Selector NONE = new Selector(null, 0, 0, new long[0], null);

    public Selector(
            @Nullable String principal,
            long fromMillis,
            long toMillis,
            long @Nullable [] requestIds,
            @Nullable List<TraceId> traceIds,
            long @Nullable [] excludedIds,
            @Nullable Inclusion include,
            long defaultFromMillis) {
        this(principal, fromMillis, toMillis, requestIds, traceIds, excludedIds, include, defaultFromMillis, null);
    }

    public Selector(
            @Nullable String principal,
            long fromMillis,
            long toMillis,
            long @Nullable [] requestIds,
            @Nullable List<TraceId> traceIds,
            long @Nullable [] excludedIds) {
        this(principal, fromMillis, toMillis, requestIds, traceIds, excludedIds, null, 0);
    }

    public Selector(
            @Nullable String principal,
            long fromMillis,
            long toMillis,
            long @Nullable [] requestIds,
            @Nullable List<TraceId> traceIds) {
        this(principal, fromMillis, toMillis, requestIds, traceIds, null);
    }

    public Selector withInclusion(@Nullable Inclusion other) {
        return new Selector(
                principal,
                fromMillis,
                toMillis,
                requestIds,
                traceIds,
                excludedIds,
                other,
                defaultFromMillis,
                childFilter);
    }

    /** Returns whether the retention limits the search, so that a repair can also stop older requests' pending work. */
    public boolean hasDefaultStart() {
        return defaultFromMillis != 0;
    }

    public boolean matches(RequestInfo request) {
        return matchesTerms(request) || includes(request);
    }

    /**
     * Decides on a recorded request, a pending child or a pending effect. One from before the default start matches if
     * its request or an ancestor would have matched without that start, and none of them is excluded. A child counts
     * from its first step, as it does for the retention, so one that may have expired steps never matches for certain.
     */
    public Match matches(RequestOrigin origin) {
        return matches(origin.request()) ? Match.YES : matchExpired(origin);
    }

    /** Like {@link #matches(RequestOrigin)}, but no request from the default start on matches. */
    public Match matchExpired(RequestOrigin origin) {
        RequestInfo request = origin.request();
        if (request.getTimeMillis() >= defaultFromMillis || request.isReconciler()) {
            return Match.NO;
        }
        Match isIncluded = include == null ? Match.NO : matchTraces(include.traceIds(), origin);
        boolean hasExpiredSteps = origin.startMillis() - Timestamps.MAX_SKEW_MILLIS < defaultFromMillis;
        return isIncluded.or(matchExpiredTerms(origin)).and(hasExpiredSteps ? Match.UNKNOWN : Match.YES);
    }

    private Match matchExpiredTerms(RequestOrigin origin) {
        RequestInfo request = origin.request();
        if (fromMillis != defaultFromMillis
                || isExcluded(request.id())
                || isExcluded(request.parentId())
                || !new Selector(principal, 0, Long.MAX_VALUE, null, null, excludedIds).matchesTerms(request)) {
            return Match.NO;
        } else if (requestIds != null && Arrays.binarySearch(requestIds, request.id()) >= 0) {
            return Match.YES;
        } else if (requestIds != null && childFilter == null) {
            return Match.UNKNOWN; // Up to schema version 6, a resolved selector has not kept its criteria.
        }
        ChildFilter criteria = Objects.requireNonNullElse(childFilter, ChildFilter.NONE);
        return ChildFilter.matchRootCall(criteria.rootCall(), origin.ancestry(), toMillis)
                .and(traceIds == null ? Match.YES : matchTraces(traceIds, origin))
                .and(matchTraces(criteria.excludedTraceIds(), origin).negate())
                .and(ChildFilter.matchHandlers(criteria.excludedHandlers(), origin.ancestry())
                        .negate());
    }

    private static Match matchTraces(List<TraceId> sortedIds, RequestOrigin origin) {
        return !sortedIds.isEmpty() && origin.mayLackTraceId()
                ? Match.UNKNOWN
                : Match.of(Collections.binarySearch(sortedIds, origin.request().traceId()) >= 0);
    }

    /**
     * Returns whether {@code request} is a child that the terms mark from a start that the administrator gave. Its
     * root may then be an honest request from before that start. A resolved selector has {@code excludedIds}, and
     * any other with {@code requestIds} names each child.
     */
    public boolean marksChildByRange(RequestInfo request) {
        return request.parentId() != Ids.NONE
                && fromMillis > defaultFromMillis
                && (requestIds == null || excludedIds != null)
                && request.findResubmission() == null
                && matchesTerms(request)
                && !includes(request);
    }

    public boolean includes(RequestInfo request) {
        return include != null && include.matches(request, defaultFromMillis) && !request.isReconciler();
    }

    /**
     * Returns the named ids that select {@code request}: its own, and those of requests that it replaces. The list is
     * empty if the request also matches without a named id.
     */
    public List<Long> listSelectingIds(RequestInfo request) {
        boolean hasTerms = matchesTerms(request);
        if ((hasTerms && requestIds == null) || (include != null && include.matchesTrace(request, defaultFromMillis))) {
            return List.of();
        }
        return Stream.concat(Stream.of(request.id()), request.listReplacedIds().stream())
                .filter(id -> (hasTerms && (id == request.id() ? matchesOwnId(request) : matchesId(id)))
                        || (include != null && include.namesId(id)))
                .toList();
    }

    /** Returns whether {@code request} is that of a step that sends a resubmitted request, or lacks its time. */
    static boolean matchesOnlyIfNamed(RequestInfo request) {
        Rerun rerun = request.findResubmission();
        // Schema version 3 has no sender id.
        return rerun == null
                ? !request.hasTime()
                : !request.isResubmitted() && (request.id() == rerun.senderId() || request.parentId() == Ids.NONE);
    }

    /** Returns the time after which no command is marked. */
    public long getEndMillis() {
        return include == null ? toMillis : Math.max(toMillis, include.toMillis());
    }

    /** Returns the start of the search by principal or trace id, or {@link Long#MAX_VALUE} if there is none. */
    public long getSearchStartMillis() {
        return Math.min(
                requestIds == null ? fromMillis : Long.MAX_VALUE,
                include == null || include.traceIds().isEmpty() ? Long.MAX_VALUE : defaultFromMillis);
    }

    /** Returns the sorted request ids that are named, and that lie in their time range or have no time. */
    public long[] listNamedIds() {
        return LongStream.concat(
                        requestIds == null
                                ? LongStream.empty()
                                : Arrays.stream(requestIds).filter(id -> Ids.isDerived(id) || matchesId(id)),
                        include == null
                                ? LongStream.empty()
                                : Arrays.stream(include.requestIds()).filter(include::namesId))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Evaluates all components but {@code include}. */
    public boolean matchesTerms(RequestInfo request) {
        if ((principal != null && !principal.equals(request.principal()))
                || request.isReconciler()
                || (traceIds != null && Collections.binarySearch(traceIds, request.traceId()) < 0)) {
            return false;
        }
        Rerun rerun = request.rerun();
        if (rerun == null) {
            return matchesId(request.id());
        }
        return (requestIds != null || !matchesOnlyIfNamed(request))
                && !isExcluded(request.id())
                && !isExcluded(rerun.requestId())
                && !isExcluded(rerun.originalId())
                && rerun.earlierIds().stream().noneMatch(this::isExcluded)
                && rerun.listCounterpartIds().stream().noneMatch(this::isExcluded)
                && (matchesOwnId(request)
                        || request.listReplacedIds().stream().anyMatch(id -> matchesReplacedId(request, id)));
    }

    /** A default start only bounds the history, and a retained request can replace a child that was sent before it. */
    private boolean matchesReplacedId(RequestInfo request, long replacedId) {
        boolean hasNoStart = fromMillis == defaultFromMillis && Ids.getTimeMillis(request.id()) >= fromMillis;
        return matchesId(replacedId, Ids.getTimeMillis(replacedId), hasNoStart ? 0 : fromMillis);
    }

    /** Evaluates the components that depend on the id alone. A derived id has no time, so it does not match. */
    public boolean matchesId(long requestId) {
        return !Ids.isDerived(requestId) && matchesId(requestId, Ids.getTimeMillis(requestId), fromMillis);
    }

    /** A released child also has the ids under which it was sent and held, which the reports show. */
    private boolean matchesOwnId(RequestInfo request) {
        long timeMillis = request.getTimeMillis();
        return matchesId(request.id(), timeMillis, fromMillis)
                || matchesId(request.getHeldId(), timeMillis, fromMillis)
                || matchesId(request.getSentId(), timeMillis, fromMillis);
    }

    private boolean matchesId(long requestId, long timeMillis, long startMillis) {
        return timeMillis >= startMillis
                && timeMillis <= toMillis
                && (requestIds == null || Arrays.binarySearch(requestIds, requestId) >= 0);
    }

    private boolean isExcluded(long requestId) {
        return excludedIds != null && Arrays.binarySearch(excludedIds, requestId) >= 0;
    }
}
