package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.WarmUpSummary;
import dev.untaint.analysis.report.change.ClosurePreview;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Background;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs up to six overlapping repairs on random histories, under traffic, and compares them with the oracle. */
class TracerPropertyTest {
    private static final int SEED_FACTOR = Integer.getInteger("untaint.seedFactor", 1);

    @ParameterizedTest
    @CsvSource({
        "20, 1500, false",
        "150, 500, false",
        "2000, 50, false",
        "30, 1000, true",
        "200, 400, true",
        "2000, 30, true"
    })
    void repairsMatchTheOracle(int stepCount, int seedCount, boolean usesCounters) {
        for (int seed = 0; seed < seedCount * SEED_FACTOR; seed++) {
            try {
                runRepairs(seed, stepCount, usesCounters, false);
            } catch (AssertionError | RuntimeException error) {
                throw new AssertionError("seed " + seed + " with stepCount " + stepCount + " failed", error);
            }
        }
    }

    @Test
    void resultsDoNotDependOnThreadScheduling() {
        for (int seed = 0; seed < 3; seed++) {
            assertThat(runRepairs(seed, 15_000, false, true)).isEqualTo(runRepairs(seed, 15_000, false, false));
        }
    }

    @Test
    void warmUpReadsAnyHistoryAndEnds() {
        for (int seed = 0; seed < 20; seed++) {
            TestCluster cluster = new TestCluster(1, 2);
            RandomWorkload workload = new RandomWorkload(cluster, new Random(seed), 500);
            workload.runSteps(500);
            TestRun run = TestRun.create(cluster, workload.drawSelector(), TestBackground.SEQUENTIAL)
                    .runRound();
            cluster.commit(run);
            workload.removeMembers(run.getClosures().getFirst());
            workload.runSteps(500);
            AtomicLong accessCount = new AtomicLong();
            WarmUpTrace trace = new WarmUpTrace(
                    new CountingHistory(cluster.histories.getFirst(), accessCount),
                    cluster.topology,
                    cluster.getClosures(0, 1),
                    seed % 2 == 0 ? Long.MAX_VALUE : 4_000);

            assertThat(Stream.generate(trace::advance).limit(1_000).anyMatch(hasWork -> !hasWork))
                    .isTrue();
            assertThat(accessCount).hasValueGreaterThan(1_000);

            accessCount.set(0);
            WarmUpSummary summary = new WarmUpSummary(
                    0,
                    new CountingHistory(cluster.histories.getFirst(), accessCount),
                    cluster.topology,
                    trace.listSamples(),
                    cluster.getClosures(0, 1),
                    seed % 2 == 0 ? Long.MAX_VALUE : 4_000);
            assertThat(Stream.generate(summary::advance).limit(100).anyMatch(hasWork -> !hasWork))
                    .isTrue();
            assertThat(accessCount).hasValueGreaterThan(100);
        }
    }

    /** Returns the members of all repairs and their causes. */
    private static List<String> runRepairs(int seed, int stepCount, boolean usesCounters, boolean usesThreads) {
        Random random = new Random(new Random(seed).nextLong() + stepCount);
        int groupCount = 1 + random.nextInt(3);
        TestCluster cluster = new TestCluster(groupCount, groupCount + random.nextInt(2));
        cluster.tracesInBulk = seed % 7 < 3;
        Background background = new TestBackground(1 + random.nextInt(4), usesThreads);
        RandomWorkload workload = new RandomWorkload(cluster, random, stepCount);
        if (usesCounters) {
            workload.useCounters();
        }
        workload.runSteps(stepCount);
        List<String> results = new ArrayList<>();
        for (int repairCount = 1 + random.nextInt(seed % 4 == 0 ? 6 : 3); repairCount > 0; repairCount--) {
            MemoryBudget budget = new MemoryBudget(4L << 40, new TestDisk(Long.MAX_VALUE)::createFile);
            budget.createReservation().resize(seed % 3 == 0 ? 3L << 40 : 0); // Then all pages are spilled.
            Selector selector = workload.drawSelector();
            TestRun run = TestRun.createLimited(cluster, selector, background, 0, Long.MAX_VALUE, budget);
            run.dropsCaches = seed % 5 == 0;
            run.evictsEvents = seed % 2 == 1;
            for (int call = random.nextInt(40); call > 0; call--) {
                run.advanceRandomly(random);
                workload.runSteps(random.nextInt(stepCount / 40 + 2));
            }
            run.runRound();
            assertConsistent(cluster, run, selector);
            assertSameFeeds(cluster, run, run.createFrozen(background).settle());
            assertPreviewMatchesFeeds(cluster, run);
            cluster.commit(run);
            workload.removeMembers(run.getClosures().getFirst());
            workload.runSteps(random.nextInt(stepCount / 4));
            cluster.compensateKeys(random.nextInt(4));
            assertRestartOmitsAppliedKeys(cluster, run, random.nextBoolean() ? run : run.createFrozen(background));
            cluster.compensateKeys(Integer.MAX_VALUE);
            results.add(Arrays.toString(run.getMemberIds())
                    + Arrays.toString(run.getMembers(0).causes()));
        }
        OracleCheck.assertVerified(cluster);
        return results;
    }

    /** Counts the children that {@code group} has sent, and that the time range marks without their senders. */
    private static List<Finding> countMarkedChildren(
            TestCluster cluster, TestRun.Group group, MemberBatch members, Selector selector) {
        List<Finding> findings = new ArrayList<>();
        for (StoredRecord stored : cluster.records) {
            if (group.shardIds.contains(stored.shardId())
                    && stored.record() instanceof StreamRecord.Step step
                    && members.indexOf(step.request().id()) < 0) {
                for (Op op : step.ops()) {
                    if (op instanceof Op.Send send
                            && members.indexOf(send.childId()) >= 0
                            && selector.marksChildByRange(step.request().createChild(send.childId()))) {
                        findings.add(
                                new Finding(Finding.Kind.MARKED_CHILDREN, send.service() + "/" + send.handler(), 1));
                    }
                }
            }
        }
        return Finding.sumCounts(findings.stream());
    }

    private static void assertConsistent(TestCluster cluster, TestRun run, Selector selector) {
        MemberBatch members = run.getMembers(0);
        assertThat(Arrays.stream(members.causes())
                        .allMatch(cause -> cause == MemberBatch.MARKED || members.indexOf(cause) >= 0))
                .isTrue();
        for (int index = 0; index < run.groups.size(); index++) {
            TestRun.Group group = run.groups.get(index);
            List<StagedFeed> feeds = group.shardIds.stream().map(run::getFeed).toList();
            assertThat(run.getMembers(index).ids()).isEqualTo(members.ids());
            assertThat(group.output.counts())
                    .isEqualTo(new TraceCounts(
                            Arrays.stream(members.causes())
                                    .filter(cause -> cause == MemberBatch.MARKED)
                                    .count(),
                            members.size(),
                            feeds.stream()
                                    .mapToLong(feed -> feed.getCompensations().size())
                                    .sum(),
                            feeds.stream()
                                    .mapToLong(feed -> feed.effects.size())
                                    .sum(),
                            null,
                            countMarkedChildren(cluster, group, members, selector)));
            assertThat(group.output.shardsWithWork())
                    .isEqualTo(group.shardIds.stream()
                            .filter(id -> !run.getFeed(id).effects.isEmpty()
                                    || !run.getFeed(id).compensationsByKey.isEmpty())
                            .toList());
        }
        Map<Long, Long> expectedEffects = new TreeMap<>();
        for (StoredRecord stored : cluster.records) {
            if (stored.record() instanceof StreamRecord.Step step
                    && members.indexOf(step.request().id()) >= 0) {
                step.ops().stream()
                        .filter(Op.Emit.class::isInstance)
                        .forEach(op -> expectedEffects.put(
                                ((Op.Emit) op).effectId(), step.request().id()));
            }
        }
        Map<Long, Long> effects = new TreeMap<>();
        cluster.topology.getShards().forEach(shard -> effects.putAll(run.getFeed(shard.id()).effects));
        assertThat(effects).isEqualTo(expectedEffects);
    }

    private static void assertSameFeeds(TestCluster cluster, TestRun live, TestRun frozen) {
        for (ShardInfo shard : cluster.topology.getShards()) {
            assertSameCompensations(
                    frozen.getFeed(shard.id()).getCompensations(),
                    live.getFeed(shard.id()).getCompensations());
            assertThat(frozen.getFeed(shard.id()).effects).isEqualTo(live.getFeed(shard.id()).effects);
        }
    }

    private static void assertPreviewMatchesFeeds(TestCluster cluster, TestRun run) {
        for (int group = 0; group < run.groups.size(); group++) {
            List<FeedItem.Compensation> compensations = new ArrayList<>();
            for (ClosurePreview.Field field : TestRun.previewFields(run.createScan(group))) {
                TestCluster.Cell cell =
                        cluster.getFields(field.shard().id(), field.key()).get(field.field());
                assertThat(field.currentValue()).isEqualTo(cell == null ? Value.ABSENT : cell.value());
                if (field.compensation() != null) {
                    compensations.add(field.compensation());
                }
            }
            assertSameCompensations(
                    compensations,
                    run.groups.get(group).shardIds.stream()
                            .flatMap(shardId -> run.getFeed(shardId).getCompensations().stream())
                            .toList());
        }
    }

    private static void assertRestartOmitsAppliedKeys(TestCluster cluster, TestRun live, TestRun restarted) {
        List<FeedItem.Compensation> expected = live.getFeed(0).getCompensations().stream()
                .filter(compensation -> cluster.isPending(0, compensation.key()))
                .toList();
        restarted.groups.forEach(group -> group.repairEndOffset = group.history.getEndOffset());
        restarted.restartFeed(0);
        assertSameCompensations(restarted.settle().getFeed(0).getCompensations(), expected);
    }

    /** A compensation may have the result of its first operations as its base, if the trace has evaluated them. */
    private static void assertSameCompensations(
            List<FeedItem.Compensation> actual, List<FeedItem.Compensation> expected) {
        Map<List<?>, Integer> operationCounts = Stream.concat(actual.stream(), expected.stream())
                .collect(Collectors.toMap(
                        TracerPropertyTest::getFieldVersion,
                        compensation -> compensation.operations().size(),
                        Math::min));
        assertThat(evaluatePrefixes(actual, operationCounts)).isEqualTo(evaluatePrefixes(expected, operationCounts));
    }

    private static List<?> getFieldVersion(FeedItem.Compensation compensation) {
        return List.of(compensation.key(), compensation.field(), compensation.expectedVersion());
    }

    /** Evaluates all but the last {@code operationCounts} operations. Returns the count of each result. */
    private static Map<FeedItem.Compensation, Long> evaluatePrefixes(
            List<FeedItem.Compensation> compensations, Map<List<?>, Integer> operationCounts) {
        return compensations.stream()
                .map(compensation -> {
                    List<FeedItem.OperationCall> operations = compensation.operations();
                    int index = operations.size() - operationCounts.getOrDefault(getFieldVersion(compensation), 0);
                    return new FeedItem.Compensation(
                            compensation.key(),
                            compensation.field(),
                            compensation.expectedVersion(),
                            TestCluster.evaluate(new FeedItem.Compensation(
                                    "", "", 0, compensation.base(), operations.subList(0, index))),
                            operations.subList(index, operations.size()),
                            compensation.realBytes());
                })
                .collect(Collectors.groupingBy(compensation -> compensation, Collectors.counting()));
    }
}
