package dev.untaint.model.record;

/** Identifies a call in the cluster. */
public record CallId(long requestId, String callPath) {
    /** Only for a call other than the root. */
    public CallId getCaller() {
        return new CallId(requestId, callPath.substring(0, Math.max(0, callPath.lastIndexOf('.'))));
    }
}
