package dev.untaint.model.repair;

/**
 * What a replay does to honest requests. Each request is counted by one log group.
 *
 * @param rerunRequests those that ran again and survive
 * @param changedResponses those of {@code rerunRequests} whose outcome or output has changed
 * @param stoppedRequests those that are removed because they could not run again, or the cutover aborted them
 * @param restoredRequests those that an earlier repair had removed
 * @param unsentChildren the child requests that are no longer sent
 * @param newChildren the child requests without an original
 */
public record ReplayCounts(
        long rerunRequests,
        long changedResponses,
        long stoppedRequests,
        long restoredRequests,
        long unsentChildren,
        long newChildren) {
    public static final ReplayCounts ZERO = new ReplayCounts(0, 0, 0, 0, 0, 0);

    public ReplayCounts merge(ReplayCounts other) {
        return new ReplayCounts(
                rerunRequests + other.rerunRequests,
                changedResponses + other.changedResponses,
                stoppedRequests + other.stoppedRequests,
                restoredRequests + other.restoredRequests,
                unsentChildren + other.unsentChildren,
                newChildren + other.newChildren);
    }
}
