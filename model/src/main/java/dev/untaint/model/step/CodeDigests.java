package dev.untaint.model.step;

import java.util.List;

/**
 * What the processes of a service are compared by. They are not stored.
 *
 * @param resubmittableHandlers of the names of the resubmittable handlers
 * @param versions of the present and the earlier versions, with their handlers
 */
public record CodeDigests(
        long resubmittableHandlers, long versions, List<String> reconciledTypes, List<String> compensatedTypes) {
    public long getDigest(CodeStop.Kind kind) {
        return kind == CodeStop.Kind.MISSING_OPTION ? resubmittableHandlers : versions;
    }
}
