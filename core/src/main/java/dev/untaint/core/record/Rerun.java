package dev.untaint.core.record;

import dev.untaint.core.codec.SelfVersioned;
import dev.untaint.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a resubmitted request, its calls and its descendants know of the undone request that they replace. "The
 * original" includes its descendants.
 *
 * @param epoch the repair that undid the original; at least 1
 * @param requestId the resubmitted request
 * @param originalMillis the time of the original's first step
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
 * @param firstOriginalId see {@link #getTreeId}; {@link Ids#NONE} in a first resubmission, and before schema version 7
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
    /** The call path of the step that sends a resubmitted request. No handler ran for that step. */
    public static final String SENDER_PATH = "-1";

    /** The site of a child that the original did not send. */
    private static final long NEW_SITE = -1;

    /** The site of a child that replaces nothing, and has no copy: it runs as an ordinary request. */
    private static final long NO_SITE = -2;

    /** A handler reads its clock before the send that gives the child its id. */
    private static final long DUE_TOLERANCE_MILLIS = 1_000;

    /**
     * The position of the original's first write to the field, or first step on the key, with index {@code term}.
     *
     * @param timeMillis the time of the step at {@code position}; 0 before schema version 6
     */
    public record PriorPosition(
            long term, long position, @Since(6) long timeMillis) {
        public PriorPosition selectEarlier(PriorPosition other) {
            return position <= other.position ? this : other;
        }

        public PriorPosition selectLater(PriorPosition other) {
            return position >= other.position ? this : other;
        }
    }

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

        public PriorEffect withSite(long newSite, long newScope) {
            return new PriorEffect(typeDigest, payloadDigest, status, effectId, newSite, newScope, dueMillis);
        }

        public PriorEffect withPayloadDigest(long newPayloadDigest) {
            return new PriorEffect(typeDigest, newPayloadDigest, status, effectId, site, scope, dueMillis);
        }

        public PriorEffect withDueMillis(long newDueMillis) {
            return new PriorEffect(typeDigest, payloadDigest, status, effectId, site, scope, newDueMillis);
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

    /** Identifies the first run, whose positions a restored descendant keeps if it is resubmitted alone. */
    public long getTreeId() {
        return firstOriginalId == Ids.NONE ? originalId : firstOriginalId;
    }

    /** Returns null if the original has no position for {@code term}. */
    public @Nullable PriorPosition findPosition(long term) {
        return findPosition(positions, term);
    }

    /** Returns the position of the original's last write to the field of {@code first}, or else {@code first}. */
    public PriorPosition findLastPosition(PriorPosition first) {
        PriorPosition last = findPosition(lastPositions, first.term);
        return last == null ? first : first.selectLater(last);
    }

    private static @Nullable PriorPosition findPosition(List<PriorPosition> priors, long term) {
        for (PriorPosition prior : priors) {
            if (prior.term == term) {
                return prior;
            }
        }
        return null;
    }

    /** Returns a copy with the ids that the shard has assigned. */
    public Rerun withIds(long newSenderId, long newRequestId) {
        return createCopy(newSenderId, newRequestId, childSites, getOwnSite());
    }

    /** Returns the copy for the record of a step. */
    public Rerun withChildSites(List<ChildSite> newChildSites) {
        return createCopy(senderId, requestId, newChildSites, getOwnSite());
    }

    /** Returns the copy for a request that the step with this copy sends, or null for an ordinary request. */
    @Nullable Rerun createChild(long childId) {
        if (childId == requestId) {
            return this;
        }
        ChildSite own = childSites.stream()
                .filter(child -> child.childId == childId)
                .findFirst()
                .orElse(new ChildSite(childId, NEW_SITE, false, dueMillis, recordedDueMillis, pairedSiteCount));
        return own.site == NO_SITE ? null : createCopy(senderId, requestId, List.of(), own);
    }

    /**
     * Returns what a child needs to know of its {@code send} at {@code site}, or null if that is the default.
     *
     * @param childPairedSiteCount the result of {@link #countPairedSites} for the sending step
     * @param hasChanges the sending call has written or emitted
     */
    public @Nullable ChildSite describeChild(
            Op.Send send, long site, long targetDigest, int childPairedSiteCount, boolean hasChanges) {
        boolean isKnown = emitSites.contains(site);
        if (!isKnown && send.delayMillis() == 0) {
            return null;
        }
        // A request that only polls has not done the restored work yet.
        if (!isKnown && hasChanges && startsNewPeriod(send, targetDigest, childPairedSiteCount)) {
            return new ChildSite(send.childId(), NO_SITE, false, 0, 0, 0);
        }
        long inputDigest = PriorEffect.computeDigest(send.input());
        return createChildSite(
                send.childId(),
                isKnown ? site : NEW_SITE,
                listDescendants(site).stream().anyMatch(prior -> prior.inputDigest != inputDigest),
                findOriginalDelayMillis(send, site),
                childPairedSiteCount);
    }

    /** A timer for a fixed time has a shorter delay in the new run, and is still due when the first run's was. */
    private long findOriginalDelayMillis(Op.Send send, long site) {
        long newDueMillis = Ids.getTimeMillis(send.childId()) + send.delayMillis();
        return findFirstDescendant(site)
                .filter(prior -> send.delayMillis() > 0
                        && prior.delayMillis > send.delayMillis()
                        && Math.abs(Ids.getTimeMillis(prior.id) + prior.delayMillis - newDueMillis)
                                < DUE_TOLERANCE_MILLIS)
                .map(PriorDescendant::delayMillis)
                .orElse(send.delayMillis());
    }

    /**
     * Returns whether a delayed {@code send} that no earlier run had is a recurring job's period beyond the undone
     * work. Otherwise the job would keep its copy for ever. An ordinary request has no guard, so the child must not be
     * overdue, and no attempted effect may be left for its emits to repeat.
     */
    private boolean startsNewPeriod(Op.Send send, long targetDigest, int childPairedSiteCount) {
        return isUnstartedDelayedRequest()
                && descendants.stream().anyMatch(prior -> !prior.started && prior.targetDigest == targetDigest)
                && getEarliestStartMillis() + send.delayMillis() >= Ids.getTimeMillis(requestId)
                && childPairedSiteCount == countAttemptedSites(_ -> true);
    }

    /**
     * Returns the {@code pairedSiteCount} for the children of the request that has this copy, which has paired its
     * emits with the effects {@code partnerIds}. Requests with {@link #NEW_SITE} add nothing, since two could count one
     * site.
     */
    public int countPairedSites(Set<Long> partnerIds) {
        return requestSite == NEW_SITE
                ? pairedSiteCount
                : pairedSiteCount
                        + countAttemptedSites(effect -> effect.site != 0 && partnerIds.contains(effect.effectId));
    }

    private int countAttemptedSites(Predicate<PriorEffect> filter) {
        return (int) effects.stream()
                .filter(effect -> effect.status != EffectStatus.CANCELLED && filter.test(effect))
                .mapToLong(PriorEffect::site)
                .distinct()
                .count();
    }

    /** Returns the copy that a child will have if the request with this copy repeats its send at {@code site}. */
    public Rerun predictChild(long site, long delayMillis) {
        return createCopy(
                senderId, requestId, List.of(), createChildSite(Ids.NONE, site, false, delayMillis, pairedSiteCount));
    }

    private ChildSite createChildSite(
            long childId, long site, boolean hasOtherInput, long delayMillis, int childPairedSiteCount) {
        long sendMillis = findFirstDescendant(site)
                .map(prior -> Ids.getTimeMillis(prior.id))
                .orElse(0L);
        return new ChildSite(
                childId,
                site,
                hasOtherInput,
                dueMillis > 0 || delayMillis > 0 ? getScheduledMillis() + delayMillis : 0,
                Math.max(getEarliestStartMillis(), sendMillis) + delayMillis,
                childPairedSiteCount);
    }

    /** Returns the time of the original's first step, plus the delays that lead to the request that has this copy. */
    public long getScheduledMillis() {
        return Math.max(originalMillis, dueMillis);
    }

    /** Returns the earliest time at which the first run could start the request that has this copy. */
    public long getEarliestStartMillis() {
        return Math.max(getScheduledMillis(), recordedDueMillis);
    }

    /** Returns whether the request that has this copy follows a delay, and did not start in the first run. */
    public boolean isUnstartedDelayedRequest() {
        return dueMillis > 0
                && findFirstDescendant(requestSite)
                        .filter(PriorDescendant::started)
                        .isEmpty();
    }

    private Optional<PriorDescendant> findFirstDescendant(long site) {
        return listDescendants(site).stream().min(Comparator.comparingLong(prior -> Ids.getTimeMillis(prior.id)));
    }

    private ChildSite getOwnSite() {
        return new ChildSite(Ids.NONE, requestSite, inputChanged, dueMillis, recordedDueMillis, pairedSiteCount);
    }

    private Rerun createCopy(long newSenderId, long newRequestId, List<ChildSite> newChildSites, ChildSite own) {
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
                emitSites,
                own.site,
                newChildSites,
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
