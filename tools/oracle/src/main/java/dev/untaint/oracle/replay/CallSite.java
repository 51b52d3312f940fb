package dev.untaint.oracle.replay;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a call within its request, in the original and in every replay.
 *
 * @param caller null for the root call
 * @param occurrence the number of the caller's earlier calls to {@code target}
 * @param originalPath the call path of the corresponding original, or null if there is none
 * @param originalSeed the recorded seed of that original's {@code random()}, or null
 */
public record CallSite(
        Request request,
        @Nullable CallSite caller,
        Target target,
        int occurrence,
        @Nullable String originalPath,
        @Nullable Long originalSeed) {
    static CallSite create(Request request, @Nullable CallSite caller, CallTrace call, int occurrence) {
        CallTrace original = call.original;
        return new CallSite(
                request,
                caller,
                Objects.requireNonNull(call.findTarget()),
                occurrence,
                call.path,
                original == null ? null : original.randomSeed);
    }
}
