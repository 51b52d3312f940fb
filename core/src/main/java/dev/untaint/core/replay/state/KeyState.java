package dev.untaint.core.replay.state;

import dev.untaint.core.record.CallId;
import dev.untaint.core.record.Ids;
import dev.untaint.core.replay.field.KeyFields;
import dev.untaint.core.replay.model.CallExecution;
import dev.untaint.core.replay.model.CallRevision;
import dev.untaint.core.replay.model.DerivedIds;
import dev.untaint.core.replay.model.ExecutedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One key that a partition has touched. */
public final class KeyState {
    static final int BYTES = 300;

    public final KeyFields fields;

    /** The latest encoded revision of each call. It is null until a step from before an engine's repair needs it. */
    @Nullable Map<CallId, byte[]> revisions;

    /** The encoded revisions of each earlier repair, in epoch order, including superseded ones. */
    List<Map<CallId, byte[]>> revisionsByRepair = List.of();

    /** The last id under which each child of this key's calls was delivered by a replay. */
    Map<Long, Long> deliveredIds = Map.of();

    /** By child id: the {@code firstRequestId} of each child that a replay delivered again after an abort. */
    Map<Long, Long> abortedRunIds = Map.of();

    int callCount;

    KeyState(KeyFields fields) {
        this.fields = fields;
    }

    /** Returns the steps of all reruns of the call {@code id} in earlier repairs, including superseded ones. */
    public List<ExecutedStep> listRerunSteps(CallId id) {
        List<ExecutedStep> steps = new ArrayList<>();
        for (Map<CallId, byte[]> repairRevisions : revisionsByRepair) {
            byte[] encoded = repairRevisions.get(id);
            CallExecution execution =
                    encoded == null ? null : CallRevision.CODEC.decode(encoded).execution();
            if (execution != null) {
                steps.addAll(execution.steps());
            }
        }
        return steps;
    }

    /** Returns the request id of the child that {@code send} knows as {@code childId}, or 0 if it has none yet. */
    public long findRequestId(long childId) {
        return deliveredIds.getOrDefault(childId, DerivedIds.isDerived(childId) ? Ids.NONE : childId);
    }

    /** Returns the {@code abortedRunId} of an earlier delivery of {@code childId}, or 0. Later deliveries keep it. */
    public long findAbortedRunId(long childId) {
        return abortedRunIds.getOrDefault(childId, Ids.NONE);
    }
}
