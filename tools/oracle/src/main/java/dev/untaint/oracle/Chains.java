package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Singly linked lists of consecutively numbered elements, in primitive arrays. Not thread-safe while it grows. */
final class Chains {
    /** Ends a list. It is greater than every element, which simplifies merging lists. */
    static final int END = Integer.MAX_VALUE;

    private final IntArrayList heads = new IntArrayList();
    private final IntArrayList tails = new IntArrayList();
    private final IntArrayList successors = new IntArrayList();

    /** Returns the index of a new, empty list. */
    int addList() {
        heads.add(END);
        tails.add(END);
        return heads.size() - 1;
    }

    /** Appends the next element to {@code list}. */
    void append(int list) {
        int element = successors.size();
        successors.add(END);
        int tail = tails.set(list, element);
        if (tail == END) {
            heads.set(list, element);
        } else {
            successors.set(tail, element);
        }
    }

    int getFirst(int list) {
        return heads.getInt(list);
    }

    int getNext(int element) {
        return successors.getInt(element);
    }
}
