package dev.untaint.model.step;

/**
 * An executor could not run a request again with the code of its own process. Another process of {@code service} may
 * be able to.
 *
 * @param digest the {@link CodeDigests#getDigest} of the executor's process
 */
public record CodeStop(String service, Kind kind, long digest) {
    public enum Kind {
        /** The handler is not resubmittable. */
        MISSING_OPTION,
        /** The process lacks the handler, or a version of it that reproduces a call. */
        MISSING_CODE
    }
}
