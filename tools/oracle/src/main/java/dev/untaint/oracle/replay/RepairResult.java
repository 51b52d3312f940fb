package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a repair must have done and reported.
 *
 * @param changes the fields whose values differ between the previous history and the corrected one, at the cutover
 * @param responses by request, the replies of the root calls that differ from their originals'
 * @param pendingChildren those that were pending, and that the corrected history sends with the same input
 * @param heldChildren those that wait for a release, also from earlier repairs
 * @param newChildren those without an original that run in the corrected history
 * @param unsentIds the children with an original that are outside R, and that the corrected history does not send
 * @param markedPinnedWrites the pinned fields that the repair's marked requests wrote
 * @param stopCauses by request that a pass of this repair added to R, all that stopped it
 * @param rerunIds the requests whose input or observations differ from their originals'
 * @param movedIds the requests whose calls and sends to one service and handler lose a key and gain another
 */
public record RepairResult(
        int epoch,
        List<FieldChange> changes,
        Map<Long, Reply> responses,
        List<Child> pendingChildren,
        List<Child> heldChildren,
        List<Child> newChildren,
        LongSet unsentIds,
        Set<PinnedField> markedPinnedWrites,
        Map<Long, Set<StopCause>> stopCauses,
        Set<Long> rerunIds,
        Set<Long> movedIds,
        boolean runsOtherCode,
        EffectPairing effects) {
    public record FieldChange(Key key, String field, Value before, Value after) {}

    /** {@code sentId} is what {@code send} returned. */
    public record Child(Request request, long sentId, Target target, Value.Bytes input) {}

    public record CorrectedStep(Request request, Key key, Order order, List<Action> actions) {}

    public record PinnedField(long requestId, Key key, String field) {}

    /** An emit of the corrected history. */
    public record Emit(long requestId, Key key, String type, Value.Bytes payload, long delayMillis) {}

    /** Returns the number of {@code rerunIds} without the new children, which run for the first time. */
    public long countRerunOriginals() {
        return rerunIds.size()
                - newChildren.stream()
                        .filter(child -> rerunIds.contains(child.request.id()))
                        .count();
    }

    /** Returns what the repair needs a confirmation for. */
    public Set<Risk> listRisks() {
        Set<Risk> risks = EnumSet.noneOf(Risk.class);
        if (!markedPinnedWrites.isEmpty()) {
            risks.add(Risk.KEEPS_PINNED_WRITE);
        }
        if (effects.compensatedTypes().stream()
                .anyMatch(type ->
                        !heldChildren.isEmpty() || effects.unexecutedTypes().contains(type))) {
            risks.add(Risk.COMPENSATES_EFFECT);
        }
        if (!movedIds.isEmpty()) {
            risks.add(Risk.MOVES_REQUEST);
        }
        if (runsOtherCode) {
            risks.add(Risk.RUNS_OTHER_CODE);
        }
        return risks;
    }
}
