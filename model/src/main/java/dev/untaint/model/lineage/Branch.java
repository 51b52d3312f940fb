package dev.untaint.model.lineage;

/**
 * The part of a history that one writer appends: the owner of a stream, or the leader of a log.
 *
 * @param id random, so that two copies of a history never start equal branches
 * @param startMillis cluster time; it increases from each branch to the next
 * @param startPosition the end of the history when the branch started
 */
public record Branch(long id, long startMillis, long startPosition) {
    /** Precedes the first branch. It holds what was copied for a split, or stored by a release without branches. */
    public static final Branch INITIAL = new Branch(0, 0, 0);
}
