package dev.untaint.core.repair;

import org.jspecify.annotations.Nullable;

/**
 * The requests that the repair of {@code epoch} omits only because they are past the retention.
 *
 * @param beforeMillis exclusive
 * @param principal null unless the selector's principal is all that a pending effect has to match
 */
public record ExpiredScope(
        int epoch, long beforeMillis, @Nullable String principal) {
    /** Returns null unless the selector has a default start. A pending effect has no trace id and no root call. */
    public static @Nullable ExpiredScope create(Closure closure) {
        Selector selector = closure.selector();
        if (selector.fromMillis() == 0 || selector.fromMillis() != selector.defaultFromMillis()) {
            return null;
        }
        return new ExpiredScope(
                closure.epoch(),
                Math.min(selector.fromMillis(), selector.toMillis() + 1),
                selector.traceIds() == null ? selector.principal() : null);
    }
}
