package dev.untaint.core.repair;

import java.util.List;

/**
 * What a run needs if the replay engine computes it, and not the tracer.
 *
 * @param targetEpoch the epoch of the repair that is resubmitted or reverted, else 0
 * @param revertedRepairIds the repairs that this one or an earlier one reverts. A request that the selector of any
 *     other committed repair matches is never restored.
 */
public record EngineSetup(RepairKind kind, int targetEpoch, List<Long> revertedRepairIds) {
    /** The refusal with which a tracer hands its run over to the engine. */
    public static final String NEEDED_TEXT = "the closure reaches into the corrected history of a replay";
}
