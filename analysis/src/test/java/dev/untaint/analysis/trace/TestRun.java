package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.change.ClosurePreview;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.trace.closure.PhaseLimits;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.analysis.trace.field.PendingEvaluation;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FoldBases;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Background;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One tracer for each group of a {@link TestCluster}, with the members in transit and the shards' feeds. */
final class TestRun {
    final AtomicLong accessCount = new AtomicLong();
    final List<Group> groups = new ArrayList<>();
    boolean feedsEnabled = true;
    /** Evicts events after each call, as a tracer does that is short of memory. */
    boolean evictsEvents;

    boolean dropsCaches;
    int evaluationCount;
    Function<Evaluation, Evaluation.Result> evaluator =
            evaluation -> TestCluster.evaluate(evaluation, evaluationCount % 3 == 0 ? 2 : Integer.MAX_VALUE);

    private final TestCluster cluster;
    private final Selector selector;
    private final int epoch;
    private final Map<Integer, StagedFeed> feeds = new TreeMap<>();

    final class Group {
        final Tracer tracer;
        final History history;
        final List<Integer> shardIds;
        final List<MemberBatch> inbox = new ArrayList<>();
        final List<MemberBatch> members = new ArrayList<>();
        final List<Integer> restartedFeeds = new ArrayList<>();
        long endOffset;
        long repairEndOffset;
        TraceOutput output;

        Group(int group, TraceJob job, Background background, MemoryBudget budget) {
            history = new CountingHistory(cluster.histories.get(group), accessCount);
            var limits = cluster.tracesInBulk
                    ? new PhaseLimits(budget.getMaxBytes(), background.getParallelism(), 0)
                    : new PhaseLimits(budget.getMaxBytes(), background.getParallelism());
            tracer = new Tracer(
                    job, history, cluster.topology, new Workers(background), budget.createReservation(), limits);
            shardIds = cluster.topology.getShards().stream()
                    .filter(shard -> shard.group() == group)
                    .map(ShardInfo::id)
                    .toList();
            output = tracer.advance(new TraceInput(0, 0, List.of(), List.of(), List.of()));
        }

        void advance(List<MemberBatch> batches, List<Integer> readyFeeds) {
            output = tracer.advance(
                    new TraceInput(endOffset, repairEndOffset, batches, List.copyOf(restartedFeeds), readyFeeds));
            for (PendingEvaluation pending : tracer.listEvaluations()) {
                evaluationCount++;
                pending.setResult(evaluator.apply(pending.evaluation));
            }
            if (evictsEvents) {
                tracer.partitions.evictEvents();
            }
            if (dropsCaches) {
                tracer.partitions.dropCaches();
            }
            restartedFeeds.clear();
            members.addAll(output.added());
            groups.stream().filter(other -> !other.equals(this)).forEach(other -> other.inbox.addAll(output.found()));
            for (TraceOutput.Chunk chunk : output.chunks()) {
                assertThat(readyFeeds).contains(chunk.shardId());
                getFeed(chunk.shardId()).addChunk(chunk.items());
            }
        }

        void advanceWithInbox() {
            List<MemberBatch> batches = List.copyOf(inbox);
            inbox.clear();
            advance(batches, feedsEnabled ? shardIds : List.of());
        }

        boolean isSettled() {
            return !output.refusal().isEmpty()
                    || (output.idle()
                            && inbox.isEmpty()
                            && (!feedsEnabled || output.unsentFeeds().isEmpty()));
        }
    }

    private TestRun(TestCluster cluster, Selector selector, int epoch) {
        this.cluster = cluster;
        this.selector = selector;
        this.epoch = epoch;
    }

    /** Creates a run of the cluster's next repair. */
    static TestRun create(TestCluster cluster, Selector selector, Background background) {
        return createLimited(cluster, selector, background, 0, Long.MAX_VALUE, new MemoryBudget(Long.MAX_VALUE));
    }

    static TestRun createLimited(
            TestCluster cluster,
            Selector selector,
            Background background,
            long coveredFromMillis,
            long maxMembers,
            MemoryBudget budget) {
        TestRun run = new TestRun(cluster, selector, cluster.closures.size() + 1);
        for (int group = 0; group < cluster.histories.size(); group++) {
            List<Closure> earlier = cluster.getClosures(group, run.epoch - 1);
            TraceJob job = new TraceJob(
                    selector, run.epoch, earlier, coveredFromMillis, coveredFromMillis, maxMembers, false, null, true);
            run.groups.add(run.new Group(group, job, background, budget));
        }
        return run;
    }

    /** Traces the requests of {@link TestCluster#ATTACKER} to the end of the history. */
    static TestRun traceAttacker(TestCluster cluster) {
        return create(cluster, cluster.selectPrincipal(TestCluster.ATTACKER), TestBackground.SEQUENTIAL)
                .runRound();
    }

    /** Creates a run that computes the feeds of this run's closure again. */
    TestRun createFrozen(Background background) {
        TestRun run = new TestRun(cluster, selector, epoch);
        for (int group = 0; group < groups.size(); group++) {
            TraceJob job = new TraceJob(selector, epoch, cluster.getClosures(group, epoch - 1), 0, 0, true);
            Group frozen = run.new Group(group, job, background, new MemoryBudget(0));
            frozen.endOffset = groups.get(group).endOffset;
            frozen.inbox.addAll(groups.get(group).members);
            run.groups.add(frozen);
        }
        return run;
    }

    ClosureScan createScan(int group, ReportMemory memory) {
        return new ClosureScan(
                cluster.histories.get(group),
                cluster.topology,
                getClosures().get(group),
                cluster.getClosures(group, epoch - 1),
                new ScanTasks(new TestBackground(4, true)),
                memory);
    }

    ClosureScan createScan(int group) {
        return createScan(group, new ReportMemory(new MemoryBudget(Long.MAX_VALUE)));
    }

    static List<ClosurePreview.Field> previewFields(ClosureScan scan) {
        List<ClosurePreview.Field> fields = Collections.synchronizedList(new ArrayList<>());
        ClosurePreview.visitKeys(scan, keys -> keys.forEach(fields::addAll));
        return fields;
    }

    static List<FeedItem.MemberEffect> previewEffects(ClosureScan scan) {
        List<FeedItem.MemberEffect> effects = Collections.synchronizedList(new ArrayList<>());
        ClosurePreview.visitEffects(scan, results -> results.forEach(result -> effects.add(result.effect())));
        return effects;
    }

    TestRun runRound() {
        groups.forEach(group -> group.endOffset = group.history.getEndOffset());
        return settle();
    }

    TestRun settle() {
        do {
            groups.forEach(Group::advanceWithInbox);
        } while (!groups.stream().allMatch(Group::isSettled));
        return this;
    }

    /** Calls one tracer with a random part of its batches and feeds. */
    void advanceRandomly(Random random) {
        Group group = groups.get(random.nextInt(groups.size()));
        if (random.nextInt(3) == 0) {
            group.endOffset = random.nextLong(group.endOffset, group.history.getEndOffset() + 1);
        }
        if (random.nextInt(10) == 0) {
            restartFeed(group.shardIds.get(random.nextInt(group.shardIds.size())));
        }
        List<MemberBatch> batches = new ArrayList<>();
        while (!group.inbox.isEmpty() && random.nextInt(3) > 0) {
            batches.add(group.inbox.remove(random.nextInt(group.inbox.size())));
        }
        group.advance(
                batches,
                group.shardIds.stream().filter(_ -> random.nextBoolean()).toList());
    }

    void restartFeed(int shardId) {
        feeds.remove(shardId);
        groups.get(cluster.topology.getShard(shardId).group()).restartedFeeds.add(shardId);
    }

    StagedFeed getFeed(int shardId) {
        return feeds.computeIfAbsent(shardId, _ -> new StagedFeed());
    }

    /** Returns the clean value of a field that has a compensation, else null. */
    @Nullable Value findCleanValue(int shardId, String key, String field) {
        FeedItem.Compensation compensation =
                getFeed(shardId).compensationsByKey.getOrDefault(key, Map.of()).get(field);
        return compensation == null ? null : TestCluster.evaluate(compensation);
    }

    TraceOutput getOutput() {
        return groups.getFirst().output;
    }

    MemberBatch getMembers(int group) {
        return MemberBatch.merge(groups.get(group).members);
    }

    long[] getMemberIds() {
        return getMembers(0).ids();
    }

    List<Closure> getClosures() {
        // Requests that start after the commit are not marked.
        Selector bounded = new Selector(
                selector.principal(),
                selector.fromMillis(),
                Math.min(selector.toMillis(), cluster.timeMillis),
                selector.requestIds(),
                selector.traceIds());
        return groups.stream()
                .map(group -> new Closure(
                        epoch,
                        epoch,
                        bounded,
                        List.copyOf(group.members),
                        group.output.firstOffset(),
                        group.endOffset,
                        group.output.bases() != null ? new FoldBases(true, group.shardIds, group.output.bases()) : null,
                        0))
                .toList();
    }
}
