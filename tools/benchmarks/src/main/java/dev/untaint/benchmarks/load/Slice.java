package dev.untaint.benchmarks.load;

import java.util.Objects;

/** The requests of a phase whose index is congruent to {@code index} modulo {@code count}. */
public record Slice(int index, int count) {
    /** The slice of a generator that runs alone. */
    public static final Slice ALL = new Slice(0, 1);

    public Slice {
        Objects.checkIndex(index, count);
    }

    /** Returns part {@code part} of this slice, out of {@code partCount} disjoint parts. */
    Slice split(int part, int partCount) {
        return new Slice(index + part * count, count * partCount);
    }
}
