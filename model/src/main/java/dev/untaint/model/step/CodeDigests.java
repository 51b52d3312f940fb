package dev.untaint.model.step;

/**
 * Hashes by which the processes of a service are compared. They are not stored.
 *
 * @param resubmittableHandlers of the names of the resubmittable handlers
 * @param versions of the present and the earlier versions, with their handlers
 */
public record CodeDigests(long resubmittableHandlers, long versions) {
    public long getDigest(CodeStop.Kind kind) {
        return kind == CodeStop.Kind.MISSING_OPTION ? resubmittableHandlers : versions;
    }
}
