package dev.untaint.control.group;

import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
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
