package dev.untaint.control.group;

import dev.untaint.model.repair.BatchSpiller;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.environment.LogNodeContext;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a replica's saved closures to disk, the oldest first, once they exceed their heap. Owner thread only. */
public final class ClosureSpiller {
    /** Saved closures may take this fraction of the size of the tracers' budget, in addition to it. */
    public static final int BUDGET_DIVISOR = 8;

    private static final Logger LOG = LoggerFactory.getLogger(ClosureSpiller.class);
    private static final long CHECK_INTERVAL_MILLIS = 50;
    private static final long RETRY_MILLIS = 5_000;

    private final LogNodeContext node;
    private final GroupState state;
    private final BatchSpiller spiller;
    private long checkDueMillis = Long.MIN_VALUE;
    private boolean hasGrown = true;

    ClosureSpiller(LogNodeContext node, GroupState state) {
        this.node = node;
        this.state = state;
        spiller = new BatchSpiller(node.tracerBudget());
    }

    void onApplied(GroupCommand command) {
        hasGrown |= command instanceof GroupCommand.SaveMembers || command instanceof GroupCommand.AddCopy;
        if (hasGrown && node.getMonotonicMillis() >= checkDueMillis) {
            hasGrown = false;
            checkDueMillis = node.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
            List<MemberBatch> batches = selectExcessBatches();
            if (!batches.isEmpty()) {
                spillBatches(batches);
            }
        }
    }

    private List<MemberBatch> selectExcessBatches() {
        long freeBytes = node.tracerBudget().getMaxBytes() / BUDGET_DIVISOR;
        List<MemberBatch> batches = new ArrayList<>();
        for (MemberBatch batch : state.listSavedBatches().reversed()) {
            freeBytes -= batch.getHeapBytes();
            if (freeBytes < 0 && batch.getHeapBytes() > 0) {
                batches.add(batch);
            }
        }
        return batches;
    }

    private void spillBatches(List<MemberBatch> batches) {
        checkDueMillis = Long.MAX_VALUE;
        node.environment()
                .background()
                .submit(
                        () -> {
                            batches.forEach(spiller::spill);
                            return batches;
                        },
                        _ -> checkDueMillis = Long.MIN_VALUE,
                        error -> {
                            LOG.warn(
                                    "Log group {} keeps its closures on the heap: {}",
                                    node.getGroup(),
                                    error.getMessage());
                            hasGrown = true;
                            checkDueMillis = node.getMonotonicMillis() + RETRY_MILLIS;
                        });
    }
}
