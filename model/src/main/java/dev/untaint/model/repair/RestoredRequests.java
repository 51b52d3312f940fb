package dev.untaint.model.repair;

import dev.untaint.model.id.Ids;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;

/** Lists the requests that a resubmission or a revert takes out of the removed ones, unless a selector retains them. */
public final class RestoredRequests {
    private RestoredRequests() {}

    /**
     * Returns the sorted ids.
     *
     * @param closures those of the committed repairs, each once and in epoch order
     */
    public static long[] listCandidates(List<Closure> closures, EngineSetup setup) {
        LongOpenHashSet ids = new LongOpenHashSet();
        for (Closure closure : closures) {
            if (setup.kind().hasTarget() && closure.epoch() >= setup.targetEpoch()) {
                closure.batches().forEach(batch -> addBatch(ids, closure, batch, setup));
            }
        }
        for (Closure closure : closures) {
            if (setup.resubmittedRepairIds().contains(closure.repairId())) {
                // Restoring one of these would repeat the work that it has done under its new id.
                closure.batches().forEach(batch -> Arrays.stream(batch.ids()).forEach(ids::remove));
            }
        }
        long[] sortedIds = ids.toLongArray();
        Arrays.sort(sortedIds);
        return sortedIds;
    }

    private static void addBatch(LongOpenHashSet ids, Closure closure, MemberBatch batch, EngineSetup setup) {
        boolean reverts = setup.kind() == RepairKind.REVERT;
        boolean replays = closure.isReplay();
        for (int index = 0; index < batch.size(); index++) {
            long cause = batch.getCause(index);
            boolean isCandidate = closure.epoch() == setup.targetEpoch()
                    ? reverts || cause != MemberBatch.MARKED || precedesDefaultStart(closure, batch.getId(index))
                    : (replays && cause == MemberBatch.STOPPED) || (reverts && cause == MemberBatch.RETAINED);
            if (cause == MemberBatch.ABORTED || MemberBatch.isKept(cause)) {
                ids.remove(batch.getId(index));
            } else if (isCandidate && !Ids.isEmitId(batch.getId(index))) {
                ids.add(batch.getId(index));
            }
        }
    }

    /**
     * Only one log group can tell that the selector marks such a child, and the others may have it as tainted. All must
     * have the same candidates, so it is one in each, and the selector retains it.
     */
    private static boolean precedesDefaultStart(Closure closure, long requestId) {
        return Ids.getTimeMillis(requestId) < closure.selector().defaultFromMillis();
    }
}
