package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.model.record.Op;
import dev.untaint.model.replay.ExecutedStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step in the overlay.
 *
 * @param step null if it is the record of {@code site}, with what that has observed
 */
public record PlacedStep(StepSite site, @Nullable ExecutedStep step, StepAccesses accesses) {
    public static PlacedStep create(StepSite site, @Nullable ExecutedStep step) {
        return new PlacedStep(site, step, step == null ? site.getRecordedAccesses() : StepAccesses.ofStep(step));
    }

    public List<Op> getOps() {
        return step != null ? step.ops() : site.record() == null ? List.of() : site.record().ops;
    }
}
