package dev.untaint.model.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.store.StoredEffect;
import org.jspecify.annotations.Nullable;

/**
 * One restore from a backup. The original cluster may have continued all that was pending in the backup, until the
 * release. It has executed the effects of pending requests under other ids. It has executed the backup's effects under
 * their ids, or under other ids if one repair has cancelled them and a later one has held their emits.
 *
 * @param restoreMillis no id of the backup is later, and each id of the restored cluster is
 * @param releaseMillis {@link #UNRELEASED} until an operator releases the effects
 * @param lastEpoch not read; stored policies have it
 */
public record Fork(long restoreMillis, long releaseMillis, int lastEpoch) {
    public static final long UNRELEASED = Long.MAX_VALUE;

    /** The original's ids can be ahead of this cluster's clock by a reservation and the skew. */
    private static final long ID_MARGIN_MILLIS = 10_000;

    /** Returns the time after which the original has no id. */
    public long getOriginalIdLimitMillis() {
        return releaseMillis == UNRELEASED ? UNRELEASED : releaseMillis + ID_MARGIN_MILLIS;
    }

    public boolean isInBackup(long id) {
        return Ids.getTimeMillis(id) <= restoreMillis;
    }

    /** Returns whether the original may still have run at {@code timeMillis} of its own clock. */
    public boolean precedesRelease(long timeMillis) {
        return timeMillis - Timestamps.MAX_SKEW_MILLIS <= releaseMillis;
    }

    /** Returns whether the original may have executed {@code emit} under the same id. */
    public boolean mayHaveExecuted(Op.Emit emit) {
        return isInBackup(emit.effectId()) && precedesRelease(emit.getDueMillis());
    }

    /** Returns whether the original may have executed {@code effect} under another id. */
    public boolean mayHaveDuplicate(StoredEffect effect) {
        Op.Emit emit = effect.emit();
        if (isInBackup(emit.effectId())) {
            return mayHaveExecuted(emit);
        }
        long originalMillis = effect.ancestry().getOriginalMillis();
        if (originalMillis == 0 && effect.timestamp() != Timestamps.NONE && isInBackup(effect.requestId())) {
            originalMillis = Ids.getTimeMillis(effect.requestId());
        } else if (originalMillis == 0 && effect.timestamp() == Timestamps.NONE) {
            originalMillis = findRepairWorkMillis(effect.getRequestMillis(), emit.effectId(), emit.delayMillis());
        }
        return originalMillis != 0 && precedesRelease(originalMillis + emit.delayMillis());
    }

    /**
     * Returns the earliest time from which the original could count {@code delayMillis} of the child or emit {@code
     * id}, which a repair has added to a request of {@code requestMillis}, or 0 if the original had stopped by then.
     * The repair's epoch is irrelevant: a later repair can add the same work again, and the original can run repairs
     * too. Without a delay, the work was already due when it got {@code id}, so it counts from the backup.
     */
    private long findRepairWorkMillis(long requestMillis, long id, long delayMillis) {
        if (!precedesRelease(requestMillis)) {
            return 0;
        }
        return delayMillis > 0 ? Ids.getTimeMillis(id) : restoreMillis;
    }

    /**
     * Returns the earliest time at which the original could start a client's command under another id, or 0 if it
     * cannot have: as the consequence of the same message, or as the run {@code abortedRunId}, which may be {@link
     * Ids#NONE}.
     */
    public long findOriginalMillis(@Nullable Cause cause, long abortedRunId) {
        if (cause != null && mayBeOriginalCause(cause)) {
            long dueMillis = Ids.getTimeMillis(cause.effectId()) + cause.delayMillis();
            if (precedesRelease(dueMillis)) {
                return dueMillis;
            }
        }
        return abortedRunId != Ids.NONE && isInBackup(abortedRunId) ? Ids.getTimeMillis(abortedRunId) : 0;
    }

    /**
     * Returns the earliest time at which the original could start the reconciler {@code requestId} of {@code effect},
     * or 0 if it had stopped before both the effect and its request. A new run is later than the effect that it pairs.
     */
    public long findReconcilerMillis(long requestId, EffectPairing.Effect effect) {
        boolean mayBeOriginal = precedesRelease(Ids.getTimeMillis(effect.id()))
                || (!Ids.isDerived(effect.requestId()) && precedesRelease(Ids.getTimeMillis(effect.requestId())));
        return mayBeOriginal ? Math.min(restoreMillis, Ids.getTimeMillis(requestId)) : 0;
    }

    /**
     * The token of an effect that only the original has emitted is accepted if its type has a reconciler. Until after
     * the release, this cluster's own effect ids have the query bit.
     */
    private boolean mayBeOriginalCause(Cause cause) {
        return isInBackup(cause.effectId())
                || (cause.kind() == Cause.Kind.RECONCILED && !Ids.isQuery(cause.effectId()));
    }

    /**
     * Returns {@code ancestry} with the earliest time at which the original could start the {@code child}, if
     * the backup has that child or a request that it descends from. A recurring job that resumes late stays behind the
     * original by that delay, so the time follows the delays of the sends, not this cluster's clock.
     */
    public Ancestry addOriginalMillis(Ancestry ancestry, RequestInfo child, long dueMillis) {
        long childId = child.id();
        long parentId = child.parentId();
        long delayMillis = dueMillis - Ids.getTimeMillis(childId);
        if (ancestry.getOriginalMillis() != 0) {
            return ancestry.withOriginalMillis(ancestry.getOriginalMillis() + delayMillis);
        } else if (isInBackup(childId)) {
            return ancestry.withOriginalMillis(dueMillis);
        } else if (ancestry.isKnown()) {
            return isInBackup(parentId)
                    ? ancestry.withOriginalMillis(Ids.getTimeMillis(parentId) + delayMillis)
                    : ancestry;
        }
        // A child without a known ancestry is a repair's. A derived id has no time, so that of the send replaces it.
        long requestMillis = Ids.isDerived(parentId) ? child.getTimeMillis() : Ids.getTimeMillis(parentId);
        long startMillis = findRepairWorkMillis(requestMillis, childId, delayMillis);
        return startMillis == 0 ? ancestry : ancestry.withOriginalMillis(startMillis + delayMillis);
    }
}
