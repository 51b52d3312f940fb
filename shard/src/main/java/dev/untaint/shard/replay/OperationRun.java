package dev.untaint.shard.replay;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a field's writes to a value, for the results of the service's operations among them. */
final class OperationRun implements ItemRun, CodeRun {
    /** After results of this size, the engine must request the rest. */
    private static final int FULL_BYTES = 1 << 20;

    private final ServiceCode code;
    private final TaskItem.EvaluateWrites item;
    private final List<ItemResult.OperationResult> results = new ArrayList<>();
    private ItemResult.@Nullable OperationResult running;
    private String error = "";
    private boolean needsOtherVersion;
    private boolean outOfMemory;
    private boolean started;
    private boolean ended;

    OperationRun(ServiceCode code, TaskItem.EvaluateWrites item) {
        this.code = code;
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
        for (TaskItem.Write write : item.writes()) {
            OperationCall call = write.call();
            if (call == null) {
                value = write.value();
            } else if (call.isAdd()) {
                value = Objects.requireNonNullElse(call.applyAdd(value), value);
            } else {
                byteCount += 2L * Limits.getValueBytes(value);
                value = evaluate(call, value);
            }
            if (value == null || byteCount > FULL_BYTES) {
                return;
            }
        }
    }

    /** Returns null if the run has ended. */
    private @Nullable Value evaluate(OperationCall call, Value before) {
        synchronized (this) {
            running = new ItemResult.OperationResult(call, before, Value.ABSENT);
        }
        if (!code.hasOperation(call.operation())) {
            fail("the service lacks it", true);
            return null;
        }
        try {
            Value after = call.applyTo(code, before);
            synchronized (this) {
                running = null;
                return !ended && results.add(new ItemResult.OperationResult(call, before, after)) ? after : null;
            }
        } catch (LaterVersionException thrown) {
            fail("it needs another version: %.500s".formatted(thrown.getMessage()), true);
        } catch (OutOfMemoryError _) {
            endOutOfMemory();
        } catch (RuntimeException | Error thrown) {
            fail("it threw " + thrown.getClass().getName(), false);
        }
        return null;
    }

    private synchronized void fail(String reason, boolean isCausedByVersion) {
        if (!ended && running != null) {
            results.add(running);
            error = reason;
            needsOtherVersion = isCausedByVersion;
        }
        ended = true;
    }

    private synchronized void endOutOfMemory() {
        outOfMemory = !ended;
        ended = true;
    }

    @Override
    public synchronized int getStepCount() {
        return results.size();
    }

    @Override
    public void abandon() {
        fail("it did not return in time", false);
    }

    @Override
    public synchronized ItemResult getResult() {
        return outOfMemory && results.isEmpty()
                ? new ItemResult.OutOfMemory(null)
                : new ItemResult.WritesEvaluated(results, error, needsOtherVersion);
    }
}
