package dev.untaint.core.group;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.Decision;
import dev.untaint.core.resubmission.Footprint;
import dev.untaint.core.resubmission.PlanNode;
import dev.untaint.core.resubmission.Question;
import dev.untaint.core.resubmission.RerunTracker;
import dev.untaint.core.resubmission.ResubmissionPlan;
import dev.untaint.core.resubmission.ResubmissionPlan.Completion;
import dev.untaint.core.resubmission.TreeFootprint;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a resubmission from the leader of log group 0, in the order of its {@link ResubmissionPlan}. Each iteration
 * describes the ready requests, has their shards run or skip them, and tracks the new requests' descendants.
 *
 * <p>Nothing in it is durable. After a failover or another repair, a new scheduler starts from the beginning, and finds
 * in the history which requests have run. Owner thread only.
 */
final class ResubmissionScheduler {
    private static final int MAX_UNDECIDED = 256;
    private static final int MAX_TASKS = 4_096;
    private static final int MAX_SKIPS = 4_096;
    private static final long MAX_POLL_MILLIS = 250;

    /** A request that is ready and has not finished. It is undecided until it has a tracker. */
    private static final class Task {
        final PlanNode node;
        TreeFootprint footprint;

        @Nullable RerunTracker tracker;

        Task(PlanNode node) {
            this.node = node;
            footprint = new TreeFootprint(node.getId());
        }
    }

    final GroupQuestions questions;

    private final GroupTerm term;
    private final int epoch;
    private final Map<Long, Task> tasks = new TreeMap<>();
    private final Map<Long, Decision.Skip> skips = new LinkedHashMap<>();
    private final LongOpenHashSet ranIds = new LongOpenHashSet();
    private final LongOpenHashSet failedIds = new LongOpenHashSet();
    private long skippedCount;
    private long expiredBeforeMillis;
    private long progressMillis;
    private long doneVersion = -1;
    private boolean stopped;

    ResubmissionScheduler(GroupTerm term, int epoch, GroupQuestions questions) {
        this.term = term;
        this.epoch = epoch;
        this.questions = questions;
    }

    void start() {
        new PlanLoader(term, questions, epoch).loadPlan(plan -> {
            plan.getRequests().forEachReplaced(this::countRun);
            startIteration(plan);
        });
    }

    void stop() {
        stopped = true;
    }

    /** Returns whether it finished under an earlier policy, so that the present one may order it again. */
    boolean isOutdated() {
        return doneVersion >= 0 && doneVersion < term.state.getPolicy().version();
    }

    ResubmissionProgress getProgress(boolean paused) {
        long runningCount = paused
                ? 0
                : tasks.keySet().stream()
                        .filter(id -> !ranIds.contains((long) id))
                        .count();
        long completedCount = (long) ranIds.size() - failedIds.size();
        return new ResubmissionProgress(
                epoch, 0, ranIds.size() + runningCount, completedCount, failedIds.size(), skippedCount);
    }

    /** Returns an empty list exactly if the resubmission is done. */
    List<String> describeWaits() {
        List<String> names = Stream.concat(
                        questions.listSlowGroups().stream().map(group -> "log group " + group),
                        Stream.concat(
                                        tasks.values().stream().map(task -> task.node.getShardId()),
                                        skips.values().stream().map(Decision::shardId))
                                .distinct()
                                .map(shardId -> getShard(shardId).getName()))
                .toList();
        return names.isEmpty() && doneVersion < 0 ? List.of("the order of the requests") : names;
    }

    private void startIteration(ResubmissionPlan plan) {
        if (stopped || term.loop.isStopped()) {
            return;
        }
        for (Decision.Skip skip; skips.size() < MAX_SKIPS && (skip = plan.pollSkip()) != null; ) {
            skips.put(skip.originalId(), skip);
        }
        int maxTasks = Math.min(
                MAX_TASKS, tasks.size() + MAX_UNDECIDED - listUndecidedTasks().size());
        for (PlanNode node; tasks.size() < maxTasks && (node = plan.pollReady(tasks.isEmpty())) != null; ) {
            tasks.put(node.getId(), new Task(node));
        }
        if (tasks.isEmpty() && skips.isEmpty()) {
            doneVersion = term.state.getPolicy().version();
            term.loop.requestRun();
            return;
        }
        // A request that has to wait for its shard is described again, since a live write may have caused a conflict.
        NavigableMap<Long, Task> roots = new TreeMap<>();
        for (Task task : listUndecidedTasks()) {
            task.footprint = new TreeFootprint(task.node.getId());
            roots.put(task.node.getId(), task);
        }
        describeRequests(plan, roots, true);
    }

    /** Each question has at most {@link #MAX_UNDECIDED} requests, which bounds its answer. All roots fit the first. */
    private void describeRequests(ResubmissionPlan plan, NavigableMap<Long, Task> pending, boolean areRoots) {
        if (pending.isEmpty()) {
            executeDecisions(plan);
            return;
        }
        Map<Long, Task> page = new TreeMap<>();
        while (page.size() < MAX_UNDECIDED && !pending.isEmpty()) {
            Map.Entry<Long, Task> entry = pending.pollFirstEntry();
            page.put(entry.getKey(), entry.getValue());
        }
        var question = new Question.DescribeRequests(toArray(page.keySet()), areRoots);
        questions.askGroups(
                _ -> question,
                Answer.Footprints.class,
                (_, answer) -> {
                    expiredBeforeMillis = Math.max(expiredBeforeMillis, answer.expiredBeforeMillis());
                    for (Footprint footprint : answer.footprints()) {
                        Task task = Objects.requireNonNull(page.get(footprint.requestId()));
                        Arrays.stream(task.footprint.addFootprint(footprint)).forEach(id -> pending.put(id, task));
                    }
                },
                () -> describeRequests(plan, pending, false));
    }

    private void executeDecisions(ResubmissionPlan plan) {
        List<Decision> decisions = new ArrayList<>(skips.values());
        for (Task task : listUndecidedTasks()) {
            PlanNode node = task.node;
            long replacementId = plan.getRequests().findReplacementId(node.getId());
            SkipReason reason = node.findSkipReason();
            if (replacementId != Ids.NONE) {
                startTracker(plan, task, replacementId);
            } else if (reason != null) {
                decisions.add(new Decision.Skip(node.getId(), node.getShardId(), reason));
            } else {
                decisions.add(task.footprint.createDecision(
                        epoch, node.getShardId(), expiredBeforeMillis, this::isContained));
            }
        }
        Map<Integer, List<Decision>> decisionsByGroup = decisions.stream()
                .collect(Collectors.groupingBy(
                        decision -> getShard(decision.shardId()).group()));
        questions.askGroups(
                group -> decisionsByGroup.containsKey(group)
                        ? new Question.ExecuteDecisions(term.state.getPolicy().version(), decisionsByGroup.get(group))
                        : null,
                Answer.Results.class,
                (_, answer) -> answer.results().forEach(result -> addResult(plan, result)),
                () -> trackRequests(plan));
    }

    /** A containment does not hold a request that a committed repair has excluded as honest. */
    private boolean isContained(RequestInfo request) {
        Containment containment = term.state.getPolicy().findContainment(request.principal());
        return containment != null
                && Ids.getTimeMillis(request.id()) >= containment.fromMillis()
                && term.state.getSavedClosures().stream()
                        .map(closure -> closure.selector().excludedIds())
                        .noneMatch(ids -> ids != null && Arrays.binarySearch(ids, request.id()) >= 0);
    }

    private void addResult(ResubmissionPlan plan, ResubmissionResult result) {
        progressMillis = term.node.getMonotonicMillis();
        skips.remove(result.originalId());
        Task task = tasks.get(result.originalId());
        if (result instanceof ResubmissionResult.Ran ran) {
            countRun(ran.originalId(), ran.outcome() != Outcome.OK);
            if (task != null) {
                startTracker(plan, task, ran.requestId()).onEnded(ran.requestId(), ran.outcome());
            }
        } else if (result instanceof ResubmissionResult.Skipped skipped) {
            skippedCount++;
            if (task != null) {
                finishTask(plan, task, skipped.reason().isTemporary() ? Completion.PENDING : Completion.MISSING);
            }
        }
    }

    private RerunTracker startTracker(ResubmissionPlan plan, Task task, long requestId) {
        var tracker = new RerunTracker(
                plan.getRequests(),
                id -> plan.isRequired(task.node, id),
                requestId,
                task.node.hasFieldSuccessors() || task.node.hasDelayedCheckSuccessors(),
                task.footprint.getMaxDelayMillis(),
                getClusterMillis());
        task.tracker = tracker;
        task.footprint = new TreeFootprint(task.node.getId()); // Frees it: far more tasks are tracked than undecided.
        return tracker;
    }

    private void trackRequests(ResubmissionPlan plan) {
        Map<Long, RerunTracker> running = new TreeMap<>();
        Map<Long, RerunTracker> ended = new TreeMap<>();
        for (Task task : tasks.values()) {
            RerunTracker tracker = task.tracker;
            if (tracker != null) {
                tracker.getRunningIds().forEach(id -> running.put(id, tracker));
                tracker.takeEndedIds(id -> ended.putIfAbsent(id, tracker) == null);
            }
        }
        var question = new Question.TrackRequests(toArray(running.keySet()), toArray(ended.keySet()));
        questions.askGroups(
                _ -> running.isEmpty() && ended.isEmpty() ? null : question,
                Answer.Tracked.class,
                (_, answer) -> {
                    for (Answer.Ended end : answer.ended()) {
                        Objects.requireNonNull(running.get(end.requestId())).onEnded(end.requestId(), end.outcome());
                        progressMillis = term.node.getMonotonicMillis();
                    }
                    answer.conflictedIds()
                            .forEach(id -> Objects.requireNonNull(ended.get(id)).onConflict());
                    for (Answer.Sent sent : answer.sent()) {
                        Objects.requireNonNull(ended.get(sent.senderId()))
                                .onSent(sent.childId(), sent.delayMillis(), sent.replacesStarted());
                    }
                },
                () -> finishIteration(plan));
    }

    private void finishIteration(ResubmissionPlan plan) {
        for (Task task : List.copyOf(tasks.values())) {
            RerunTracker tracker = task.tracker;
            Completion completion = tracker == null ? null : tracker.findCompletion(getClusterMillis());
            if (tracker != null && completion != null) {
                if (plan.getRequests().isInScope(task.node.getId())) {
                    countRun(task.node.getId(), tracker.hasFailed());
                }
                finishTask(plan, task, completion);
            } else if (tracker != null && tracker.hasOnlyDelayedRequests()) {
                plan.releaseKeys(task.node);
            }
        }
        long delayMillis = Math.min((term.node.getMonotonicMillis() - progressMillis) / 4, MAX_POLL_MILLIS);
        term.node.environment().clock().schedule(tasks.isEmpty() ? 0 : 1 + delayMillis, () -> startIteration(plan));
    }

    private void finishTask(ResubmissionPlan plan, Task task, Completion completion) {
        progressMillis = term.node.getMonotonicMillis();
        tasks.remove(task.node.getId());
        plan.finishNode(task.node, completion);
    }

    private void countRun(long originalId, boolean failed) {
        ranIds.add(originalId);
        if (failed) {
            failedIds.add(originalId);
        }
    }

    private List<Task> listUndecidedTasks() {
        return tasks.values().stream().filter(task -> task.tracker == null).toList();
    }

    private ShardInfo getShard(int shardId) {
        return term.state.getLayout().getTopology().getShard(shardId);
    }

    private long getClusterMillis() {
        return term.node.getClusterMillisOrUnknown();
    }

    private static long[] toArray(Set<Long> ids) {
        return ids.stream().mapToLong(Long::longValue).toArray();
    }
}
