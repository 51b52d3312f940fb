package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.codec.Evolvable;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import java.util.List;

/** All that a new leader needs to activate a repair. */
@Evolvable
public record PreparedRepair(Stamp runId, Stamp attempt, Closure closure, List<Integer> shardsWithWork) {
    public PreparedRepair withMembers(List<MemberBatch> batches) {
        return new PreparedRepair(
                runId,
                attempt,
                closure.withContent(batches, closure.firstOffset(), closure.endOffset()),
                shardsWithWork);
    }
}
