package dev.untaint.core.record;

import dev.untaint.core.codec.SelfVersioned;
import dev.untaint.core.codec.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * What a resubmitted request, its calls and its descendants know of the undone request that they replace. "The
 * original" includes its descendants. Only data of schema version 3 has resubmitted requests.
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
    /**
     * Creates the value for a child request that a replay sends after its commit. It replaces nothing, and says only
     * that its sender knows it as {@code sentId}.
     */
    public static Rerun createRedelivery(int epoch, long sentId, long requestId) {
        return new Rerun(epoch, sentId, requestId, 0, List.of(), List.of(), requestId, List.of(), List.of(), List.of());
    }

    /** Returns whether this is a result of {@link #createRedelivery}. No resubmitted request is its own sender. */
    public boolean isRedelivery() {
        return senderId == requestId;
    }

    /** The call path of the step that sends a resubmitted request. No handler ran for that step. */
    public static final String SENDER_PATH = "-1";

    /** The position of the original's first write to the field, or first step on the key, with index {@code term}. */
    public record PriorPosition(long term, long position) {}

    /** {@code typeDigest} covers the service and the effect type. */
    public record PriorEffect(long typeDigest, long payloadDigest, EffectStatus status) {}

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
