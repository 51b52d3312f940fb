package dev.untaint.core.record;

import dev.untaint.core.codec.SelfVersioned;
import dev.untaint.core.codec.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * What a resubmitted request, its calls and its descendants know of the undone request that they replace. "The
 * original" includes its descendants.
 *
 * @param epoch the repair that undid the original; at least 1
 * @param requestId the resubmitted request
 * @param originalMillis the time of the original's first step
 * @param positions one for each field that the original wrote, and for each key on which it had a step
 * @param effects all that the original emitted
 * @param senderId the request whose step sends the resubmitted one; {@link Ids#NONE} in schema version 3
 * @param earlierIds the requests that the original itself replaced
 * @param descendantIds the original's descendants, and the requests that those replaced
 * @param emitSites a digest of the key, call and type of each emit of the original, and likewise of each send
 */
@SelfVersioned
public record Rerun(
        int epoch,
        long originalId,
        long requestId,
        long originalMillis,
        List<PriorPosition> positions,
        List<PriorEffect> effects,
        @Since(4) long senderId,
        @Since(4) List<Long> earlierIds,
        @Since(4) List<Long> descendantIds,
        @Since(4) List<Long> emitSites) {
    /** The call path of the step that sends a resubmitted request. No handler ran for that step. */
    public static final String SENDER_PATH = "-1";

    /** The position of the original's first write to the field, or first step on the key, with index {@code term}. */
    public record PriorPosition(long term, long position) {}

    /** {@code typeDigest} covers the service and the effect type. */
    public record PriorEffect(long typeDigest, long payloadDigest, EffectStatus status) {}

    /** Returns 0 if the original has no position for {@code term}. */
    public long findPosition(long term) {
        for (PriorPosition prior : positions) {
            if (prior.term == term) {
                return prior.position;
            }
        }
        return 0;
    }

    /** Returns a copy with the ids that the shard has assigned. */
    public Rerun withIds(long newSenderId, long newRequestId) {
        return createCopy(newSenderId, newRequestId, emitSites);
    }

    /** Returns the copy for descendants that may have no original, so that all their effects count as new. */
    public Rerun withoutEmitSites() {
        return createCopy(senderId, requestId, List.of());
    }

    private Rerun createCopy(long newSenderId, long newRequestId, List<Long> newEmitSites) {
        return new Rerun(
                epoch,
                originalId,
                newRequestId,
                originalMillis,
                positions,
                effects,
                newSenderId,
                earlierIds,
                descendantIds,
                newEmitSites);
    }

    /** See {@link RequestInfo#listReplacedIds}. */
    List<Long> listReplacedIds(long id) {
        if (id != requestId) {
            return id == senderId ? List.of() : descendantIds;
        }
        List<Long> ids = new ArrayList<>(earlierIds);
        ids.add(originalId);
        return ids;
    }
}
