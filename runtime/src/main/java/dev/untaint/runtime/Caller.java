package dev.untaint.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Who calls an {@link EmbeddedShard}, taken from the HTTP request that the application is serving.
 *
 * @param principal whom the application has authenticated; ignored if {@code context} is present
 * @param traceparent the header of that name
 * @param context the header {@link EmbeddedShard#CONTEXT_HEADER}, which another tracked service sends
 */
public record Caller(
        String principal,
        @Nullable String traceparent,
        @Nullable String context) {}
