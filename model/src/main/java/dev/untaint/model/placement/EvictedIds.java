package dev.untaint.model.placement;

import dev.untaint.model.id.NodeIds;
import java.util.Collections;
import java.util.List;

/**
 * The ids of the removed processes whose entries the {@link PlacementTable} has deleted: all those of joined processes
 * below {@code endId}, except the ascending {@code keptIds}. None of them is ever given out again.
 */
public record EvictedIds(int endId, List<Integer> keptIds) {
    public static final EvictedIds NONE = new EvictedIds(NodeIds.FIRST_JOINED_NODE, List.of());

    public boolean containsId(int nodeId) {
        return NodeIds.isJoinedNode(nodeId) && nodeId < endId && Collections.binarySearch(keptIds, nodeId) < 0;
    }
}
