package dev.untaint.control.coordinator;

import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import java.util.List;

/** The immutable state of {@link LayoutDecisions}. */
public record LayoutSnapshot(LayoutState state, List<LayoutChange.SplitShard> cancelledSplits) {
    static final LayoutSnapshot EMPTY = new LayoutSnapshot(LayoutState.INITIAL, List.of());
}
