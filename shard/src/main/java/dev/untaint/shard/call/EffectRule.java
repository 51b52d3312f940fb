package dev.untaint.shard.call;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Rerun.PriorEffect;
import dev.untaint.model.record.WithheldKind;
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
final class EffectRule {

    /**
     * The decision about one emit.
     *
     * @param kind null if the emit is executed
     * @param partner the earlier effect that the emit corresponds to
     */
    record Verdict(@Nullable WithheldKind kind, @Nullable PriorEffect partner) {}

    private record Content(long typeDigest, long payloadDigest) {
        Content(PriorEffect effect) {
            this(effect.typeDigest(), effect.payloadDigest());
        }
    }

    /** Of all effects that are not cancelled, including the consumed ones. */
    private final Set<Content> attemptedContents = new HashSet<>();

    /** Unconsumed; those that may have reached the outside world come first. */
    private final Map<Content, SequencedSet<PriorEffect>> effectsByContent = new HashMap<>();

    private final Map<Long, SequencedSet<PriorEffect>> unpairedByType = new HashMap<>();

    /** {@code consumedById} has the effects that earlier steps of the run have paired: true if consumed. */
    EffectRule(List<PriorEffect> effects, Map<Long, Boolean> consumedById) {
        for (PriorEffect effect : effects) {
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
            }
        }
    }

    /**
     * Decides about an emit of a command that runs anew, which also executes what the aborted runs did not reach. The
     * rule has only the effects of the emit's key, so a verdict without a kind is conditional: the run must consume all
     * attempted effects of the type, or, if the partner is cancelled, those of all runs after the partner's. A
     * cancelled partner has the emit's payload.
     */
    Verdict classifyNewRunEmit(PriorEffect emit) {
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

    /** A handler may compute a delay from its own clock, to reach a fixed time. */
    private static boolean isDueBy(PriorEffect effect, PriorEffect emit) {
        return effect.dueMillis() <= emit.dueMillis() + Timestamps.MAX_SKEW_MILLIS;
    }

    private Verdict pairByPayload(PriorEffect partner) {
        return consumeEffect(
                switch (partner.status()) {
                    case CANCELLED -> null;
                    case COMPENSATED -> WithheldKind.COMPENSATED_EFFECT;
                    case IRREVERSIBLE, UNKNOWN, COMPENSATION_FAILED, UNCHANGED, CHANGED, HELD ->
                        WithheldKind.UNCHANGED_EFFECT;
                },
                partner);
    }

    private Verdict consumeEffect(@Nullable WithheldKind kind, PriorEffect partner) {
        getEqualEffects(partner).remove(partner);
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
