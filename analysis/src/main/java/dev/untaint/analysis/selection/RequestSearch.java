package dev.untaint.analysis.selection;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Finds the commands of one log group that match a selector, by the first steps of their root calls. It uses the index
 * of the selector's one trace id or of its principal, and otherwise scans the history. It cannot stop at the end of the
 * time range: a child request has the time of its id, and may start any time later. The children
 * that only a replay has run follow at the end, since they have no step record.
 */
public record RequestSearch(Selector selector, RootCallFilter rootCall) {
    /** The cursor of a child without a record is its id with this bit, which no offset has. */
    private static final long ADDED_CHILD_BIT = 1L << 62;

    /**
     * Passes each match from {@code offset} on to {@code sink}, with the offset at which a search finds it first.
     *
     * @param isPageFull is asked after each record
     * @return the offset at which the search continues, or empty at its end
     */
    public OptionalLong searchPage(
            GroupHistory source, long offset, ObjLongConsumer<FoundRequest> sink, BooleanSupplier isPageFull) {
        OptionalLong nextOffset =
                offset < ADDED_CHILD_BIT ? searchSteps(source, offset, sink, isPageFull) : OptionalLong.empty();
        if (nextOffset.isPresent()) {
            return nextOffset;
        }
        SortedMap<Long, FoundRequest> matches = new TreeMap<>();
        source.readStartedChildren().forEach((id, child) -> {
            FoundRequest found = child.describeRequest();
            if (selector.matches(found.request()) && rootCall.matches(found)) {
                matches.put(id | ADDED_CHILD_BIT, found);
            }
        });
        for (Map.Entry<Long, FoundRequest> match : matches.tailMap(offset).entrySet()) {
            sink.accept(match.getValue(), match.getKey());
            if (isPageFull.getAsBoolean()) {
                return OptionalLong.of(match.getKey() + 1);
            }
        }
        return OptionalLong.empty();
    }

    private OptionalLong searchSteps(
            GroupHistory source, long offset, ObjLongConsumer<FoundRequest> sink, BooleanSupplier isPageFull) {
        History history = source.getHistory();
        long fromOffset =
                Math.max(Math.max(offset, history.getStartOffset()), history.findFirstOffset(selector.fromMillis()));
        OptionalLong[] nextOffset = {OptionalLong.empty()};
        Predicate<StoredRecord> visitor = stored -> {
            if (stored.record() instanceof StreamRecord.Step step) {
                FoundRequest found = FoundRequest.ofStep(source.getShard(stored), step);
                if (found.rootCall() != null && selector.matches(step.request()) && rootCall.matches(found)) {
                    sink.accept(found, stored.offset());
                }
            }
            nextOffset[0] = isPageFull.getAsBoolean() ? OptionalLong.of(stored.offset() + 1) : OptionalLong.empty();
            return nextOffset[0].isEmpty();
        };
        List<TraceId> traceIds = selector.traceIds();
        String principal = selector.principal();
        if (traceIds != null) {
            history.find(Index.TRACE, Terms.ofTrace(traceIds.getFirst()), fromOffset, history.getEndOffset(), visitor);
        } else if (principal != null) {
            history.find(Index.PRINCIPAL, Terms.ofPrincipal(principal), fromOffset, history.getEndOffset(), visitor);
        } else {
            history.scan(fromOffset, history.getEndOffset(), visitor);
        }
        return nextOffset[0];
    }
}
