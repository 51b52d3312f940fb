package dev.untaint.model.repair;

import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Since;
import dev.untaint.model.id.Stamp;
import java.util.List;

/**
 * The run of the replay engine that computed a {@link Closure}.
 *
 * @param id the revisions with this run id are the repair's result, and those of its other runs are void.
 *     See {@link #getRevisionRunId}.
 * @param targetRepairId the repair that is resubmitted or reverted, else 0
 * @param idLimitMillis no request that a stream of this group had created at the commit has a later id
 * @param revisionEndOffset a plan's later revisions belong to an incomplete round; else {@link Long#MAX_VALUE}
 * @param hasNewChildren this group may have revisions of child requests without an original
 * @param recomputedEpochs see {@link EngineSetup#lostEpochs}
 * @param successors the engines of all groups that have replaced a failed one
 */
@Evolvable
public record EngineRun(
        Stamp id,
        RepairKind kind,
        long targetRepairId,
        long idLimitMillis,
        long revisionEndOffset,

        boolean hasNewChildren,
        List<Integer> recomputedEpochs,
        @Since(13) List<Successor> successors) {

    /** An engine whose revisions have the run id {@code id}. All others of {@code shardIds} are void. */
    public record Successor(Stamp id, List<Integer> shardIds) {}
    /** Creates a run that has computed no lost repair. */
    public EngineRun(
            Stamp id,
            RepairKind kind,
            long targetRepairId,
            long idLimitMillis,
            long revisionEndOffset,
            boolean hasNewChildren) {
        this(id, kind, targetRepairId, idLimitMillis, revisionEndOffset, hasNewChildren, List.of(), List.of());
    }

    /** Returns the value for a group that has lost a part of its history, so that the run's revisions do not fit it. */
    public EngineRun withoutRevisions() {
        return new EngineRun(Stamp.ZERO, kind, targetRepairId, idLimitMillis, revisionEndOffset, false);
    }

    public boolean hasRevisions() {
        return !id.equals(Stamp.ZERO);
    }

    /** Returns the run id of the valid revisions that the shard has appended. They may since have moved. */
    public Stamp getRevisionRunId(int shardId) {
        for (Successor successor : successors) {
            if (successor.shardIds.contains(shardId)) {
                return successor.id;
            }
        }
        return id;
    }
}
