package dev.untaint.core.resubmission;

import dev.untaint.core.record.Rerun;
import java.util.List;

/**
 * The part of a {@link Footprint} from which {@link TreeEffects} derives the earlier effects. Sites and scopes are
 * relative to the request.
 *
 * @param resolved the statuses that repairs have given to the request's effects
 * @param emitted what the request emitted or withheld, all with the status {@code UNKNOWN}
 * @param partnerIds the effects of earlier runs with which it paired its emits
 */
public record EffectFootprint(
        List<Rerun.PriorEffect> resolved, List<Rerun.PriorEffect> emitted, List<Long> partnerIds, List<Sent> sent) {
    static final EffectFootprint EMPTY = new EffectFootprint(List.of(), List.of(), List.of(), List.of());

    /** A resubmitted child has the site of {@code replacedId}. Any other has a {@code site} of its own. */
    public record Sent(long childId, long site, long replacedId) {}
}
