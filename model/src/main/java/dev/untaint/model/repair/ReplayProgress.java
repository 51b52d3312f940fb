package dev.untaint.model.repair;

import org.jspecify.annotations.Nullable;

/**
 * How far the replay engines have got through the history. No result depends on it.
 *
 * @param startMillis the time of the first step that they have worked on
 * @param reachedMillis the time of the oldest step that is unfinished. A rollback lowers it.
 * @param endMillis the time of the round's cut
 * @param awaitedChain present while most changes of links are on one field
 */
public record ReplayProgress(
        long startMillis,
        long reachedMillis,
        long endMillis,
        @Nullable Chain awaitedChain) {
    /** A field that requests read and then write, so that each rerun waits for the previous one. */
    public record Chain(String service, String key, String field) {}

    /** Combines the progress of two groups. It prefers the chain of the one that is behind. */
    public ReplayProgress merge(ReplayProgress other) {
        boolean keepsChain =
                other.awaitedChain == null || (awaitedChain != null && reachedMillis <= other.reachedMillis);
        return new ReplayProgress(
                Math.min(startMillis, other.startMillis),
                Math.min(reachedMillis, other.reachedMillis),
                Math.max(endMillis, other.endMillis),
                keepsChain ? awaitedChain : other.awaitedChain);
    }
}
