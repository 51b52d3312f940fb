package dev.untaint.core.shard.call;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.HandlerInfo;
import dev.untaint.core.store.StoredEffect;
import dev.untaint.core.store.StoredSend;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits a step that has ended: its record, its writes in the cache, and its sends and emits in the outboxes. */
final class StepRecorder {
    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final boolean trackingEnabled;

    StepRecorder(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        trackingEnabled = context.options.trackingEnabled();
    }

    /** {@code outcome} is present if the step is the last of its call. The key must still be locked. */
    void commit(ActiveStep step, @Nullable Outcome outcome) {
        Call call = step.call;
        List<Op> ops = step.executor.getOps();
        if (!ops.isEmpty() && (call.query || !trackingEnabled)) {
            call.writePosition = Math.max(call.writePosition, step.key.lastStepPosition);
        }
        if (!call.query) {
            boolean failed = outcome != null && outcome != Outcome.OK;
            commitCommandStep(step, failed ? step.executor.getObservations() : ops, outcome);
            if (call.guard != null) {
                call.guard
                        .takeRecords(failed)
                        .forEach(record -> call.writePosition = parts.policy.appendWithheld(record));
            }
        } else if (!ops.isEmpty() && trackingEnabled) {
            call.underRepair |= parts.repair.isUnderRepair(call.key, ops);
            parts.queryBuffer.add(new QueryRead(
                    call.request.id(),
                    call.request.principal(),
                    call.epoch,
                    call.key,
                    session.stream.getLastPosition(),
                    ops));
        }
    }

    private void commitCommandStep(ActiveStep step, List<Op> stepOps, @Nullable Outcome outcome) {
        Call call = step.call;
        List<Op> ops = trackingEnabled ? stepOps : removeTracking(stepOps);
        boolean first = call.isRoot() && call.stepCount == 1;
        boolean marker = first && call.childDueMillis != 0;
        boolean rootBoundary = trackingEnabled && call.isRoot() && (first || outcome != null);
        if (ops.isEmpty() && !marker && !rootBoundary) {
            return;
        }
        var record = new StreamRecord.Step(
                call.guard == null ? call.request : call.guard.getRecordedRequest(),
                call.path,
                call.key,
                call.handler,
                step.getTimeMillis(),
                call.epoch,
                ops,
                first && trackingEnabled ? call.input : null,
                marker ? call.childDueMillis : 0,
                call.isRoot() ? outcome : null);
        long position = session.stream.append(record);
        parts.policy.writeGuards.onStep(record, position);
        // Only a resubmission depends on a record that holds only the outcome: it skips a request without one.
        if (first || !ops.isEmpty() || isResubmittableClientRequest(call)) {
            call.readPosition = position;
        }
        if (marker) {
            call.markerPosition = position;
            call.writePosition = position;
        }
        for (Op op : ops) {
            switch (op) {
                case Op.Write write -> {
                    step.key.write(write.field(), write.after(), position);
                    step.key.lastStepPosition = position;
                }
                case Op.Send send -> parts.outbox.add(new StoredSend(record.request(), call.epoch, send), position);
                case Op.Emit emit ->
                    parts.effects.add(
                            new StoredEffect(call.key, call.request.id(), call.request.principal(), emit), position);
                case Op.Get _, Op.GetAll _, Op.AtLeast _ -> {
                    continue;
                }
            }
            call.writePosition = position;
        }
    }

    private boolean isResubmittableClientRequest(Call call) {
        HandlerInfo handler = context.code.findHandler(call.handler);
        return call.request.parentId() == Ids.NONE && handler != null && handler.resubmittable();
    }

    /** Keeps only what the store needs. */
    private static List<Op> removeTracking(List<Op> ops) {
        List<Op> outputs = new ArrayList<>();
        for (Op op : ops) {
            if (op instanceof Op.Write write) {
                outputs.add(new Op.Put(write.field(), Value.ABSENT, write.after()));
            } else if (op instanceof Op.Send || op instanceof Op.Emit) {
                outputs.add(op);
            }
        }
        return outputs;
    }
}
