package dev.untaint.model.step;

/**
 * How a result of an executor depends on the code of its own process. Another process of {@code service}, or a later
 * deployment, may give another one.
 *
 * @param digest the {@link CodeDigests#getDigest} of the executor's process
 */
public record CodeStop(String service, Kind kind, long digest) {
    public enum Kind {
        /** The handler is not resubmittable. */
        MISSING_OPTION,
        /** The process lacks the handler, or a version of it that reproduces a call. */
        MISSING_CODE,
        /** A call has run again with other code than that of its time. */
        OTHER_CODE,
        /** The code has run, and nothing was missing. */
        USED_CODE
    }
}
