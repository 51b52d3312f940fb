package dev.untaint.model.record;

import dev.untaint.model.codec.SelfVersioned;
import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Ids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a resubmitted request, its calls and its descendants know of the undone request that they replace. "The
 * original" includes its descendants. Only release 0.2.0 and earlier ones have written it.
 *
 * @param epoch the repair that undid the original; at least 1
 * @param requestId the resubmitted request
 * @param originalMillis the time of the original's first step. In a redelivery it is {@link RequestInfo#getTimeMillis},
 *     or 0 before schema version 12.
 * @param positions one for each field that the original wrote, and for each key on which it had a step
 * @param effects all that the original and its earlier runs emitted
 * @param senderId the request whose step sends the resubmitted one; {@link Ids#NONE} in schema version 3
 * @param earlierIds the requests that the original itself replaced
 * @param descendantIds the original's descendants, and the requests that those replaced
 * @param emitSites the {@code requestSite} of each descendant of the original
 * @param requestSite identifies the request that has this copy within its tree, by the sends that lead to it
 * @param childSites only in the record of a step: those of its sends that the original also had, or with a delay
 * @param lastPositions that of the original's last write to each field, if it is not the one in {@code positions}.
 *     Entries with a flag above the bits of a field term have the log positions of the original's restored writes.
 * @param descendants those of {@code descendantIds} with which a new descendant can be paired
 * @param inputChanged the request that has this copy has another input than the original's descendant at its site
 * @param dueMillis {@code originalMillis} plus the delays that lead to the request that has this copy; 0 without any
 * @param recordedDueMillis the time of the first run's send of that request, plus its delay. Unlike {@code dueMillis},
 *     it includes the senders' sleeps and calls. It is 0 for the root, and before schema version 6.
 * @param orderedWrites the writes of the first run whose order within the tree decided a value
 * @param pairedSiteCount the number of sites of attempted {@code effects} with which the ancestors of the request that
 *     has this copy had paired an emit when they sent it
 * @param orderedReads the reads of the first run whose order among {@code orderedWrites} decided their results
 * @param firstOriginalId that of the first run; {@link Ids#NONE} in a first resubmission, and before schema version 7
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
        @Since(4) List<Long> emitSites,
        @Since(5) long requestSite,
        @Since(5) List<ChildSite> childSites,
        @Since(5) List<PriorPosition> lastPositions,
        @Since(5) List<PriorDescendant> descendants,
        @Since(5) boolean inputChanged,
        @Since(5) long dueMillis,
        @Since(6) long recordedDueMillis,
        @Since(6) List<OrderedWrite> orderedWrites,
        @Since(6) int pairedSiteCount,
        @Since(7) List<OrderedRead> orderedReads,
        @Since(7) long firstOriginalId) {
    /**
     * Creates the value for a child request that was held as {@code heldId}, and is released as {@code requestId}. Its
     * sender knows it as {@code sentId}, which differs from {@code heldId} after an earlier release.
     * {@code sendMillis} is the time of its send in the corrected history, for a derived {@code sentId}.
     */
    public static Rerun createRedelivery(int epoch, long sentId, long heldId, long requestId, long sendMillis) {
        long timeMillis = Ids.isDerived(sentId) ? sendMillis : Ids.getTimeMillis(sentId);
        return new Rerun(
                epoch,
                heldId,
                requestId,
                timeMillis,
                List.of(),
                List.of(),
                requestId,
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                0,
                List.of(),
                0,
                List.of(),
                sentId);
    }

    /** Returns whether this is a result of {@link #createRedelivery}. No resubmitted request is its own sender. */
    public boolean isRedelivery() {
        return senderId == requestId;
    }

    /** The call path of the step that sends a resubmitted request. No handler ran for that step. */
    public static final String SENDER_PATH = "-1";

    /** The site of a child that the original did not send. */
    private static final long NEW_SITE = -1;

    /** The site of a child that replaces nothing, and has no copy: it runs as an ordinary request. */
    private static final long NO_SITE = -2;

    /**
     * The position of the original's first write to the field, or first step on the key, with index {@code term}.
     *
     * @param timeMillis the time of the step at {@code position}; 0 before schema version 6
     */
    public record PriorPosition(
            long term, long position, @Since(6) long timeMillis) {}

    /**
     * An effect of an earlier run. No emit is paired with one whose {@code site} and {@code scope} are both 0.
     *
     * @param typeDigest covers the service and the effect type
     * @param site a digest of the request's site, the call, the type and the number of the call's earlier emits of it
     * @param scope a digest of the request's site and the key
     * @param dueMillis 0 if it is not known
     */
    public record PriorEffect(
            long typeDigest,
            long payloadDigest,
            EffectStatus status,
            @Since(5) long effectId,
            @Since(5) long site,
            @Since(5) long scope,
            @Since(6) long dueMillis) {
        public PriorEffect(
                long typeDigest, long payloadDigest, EffectStatus status, long effectId, long site, long scope) {
            this(typeDigest, payloadDigest, status, effectId, site, scope, 0);
        }

        /** Payloads are attacker-controlled, so the digest is cryptographic. */
        public static long computeDigest(byte[] payload) {
            return ByteBuffer.wrap(Sha256.computeDigest(payload)).getLong();
        }

        public PriorEffect withPayloadDigest(long newPayloadDigest) {
            return new PriorEffect(typeDigest, newPayloadDigest, status, effectId, site, scope, dueMillis);
        }
    }

    public record ChildSite(
            long childId,
            long site,
            boolean inputChanged,
            long dueMillis,
            @Since(6) long recordedDueMillis,
            @Since(6) int pairedSiteCount) {}

    /**
     * A request that an earlier run sent.
     *
     * @param targetDigest covers the service, the key and the handler
     * @param delayMillis 0 before schema version 6
     */
    public record PriorDescendant(
            long id,
            long site,
            long targetDigest,
            long inputDigest,
            boolean started,
            @Since(6) long delayMillis) {}

    /** Returns the copy for a request that the step with this copy sends, or null for an ordinary request. */
    @Nullable Rerun createChild(long childId) {
        if (childId == requestId) {
            return this;
        } else if (isRedelivery()) {
            return null;
        }
        ChildSite own = childSites.stream()
                .filter(child -> child.childId == childId)
                .findFirst()
                .orElse(new ChildSite(childId, NEW_SITE, false, dueMillis, recordedDueMillis, pairedSiteCount));
        return own.site == NO_SITE ? null : createCopy(own);
    }

    /**
     * Returns whether the request that has this copy, and was sent with {@code delayMillis}, is a restored timer that
     * can repeat nothing: no earlier run has started it, it would have been due only after the resubmission, and no
     * attempted effect may be its own. It can run as an ordinary request. Any other needs the old guards.
     */
    public boolean isRestoredTimer(long delayMillis) {
        List<PriorDescendant> priors = listDescendants(requestSite);
        long attemptedSiteCount = effects.stream()
                .filter(effect -> effect.status != EffectStatus.CANCELLED)
                .mapToLong(PriorEffect::site)
                .distinct()
                .count();
        return Math.max(originalMillis + delayMillis, Math.max(dueMillis, recordedDueMillis))
                        > Ids.getTimeMillis(requestId)
                && priors.stream().noneMatch(PriorDescendant::started)
                && (!priors.isEmpty() || pairedSiteCount == attemptedSiteCount);
    }

    private Rerun createCopy(ChildSite own) {
        return new Rerun(
                epoch,
                originalId,
                requestId,
                originalMillis,
                positions,
                effects,
                senderId,
                earlierIds,
                descendantIds,
                emitSites,
                own.site,
                List.of(),
                lastPositions,
                descendants,
                own.inputChanged,
                own.dueMillis,
                own.recordedDueMillis,
                orderedWrites,
                own.pairedSiteCount,
                orderedReads,
                firstOriginalId);
    }

    /** Returns the descendants of the original, and of its earlier runs, at {@code site}. */
    public List<PriorDescendant> listDescendants(long site) {
        return descendants.stream().filter(prior -> prior.site == site).toList();
    }

    /** Returns the descendants that had the same site and input as the request that has this copy. */
    public List<Long> listCounterpartIds() {
        return inputChanged
                ? List.of()
                : listDescendants(requestSite).stream().map(PriorDescendant::id).toList();
    }

    /** With another input, a request may have taken the site of a sibling that was not sent again. */
    private List<Long> listReplacedDescendantIds() {
        List<PriorDescendant> priors = listDescendants(requestSite);
        if (priors.isEmpty()) {
            return descendantIds;
        }
        return !inputChanged
                ? listCounterpartIds()
                : descendants.stream()
                        .filter(prior -> prior.targetDigest == priors.getFirst().targetDigest)
                        .map(PriorDescendant::id)
                        .toList();
    }

    /** See {@link RequestInfo#listReplacedIds}. */
    List<Long> listReplacedIds(long id) {
        if (id != requestId) {
            return id == senderId ? List.of() : listReplacedDescendantIds();
        }
        List<Long> ids = new ArrayList<>(earlierIds);
        ids.add(originalId);
        return ids;
    }
}
