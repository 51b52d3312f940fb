package dev.untaint.oracle.replay;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a call within its request, in the original and in every replay.
 *
 * @param caller null for the root call
 * @param occurrence the number of the caller's earlier calls to {@code target}
 * @param originalPath the call path of the corresponding original, or null if there is none
 */
public record CallSite(
        Request request,
        @Nullable CallSite caller,
        Target target,
        int occurrence,
        @Nullable String originalPath) {}
