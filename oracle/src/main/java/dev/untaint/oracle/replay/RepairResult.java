package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a repair must have done and reported.
 *
 * @param changes the fields whose values differ between the previous history and the corrected one, at the cutover
 * @param responses by request, the replies of the root calls that differ from their originals'
 * @param pendingChildren those that the corrected history sends, and that have no original or an aborted one
 * @param unsentIds the children with an original that are outside R, and that the corrected history does not send
 * @param markedPinnedWrites the pinned fields that the repair's marked requests wrote
 * @param stopCauses by request that a pass of this repair added to R, all that stopped it
 * @param rerunIds the requests whose input or observations differ from their originals'
 */
public record RepairResult(
        int epoch,
        List<FieldChange> changes,
        Map<Long, Reply> responses,
        List<Child> pendingChildren,
        LongSet unsentIds,
        Set<PinnedField> markedPinnedWrites,
        Map<Long, Set<StopCause>> stopCauses,
        Set<Long> rerunIds,
        EffectPairing effects) {
    public record FieldChange(Key key, String field, Value before, Value after) {}

    /** {@code sentId} is what {@code send} returned. */
    public record Child(Request request, long sentId, Target target, Value.Bytes input) {}

    public record CorrectedStep(Request request, Key key, Order order, List<Action> actions) {}

    public record PinnedField(long requestId, Key key, String field) {}

    /** An emit of the corrected history. */
    public record Emit(long requestId, Key key, String type, Value.Bytes payload) {}
}
