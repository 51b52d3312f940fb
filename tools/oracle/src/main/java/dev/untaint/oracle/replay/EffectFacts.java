package dev.untaint.oracle.replay;

import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * What had happened to each effect, by its id, when its shard activated a repair.
 *
 * @param isKeyReported whether the repair reports any effect of a key. If it does not, and changes none of the key's
 *     emits, the pairs that the new run of an aborted request, or the release of a correction, has made there may stay.
 * @param isAbandoned whether an earlier repair has ended its attempts without a known outcome, so that none compensates
 *     it
 * @param isPairingExpired whether the effect's last pairing has passed the retention, so that it keeps its partner
 */
public record EffectFacts(
        LongPredicate isAttempted,
        LongPredicate isCompensated,
        Predicate<Key> isKeyReported,
        LongPredicate isPairingExpired,
        LongPredicate isAbandoned) {
    public static final EffectFacts ALL_ATTEMPTED = new EffectFacts(_ -> true, _ -> false);

    public EffectFacts(LongPredicate isAttempted, LongPredicate isCompensated) {
        this(isAttempted, isCompensated, _ -> true, _ -> false, _ -> false);
    }
}
