package dev.untaint.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Who calls an {@link EmbeddedShard}, taken from the HTTP request that the application is serving.
 *
 * @param principal whom the application has authenticated; ignored if {@code context} is present
 * @param traceparent the header of that name
 * @param context the header {@link EmbeddedShard#CONTEXT_HEADER}, which another tracked service sends
 * @param idempotencyKey the header {@code Idempotency-Key}; ignored if {@code context} is present
 * @param cause the header {@link EmbeddedShard#CAUSE_HEADER}, or that token from a message; ignored if {@code context}
 *     is present
 */
public record Caller(
        String principal,
        @Nullable String traceparent,
        @Nullable String context,
        @Nullable String idempotencyKey,
        @Nullable String cause) {
    /** Creates a caller without a cause. */
    public Caller(
            String principal, @Nullable String traceparent, @Nullable String context, @Nullable String idempotencyKey) {
        this(principal, traceparent, context, idempotencyKey, null);
    }

    /** Creates a caller without an idempotency key. */
    public Caller(String principal, @Nullable String traceparent, @Nullable String context) {
        this(principal, traceparent, context, null);
    }
}
