package dev.untaint.shard.repair;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.step.CodeStop;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs the tasks of the replay engine, and keeps nothing of one that has ended. A task that is lost, or dropped at the
 * limit, is sent again after the next poll. Owner thread only.
 */
public final class TaskRunner {
    private static final int MAX_RUNNING_TASKS = 128;
    private static final long MAX_RUNNING_BYTES = 32 << 20;

    /** Executes a task in the background. */
    @FunctionalInterface
    public interface Executor {
        /** Calls {@code onResult} once, on the owner thread. */
        void execute(byte[] task, BiConsumer<byte[], Set<CodeStop.Kind>> onResult);
    }

    private record TaskId(Stamp runId, long taskId) {}

    private final SessionScope session;
    private final ShardContext context;
    private final Executor executor;
    private final Set<TaskId> runningIds = new HashSet<>();
    private long runningBytes;

    public TaskRunner(SessionScope session, ShardContext context, Executor executor) {
        this.session = session;
        this.context = context;
        this.executor = executor;
    }

    public void onMessage(int leaderNodeId, StreamMessage.TaskRequest message) {
        // Until the recovery ends, the shard's versions are not known. A response to a poll would count as a lost task.
        if (!session.isRecovered()) {
            return;
        }
        switch (message) {
            case StreamMessage.RunTask task -> startTask(leaderNodeId, task);
            case StreamMessage.PollTasks(Stamp runId, long[] taskIds) -> {
                long[] missingIds = Arrays.stream(taskIds)
                        .filter(id -> !runningIds.contains(new TaskId(runId, id)))
                        .toArray();
                context.environment
                        .network()
                        .send(leaderNodeId, new StreamMessage.MissingTasks(runId, context.instanceId, missingIds));
            }
        }
    }

    private void startTask(int leaderNodeId, StreamMessage.RunTask task) {
        TaskId id = new TaskId(task.runId(), task.taskId());
        int taskBytes = task.content().length;
        if (runningIds.size() < MAX_RUNNING_TASKS && runningBytes < MAX_RUNNING_BYTES && runningIds.add(id)) {
            runningBytes += taskBytes;
            Consumer<StreamMessage.TaskResult> onResult = session.guard(result -> {
                runningIds.remove(id);
                runningBytes -= taskBytes;
                context.environment.network().send(leaderNodeId, result);
            });
            executor.execute(
                    task.content(), (content, stopKinds) -> onResult.accept(createResult(id, content, stopKinds)));
        }
    }

    private StreamMessage.TaskResult createResult(TaskId id, byte[] content, Set<CodeStop.Kind> stopKinds) {
        List<CodeStop> stops = stopKinds.stream()
                .map(kind -> new CodeStop(
                        context.info.service(), kind, context.code.getDigests().getDigest(kind)))
                .toList();
        return new StreamMessage.TaskResult(id.runId, id.taskId, content, stops);
    }
}
