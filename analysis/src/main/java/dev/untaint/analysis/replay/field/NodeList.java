package dev.untaint.analysis.replay.field;

import dev.untaint.model.replay.StepOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The nodes of one field, linked in order, and indexed by sorted blocks. Not thread-safe. */
final class NodeList {
    private static final int MAX_BLOCK_SIZE = 128;

    private final List<List<FieldNode>> blocks = new ArrayList<>(1);

    /** The last result, since searches tend to move forward by one node. */
    private @Nullable FieldNode finger;

    private int size;

    int size() {
        return size;
    }

    @Nullable FieldNode getFirst() {
        return blocks.isEmpty() ? null : blocks.getFirst().getFirst();
    }

    @Nullable FieldNode getLast() {
        return blocks.isEmpty() ? null : blocks.getLast().getLast();
    }

    /** Returns the last node that is not after the given one would be. */
    @Nullable FieldNode findFloor(StepOrder order, int serial) {
        FieldNode node = finger;
        for (int count = 0; count < 3 && node != null && node.compareTo(order, serial) <= 0; count++) {
            if (node.next == null || node.next.compareTo(order, serial) > 0) {
                finger = node;
                return node;
            }
            node = node.next;
        }
        int blockIndex = findBlock(order, serial);
        finger = blockIndex < 0 ? null : blocks.get(blockIndex).get(findIndex(blocks.get(blockIndex), order, serial));
        return finger;
    }

    /** Returns the first node whose order is not before {@code order}. */
    @Nullable FieldNode findCeiling(StepOrder order) {
        FieldNode lower = findFloor(order, Integer.MIN_VALUE);
        return lower == null ? getFirst() : lower.next;
    }

    void insert(FieldNode node) {
        int blockIndex = Math.max(0, findBlock(node.order, node.serial));
        FieldNode first = getFirst();
        if (first == null) {
            blocks.add(new ArrayList<>(2));
        }
        List<FieldNode> block = blocks.get(blockIndex);
        int index = findIndex(block, node.order, node.serial);
        node.previous = index < 0 ? null : block.get(index);
        node.next = node.previous == null ? first : node.previous.next;
        if (node.previous != null) {
            node.previous.next = node;
        }
        if (node.next != null) {
            node.next.previous = node;
        }
        block.add(index + 1, node);
        size++;
        if (block.size() > MAX_BLOCK_SIZE) {
            List<FieldNode> upperHalf = block.subList(MAX_BLOCK_SIZE / 2, block.size());
            blocks.add(blockIndex + 1, new ArrayList<>(upperHalf));
            upperHalf.clear();
        }
    }

    private int findBlock(StepOrder order, int serial) {
        return searchFloor(blocks.size(), index -> blocks.get(index).getFirst(), order, serial);
    }

    private static int findIndex(List<FieldNode> block, StepOrder order, int serial) {
        return searchFloor(block.size(), block::get, order, serial);
    }

    private static int searchFloor(int count, IntFunction<FieldNode> nodes, StepOrder order, int serial) {
        int low = -1;
        for (int high = count - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (nodes.apply(middle).compareTo(order, serial) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
