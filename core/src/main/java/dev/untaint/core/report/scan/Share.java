package dev.untaint.core.report.scan;

/** One of {@code count} disjoint shares of a log group's part of a report. Each may run on another replica. */
public record Share(int index, int count) {
    public static final Share ALL = new Share(0, 1);

    /** Returns where this share starts in the range from {@code from} to before {@code to}. */
    public long getStart(long from, long to) {
        return from + (to - from) * index / count;
    }

    /** Returns where the next share starts. */
    public long getEnd(long from, long to) {
        return new Share(index + 1, count).getStart(from, to);
    }

    /** The last share also does what cannot be divided. Only it may need the shards. */
    public boolean isLast() {
        return index == count - 1;
    }
}
