package dev.untaint.control.group;

import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.step.CodeStop;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has the tasks of one replay engine executed by the owners of their shards, each until it has a result. A task may
 * take any time, so a late one is not sent again unless its shard says that it lacks it. Owner thread only.
 */
final class ExecutorClient {
    private static final int MAX_SENT_TASKS = 16;
    private static final long MAX_SENT_BYTES = 8 << 20;
    private static final long POLL_MILLIS = 200;

    /** A task that has outlasted this many owners of its shard in turn has probably ended their processes. */
    private static final int MAX_LOSS_COUNT = 3;

    /** {@code ownerId} is the process that had the stream of its shard when it was sent. */
    private record SentTask(ExecutorPayload task, long sentMillis, long ownerId) {}

    /** The tasks of one shard. The engine bounds their number. */
    private static final class Queue {
        final ArrayDeque<ExecutorPayload> unsent = new ArrayDeque<>();
        final Map<Long, SentTask> sent = new LinkedHashMap<>();
        long sentBytes;
        long pollDueMillis;
        long lastTaskMillis;
        long lastResultMillis;
    }

    private final GroupTerm term;
    private final Stamp runId;
    private final Map<Integer, Queue> queues = new TreeMap<>();
    private final Set<CodeStop> codeStops = new LinkedHashSet<>();

    /** The instances of its shard that have lacked each unfinished task, after it was sent to another owner. */
    private final Map<Long, Set<Long>> lossesByTask = new HashMap<>();

    private List<ExecutorPayload> results = new ArrayList<>();
    private long timerMillis = Long.MIN_VALUE;

    ExecutorClient(GroupTerm term, Stamp runId) {
        this.term = term;
        this.runId = runId;
    }

    void addTask(ExecutorPayload task) {
        queues.computeIfAbsent(task.shardId(), _ -> new Queue()).unsent.add(task);
    }

    boolean hasSentTasks(int shardId) {
        Queue queue = queues.get(shardId);
        return queue != null && !queue.sent.isEmpty();
    }

    List<CodeStop> listCodeStops() {
        return List.copyOf(codeStops);
    }

    List<ExecutorPayload> takeResults() {
        List<ExecutorPayload> taken = results;
        results = new ArrayList<>();
        return taken;
    }

    void onResult(int shardId, StreamMessage.TaskResult result) {
        Queue queue = queues.get(shardId);
        SentTask ended = queue == null ? null : queue.sent.remove(result.taskId());
        if (queue != null && ended != null) {
            queue.sentBytes -= ended.task.content().length;
            lossesByTask.remove(result.taskId());
            queue.lastResultMillis = term.node.getMonotonicMillis();
            queue.lastTaskMillis = queue.lastResultMillis - ended.sentMillis;
            codeStops.addAll(result.codeStops());
            results.add(new ExecutorPayload(shardId, result.taskId(), result.content()));
        }
    }

    /** Returns why the repair must be refused, or an empty string. */
    String onMissingTasks(int shardId, StreamMessage.MissingTasks report) {
        Queue queue = queues.get(shardId);
        for (long taskId : report.taskIds()) {
            SentTask missing = queue == null ? null : queue.sent.remove(taskId);
            if (queue != null && missing != null) {
                queue.sentBytes -= missing.task.content().length;
                Set<Long> instanceIds = lossesByTask.computeIfAbsent(taskId, _ -> new HashSet<>());
                // If its receiver still owns the shard, a message was lost, or the task was dropped at the limit.
                if (missing.ownerId != getOwnerId(shardId)) {
                    instanceIds.add(report.instanceId());
                }
                if (instanceIds.size() >= MAX_LOSS_COUNT) {
                    return term.state
                                    .getLayout()
                                    .getTopology()
                                    .getShard(shardId)
                                    .getName() + " has failed " + MAX_LOSS_COUNT + " times while it ran"
                            + " the same handlers for this repair, which may end its process on the corrected values;"
                            + " see its log, and correct the handler or use the mode `remove`";
                }
                queue.unsent.addFirst(missing.task);
            }
        }
        return "";
    }

    /** Executors share their processes with live calls, so each shard pauses after a task to keep {@code share}. */
    void sendMessages(WorkShare share) {
        long nowMillis = term.node.getMonotonicMillis();
        queues.forEach((shardId, queue) -> {
            if (queue.sent.isEmpty()) {
                queue.pollDueMillis = nowMillis + POLL_MILLIS;
            } else if (nowMillis >= queue.pollDueMillis) {
                queue.pollDueMillis = nowMillis + POLL_MILLIS;
                term.node.send(
                        shardId,
                        new StreamMessage.PollTasks(
                                runId,
                                queue.sent.keySet().stream().mapToLong(id -> id).toArray()));
            }
            long pauseMillis = share.getPauseMillis(queue.lastTaskMillis);
            if (pauseMillis == 0 || nowMillis >= queue.lastResultMillis + pauseMillis) {
                sendTasks(shardId, queue, nowMillis);
            } else if (!queue.unsent.isEmpty() && nowMillis >= timerMillis) {
                timerMillis = queue.lastResultMillis + pauseMillis;
                term.node.environment().clock().schedule(timerMillis - nowMillis, term.loop::requestRun);
            }
        });
    }

    private long getOwnerId(int shardId) {
        return term.state.getStream(shardId).processId();
    }

    private void sendTasks(int shardId, Queue queue, long nowMillis) {
        while (!queue.unsent.isEmpty() && queue.sent.size() < MAX_SENT_TASKS && queue.sentBytes < MAX_SENT_BYTES) {
            ExecutorPayload task = queue.unsent.removeFirst();
            queue.sent.put(task.taskId(), new SentTask(task, nowMillis, getOwnerId(shardId)));
            queue.sentBytes += task.content().length;
            term.node.send(shardId, new StreamMessage.RunTask(runId, task.taskId(), task.content()));
        }
    }
}
