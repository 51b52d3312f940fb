package dev.untaint.core.step;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;

/** One call of a handler. {@code randomSeed} is the only randomness that it may use. */
public record Invocation(
        RequestInfo request,
        String callPath,
        String key,
        String handler,
        byte[] input,
        long randomSeed,
        boolean resumable) {
    /** Creates a call that is resumable only if it is a part of a child request. */
    public Invocation(RequestInfo request, String callPath, String key, String handler, byte[] input, long randomSeed) {
        this(request, callPath, key, handler, input, randomSeed, request.parentId() != Ids.NONE);
    }
}
