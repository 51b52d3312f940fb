package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Selector;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.SelectorJson;
import io.javalin.http.HttpStatus;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Resolves a selector to request ids. The service and the handler of a request, and its ancestors, are not in every one
 * of its records, so the tracer cannot test them: they are decided here, once, from the requests' root calls.
 */
final class SelectorResolver {
    /** How long a node waits for the coordinator to resolve a selector. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final Duration RECORDING_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RECORDING_POLL_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_ANCESTOR_LOOKUPS = 1_000;
    private static final int MAX_NAMED_IDS = 10;

    /** What an administrator is told about a selection. */
    record Counts(
            long matchedRequests,
            long excludedRequests,
            List<String> unknownRequestIds,
            List<String> unknownTraceIds) {}

    record Resolution(Selector selector, Counts counts) {}

    /** {@code service} and {@code handler} are empty if the record of the root call is lost. */
    private record Request(long id, long parentId, String traceId, String service, String handler) {
        static Request parse(JsonNode row) {
            return new Request(
                    Json.getRequestId(row, "request_id"),
                    Json.getRequestId(row, "parent_request_id"),
                    Json.getText(row, "trace_id"),
                    Json.getText(row, "service"),
                    Json.getText(row, "handler"));
        }

        String getQualifiedHandler() {
            return service + "/" + handler;
        }
    }

    private final AdminServices services;
    private final Lookups lookups;

    SelectorResolver(AdminServices services) {
        this.services = services;
        lookups = new Lookups(services.groups());
    }

    Resolution resolve(SelectorJson terms, long nowMillis) throws InterruptedException {
        Selector base = terms.toSelector(nowMillis);
        services.checkService(terms.service());
        long retainedFromMillis =
                Math.max(0, nowMillis - services.replicas().getContext().retentionMillis());
        checkRetention(base, retainedFromMillis);
        awaitRecords(base.toMillis());
        Map<Long, Request> candidates =
                base.fromMillis() > base.toMillis() ? Map.of() : findRequests(terms.withoutCriteria(base.toMillis()));
        List<Request> matches = candidates.values().stream()
                .filter(request -> terms.service() == null || terms.service().equals(request.service))
                .filter(request -> terms.handler() == null || terms.handler().equals(request.handler))
                .toList();
        LongSet excludedIds = terms.exclude() == null ? LongSet.of() : findExcludedIds(terms.exclude(), candidates);
        long[] markedIds = matches.stream()
                .mapToLong(Request::id)
                .filter(id -> !excludedIds.contains(id))
                .toArray();
        List<String> unknownRequestIds = findUnknownRequestIds(terms.requestIds(), candidates);
        // The tracer refuses an id that has expired, so those must not vanish from the selector.
        LongStream expiredIds = unknownRequestIds.stream()
                .mapToLong(Ids::parseRequestId)
                .filter(id -> Ids.getTimeMillis(id) < retainedFromMillis);
        return new Resolution(
                new Selector(
                        base.principal(),
                        base.fromMillis(),
                        base.toMillis(),
                        LongStream.concat(Arrays.stream(markedIds), expiredIds)
                                .sorted()
                                .toArray(),
                        base.traceIds(),
                        excludedIds.longStream().sorted().toArray()),
                new Counts(
                        markedIds.length,
                        matches.size() - (long) markedIds.length,
                        unknownRequestIds,
                        findUnknownTraceIds(terms.traceIds(), candidates)));
    }

    /** Waits until each command up to {@code toMillis} is in the history, where a running first step is not yet. */
    private void awaitRecords(long toMillis) throws InterruptedException {
        String target = LookupEndpoints.UNRECORDED_PATH + "?time_millis=" + toMillis;
        long deadlineNanos = System.nanoTime() + RECORDING_TIMEOUT.toNanos();
        while (true) {
            List<String> shardNames =
                    services.groups().getFromAll(target, String[].class, LeaderClient.LONG_TIMEOUT).stream()
                            .flatMap(Arrays::stream)
                            .toList();
            if (shardNames.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw ApiException.createUnavailable(
                        "the shards " + shardNames + " have not recorded all commands up to "
                                + Json.formatTime(toMillis) + " within " + RECORDING_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(RECORDING_POLL_INTERVAL);
        }
    }

    /** The tracer would refuse such a selector, but cannot tell from the ids that are found in what is left. */
    private void checkRetention(Selector base, long retainedFromMillis) throws InterruptedException {
        String target = LookupEndpoints.HAS_OLDER_PATH + "?time_millis=" + retainedFromMillis;
        if (base.requestIds() == null
                && base.fromMillis() < retainedFromMillis
                && services.groups()
                        .getFromAll(target, Boolean.class, LeaderClient.LONG_TIMEOUT)
                        .contains(true)) {
            throw new ApiException(
                    HttpStatus.GONE,
                    "expired",
                    "the selector reaches back past retention: the oldest time that the history covers is "
                            + Json.formatTime(retainedFromMillis) + "; set `from` to a later time");
        }
    }

    private Map<Long, Request> findRequests(SelectorJson selector) throws InterruptedException {
        Map<Long, Request> requests = new HashMap<>();
        lookups.forEachMatch(selector, false, row -> {
            Request request = Request.parse(row);
            requests.merge(request.id, request, (old, next) -> old.handler.isEmpty() ? next : old);
            if (requests.size() > SelectorJson.MAX_IDS) {
                throw ApiException.createInvalid("the selector matches more than the limit of " + SelectorJson.MAX_IDS
                        + " commands before service, handler and exclude apply; narrow it with from and to");
            }
        });
        return requests;
    }

    /** An id that only fails the selector's other terms is known, so the missing ones are looked up on their own. */
    private List<String> findUnknownRequestIds(@Nullable List<String> ids, Map<Long, Request> known)
            throws InterruptedException {
        List<String> missing = ids == null
                ? List.of()
                : ids.stream()
                        .distinct()
                        .filter(id -> !known.containsKey(Ids.parseRequestId(id)))
                        .toList();
        Map<Long, Request> found = missing.isEmpty() ? Map.of() : findRequests(SelectorJson.ofRequestIds(missing));
        return missing.stream()
                .filter(id -> !found.containsKey(Ids.parseRequestId(id)))
                .toList();
    }

    private List<String> findUnknownTraceIds(@Nullable List<String> ids, Map<Long, Request> known)
            throws InterruptedException {
        List<String> missing = removeKnownTraceIds(Objects.requireNonNullElse(ids, List.of()), known);
        return missing.isEmpty()
                ? missing
                : removeKnownTraceIds(missing, findRequests(SelectorJson.ofTraceIds(missing)));
    }

    private static List<String> removeKnownTraceIds(List<String> ids, Map<Long, Request> known) {
        Set<String> knownIds = known.values().stream().map(Request::traceId).collect(Collectors.toSet());
        return ids.stream()
                .distinct()
                .filter(id -> !knownIds.contains(id.toLowerCase(Locale.ROOT)))
                .toList();
    }

    /** A mistyped exclusion would undo the work that it was meant to keep, so one that names nothing is refused. */
    private LongSet findExcludedIds(SelectorJson.Exclusions exclusions, Map<Long, Request> candidates)
            throws InterruptedException {
        long[] requestIds = SelectorJson.parseCommandIds("exclude.request_ids", exclusions.getRequestIds());
        Set<String> traceIds = SelectorJson.parseTraceIds("exclude.trace_ids", exclusions.getTraceIds()).stream()
                .map(TraceId::toString)
                .collect(Collectors.toSet());
        Map<Long, Request> family = addAncestors(candidates);
        Set<String> knownHandlers =
                family.values().stream().map(Request::getQualifiedHandler).collect(Collectors.toSet());
        refuseUnknown("request_ids", findUnknownRequestIds(exclusions.getRequestIds(), family));
        refuseUnknown("trace_ids", findUnknownTraceIds(exclusions.getTraceIds(), family));
        refuseUnknown(
                "handlers",
                exclusions.getHandlers().stream()
                        .filter(name -> !knownHandlers.contains(name))
                        .toList());
        Set<String> handlers = new HashSet<>(exclusions.getHandlers());
        LongSet excludedIds = findDescendants(
                family,
                request -> Arrays.binarySearch(requestIds, request.id) >= 0
                        || traceIds.contains(request.traceId)
                        || handlers.contains(request.getQualifiedHandler()));
        // A containment may mark a named request that lies outside the selection.
        Arrays.stream(requestIds).forEach(excludedIds::add);
        return excludedIds;
    }

    /** Returns the ids of the requests that satisfy {@code condition}, and of their descendants. */
    private static LongSet findDescendants(Map<Long, Request> family, Predicate<Request> condition) {
        Map<Long, List<Request>> childrenByParent =
                family.values().stream().collect(Collectors.groupingBy(Request::parentId));
        ArrayDeque<Request> unvisited =
                family.values().stream().filter(condition).collect(Collectors.toCollection(ArrayDeque::new));
        LongSet ids = new LongOpenHashSet();
        while (!unvisited.isEmpty()) {
            long id = unvisited.remove().id;
            if (ids.add(id)) {
                unvisited.addAll(childrenByParent.getOrDefault(id, List.of()));
            }
        }
        return ids;
    }

    /** Adds the ancestors that the selector does not match, such as those before its start. */
    private Map<Long, Request> addAncestors(Map<Long, Request> candidates) throws InterruptedException {
        Map<Long, Request> family = new HashMap<>(candidates);
        Collection<Request> generation = candidates.values();
        for (int lookupCount = 0; lookupCount < MAX_ANCESTOR_LOOKUPS; lookupCount++) {
            List<String> parentIds = generation.stream()
                    .map(Request::parentId)
                    .filter(id -> id != Ids.NONE && !family.containsKey(id))
                    .distinct()
                    .map(Ids::formatRequestId)
                    .toList();
            if (parentIds.isEmpty()) {
                return family;
            }
            Map<Long, Request> parents = findRequests(SelectorJson.ofRequestIds(parentIds));
            family.putAll(parents);
            generation = parents.values();
        }
        throw ApiException.createInvalid("a selected command has more than the limit of " + MAX_ANCESTOR_LOOKUPS
                + " ancestors outside the selection; select from an earlier time");
    }

    private static void refuseUnknown(String member, List<String> unknown) {
        if (!unknown.isEmpty()) {
            throw ApiException.createInvalid(
                    "selector.exclude." + member + " has " + unknown.size() + " that match no command, such as "
                            + unknown.stream().limit(MAX_NAMED_IDS).toList());
        }
    }
}
