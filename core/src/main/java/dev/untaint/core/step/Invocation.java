package dev.untaint.core.step;

import dev.untaint.core.record.RequestInfo;

/** One call of a handler. {@code randomSeed} is the only randomness that it may use. */
public record Invocation(
        RequestInfo request, String callPath, String key, String handler, byte[] input, long randomSeed) {}
