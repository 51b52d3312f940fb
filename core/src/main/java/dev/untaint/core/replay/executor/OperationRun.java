package dev.untaint.core.replay.executor;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.core.replay.task.ItemResult;
import dev.untaint.core.replay.task.TaskItem;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a field's writes to a value, for the results of the service's operations among them. */
final class OperationRun implements ItemRun, CodeRun {
    /** After results of this size, the engine must request the rest. */
    private static final int FULL_BYTES = 1 << 20;

    private final Operations operations;
    private final TaskItem.EvaluateWrites item;
    private final List<Op> applies = new ArrayList<>();
    private Op.@Nullable Apply running;
    private String error = "";
    private boolean started;
    private boolean ended;

    OperationRun(Operations operations, TaskItem.EvaluateWrites item) {
        this.operations = operations;
        this.item = item;
    }

    @Override
    public @Nullable CodeRun createNextRun() {
        boolean isFirst = !started;
        started = true;
        return isFirst ? this : null;
    }

    @Override
    public void runCode() {
        Value value = item.value();
        long byteCount = 0;
        for (Op write : item.writes()) {
            if (write instanceof Op.Apply apply) {
                byteCount += 2L * Limits.getValueBytes(value);
                value = evaluate(apply, value);
            } else {
                value = write instanceof Op.Add add
                        ? Objects.requireNonNullElse(value.add(add.delta()), value)
                        : ((Op.Put) write).after();
            }
            if (value == null || byteCount > FULL_BYTES) {
                return;
            }
        }
    }

    /** Returns null if the run has ended. */
    private @Nullable Value evaluate(Op.Apply apply, Value before) {
        synchronized (this) {
            running = new Op.Apply(apply.field(), before, apply.operation(), apply.argument(), Value.ABSENT);
        }
        try {
            if (!operations.hasOperation(apply.operation())) {
                fail("it is not registered");
                return null;
            }
            Value after = operations.applyOperation(apply.operation(), before, apply.argument());
            synchronized (this) {
                running = null;
                return !ended
                                && applies.add(
                                        new Op.Apply(apply.field(), before, apply.operation(), apply.argument(), after))
                        ? after
                        : null;
            }
        } catch (RuntimeException | Error thrown) {
            fail("it threw " + thrown.getClass().getName());
            return null;
        }
    }

    private synchronized void fail(String reason) {
        if (!ended && running != null) {
            applies.add(running);
            error = reason;
        }
        ended = true;
    }

    @Override
    public synchronized int getStepCount() {
        return applies.size();
    }

    @Override
    public void abandon() {
        fail("it did not return in time");
    }

    @Override
    public synchronized ItemResult getResult() {
        return new ItemResult.WritesEvaluated(applies, error);
    }
}
