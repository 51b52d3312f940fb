package dev.untaint.model.step;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;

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

    /** Returns whether the call resumes from records without a seed, which {@code 346f68fe} has written. */
    public boolean hasDerivedSeed() {
        return resumable && randomSeed == Digests.deriveSeed(request.id(), callPath);
    }
}
