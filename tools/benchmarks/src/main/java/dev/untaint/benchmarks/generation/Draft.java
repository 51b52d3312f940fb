package dev.untaint.benchmarks.generation;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.RecordedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A record that has no position yet. */
sealed interface Draft {
    int shardId();

    /** A record that does not depend on the stream. */
    record Complete(int shardId, StreamRecord record) implements Draft {}

    /**
     * A step, whose values and timestamp are known once its execution is committed. See {@link StreamRecord.Step}.
     *
     * @param ordinal the number of the execution's earlier steps, on all shards
     * @param details with a modifiable, empty list of observed fields
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Step(
            int shardId,
            Execution execution,
            int ordinal,
            RequestInfo request,
            String callPath,
            String key,
            String handler,
            List<Access> accesses,
            byte @Nullable [] input,
            StepDetails details)
            implements Draft, KeyView {
        long getTimestamp() {
            return execution.getTimestamp(ordinal) + shardId;
        }

        /** Call it once. */
        StreamRecord.Step createRecord(long position) {
            List<Op> ops = new ArrayList<>(accesses.size());
            for (Access access : accesses) {
                ops.add(access.createOp(position));
            }
            ResumePoint point = details.resumePoint();
            if (point != null && details.callOutcome() == null) {
                point.observedFields().addAll(RecordedStep.listObservedFields(ops, this, Limits.DEFAULTS));
            }
            long timeMillis = Ids.getTimeMillis(request.id());
            long dueMillis = input != null && request.parentId() != Ids.NONE ? timeMillis : 0;
            Outcome outcome = callPath.isEmpty() ? details.callOutcome() : null;
            return new StreamRecord.Step(
                    request,
                    callPath,
                    key,
                    handler,
                    timeMillis,
                    0,
                    ops,
                    input,
                    dueMillis,
                    outcome,
                    getTimestamp(),
                    details);
        }

        @Override
        public Value getValue(String field) {
            return Access.encode(accesses.stream()
                    .filter(access -> access.isOnField(field))
                    .findFirst()
                    .orElseThrow()
                    .getValue());
        }

        @Override
        public long getVersion(String field) {
            throw new UnsupportedOperationException("an observed field has no version");
        }

        @Override
        public NavigableMap<String, Value> getAll(Limits limits) {
            throw new UnsupportedOperationException("no child request of Tamberlo calls get_all");
        }

        @Override
        public int countFields(long limit) {
            throw new UnsupportedOperationException("a draft knows only the fields that it accesses");
        }
    }
}
