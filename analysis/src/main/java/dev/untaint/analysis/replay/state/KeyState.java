package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.StreamRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One key that a partition has touched. */
public final class KeyState {
    static final int BYTES = 300;

    public final KeyFields fields;

    /**
     * The latest encoded revision of each call, as an address in the arena of the {@link CallStore}. It is null until a
     * step from before an engine's repair needs it.
     */
    @Nullable Map<CallId, Long> revisions;

    /** The epoch of each of {@link #revisions}. It is filled only in a run that computes a lost repair again. */
    Map<CallId, Integer> revisionEpochs = Map.of();
    /** By the id under which a child of this key's calls was held: the id as which an operator has released it. */
    private Map<Long, Long> releasedIds = Map.of();

    int callCount;

    KeyState(KeyFields fields) {
        this.fields = fields;
    }

    public void addRelease(StreamRecord.SendAdded added) {
        releasedIds = releasedIds.isEmpty() ? new HashMap<>() : releasedIds;
        releasedIds.put(added.getHeldId(), added.send().childId());
    }

    /** Returns the id as which an operator has released the child {@code heldId}, or null. */
    public @Nullable Long findReleasedId(long heldId) {
        return releasedIds.get(heldId);
    }

    /** Returns the request id of the child that {@code send} knows as {@code childId}, after all of its releases. */
    public long resolveChildId(long childId) {
        Long releasedId = findReleasedId(childId);
        return releasedId == null ? childId : resolveChildId(releasedId);
    }
}
