package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one repair pairs effects with the emits of the corrected history.
 *
 * @param pairs by effect id, for every effect that is not {@link Status#UNCHANGED}
 * @param held the emits without an effect
 * @param compensatedTypes those with a compensator and an effect that this repair makes {@link Status#UNPAIRED}
 * @param unexecutedTypes those with a held or changed emit
 */
public record EffectPairing(
        Map<Long, Pair> pairs,
        List<RepairResult.Emit> held,
        List<Reconciliation> reconciliations,
        Set<Type> compensatedTypes,
        Set<Type> unexecutedTypes) {
    /** An effect type of a service. */
    public record Type(String service, String name) {}

    public enum Status {
        UNCHANGED,

        /** It was attempted, and the emit's payload is not executed. */
        CHANGED,
        /** It is pending, and has no emit. */
        CANCELLED,
        /** It was attempted, and has no emit: it is compensated, irreversible or unknown. */
        UNPAIRED
    }

    /** {@code payload} is the emit's. */
    public record Pair(Status status, Value.@Nullable Bytes payload) {}

    /** A call of a reconciler, with the payloads that were paired with the effect before and after the repair. */
    public record Reconciliation(long effectId, Value.@Nullable Bytes before, Value.@Nullable Bytes after) {}

    public Status getStatus(long effectId) {
        Pair pair = pairs.get(effectId);
        return pair == null ? Status.UNCHANGED : pair.status();
    }
}
