package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FoldBases;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.RestoredRequests;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.shard.replay.ReplayExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the engines of all groups in a random interleaving, decides their passes, and commits the result. */
final class TestRepair {
    private static final class Group {
        final ReplayEngine engine;
        final List<PeerBatch> batches = new ArrayList<>();
        final List<ExecutorPayload> results = new ArrayList<>();
        final List<MemberBatch> members = new ArrayList<>();
        ReplayOutput output = ReplayOutput.NONE;
        long endOffset = -1;
        long cutTimestamp;
        boolean hasInput;

        Group(ReplayEngine engine) {
            this.engine = engine;
        }
    }

    record ServiceEmits(String service, FeedItem.CallEmits call) {}

    /** The latest revision of each call. */
    final Map<CallId, CallRevision> revisions = new HashMap<>();

    final Map<Long, FeedItem.Delivery> deliveries = new LinkedHashMap<>();
    final Map<CallId, ServiceEmits> emits = new HashMap<>();
    final EngineSetup setup;

    /** By service, key and field. */
    final Map<List<String>, FeedItem.Compensation> compensations = new LinkedHashMap<>();

    /** The requests to remove besides those of the selector. */
    final List<Long> markedIds = new ArrayList<>();

    String refusal = "";
    final List<ReplayProgress> progressReports = new ArrayList<>();
    long taskCount;

    /** The closure looks like one of the tracer, so that later repairs find no revisions. */
    boolean commitsAsTracer;

    private final LiveCluster cluster;
    private final SplittableRandom random;
    private final Selector selector;

    private final List<Pin> pins;
    private final Stamp runId;
    private final List<Group> groups = new ArrayList<>();

    private final Map<Long, ShardInfo> senders = new HashMap<>();
    private long cutTimestamp;
    private PassDecision decision = PassDecision.NONE;

    TestRepair(
            LiveCluster cluster,
            SplittableRandom random,
            EngineSetup setup,
            Selector selector,
            List<Pin> pins,
            EngineLimits limits,
            MemoryBudget budget) {
        this(cluster, random, setup, selector, null, pins, limits, budget);
    }

    TestRepair(
            LiveCluster cluster,
            SplittableRandom random,
            EngineSetup setup,
            Selector selector,
            @Nullable ContainmentScope scope,
            List<Pin> pins,
            EngineLimits limits,
            MemoryBudget budget) {
        this.cluster = cluster;
        this.random = random;
        this.setup = setup;
        this.selector = selector;
        this.pins = List.copyOf(pins);
        runId = new Stamp(1, cluster.epoch + 1);
        for (MemoryHistory history : cluster.histories) {
            List<Closure> closures = List.copyOf(cluster.closures[groups.size()]);
            var job = new ReplayJob(
                    new TraceJob(
                            selector,
                            cluster.epoch + 1,
                            closures,
                            cluster.coveredFromMillis,
                            cluster.retainedFromMillis,
                            Long.MAX_VALUE,
                            false,
                            scope,
                            false),
                    setup,
                    groups.size(),
                    RestoredRequests.listCandidates(closures, setup),
                    this.pins);
            var owned = new OwnedHistory(history, cluster.topology, cluster.copiedStreams, _ -> true);
            groups.add(new Group(new ReplayEngine(
                    job, owned, cluster.topology, new Workers(null), budget.createReservation(), limits)));
        }
    }

    /** Runs passes over the present history, until no further one is due. */
    void runRound(StepOrder knownUntil) {
        cutTimestamp = knownUntil.equals(StepOrder.MAX) ? cluster.createCutoverTimestamp() : knownUntil.timestamp();
        for (PassDecision next = decision; next != null && refusal.isEmpty(); ) {
            decision = next;
            groups.forEach(group -> group.hasInput = true);
            for (int count = 0; refusal.isEmpty() && !groups.stream().allMatch(TestRepair::isSettled); count++) {
                assertTrue(count < 1_000_000, () -> "the engines are not idle after " + taskCount + " tasks");
                advance(random.nextInt(groups.size()));
            }
            next = groups.stream()
                    .map(group -> group.output.pass())
                    .reduce(PassState.NO_STOPS, PassState::merge)
                    .decideNext(decision, knownUntil);
        }
    }

    private static boolean isSettled(Group group) {
        return !group.hasInput
                && group.output.idle()
                && group.batches.isEmpty()
                && group.output.unsentShards().isEmpty();
    }

    private void advance(int index) {
        Group group = groups.get(index);
        // A group may get batches of a round before its own end offset.
        if (random.nextInt(3) == 0) {
            group.endOffset = group.hasInput ? cluster.histories.get(index).getEndOffset() : group.endOffset;
            group.cutTimestamp = cutTimestamp;
            group.hasInput = false;
        }
        Collections.shuffle(group.results, random);
        group.output = group.engine.advance(new ReplayInput(
                group.endOffset,
                group.cutTimestamp,
                decision,
                index == 0 ? takeAll(markedIds) : List.of(),
                takeSome(group.batches),
                takeSome(group.results),
                random.nextBoolean() ? List.of(0, 1, 2) : List.of()));
        refusal = group.output.refusal();
        Optional.ofNullable(group.output.progress()).ifPresent(progressReports::add);
        group.output
                .batches()
                .forEach(batch -> groups.get(batch.group()).batches.add(new PeerBatch(index, batch.content())));
        group.output.memberChanges().forEach(batch -> batch.applyTo(group.members));
        group.output.revisions().forEach(this::addRevision);
        for (ExecutorPayload task : group.output.tasks()) {
            taskCount++;
            new ReplayExecutor(cluster.code, Limits.DEFAULTS, _ -> {}, () -> DeploymentHistory.EMPTY)
                    .execute(
                            task.content(),
                            (result, _) ->
                                    group.results.add(new ExecutorPayload(task.shardId(), task.taskId(), result)));
        }
    }

    private static <T> List<T> takeAll(List<T> queue) {
        List<T> taken = List.copyOf(queue);
        queue.clear();
        return taken;
    }

    private <T> List<T> takeSome(List<T> queue) {
        List<T> head = queue.subList(0, random.nextInt(queue.size() + 1));
        List<T> taken = List.copyOf(head);
        head.clear();
        return taken;
    }

    private void addRevision(EncodedRevision encoded) {
        ShardInfo shard = cluster.topology.getShard(encoded.shardId());
        cluster.append(
                shard,
                new StreamRecord.Revised(
                        cluster.epoch + 1, runId, shard.id(), encoded.key(), encoded.content(), encoded.hasNewChild()));
        KeyRevision revision = KeyRevision.decode(encoded.content());
        revision.calls()
                .forEach(call -> revisions.compute(
                        new CallId(call.request().id(), call.path()),
                        (_, _) -> call.kind() == CallRevision.Kind.UNCHANGED ? null : call));
        for (FeedItem item : revision.toFeedItems(encoded.key())) {
            switch (item) {
                case FeedItem.Compensation change ->
                    compensations.put(List.of(shard.service(), change.key(), change.field()), change);
                case FeedItem.Withdrawal(String key, String field) ->
                    compensations.remove(List.of(shard.service(), key, field));
                case FeedItem.Delivery delivery -> {
                    deliveries.put(delivery.send().childId(), delivery);
                    senders.put(delivery.send().childId(), shard);
                }
                case FeedItem.DeliveryWithdrawal(long childId) -> deliveries.remove(childId);
                case FeedItem.CallEmits call ->
                    emits.put(new CallId(call.request().id(), call.callId()), new ServiceEmits(shard.service(), call));
                case FeedItem.CallEmitsWithdrawal call -> emits.remove(new CallId(call.requestId(), call.callId()));
                default -> throw new AssertionError("unexpected feed item " + item);
            }
        }
    }

    TraceCounts getCounts() {
        return groups.stream().map(group -> group.output.counts()).reduce(TraceCounts.ZERO, TraceCounts::merge);
    }

    long getAllocatedBytes() {
        return groups.stream()
                .mapToLong(group -> group.engine.getAllocatedBytes())
                .sum();
    }

    void close() {
        groups.forEach(group -> group.engine.close());
    }

    long getExecutionCount() {
        return groups.stream()
                .mapToLong(group -> group.engine.getExecutionCount())
                .sum();
    }

    boolean isMember(long requestId) {
        return listCauses(groups.getFirst().members).containsKey(requestId);
    }

    /** Returns null unless the repair removes the request. */
    @Nullable Removal findRemoval(long requestId) {
        CallRevision root = revisions.get(new CallId(requestId, ""));
        return root == null ? null : root.changes().removal();
    }

    /** Runs the fenced round, and does what the shards do after a commit. */
    void commit() {
        runRound(StepOrder.MAX);
        assertEquals("", refusal);
        int epoch = ++cluster.epoch;
        for (Group group : groups) {
            assertEquals(listCauses(groups.getFirst().members), listCauses(group.members));
            cluster.closures[groups.indexOf(group)].add(new Closure(
                    epoch,
                    epoch,
                    selector,
                    group.members,
                    Math.min(group.output.firstOffset(), group.endOffset),
                    group.endOffset,
                    commitsAsTracer || random.nextBoolean()
                            ? null
                            : new FoldBases(true, List.of(0, 1, 2), Objects.requireNonNull(group.output.bases())),
                    cluster.nowMillis,
                    pins,
                    commitsAsTracer
                            ? null
                            : new EngineRun(runId, setup.kind(), 0, cluster.nowMillis, Long.MAX_VALUE, true),
                    cutTimestamp,
                    List.of()));
        }
        cluster.abortRequests(cluster.closures[0].getLast()::contains);
        compensations.forEach((name, change) -> {
            KeyView key = cluster.getKey(name.getFirst(), change.key());
            assertEquals(key.getVersion(change.field()), change.expectedVersion(), name::toString);
            long position = cluster.append(
                    cluster.getOwner(name.getFirst(), change.key()),
                    new StreamRecord.Compensated(
                            epoch,
                            change.key(),
                            List.of(new StreamRecord.FieldChange(
                                    change.field(), key.getValue(change.field()), change.base())),
                            0));
            cluster.write(name.getFirst(), change.key(), change.field(), position, change.base());
        });
        deliveries.forEach((id, delivery) -> assertNull(cluster.heldChildren.put(
                id,
                new LiveCluster.HeldEntry(Objects.requireNonNull(senders.get(id)), delivery.createHeldChild(epoch)))));
        cluster.nowMillis += 200;
    }

    private static Map<Long, Long> listCauses(List<MemberBatch> batches) {
        Map<Long, Long> causes = new TreeMap<>();
        batches.forEach(batch -> IntStream.range(0, batch.size())
                .forEach(index -> assertNull(causes.put(batch.getId(index), batch.getCause(index)))));
        return causes;
    }
}
