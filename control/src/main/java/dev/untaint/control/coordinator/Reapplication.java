package dev.untaint.control.coordinator;

import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queues a {@link RepairKind#REAPPLY} once per accepted loss that has removed the revisions of a repair. */
final class Reapplication {
    /** The creation is refused while too many repairs are open. */
    private static final long RETRY_MILLIS = 5_000;

    private final CoordinatorTerm term;
    private long nextAttemptMillis = Long.MIN_VALUE;

    Reapplication(CoordinatorTerm term) {
        this.term = term;
    }

    /** Returns null unless a repair is lost, and none has been created for that. An operator may have cancelled it. */
    MetadataCommand.@Nullable Create pollCommand() {
        MetadataState state = term.state;
        List<Integer> lostEpochs = term.groups.listLostEpochs();
        if (lostEpochs.isEmpty()
                || !term.groups.allMatch(report -> report.finish().epoch() == state.getEpoch())
                || term.node.getMonotonicMillis() < nextAttemptMillis) {
            return null;
        }
        nextAttemptMillis = term.node.getMonotonicMillis() + RETRY_MILLIS;
        String idempotencyKey = "untaint:reapply:" + lostEpochs.getLast() + ":" + term.groups.getLossMillis();
        Repair target = null;
        long retainedFromMillis = term.getClusterMillis() - term.node.retentionMillis();
        for (Repair repair : state.getRepairs()) {
            Repair.Committed commit = repair.findCommit();
            if (repair.idempotencyKey().equals(idempotencyKey)) {
                return null;
            } else if (commit != null && lostEpochs.contains(commit.epoch())) {
                target = commit.epoch() == lostEpochs.getLast() ? repair : target;
                // It needs the history that the lost repair has needed, which may have passed the retention since.
                retainedFromMillis =
                        Math.min(retainedFromMillis, repair.getRetainedFromMillis(term.node.retentionMillis()));
            }
        }
        return target == null
                ? null
                : new MetadataCommand.Create(
                        Selector.NONE,
                        "",
                        true,
                        idempotencyKey,
                        0,
                        term.getClusterMillis(),
                        term.getClusterMillis() - retainedFromMillis,
                        0,
                        RepairKind.REAPPLY,
                        target.id(),
                        List.of());
    }
}
