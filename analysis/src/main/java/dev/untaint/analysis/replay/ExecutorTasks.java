package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.CallScope;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Combines the partitions' items into one task per shard, and distributes the results. The engine's thread
 * calls it.
 */
final class ExecutorTasks {
    /** A task of this many items ends between two partitions, so that a shard's threads share the work. */
    private static final int FULL_TASK_ITEMS = 512;

    private static final int FULL_TASK_BYTES = 4 << 20;

    private record Item(Partition partition, CallScope.PendingItem pending) {}

    private static final class Task {
        final List<Item> items = new ArrayList<>();
        long byteCount;
        long oldestTimestamp = Long.MAX_VALUE;
    }

    private final Map<Long, Task> outstanding = new HashMap<>();
    private long taskCount;
    private long itemCount;
    private long byteCount;

    long getItemCount() {
        return itemCount;
    }

    long findOldestTimestamp() {
        long timestamp = Long.MAX_VALUE;
        for (Task task : outstanding.values()) {
            timestamp = Math.min(timestamp, task.oldestTimestamp);
        }
        return timestamp;
    }

    long getByteCount() {
        return byteCount;
    }

    @SuppressWarnings("ReferenceEquality")
    List<ExecutorPayload> createTasks(Partitions partitions) {
        List<ExecutorPayload> payloads = new ArrayList<>();
        Map<Integer, Task> tasksByShard = new TreeMap<>();
        for (Partition partition : partitions.all) {
            for (CallScope.PendingItem pending : partition.scope.items) {
                Task task = tasksByShard.computeIfAbsent(pending.shardId(), _ -> new Task());
                if (task.byteCount >= FULL_TASK_BYTES
                        || (task.items.size() >= FULL_TASK_ITEMS && task.items.getLast().partition != partition)) {
                    payloads.add(startTask(pending.shardId(), task));
                    task = new Task();
                    tasksByShard.put(pending.shardId(), task);
                }
                task.items.add(new Item(partition, pending));
                task.oldestTimestamp = Math.min(task.oldestTimestamp, partition.scope.oldestItemTimestamp);
                task.byteCount += pending.content().length;
            }
            partition.scope.items.clear();
            partition.scope.oldestItemTimestamp = Long.MAX_VALUE;
        }
        tasksByShard.forEach((shardId, task) -> payloads.add(startTask(shardId, task)));
        return payloads;
    }

    private ExecutorPayload startTask(int shardId, Task task) {
        outstanding.put(++taskCount, task);
        itemCount += task.items.size();
        byteCount += task.byteCount;
        return new ExecutorPayload(
                shardId,
                taskCount,
                TaskItem.LIST_CODEC.encode(
                        task.items.stream().map(item -> item.pending.content()).toList()));
    }

    /** Ignores a second result of a task. */
    void onResult(ExecutorPayload payload) {
        Task task = outstanding.remove(payload.taskId());
        if (task == null) {
            return;
        }
        List<byte[]> results = TaskItem.LIST_CODEC.decode(payload.content());
        if (results.size() != task.items.size()) {
            throw new MalformedDataException("shard " + payload.shardId() + " returned " + results.size()
                    + " results, expected " + task.items.size());
        }
        itemCount -= task.items.size();
        byteCount -= task.byteCount;
        for (int index = 0; index < results.size(); index++) {
            Item item = task.items.get(index);
            item.partition.responses.add(new Partition.ItemResponse(item.pending, results.get(index)));
        }
    }
}
