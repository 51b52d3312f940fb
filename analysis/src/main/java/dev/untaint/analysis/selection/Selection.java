package dev.untaint.analysis.selection;

import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an administrator selects: a selector, and the criteria that the tracer cannot test on a step's record. */
public record Selection(
        Selector selector,
        RootCallFilter rootCall,
        @Nullable Exclusions exclusions) {
    /** Limits each list of ids, and the commands that are tested against the criteria. */
    public static final int MAX_IDS = 250_000;

    /** Requests that are not marked, with their descendants. Ids are sorted, and handlers are {@code service/name}. */
    public record Exclusions(long[] requestIds, List<TraceId> traceIds, List<String> handlers) {}

    /** Returns whether a {@link SelectorResolver} must turn the criteria into request ids. */
    public boolean needsResolution() {
        return exclusions != null || !rootCall.equals(RootCallFilter.NONE);
    }
}
