package dev.untaint.analysis.selection;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Collects the requests of all log groups for one resolution. One thread uses it. */
final class RequestFinder {
    private static final int MAX_ANCESTOR_LOOKUPS = 1_000;

    private final RequestSource source;
    private final LongSet undoneIds = new LongOpenHashSet();

    RequestFinder(RequestSource source) {
        this.source = source;
    }

    /** Returns the matches by id. */
    Map<Long, FoundRequest> findRequests(Selector selector) throws InterruptedException {
        Map<Long, FoundRequest> requests = new TreeMap<>();
        source.forEachMatch(selector, (found, undoingRepairId) -> {
            requests.merge(found.getId(), found, (old, next) -> old.rootCall() == null ? next : old);
            if (undoingRepairId != GroupHistory.NO_REPAIR) {
                undoneIds.add(found.getId());
            }
            if (requests.size() > Selection.MAX_IDS) {
                throw new SelectionException(
                        SelectionException.Reason.INVALID,
                        "the selector matches more than the limit of " + Selection.MAX_IDS
                                + " commands before service, handler and exclude apply; narrow it with from and to");
            }
        });
        return requests;
    }

    /** Returns whether a repair has undone a request that this has found. */
    boolean isUndone(long requestId) {
        return undoneIds.contains(requestId);
    }

    /** An id that only fails the selector's other terms is known, so the missing ones are looked up on their own. */
    long[] findUnknownRequestIds(LongStream ids, Map<Long, FoundRequest> known) throws InterruptedException {
        long[] missing =
                ids.filter(id -> !known.containsKey(id)).sorted().distinct().toArray();
        Map<Long, FoundRequest> found = findByIds(missing);
        return Arrays.stream(missing).filter(id -> !found.containsKey(id)).toArray();
    }

    List<TraceId> findUnknownTraceIds(Stream<TraceId> ids, Map<Long, FoundRequest> known) throws InterruptedException {
        List<TraceId> missing = removeKnownTraceIds(ids, known);
        return missing.isEmpty()
                ? missing
                : removeKnownTraceIds(
                        missing.stream(), findRequests(new Selector(null, 0, Long.MAX_VALUE, null, missing)));
    }

    /** Returns {@code requests} with their ancestors, such as those before the selector's start. */
    Map<Long, FoundRequest> addAncestors(Map<Long, FoundRequest> requests) throws InterruptedException {
        Map<Long, FoundRequest> result = new TreeMap<>(requests);
        Map<Long, FoundRequest> generation = requests;
        for (int lookupCount = 0; lookupCount < MAX_ANCESTOR_LOOKUPS; lookupCount++) {
            generation = findByIds(generation.values().stream()
                    .mapToLong(found -> found.request().parentId())
                    .filter(id -> id != Ids.NONE && !result.containsKey(id))
                    .sorted()
                    .distinct()
                    .toArray());
            if (generation.isEmpty()) {
                return result;
            }
            result.putAll(generation);
        }
        throw new SelectionException(
                SelectionException.Reason.INVALID,
                "a selected command has more than the limit of " + MAX_ANCESTOR_LOOKUPS
                        + " ancestors outside the selection; select from an earlier time");
    }

    static List<TraceId> removeKnownTraceIds(Stream<TraceId> ids, Map<Long, FoundRequest> known) {
        Set<TraceId> knownIds =
                known.values().stream().map(found -> found.request().traceId()).collect(Collectors.toSet());
        return ids.filter(id -> !knownIds.contains(id)).sorted().distinct().toList();
    }

    private Map<Long, FoundRequest> findByIds(long[] sortedIds) throws InterruptedException {
        return sortedIds.length == 0 ? Map.of() : findRequests(new Selector(null, 0, Long.MAX_VALUE, sortedIds, null));
    }
}
