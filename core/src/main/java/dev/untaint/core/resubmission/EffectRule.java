package dev.untaint.core.resubmission;

import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Rerun.PriorEffect;
import dev.untaint.core.record.WithheldKind;
import java.util.HashMap;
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
 * other emit that might repeat an effect goes on the worklist. Not thread-safe.
 */
public final class EffectRule {
    /** The type digest of an earlier effect whose type is not recorded. */
    static final long ANY_TYPE = 0;

    /**
     * The decision about one emit.
     *
     * @param kind null if the emit is executed
     * @param partner the earlier effect that the emit corresponds to
     */
    public record Verdict(
            @Nullable WithheldKind kind, @Nullable PriorEffect partner) {}

    private record Content(long typeDigest, long payloadDigest) {}

    /** Unconsumed; those that may have reached the outside world come first. */
    private final Map<Content, SequencedSet<PriorEffect>> effectsByContent = new HashMap<>();

    private final Map<Long, SequencedSet<PriorEffect>> unpairedByType = new HashMap<>();
    /** Unconsumed, and not cancelled. */
    private final Map<Long, SequencedSet<PriorEffect>> attemptedByType = new HashMap<>();

    /** {@code consumedById} has the effects that earlier steps of the run have paired: true if consumed. */
    public EffectRule(List<PriorEffect> effects, Map<Long, Boolean> consumedById) {
        for (PriorEffect effect : effects) {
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
        PriorEffect equal = findFirst(
                getEqualEffects(emit),
                effect -> effect.site() == emit.site() || (emit.scope() != 0 && effect.scope() == emit.scope()));
        if (equal != null) {
            return pairByPayload(equal);
        }
        PriorEffect partner =
                findFirst(getSet(unpairedByType, emit.typeDigest()), effect -> effect.site() == emit.site());
        if (hasAttemptedEffects(emit.typeDigest()) || hasAttemptedEffects(ANY_TYPE)) {
            return listEmit(WithheldKind.CHANGED_EFFECT, partner);
        }
        return partner == null ? listEmit(WithheldKind.NEW_EFFECT, null) : consumeEffect(null, partner);
    }

    /**
     * Decides about an emit of a command that runs anew, which also executes what the aborted runs did not reach. The
     * rule has only the effects of the emit's key.
     *
     * @param attemptedElsewhere another key has an attempted effect of the type that this run has not paired
     */
    public Verdict classifyNewRunEmit(PriorEffect emit, boolean attemptedElsewhere) {
        PriorEffect equal = findFirst(getEqualEffects(emit), _ -> true);
        if (equal != null) {
            return pairByPayload(equal);
        }
        PriorEffect partner = findFirst(getSet(unpairedByType, emit.typeDigest()), _ -> true);
        if (partner == null) {
            return new Verdict(attemptedElsewhere ? WithheldKind.CHANGED_EFFECT : null, null);
        }
        return partner.status() == EffectStatus.CANCELLED
                ? consumeEffect(null, partner)
                : listEmit(WithheldKind.CHANGED_EFFECT, partner);
    }

    /** Returns whether an effect of the type is neither cancelled nor consumed. */
    public boolean hasAttemptedEffects(long typeDigest) {
        return !getSet(attemptedByType, typeDigest).isEmpty();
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

    private Verdict listEmit(WithheldKind kind, @Nullable PriorEffect partner) {
        if (partner != null) {
            getSet(unpairedByType, partner.typeDigest()).remove(partner);
        }
        return new Verdict(kind, partner);
    }

    private SequencedSet<PriorEffect> getEqualEffects(PriorEffect effect) {
        return getSet(effectsByContent, new Content(effect.typeDigest(), effect.payloadDigest()));
    }

    private static <K> SequencedSet<PriorEffect> getSet(Map<K, SequencedSet<PriorEffect>> sets, K key) {
        return sets.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    }

    private static @Nullable PriorEffect findFirst(Set<PriorEffect> effects, Predicate<PriorEffect> condition) {
        return effects.stream().filter(condition).findFirst().orElse(null);
    }
}
