package dev.untaint.benchmarks.generation;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record that has no position yet. */
sealed interface Draft {
    int shardId();

    /** A record that does not depend on the stream. */
    record Complete(int shardId, StreamRecord record) implements Draft {}

    /** A step, whose ops get their versions from the stream. See {@link StreamRecord.Step}. */
    record Step(
            int shardId,
            RequestInfo request,
            String callPath,
            String key,
            String handler,
            List<Access> accesses,
            byte @Nullable [] input,
            @Nullable Outcome outcome)
            implements Draft {
        StreamRecord.Step createRecord(long position) {
            List<Op> ops = new ArrayList<>(accesses.size());
            for (Access access : accesses) {
                ops.add(access.createOp(position));
            }
            long timeMillis = Ids.getTimeMillis(request.id());
            long dueMillis = input != null && request.parentId() != Ids.NONE ? timeMillis : 0;
            return new StreamRecord.Step(
                    request, callPath, key, handler, timeMillis, 0, ops, input, dueMillis, outcome);
        }
    }
}
