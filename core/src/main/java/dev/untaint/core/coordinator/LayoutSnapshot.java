package dev.untaint.core.coordinator;

import dev.untaint.core.cluster.LayoutChange;
import dev.untaint.core.cluster.LayoutState;
import java.util.List;

/** The immutable state of {@link LayoutDecisions}. */
public record LayoutSnapshot(LayoutState state, List<LayoutChange.SplitShard> cancelledSplits) {
    static final LayoutSnapshot EMPTY = new LayoutSnapshot(LayoutState.INITIAL, List.of());
}
