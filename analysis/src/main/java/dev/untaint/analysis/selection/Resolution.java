package dev.untaint.analysis.selection;

import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.Selector;
import java.util.List;

/**
 * The result of a {@link Selection}. All ids are sorted.
 *
 * @param selector what the tracer gets
 * @param markedIds the selected commands that no repair has undone
 * @param undoneCount the selected commands that a repair has undone already
 * @param warnings name each part of the selection that does not have the effect that it seems to have
 */
public record Resolution(
        Selector selector,
        long[] markedIds,
        long undoneCount,
        long excludedCount,
        long[] unknownRequestIds,
        List<TraceId> unknownTraceIds,
        List<String> warnings) {}
