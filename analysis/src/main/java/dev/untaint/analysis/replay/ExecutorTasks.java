package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.CallScope;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.read.EngineMemory;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.protocol.task.TaskItem;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Combines the partitions' items into one task per shard, and distributes the results. The engine's thread
 * calls it.
 */
final class ExecutorTasks {
    /** A larger task has only further links of one partition, so that a shard's threads share all other work. */
    private static final int FULL_TASK_ITEMS = 256;

    private static final int FULL_TASK_BYTES = 4 << 20;

    /** A shard with this many tasks gets another only if that is full, since few can be in transit at once. */
    private static final int MAX_PARTIAL_TASKS = 8;

    /** The results for a skipped item and for the check of a handler say nothing about the size of others. */
    private static final int MAX_STATUS_BYTES = 2;

    private record Item(Partition partition, CallScope.PendingItem pending) {}

    private static final class Task {
        final List<Item> items = new ArrayList<>();
        int shardId;
        long byteCount;
        long oldestTimestamp = Long.MAX_VALUE;
    }

    private final Map<Long, Task> outstanding = new HashMap<>();
    private final Int2IntOpenHashMap outstandingCounts = new Int2IntOpenHashMap();

    /** By shard: the task that takes its next items. */
    private final Map<Integer, Task> openTasks = new TreeMap<>();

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
        for (Task task : openTasks.values()) {
            timestamp = Math.min(timestamp, task.oldestTimestamp);
        }
        return timestamp;
    }

    long getByteCount() {
        return byteCount;
    }

    List<ExecutorPayload> createTasks(Partitions partitions) {
        List<ExecutorPayload> payloads = new ArrayList<>();
        Map<Integer, Task> overflowsByShard = new TreeMap<>();
        for (Partition partition : partitions.all) {
            // An executor carries each write to the later calls of its task.
            partition.scope.items.sort(Comparator.comparingLong(CallScope.PendingItem::timestamp));
            for (CallScope.PendingItem pending : partition.scope.items) {
                Task main = openTasks.get(pending.shardId());
                boolean overflows = !pending.mayBeLink() && main != null && main.items.size() >= FULL_TASK_ITEMS;
                addItem(overflows ? overflowsByShard : openTasks, new Item(partition, pending), payloads);
            }
            partition.scope.items.clear();
            partition.scope.fields.outputNumber++;
            partition.scope.oldestItemTimestamp = Long.MAX_VALUE;
        }
        for (int shardId : List.copyOf(openTasks.keySet())) {
            if (outstandingCounts.get(shardId) < MAX_PARTIAL_TASKS) {
                payloads.add(startTask(shardId, Objects.requireNonNull(openTasks.remove(shardId))));
            }
        }
        overflowsByShard.forEach((shardId, task) -> payloads.add(startTask(shardId, task)));
        return payloads;
    }

    /** Starts the shard's task first if that is full. */
    private void addItem(Map<Integer, Task> tasksByShard, Item item, List<ExecutorPayload> payloads) {
        int shardId = item.pending.shardId();
        Task task = tasksByShard.computeIfAbsent(shardId, _ -> new Task());
        if (task.byteCount >= FULL_TASK_BYTES
                || (task.items.size() >= FULL_TASK_ITEMS
                        && !(item.pending.mayBeLink()
                                && task.items.getLast().partition.equals(item.partition)))) {
            payloads.add(startTask(shardId, task));
            task = new Task();
            tasksByShard.put(shardId, task);
        }
        task.items.add(item);
        task.oldestTimestamp = Math.min(task.oldestTimestamp, item.partition.scope.oldestItemTimestamp);
        task.byteCount += item.pending.content().length;
        itemCount++;
        byteCount += item.pending.content().length;
    }

    private ExecutorPayload startTask(int shardId, Task task) {
        outstanding.put(++taskCount, task);
        task.shardId = shardId;
        outstandingCounts.addTo(shardId, 1);
        return new ExecutorPayload(
                shardId,
                taskCount,
                TaskItem.LIST_CODEC.encode(
                        task.items.stream().map(item -> item.pending.content()).toList()));
    }

    /** Ignores a second result of a task. */
    void onResult(ExecutorPayload payload, EngineMemory memory) {
        Task task = outstanding.remove(payload.taskId());
        if (task == null) {
            return;
        }
        List<byte[]> results = TaskItem.LIST_CODEC.decode(payload.content());
        if (results.size() != task.items.size()) {
            throw new MalformedDataException("shard " + payload.shardId() + " returned " + results.size()
                    + " results, expected " + task.items.size());
        }
        long runCount = results.stream()
                .filter(result -> result.length > MAX_STATUS_BYTES)
                .count();
        if (runCount > 0) {
            memory.recordResultBytes(payload.content().length / runCount);
        }
        outstandingCounts.addTo(task.shardId, -1);
        itemCount -= task.items.size();
        byteCount -= task.byteCount;
        for (int index = 0; index < results.size(); index++) {
            Item item = task.items.get(index);
            item.partition.addResponse(new Partition.ItemResponse(item.pending, results.get(index)));
        }
    }
}
