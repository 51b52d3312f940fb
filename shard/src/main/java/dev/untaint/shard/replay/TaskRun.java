package dev.untaint.shard.replay;

import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CodeStop;
import dev.untaint.model.step.HandlerBatch;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the items of one task in order. Its monitor is held between the entries into the service's code. */
final class TaskRun implements HandlerBatch {
    private final ExecutorContext context;
    private final byte[] task;
    private final CarriedWrites carried = new CarriedWrites();
    private final List<byte[]> results = new ArrayList<>();
    private final Set<CodeStop.Kind> codeStopKinds = EnumSet.of(CodeStop.Kind.USED_CODE);
    private @Nullable List<byte[]> items;
    private @Nullable ItemRun item;
    private @Nullable CodeRun current;
    private byte @Nullable [] result;
    private long runCount;
    private long resultBytes;

    TaskRun(ExecutorContext context, byte[] task) {
        this.context = context;
        this.task = task;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean runSteps() {
        for (CodeRun run = null; ; run.runCode()) {
            synchronized (this) {
                if (run != current) {
                    return false;
                }
                run = createNextRun();
                current = run;
                runCount++;
                if (run == null) {
                    result = TaskItem.LIST_CODEC.encode(results);
                    return true;
                }
            }
        }
    }

    @Override
    public synchronized long getProgress() {
        return (runCount << Integer.SIZE) + (current == null ? 0 : current.getStepCount());
    }

    @Override
    public synchronized boolean abandonStep(long progress) {
        if (current == null || progress != getProgress()) {
            return false;
        }
        current.abandon();
        current = null;
        return true;
    }

    synchronized byte[] getResult() {
        return Objects.requireNonNull(result);
    }

    synchronized Set<CodeStop.Kind> getCodeStopKinds() {
        return codeStopKinds;
    }

    private @Nullable CodeRun createNextRun() {
        if (items == null) {
            items = TaskItem.LIST_CODEC.decode(task);
        }
        while (results.size() < items.size()) {
            if (item == null) {
                startItem(items.get(results.size()));
                continue;
            }
            CodeRun run = item.createNextRun();
            if (run != null) {
                return run;
            }
            addResult(item.getResult());
            if (item instanceof CallReplay call && call.lacksCode()) {
                codeStopKinds.add(CodeStop.Kind.MISSING_CODE);
            } else if (item instanceof CallReplay call && call.hasRunOtherCode()) {
                codeStopKinds.add(CodeStop.Kind.OTHER_CODE);
            }
            item = null;
        }
        return null;
    }

    private void startItem(byte[] encoded) {
        if (resultBytes > TaskItem.MAX_BYTES) {
            addResult(new ItemResult.Skipped());
            return;
        }
        switch (TaskItem.CODEC.decode(encoded)) {
            case TaskItem.CheckHandler(String handler) -> {
                List<HandlerCode> versions = context.listVersions(handler);
                HandlerInfo info =
                        versions.isEmpty() ? null : versions.getFirst().findHandler(handler);
                boolean resubmittable = info != null && info.resubmittable();
                if (!resubmittable) {
                    codeStopKinds.add(info == null ? CodeStop.Kind.MISSING_CODE : CodeStop.Kind.MISSING_OPTION);
                }
                addResult(new ItemResult.HandlerChecked(resubmittable));
            }
            case TaskItem.EvaluateWrites writes -> item = new OperationRun(context.code(), writes);
            case TaskItem.RunCall call -> item = new CallReplay(context, call, carried);
        }
    }

    private void addResult(ItemResult itemResult) {
        byte[] encoded = ItemResult.CODEC.encode(itemResult);
        if (encoded.length > TaskItem.MAX_BYTES) {
            encoded = ItemResult.CODEC.encode(new ItemResult.NotReplayable(StopReason.LIMIT_EXCEEDED));
        }
        resultBytes += encoded.length;
        results.add(encoded);
    }
}
