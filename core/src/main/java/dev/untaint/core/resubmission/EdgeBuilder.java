package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.resubmission.PlanEntry.AccessKind;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Adds the edges for one sequence of accesses. Consecutive accesses that commute form a layer, and each layer follows
 * the one before it, so the number of edges is linear.
 */
final class EdgeBuilder {
    private final BiConsumer<PlanNode, PlanNode> addEdge;
    private Set<PlanNode> previousLayer = Set.of();
    private Set<PlanNode> layer = Set.of();
    private AccessKind layerKind = AccessKind.UPDATE;

    /** Together they follow all of the previous layer. */
    private Set<PlanNode> predecessors = Set.of();

    /** {@code addEdge} takes the predecessor and the successor. */
    EdgeBuilder(BiConsumer<PlanNode, PlanNode> addEdge) {
        this.addEdge = addEdge;
    }

    void addAccess(PlanNode node, AccessKind kind) {
        boolean commutes = kind.commutesWith(layerKind);
        if (layer.contains(node)) {
            if (!commutes) {
                // The node follows the rest of its layer, and no other node commutes with both of its accesses.
                layer.remove(node);
                startLayer(AccessKind.UPDATE);
                addToLayer(node);
            }
            return;
        }
        if (!commutes || previousLayer.contains(node)) {
            startLayer(kind);
        } else if (predecessors.size() > 1) {
            PlanNode barrier = new PlanNode(Ids.NONE, 0);
            predecessors.forEach(predecessor -> addEdge.accept(predecessor, barrier));
            predecessors = Set.of(barrier);
        }
        addToLayer(node);
    }

    private void startLayer(AccessKind kind) {
        previousLayer = layer;
        predecessors = layer;
        layer = new LinkedHashSet<>();
        layerKind = kind;
    }

    private void addToLayer(PlanNode node) {
        predecessors.forEach(predecessor -> addEdge.accept(predecessor, node));
        layer.add(node);
    }
}
