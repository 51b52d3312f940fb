package dev.untaint.model.lineage;

/**
 * Identifies a history up to {@code position}, which lies in {@code branch}.
 *
 * @param originMillis the start of the history's first branch
 */
public record HistoryMark(long originMillis, Branch branch, long position) {
    public static final HistoryMark EMPTY = new HistoryMark(0, Branch.INITIAL, 0);

    public HistoryMark withPosition(long otherPosition) {
        return new HistoryMark(originMillis, branch, otherPosition);
    }
}
