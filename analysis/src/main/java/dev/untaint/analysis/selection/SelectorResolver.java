package dev.untaint.analysis.selection;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.ChildFilter;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commands a {@link Selection} marks. The service and the handler of a request, and its ancestors, are
 * not in every one of its records, so the tracer cannot test them: they are decided here, once, from the root calls.
 * One thread uses it, for one selection.
 */
public final class SelectorResolver {
    private static final int MAX_EXAMPLES = 10;

    private final RequestSource source;
    private final RequestFinder finder;
    private final long retainedFromMillis;
    private final long defaultStartMillis;
    private final List<String> warnings = new ArrayList<>();

    public SelectorResolver(RequestSource source, RetentionWindow window) {
        this.source = source;
        finder = new RequestFinder(source);
        retainedFromMillis = window.retainedFromMillis();
        defaultStartMillis = window.defaultStartMillis();
    }

    /** Returns what the administrator must be told of a selector that {@link #createSelector} has given a start. */
    public static Optional<String> describeDefaultStart(Selector selector) {
        return !selector.hasDefaultStart()
                ? Optional.empty()
                : Optional.of("the selection starts at " + Instant.ofEpochMilli(selector.defaultFromMillis())
                        + ", the oldest time that the history covers; earlier commands are past retention,"
                        + " and are not undone; the list expired-work has those of their waiting child requests and"
                        + " pending effects that applying the plan stops, or on which it cannot decide");
    }

    /** Returns the warning for a resolved selector whose {@code exclude.handlers} may concern expired requests. */
    public static Optional<String> describeHandlerExclusion(Selector selector) {
        return Optional.ofNullable(selector.childFilter())
                .filter(ChildFilter::hasExcludedHandlers)
                .map(_ -> "with exclude.handlers, the repair neither marks nor drops a descendant of a command that is"
                        + " past retention, if an earlier release has recorded it without that command's handler;"
                        + " if such requests may be forged, plan another repair without exclude.handlers");
    }

    /** Returns the selector for the tracer. It searches the history only if the criteria need that. */
    public Selector createSelector(Selection selection) throws InterruptedException {
        return selection.needsResolution() ? resolve(selection).selector() : addDefaultStart(selection.selector());
    }

    public Resolution resolve(Selection selection) throws InterruptedException {
        Selector base = addDefaultStart(selection.selector());
        checkRetention(base);
        describeDefaultStart(base).ifPresent(warnings::add);
        source.awaitRecords(base.getEndMillis());
        Map<Long, FoundRequest> candidates = finder.findRequests(base.withInclusion(null));
        Inclusion include = Objects.requireNonNullElse(base.include(), new Inclusion(new long[0], List.of(), 0));
        Map<Long, FoundRequest> included = base.include() == null
                ? Map.of()
                : finder.findRequests(
                        new Selector(null, 0, 0, new long[0], null, null, include, base.defaultFromMillis()));
        Map<Long, FoundRequest> matches = new TreeMap<>(candidates);
        removeOtherRootCalls(base, selection.rootCall(), matches);
        removeReadersWithoutRootCall(selection, matches);
        if (matches.isEmpty() && !candidates.isEmpty()) {
            addWarning("service and handler match none of the commands' handlers", listHandlers(candidates));
        } else if (matches.isEmpty() && !included.isEmpty()) {
            warnings.add("only the added ids match: no command satisfies the other terms");
        }

        Selection.Exclusions exclusions = selection.exclusions();
        Map<Long, FoundRequest> requests = exclusions == null ? new TreeMap<>() : finder.addAncestors(candidates);
        requests.putAll(included);
        LongSet excludedIds = findExcludedIds(exclusions, requests, candidates.keySet());
        addWarning(
                "excluded requests that are marked because they are among the added ids",
                formatIds(excludedIds.longStream().filter(included::containsKey)));
        excludedIds.removeAll(new LongOpenHashSet(included.keySet()));
        boolean hasExpiredAncestors = exclusions != null
                && !exclusions.handlers().isEmpty()
                && removeUndecidedMatches(
                        matches,
                        findDescendantsOfExpired(requests, candidates.keySet(), included.keySet()),
                        excludedIds);
        long[] matchedIds =
                streamIds(matches).filter(id -> !excludedIds.contains(id)).toArray();
        if (!selection.rootCall().equals(RootCallFilter.NONE)) {
            addWarning(
                    "commands marked whatever their service and handler, because their root call has no record",
                    formatIds(Arrays.stream(matchedIds)
                            .filter(id -> !finder.isUndone(id)
                                    && Objects.requireNonNull(matches.get(id)).rootCall() == null)));
        }
        // A released child matches under its own id, and under that with which it was held.
        LongSet heldIds = findHeldIds(Stream.concat(matches.values().stream(), included.values().stream()));
        long excludedCount = streamIds(matches)
                .filter(id -> excludedIds.contains(id) && !heldIds.contains(id))
                .count();
        long[] selectedIds = LongStream.concat(Arrays.stream(matchedIds), streamIds(included))
                .filter(id -> !heldIds.contains(id))
                .sorted()
                .distinct()
                .toArray();
        long[] markedIds =
                Arrays.stream(selectedIds).filter(id -> !finder.isUndone(id)).toArray();

        matches.putAll(included);
        long[] unknownIds = finder.findUnknownRequestIds(
                LongStream.concat(streamRequestIds(base), Arrays.stream(include.requestIds())), matches);
        List<TraceId> unknownTraceIds =
                finder.findUnknownTraceIds(Stream.concat(streamTraceIds(base), include.traceIds().stream()), matches);
        Set<TraceId> unknownTraceSet = Set.copyOf(unknownTraceIds);
        addWarning(
                "ids that are not selected because they fail the other terms",
                Stream.concat(
                        formatIds(streamRequestIds(base)
                                .filter(id -> !matches.containsKey(id) && Arrays.binarySearch(unknownIds, id) < 0)),
                        RequestFinder.removeKnownTraceIds(streamTraceIds(base), matches).stream()
                                .filter(id -> !unknownTraceSet.contains(id))
                                .map(TraceId::toString)));
        return new Resolution(
                selection.needsResolution()
                        ? replaceIds(
                                base,
                                matchedIds,
                                unknownIds,
                                excludedIds,
                                createChildFilter(base, selection, hasExpiredAncestors))
                        : base,
                markedIds,
                selectedIds.length - (long) markedIds.length,
                excludedCount,
                unknownIds,
                unknownTraceIds,
                List.copyOf(warnings));
    }

    private static LongSet findHeldIds(Stream<FoundRequest> requests) {
        return LongOpenHashSet.toSet(requests.map(FoundRequest::request)
                .filter(request -> request.getHeldId() != request.id())
                .mapToLong(RequestInfo::getHeldId));
    }

    /** Without a start, the child of a sender from before the default one also matches by its ancestors. */
    private void removeOtherRootCalls(Selector base, RootCallFilter filter, Map<Long, FoundRequest> matches) {
        LongSet undecidedIds = new LongOpenHashSet();
        matches.values().removeIf(found -> {
            if (found.rootCall() == null || filter.matches(found)) {
                return false;
            }
            long parentId = found.request().parentId();
            Match match =
                    parentId != Ids.NONE && startsAtRetention(base) && Ids.getTimeMillis(parentId) < base.fromMillis()
                            ? ChildFilter.matchRootCall(filter, found.ancestry().orUnknown(parentId), base.toMillis())
                            : Match.NO;
            if (match == Match.UNKNOWN) {
                undecidedIds.add(found.getId());
            }
            return match != Match.YES;
        });
        addWarning(
                "child requests that are not marked because an ancestor is past retention,"
                        + " and its service and handler are unknown",
                formatIds(undecidedIds.longStream()));
    }

    private static boolean startsAtRetention(Selector base) {
        return base.requestIds() == null && base.hasDefaultStart() && base.fromMillis() == base.defaultFromMillis();
    }

    /**
     * A command writes, sends and emits only once its root call's first record is durable. So one that lost that record
     * in a crash has only read, and needs no repair. One that lost it with a log group's data stays marked.
     */
    private void removeReadersWithoutRootCall(Selection selection, Map<Long, FoundRequest> matches)
            throws InterruptedException {
        Selection.Exclusions exclusions = selection.exclusions();
        if (selection.rootCall().equals(RootCallFilter.NONE)
                && (exclusions == null || exclusions.handlers().isEmpty())) {
            return;
        }
        long[] ids = matches.values().stream()
                .filter(found -> found.rootCall() == null)
                .mapToLong(FoundRequest::getId)
                .toArray();
        if (ids.length > 0) {
            LongSet writerIds = new LongOpenHashSet(source.selectWriterIds(ids));
            Arrays.stream(ids).filter(id -> !writerIds.contains(id)).forEach(matches::remove);
        }
    }

    /**
     * Returns the requests with an expired ancestor whose handler is unknown, and the resubmissions of those and of
     * expired requests with their descendants, unless an included request lies between.
     */
    private LongSet findDescendantsOfExpired(
            Map<Long, FoundRequest> requests, Set<Long> candidateIds, Set<Long> includedIds)
            throws InterruptedException {
        long coveredFromMillis = source.findCoveredFromMillis(defaultStartMillis);
        Map<Long, FoundRequest> others = new TreeMap<>(requests);
        includedIds.forEach(others::remove);
        LongSet ids = findDescendants(
                others,
                found -> hasParentWithoutRootCall(found, requests)
                        && !found.ancestry().isKnown()
                        && Ids.getTimeMillis(getPredecessorId(found.request())) - Timestamps.MAX_SKEW_MILLIS
                                < coveredFromMillis);
        excludeReplacements(others, candidateIds, ids);
        // A replacement whose parent has a root call follows that parent, which may be marked or included.
        return findDescendants(
                others, found -> ids.contains(found.getId()) && hasParentWithoutRootCall(found, requests));
    }

    /** A resubmitted request has the ancestors of its original. */
    private static long getPredecessorId(RequestInfo request) {
        return request.isResubmitted() ? Objects.requireNonNull(request.rerun()).originalId() : request.parentId();
    }

    /** The step that sends a resubmitted request is such a parent too. */
    private static boolean hasParentWithoutRootCall(FoundRequest child, Map<Long, FoundRequest> requests) {
        long parentId = child.request().parentId();
        FoundRequest parent = requests.get(parentId);
        return parentId != Ids.NONE && (parent == null || parent.rootCall() == null);
    }

    /**
     * Removes the matches that an excluded handler may cover, and returns whether there were any. A later repair can
     * still mark them, whereas marking is final. They do not join {@code excludedIds}, so containments keep them.
     */
    private boolean removeUndecidedMatches(Map<Long, FoundRequest> matches, LongSet undecidedIds, LongSet excludedIds) {
        Map<Long, FoundRequest> undecided = matches.values().stream()
                .filter(found -> undecidedIds.contains(found.getId()) && !excludedIds.contains(found.getId()))
                .collect(Collectors.toMap(FoundRequest::getId, found -> found));
        undecided.keySet().forEach(matches::remove);
        addWarning(
                "child requests that are not marked because an ancestor is past retention,"
                        + " and may have an excluded handler",
                formatIds(streamIds(undecided)));
        addWarning("the handlers of those child requests", listHandlers(undecided));
        return !undecided.isEmpty();
    }

    /** Returns those of {@code requests} that replace an excluded request, which only their records can tell. */
    private LongSet findReplacementIds(List<FoundRequest> requests, LongSet excludedIds) throws InterruptedException {
        Map<Long, FoundRequest> remaining = finder.findRequests(new Selector(
                null,
                0,
                Long.MAX_VALUE,
                requests.stream().mapToLong(FoundRequest::getId).sorted().toArray(),
                null,
                excludedIds.longStream().sorted().toArray()));
        LongSet ids = new LongOpenHashSet();
        for (FoundRequest request : requests) {
            FoundRequest found = remaining.get(request.getId());
            // A step that sends a resubmitted child has the child's rerun, so the root call decides.
            if (found == null || (found.rootCall() == null && request.rootCall() != null)) {
                ids.add(request.getId());
            }
        }
        return ids;
    }

    /** Adds those of {@code requests} that replace an excluded request, with their descendants. */
    private void excludeReplacements(Map<Long, FoundRequest> requests, Set<Long> candidateIds, LongSet excludedIds)
            throws InterruptedException {
        boolean hasNewIds = excludedIds.longStream().anyMatch(finder::isUndone);
        while (hasNewIds) {
            // An ancestor without a root call may be known only from the step that sends a resubmitted child.
            LongSet replacementIds = findReplacementIds(
                    requests.values().stream()
                            .filter(found -> !excludedIds.contains(found.getId())
                                    && (found.rootCall() != null || candidateIds.contains(found.getId())))
                            .toList(),
                    excludedIds);
            hasNewIds = excludedIds.addAll(findDescendants(requests, found -> replacementIds.contains(found.getId())));
        }
    }

    /** The tracer refuses an id that has expired, so those must not vanish from the selector. */
    private Selector replaceIds(
            Selector base,
            long[] matchedIds,
            long[] unknownIds,
            LongSet excludedIds,
            @Nullable ChildFilter childFilter) {
        LongStream expiredIds = Arrays.stream(unknownIds).filter(id -> Ids.getTimeMillis(id) < retainedFromMillis);
        return new Selector(
                base.principal(),
                base.fromMillis(),
                base.toMillis(),
                LongStream.concat(Arrays.stream(matchedIds), expiredIds)
                        .sorted()
                        .toArray(),
                base.traceIds(),
                excludedIds.longStream().sorted().toArray(),
                base.include(),
                base.defaultFromMillis(),
                childFilter);
    }

    private static @Nullable ChildFilter createChildFilter(
            Selector base, Selection selection, boolean hasExpiredAncestors) {
        if (!startsAtRetention(base) && !hasExpiredAncestors) {
            return null;
        }
        Selection.Exclusions exclusions = selection.exclusions();
        return exclusions == null
                ? new ChildFilter(selection.rootCall(), List.of(), List.of())
                : new ChildFilter(selection.rootCall(), exclusions.traceIds(), exclusions.handlers());
    }

    /** A search without a start covers the retention. A named request id has no such limit. */
    private Selector addDefaultStart(Selector selector) throws InterruptedException {
        long startMillis = selector.getSearchStartMillis() == 0 ? source.findCoveredFromMillis(defaultStartMillis) : 0;
        return new Selector(
                selector.principal(),
                selector.fromMillis() == 0 && selector.requestIds() == null ? startMillis : selector.fromMillis(),
                selector.toMillis(),
                selector.requestIds(),
                selector.traceIds(),
                selector.excludedIds(),
                selector.include(),
                startMillis);
    }

    /** The tracer would refuse such a selector, but cannot tell from the ids that are found in what is left. */
    private void checkRetention(Selector base) throws InterruptedException {
        if (base.requestIds() != null || base.fromMillis() == base.defaultFromMillis()) {
            return;
        }
        long coveredFromMillis = source.findCoveredFromMillis(retainedFromMillis);
        if (base.fromMillis() < coveredFromMillis) {
            throw new SelectionException(
                    SelectionException.Reason.EXPIRED,
                    "the selector reaches back past retention: the oldest time that the history covers is "
                            + Instant.ofEpochMilli(coveredFromMillis) + "; set `from` to a later time, or omit it");
        }
    }

    /** A mistyped exclusion would undo the work that it was meant to keep, so one that names nothing is refused. */
    private LongSet findExcludedIds(
            Selection.@Nullable Exclusions exclusions, Map<Long, FoundRequest> requests, Set<Long> candidateIds)
            throws InterruptedException {
        if (exclusions == null) {
            return new LongOpenHashSet();
        }
        Set<String> knownHandlers = listHandlers(requests).collect(Collectors.toSet());
        Map<String, List<String>> qualifiedHandlersByName = listHandlers(requests)
                .collect(Collectors.groupingBy(handler -> handler.substring(handler.indexOf('/') + 1)));
        refuseUnknown(
                "request_ids",
                formatIds(
                        Arrays.stream(finder.findUnknownRequestIds(Arrays.stream(exclusions.requestIds()), requests))));
        refuseUnknown(
                "trace_ids",
                finder.findUnknownTraceIds(exclusions.traceIds().stream(), requests).stream()
                        .map(TraceId::toString));
        refuseUnknown(
                "handlers",
                exclusions.handlers().stream()
                        .filter(name -> !knownHandlers.contains(name)
                                && !qualifiedHandlersByName.containsKey(name)
                                && requests.values().stream()
                                        .noneMatch(found -> hasExpiredHandler(found, requests, List.of(name)))));
        Set<String> handlers = Set.copyOf(exclusions.handlers());
        addWarning(
                "handlers that are excluded by a name which several services have",
                exclusions.handlers().stream()
                        .distinct()
                        .map(name -> qualifiedHandlersByName.getOrDefault(name, List.of()))
                        .filter(matches -> matches.size() > 1)
                        .flatMap(List::stream));
        LongSet excludedIds = findDescendants(
                requests,
                found -> Arrays.binarySearch(exclusions.requestIds(), found.getId()) >= 0
                        || Collections.binarySearch(
                                        exclusions.traceIds(), found.request().traceId())
                                >= 0
                        || hasExpiredHandler(found, requests, exclusions.handlers())
                        || (found.rootCall() != null
                                && (handlers.contains(found.rootCall().getQualifiedHandler())
                                        || handlers.contains(found.rootCall().handler()))));
        // A containment may mark a named request that lies outside the selection.
        Arrays.stream(exclusions.requestIds()).forEach(excludedIds::add);
        excludeReplacements(requests, candidateIds, excludedIds);
        return excludedIds;
    }

    /** Only the child's own record says whether an ancestor without one has one of {@code handlers}. */
    private static boolean hasExpiredHandler(
            FoundRequest child, Map<Long, FoundRequest> requests, List<String> handlers) {
        return hasParentWithoutRootCall(child, requests)
                && ChildFilter.matchHandlers(handlers, child.ancestry()) == Match.YES;
    }

    /** Returns the ids of the requests that satisfy {@code condition}, and of their descendants. */
    private static LongSet findDescendants(Map<Long, FoundRequest> requests, Predicate<FoundRequest> condition) {
        Map<Long, List<FoundRequest>> childrenByParent = requests.values().stream()
                .collect(Collectors.groupingBy(found -> found.request().parentId()));
        ArrayDeque<FoundRequest> unvisited =
                requests.values().stream().filter(condition).collect(Collectors.toCollection(ArrayDeque::new));
        LongSet ids = new LongOpenHashSet();
        while (!unvisited.isEmpty()) {
            long id = unvisited.remove().getId();
            if (ids.add(id)) {
                unvisited.addAll(childrenByParent.getOrDefault(id, List.of()));
            }
        }
        return ids;
    }

    private void addWarning(String subject, Stream<String> items) {
        List<String> list = items.toList();
        if (!list.isEmpty()) {
            warnings.add(subject + " (" + list.size() + "): " + formatExamples(list));
        }
    }

    private static void refuseUnknown(String member, Stream<String> items) {
        List<String> unknown = items.toList();
        if (!unknown.isEmpty()) {
            throw new SelectionException(
                    SelectionException.Reason.INVALID,
                    "selector.exclude." + member + " has " + unknown.size() + " that match no command: "
                            + formatExamples(unknown));
        }
    }

    private static String formatExamples(List<String> items) {
        return items.stream()
                .limit(MAX_EXAMPLES)
                .collect(Collectors.joining(", ", "", items.size() > MAX_EXAMPLES ? ", ..." : ""));
    }

    private static Stream<String> listHandlers(Map<Long, FoundRequest> requests) {
        return requests.values().stream()
                .flatMap(found -> Stream.ofNullable(found.rootCall()))
                .map(FoundRequest.RootCall::getQualifiedHandler)
                .distinct()
                .sorted();
    }

    private static Stream<String> formatIds(LongStream ids) {
        return ids.sorted().mapToObj(Ids::formatRequestId);
    }

    private static LongStream streamIds(Map<Long, FoundRequest> requests) {
        return requests.keySet().stream().mapToLong(Long::longValue);
    }

    private static LongStream streamRequestIds(Selector selector) {
        return Arrays.stream(Objects.requireNonNullElse(selector.requestIds(), new long[0]));
    }

    private static Stream<TraceId> streamTraceIds(Selector selector) {
        return Objects.requireNonNullElse(selector.traceIds(), List.<TraceId>of()).stream();
    }
}
