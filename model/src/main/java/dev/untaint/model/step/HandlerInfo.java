package dev.untaint.model.step;

import org.jspecify.annotations.Nullable;

/**
 * What the shard must know of a handler.
 *
 * @param query the handler only reads, and calls only query handlers
 * @param exposed clients may call it
 * @param resubmittable an undone request of it may run again
 */
public record HandlerInfo(boolean query, boolean exposed, boolean resubmittable) {
    /** Returns null if {@code info} is that of an existing handler of the expected kind. */
    public static @Nullable String findError(
            @Nullable HandlerInfo info, String service, String handler, boolean queryExpected) {
        return info != null && info.query == queryExpected
                ? null
                : "service " + service + " has no " + (info == null ? "handler " : "query handler ") + handler;
    }
}
