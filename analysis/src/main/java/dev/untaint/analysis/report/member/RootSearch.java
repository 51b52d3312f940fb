package dev.untaint.analysis.report.member;

import dev.untaint.analysis.selection.RequestSource;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the roots of child requests through their parents, in batches. One thread uses it. */
final class RootSearch {
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final int CHILD_BYTES = 1 << 10;
    private static final int MAX_GENERATIONS = 1_000;

    private final RequestSource source;
    private final Consumer<FoundRequest> sink;
    /** The children, by the id of their oldest ancestor so far. */
    private Map<Long, List<FoundRequest>> childrenByAncestor = new HashMap<>();

    private long byteCount;

    /** {@code sink} gets each child with its root as its ancestry, or unchanged if an ancestor has expired. */
    RootSearch(RequestSource source, Consumer<FoundRequest> sink) {
        this.source = source;
        this.sink = sink;
    }

    void addChild(FoundRequest child) {
        addChildren(child.request().parentId(), List.of(child));
        byteCount += CHILD_BYTES + Objects.requireNonNull(child.rootCall()).input().length;
        if (byteCount > MAX_BATCH_BYTES) {
            flush();
        }
    }

    void flush() {
        for (int count = 0; count < MAX_GENERATIONS && !childrenByAncestor.isEmpty(); count++) {
            Map<Long, FoundRequest> ancestors = findAncestors();
            Map<Long, List<FoundRequest>> generation = childrenByAncestor;
            childrenByAncestor = new HashMap<>();
            generation.forEach((id, children) -> followAncestor(ancestors.get(id), children));
        }
        childrenByAncestor.values().forEach(children -> children.forEach(sink));
        childrenByAncestor.clear();
        byteCount = 0;
    }

    private void followAncestor(@Nullable FoundRequest ancestor, List<FoundRequest> children) {
        if (ancestor == null || ancestor.rootCall() == null) {
            children.forEach(sink);
        } else if (ancestor.request().parentId() != Ids.NONE
                && ancestor.ancestry().findRootId() == Ids.NONE) {
            addChildren(ancestor.request().parentId(), children);
        } else {
            FoundRequest.RootCall call = ancestor.rootCall();
            Ancestry ancestry = ancestor.request().parentId() == Ids.NONE
                    ? Ancestry.createRoot(ancestor.getId(), call.service(), call.handler())
                    : ancestor.ancestry();
            children.forEach(child -> sink.accept(new FoundRequest(child.request(), child.rootCall(), ancestry)));
        }
    }

    private void addChildren(long ancestorId, List<FoundRequest> children) {
        childrenByAncestor.computeIfAbsent(ancestorId, _ -> new ArrayList<>()).addAll(children);
    }

    private Map<Long, FoundRequest> findAncestors() {
        long[] ids = childrenByAncestor.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        Map<Long, FoundRequest> ancestors = new HashMap<>();
        try {
            source.forEachMatch(
                    new Selector(null, 0, Long.MAX_VALUE, ids, null),
                    (found, _) ->
                            ancestors.merge(found.getId(), found, (old, next) -> old.rootCall() == null ? next : old));
        } catch (InterruptedException _) {
            // The visitor of blocks cannot throw it. This exception ends the whole list instead.
            throw new CancellationException("the search for the roots of child requests was interrupted");
        }
        return ancestors;
    }
}
