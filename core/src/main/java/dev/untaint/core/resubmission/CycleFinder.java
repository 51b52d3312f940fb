package dev.untaint.core.resubmission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds the nodes that lie on a cycle, with Tarjan's algorithm and an explicit stack. */
final class CycleFinder {
    private static final int ASSIGNED = Integer.MAX_VALUE;

    private static final class Frame {
        final Iterator<PlanNode> successors;
        final int index;
        int lowIndex;

        Frame(List<PlanNode> successors, int index) {
            this.successors = successors.iterator();
            this.index = index;
            lowIndex = index;
        }
    }

    /** The index in {@link #unassigned} of each visited node, until its component is complete. */
    private final Map<PlanNode, Integer> indexes = new HashMap<>();

    private final List<PlanNode> unassigned = new ArrayList<>();
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final List<PlanNode> cyclicNodes = new ArrayList<>();
    private final Function<PlanNode, List<PlanNode>> getSuccessors;

    private CycleFinder(Function<PlanNode, List<PlanNode>> getSuccessors) {
        this.getSuccessors = getSuccessors;
    }

    /** Follows field edges. */
    static List<PlanNode> findCyclicNodes(Collection<PlanNode> nodes) {
        return findCyclicNodes(nodes, node -> node.fieldSuccessors);
    }

    static List<PlanNode> findCyclicNodes(
            Collection<PlanNode> nodes, Function<PlanNode, List<PlanNode>> getSuccessors) {
        CycleFinder finder = new CycleFinder(getSuccessors);
        for (PlanNode node : nodes) {
            if (!finder.indexes.containsKey(node)) {
                finder.searchFrom(node);
            }
        }
        return finder.cyclicNodes;
    }

    private void searchFrom(PlanNode root) {
        pushFrame(root);
        while (!frames.isEmpty()) {
            Frame frame = frames.getLast();
            if (frame.successors.hasNext()) {
                PlanNode successor = frame.successors.next();
                Integer index = indexes.get(successor);
                if (index == null) {
                    pushFrame(successor);
                } else {
                    frame.lowIndex = Math.min(frame.lowIndex, index);
                }
            } else {
                popFrame();
            }
        }
    }

    private void pushFrame(PlanNode node) {
        indexes.put(node, unassigned.size());
        frames.add(new Frame(getSuccessors.apply(node), unassigned.size()));
        unassigned.add(node);
    }

    private void popFrame() {
        Frame frame = frames.removeLast();
        if (frame.lowIndex < frame.index) {
            frames.getLast().lowIndex = Math.min(frames.getLast().lowIndex, frame.lowIndex);
            return;
        }
        List<PlanNode> component = unassigned.subList(frame.index, unassigned.size());
        for (PlanNode node : component) {
            indexes.put(node, ASSIGNED);
            if (component.size() > 1 && !node.isBarrier()) {
                cyclicNodes.add(node);
            }
        }
        component.clear();
    }
}
