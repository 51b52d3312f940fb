package dev.untaint.core.record;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a call with a {@link Rerun} and its callees are known to have recorded. It decides whether a recurring job's
 * next period is an ordinary request. It is not durable: what a failover loses keeps that period guarded.
 *
 * @param hasChanges a step has written or emitted
 * @param partnerIds the earlier effects with which the steps have paired an emit
 */
public record RerunOutputs(boolean hasChanges, List<Long> partnerIds) {
    public static final RerunOutputs NONE = new RerunOutputs(false, List.of());

    public static RerunOutputs createPaired(Collection<Long> partnerIds) {
        return new RerunOutputs(!partnerIds.isEmpty(), List.copyOf(partnerIds));
    }

    /** Keeps only the ids of the effects of {@code rerun}, which bounds the result. */
    public RerunOutputs merge(RerunOutputs other, Rerun rerun) {
        if (other.partnerIds.isEmpty()) {
            return new RerunOutputs(hasChanges || other.hasChanges, partnerIds);
        }
        Set<Long> ids =
                Stream.concat(partnerIds.stream(), other.partnerIds.stream()).collect(Collectors.toSet());
        return new RerunOutputs(
                hasChanges || other.hasChanges,
                rerun.effects().stream()
                        .map(Rerun.PriorEffect::effectId)
                        .filter(ids::contains)
                        .toList());
    }
}
