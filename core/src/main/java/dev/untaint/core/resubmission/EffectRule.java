package dev.untaint.core.resubmission;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun.PriorEffect;
import dev.untaint.core.record.WithheldKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which emits of one step are executed, if earlier runs of its request have emitted effects. An earlier effect
 * is <b>consumed</b> by at most one emit of a run: one with its payload, or one that is executed in its place. Any
 * other emit that might repeat an effect goes on the worklist. Of equal effects that were partly cancelled, none is
 * executed again, since sites can shift, and an emit may then stand for either. Not thread-safe.
 */
public final class EffectRule {
    /** The type digest of an earlier effect whose type is not recorded. */
    public static final long ANY_TYPE = 0;

    /**
     * The decision about one emit.
     *
     * @param kind null if the emit is executed
     * @param partner the earlier effect that the emit corresponds to
     */
    public record Verdict(
            @Nullable WithheldKind kind, @Nullable PriorEffect partner) {}

    private record Content(long typeDigest, long payloadDigest) {
        Content(PriorEffect effect) {
            this(effect.typeDigest(), effect.payloadDigest());
        }
    }

    /** Of all effects that are not cancelled, including the consumed ones. */
    private final Set<Content> attemptedContents = new HashSet<>();

    /** Of all effects, including the consumed ones. */
    private final Set<Long> sites = new HashSet<>();

    /** Unconsumed; those that may have reached the outside world come first. */
    private final Map<Content, SequencedSet<PriorEffect>> effectsByContent = new HashMap<>();

    private final Map<Long, SequencedSet<PriorEffect>> unpairedByType = new HashMap<>();
    /** Unconsumed, and not cancelled. */
    private final Map<Long, SequencedSet<PriorEffect>> attemptedByType = new HashMap<>();

    /** {@code consumedById} has the effects that earlier steps of the run have paired: true if consumed. */
    public EffectRule(List<PriorEffect> effects, Map<Long, Boolean> consumedById) {
        for (PriorEffect effect : effects) {
            sites.add(effect.site());
            if (effect.status() != EffectStatus.CANCELLED) {
                attemptedContents.add(new Content(effect));
            }
            if (!consumedById.containsKey(effect.effectId())) {
                getSet(unpairedByType, effect.typeDigest()).add(effect);
            }
            if (!consumedById.getOrDefault(effect.effectId(), false)) {
                if (effect.status().isReversed()) {
                    getEqualEffects(effect).addLast(effect);
                } else {
                    getEqualEffects(effect).addFirst(effect);
                }
                if (effect.status() != EffectStatus.CANCELLED) {
                    getSet(attemptedByType, effect.typeDigest()).add(effect);
                }
            }
        }
    }

    /**
     * Decides about an emit of a resubmitted request, which executes only what a repair has cancelled. {@code emit} has
     * the scope 0 if the pairings of the request's earlier steps may have expired.
     */
    public Verdict classifyResubmittedEmit(PriorEffect emit) {
        Predicate<PriorEffect> isCandidate = effect -> isCandidate(effect, emit);
        PriorEffect cancelled =
                findFirst(getEqualEffects(emit), isCandidate.and(effect -> effect.status() == EffectStatus.CANCELLED));
        if (cancelled != null && attemptedContents.contains(new Content(emit))) {
            // If no second emit follows, this one may stand for the cancelled effect, so it is the one to list.
            return consumeEffect(WithheldKind.CHANGED_EFFECT, cancelled);
        }
        PriorEffect equal = findFirst(getEqualEffects(emit), isCandidate);
        if (equal != null && equal.status() != EffectStatus.CANCELLED) {
            return pairByPayload(equal);
        }
        if (equal != null
                && !hasAttemptedEffects(emit.typeDigest())
                && (!hasAttemptedEffects(ANY_TYPE) || isDueBy(equal, emit))) {
            return replaceCancelledEffect(emit, equal);
        } else if (equal != null) {
            // An emit that is due earlier, or has a new site, may be an attempted effect with a changed payload.
            PriorEffect partner = findFirst(getEqualEffects(emit), isCandidate.and(effect -> isDueBy(effect, emit)));
            return partner == null || !sites.contains(emit.site())
                    ? listEmit(WithheldKind.CHANGED_EFFECT, null)
                    : replaceCancelledEffect(emit, partner);
        }
        Set<PriorEffect> equalEffects = getEqualEffects(emit);
        if (!equalEffects.isEmpty() && equalEffects.stream().allMatch(EffectRule::isAttemptWithoutId)) {
            // One entry without an id may stand for several equal effects, so its type stays attempted.
            PriorEffect attempt = getEqualEffects(emit).getFirst();
            WithheldKind kind = pairByPayload(attempt).kind();
            getSet(attemptedByType, attempt.typeDigest()).add(attempt);
            return new Verdict(kind, null);
        }
        PriorEffect partner =
                findFirst(getSet(unpairedByType, emit.typeDigest()), effect -> effect.site() == emit.site());
        if (hasAttemptedEffects(emit.typeDigest()) || hasAttemptedEffects(ANY_TYPE)) {
            return listEmit(WithheldKind.CHANGED_EFFECT, partner);
        }
        return partner == null ? listEmit(WithheldKind.NEW_EFFECT, null) : replaceCancelledEffect(emit, partner);
    }

    /**
     * Decides about an emit of a command that runs anew, which also executes what the aborted runs did not reach. The
     * rule has only the effects of the emit's key, so a verdict without a kind is conditional: the run must consume all
     * attempted effects of the type, or, if the partner is cancelled, those of all runs after the partner's. A
     * cancelled partner has the emit's payload.
     */
    public Verdict classifyNewRunEmit(PriorEffect emit) {
        PriorEffect equal = findFirst(getEqualEffects(emit), _ -> true);
        if (equal != null && equal.status() != EffectStatus.CANCELLED) {
            return pairByPayload(equal);
        } else if (equal != null && attemptedContents.contains(new Content(emit))) {
            return listEmit(WithheldKind.CHANGED_EFFECT, null);
        }
        PriorEffect cancelled = findFirst(getEqualEffects(emit), effect -> isDueBy(effect, emit));
        return cancelled != null
                ? consumeEffect(null, cancelled)
                : listEmit(
                        null,
                        findFirst(
                                getSet(unpairedByType, emit.typeDigest()),
                                effect -> effect.status() != EffectStatus.CANCELLED));
    }

    /** Returns whether a resubmitted request's {@code emit} can consume an equal effect that is not cancelled. */
    public boolean hasEqualAttempt(PriorEffect emit) {
        return getEqualEffects(emit).stream()
                .anyMatch(effect -> effect.status() != EffectStatus.CANCELLED && isCandidate(effect, emit));
    }

    private static boolean isCandidate(PriorEffect effect, PriorEffect emit) {
        return effect.site() == emit.site() || (emit.scope() != 0 && effect.scope() == emit.scope());
    }

    /** A handler may compute a delay from its own clock, to reach a fixed time. */
    private static boolean isDueBy(PriorEffect effect, PriorEffect emit) {
        return effect.dueMillis() <= emit.dueMillis() + ClusterClock.MAX_SKEW_MILLIS;
    }

    /** Returns whether an effect of the type is neither cancelled nor consumed. */
    private boolean hasAttemptedEffects(long typeDigest) {
        return !getSet(attemptedByType, typeDigest).isEmpty();
    }

    /** A resubmission of schema version 4 has recorded no id or site of the earlier effects. */
    private static boolean isAttemptWithoutId(PriorEffect effect) {
        return effect.effectId() == Ids.NONE && effect.status() != EffectStatus.CANCELLED;
    }

    private Verdict replaceCancelledEffect(PriorEffect emit, PriorEffect partner) {
        return consumeEffect(
                attemptedContents.contains(new Content(emit)) ? WithheldKind.CHANGED_EFFECT : null, partner);
    }

    private Verdict pairByPayload(PriorEffect partner) {
        return consumeEffect(
                switch (partner.status()) {
                    case CANCELLED -> null;
                    case COMPENSATED -> WithheldKind.COMPENSATED_EFFECT;
                    case IRREVERSIBLE, UNKNOWN, COMPENSATION_FAILED -> WithheldKind.UNCHANGED_EFFECT;
                },
                partner);
    }

    private Verdict consumeEffect(@Nullable WithheldKind kind, PriorEffect partner) {
        getEqualEffects(partner).remove(partner);
        getSet(attemptedByType, partner.typeDigest()).remove(partner);
        getSet(unpairedByType, partner.typeDigest()).remove(partner);
        return new Verdict(kind, partner);
    }

    private Verdict listEmit(@Nullable WithheldKind kind, @Nullable PriorEffect partner) {
        if (partner != null) {
            getSet(unpairedByType, partner.typeDigest()).remove(partner);
        }
        return new Verdict(kind, partner);
    }

    private SequencedSet<PriorEffect> getEqualEffects(PriorEffect effect) {
        return getSet(effectsByContent, new Content(effect));
    }

    private static <K> SequencedSet<PriorEffect> getSet(Map<K, SequencedSet<PriorEffect>> sets, K key) {
        return sets.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    }

    private static @Nullable PriorEffect findFirst(Set<PriorEffect> effects, Predicate<PriorEffect> condition) {
        return effects.stream().filter(condition).findFirst().orElse(null);
    }
}
