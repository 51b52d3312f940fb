package dev.untaint.model.lineage;

import java.util.List;
import java.util.stream.Stream;

/**
 * The newest branches of a history, oldest first.
 *
 * @param originMillis the start of the first branch after {@link Branch#INITIAL}, or 0
 */
public record Lineage(long originMillis, List<Branch> branches) {
    public static final Lineage INITIAL = new Lineage(0, List.of(Branch.INITIAL));
    public static final int MAX_BRANCHES = 64;

    public Branch getLastBranch() {
        return branches.getLast();
    }

    /** Requires a branch after {@link Branch#INITIAL}. */
    public Branch getPreviousBranch() {
        return branches.get(branches.size() - 2);
    }

    public Lineage withBranch(long id, long timeMillis, long endPosition) {
        var branch = new Branch(id, Math.max(timeMillis, getLastBranch().startMillis() + 1), endPosition);
        return new Lineage(
                originMillis == 0 ? branch.startMillis() : originMillis,
                Stream.concat(branches.stream().skip(branches.size() < MAX_BRANCHES ? 0 : 1), Stream.of(branch))
                        .toList());
    }

    public HistoryMark createMark(long endPosition) {
        return new HistoryMark(originMillis, getLastBranch(), endPosition);
    }

    /** Returns whether the history, which ends at {@code endPosition}, provably starts with that of {@code mark}. */
    public boolean contains(HistoryMark mark, long endPosition) {
        int index = branches.indexOf(mark.branch());
        return index >= 0
                && mark.position()
                        <= (index + 1 < branches.size()
                                ? branches.get(index + 1).startPosition()
                                : endPosition);
    }

    /** Returns whether {@code mark} has this origin, and is older than every retained branch. */
    public boolean hasPruned(HistoryMark mark) {
        return mark.originMillis() == originMillis
                && mark.branch().startMillis() < branches.getFirst().startMillis();
    }
}
