package dev.untaint.analysis.history;

import dev.untaint.model.topology.Topology;

/** One of {@code count} disjoint sets of keys of about equal size. They are independent of the keys' shards. */
public record KeySlice(int index, int count) {
    public static final KeySlice ALL = new KeySlice(0, 1);

    public KeySlice {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("index must be from 0 to count - 1, but is " + index + " of " + count);
        }
    }

    /** The inverse of {@link #toString}. Throws {@link IllegalArgumentException} for any other text. */
    public static KeySlice parse(String text) {
        int separator = text.indexOf('/');
        return new KeySlice(
                Integer.parseInt(text.substring(0, Math.max(0, separator))),
                Integer.parseInt(text.substring(separator + 1)));
    }

    public boolean contains(String key) {
        return Topology.getSplitHash(key) % count == index;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
