package dev.untaint.model.repair;

import java.util.List;

/**
 * What a run needs if the replay engine computes it, and not the tracer.
 *
 * @param targetEpoch the epoch of the repair that is resubmitted or reverted, else 0
 * @param revertedRepairIds the repairs that this one or an earlier one reverts. A request that the selector of any
 *     other committed repair matches is never restored.
 * @param resubmittedRepairIds the repairs whose members an earlier release has run again under new ids
 * @param lostEpochs the repairs whose revisions a log group has lost, and which this run computes again
 * @param lossMillis the time of the last accepted loss of any group, or 0
 */
public record EngineSetup(
        RepairKind kind,
        int targetEpoch,
        List<Long> revertedRepairIds,
        List<Long> resubmittedRepairIds,
        List<Integer> lostEpochs,
        long lossMillis) {
    /** Creates the setup of a run that follows no loss. */
    public EngineSetup(
            RepairKind kind, int targetEpoch, List<Long> revertedRepairIds, List<Long> resubmittedRepairIds) {
        this(kind, targetEpoch, revertedRepairIds, resubmittedRepairIds, List.of(), 0);
    }

    /** Creates the setup for a cluster without a resubmission of an earlier release. */
    public EngineSetup(RepairKind kind, int targetEpoch, List<Long> revertedRepairIds) {
        this(kind, targetEpoch, revertedRepairIds, List.of());
    }

    /** The refusal with which a tracer hands its run over to the engine. */
    public static final String NEEDED_TEXT = "the closure reaches into the corrected history of a replay";
}
