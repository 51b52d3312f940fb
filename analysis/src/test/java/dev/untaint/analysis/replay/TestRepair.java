package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.job.EngineView;
import dev.untaint.analysis.replay.job.ExecutorPayload;
import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.CountingHistory;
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
import dev.untaint.model.replay.RecoveryState;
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
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the engines of all groups in a random interleaving, decides their passes, and commits the result. */
final class TestRepair {
    private static final class Group {
        final ReplayEngine engine;
        final Stamp engineId;
        final List<EncodedRevision> revisions = new ArrayList<>();
        final List<PeerBatch> batches = new ArrayList<>();
        final List<ExecutorPayload> results = new ArrayList<>();
        final List<MemberBatch> members = new ArrayList<>();
        ReplayOutput output = ReplayOutput.NONE;
        long endOffset = -1;
        long cutTimestamp;
        boolean hasInput = true;
        boolean isRecovering;

        Group(ReplayEngine engine, Stamp engineId) {
            this.engine = engine;
            this.engineId = engineId;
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

    /** The calls of an engine that have ended at their limit of work. */
    long unfinishedCallCount;

    @Nullable EngineFaults faults;

    long recoveryCount;

    /** The runs that had to start again although some engine had survived. */
    long restartCount;

    /** The closure looks like one of the tracer, so that later repairs find no revisions. */
    boolean commitsAsTracer;

    private final LiveCluster cluster;
    private final SplittableRandom random;
    private final Selector selector;

    private final List<Pin> pins;
    private final IntFunction<ReplayEngine> engineFactory;
    private final List<Group> groups = new ArrayList<>();

    private final Map<Long, ShardInfo> senders = new HashMap<>();
    private long cutTimestamp;
    private PassDecision decision = PassDecision.NONE;
    private Stamp runId;
    private Stamp lastEngineId;
    private boolean releasesMessages;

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
        lastEngineId = runId;
        engineFactory = index -> {
            MemoryHistory history = cluster.histories.get(index);
            List<Closure> closures = List.copyOf(cluster.closures[index]);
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
                    index,
                    RestoredRequests.listCandidates(closures, setup),
                    this.pins);
            var owned = new OwnedHistory(
                    cluster.accessCount == null ? history : new CountingHistory(history, cluster.accessCount),
                    cluster.topology,
                    cluster.copiedStreams,
                    _ -> true);
            return new ReplayEngine(
                    job, owned, cluster.topology, new Workers(null), budget.createReservation(), limits);
        };
        while (groups.size() < cluster.histories.size()) {
            groups.add(new Group(engineFactory.apply(groups.size()), runId));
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
                advanceOrFail(random.nextInt(groups.size()));
                releasesMessages |= groups.stream()
                        .allMatch(group -> !group.isRecovering
                                || (group.output.recovery() == RecoveryState.BLOCKED && group.batches.isEmpty()));
            }
            if (groups.stream().anyMatch(group -> group.output.recovery() == RecoveryState.UNCONFIRMED)) {
                restartCount++;
                BitSet all = new BitSet();
                all.set(0, groups.size());
                replaceEngines(all);
                next = decision;
                continue;
            }
            next = groups.stream()
                    .map(group -> group.output.pass())
                    .reduce(PassState.NO_STOPS, PassState::merge)
                    .decideNext(decision, knownUntil);
        }
    }

    /**
     * Replaces the engine of group 0 after a round without a decision, and repeats the round. Returns the other
     * engines' evaluations before that, and those that it adds.
     */
    long[] countRepeatedEvaluations(StepOrder knownUntil) {
        if (decision.sequence() > 0) {
            return new long[2];
        }
        LongSupplier survivorCount = () -> groups.stream()
                .skip(1)
                .mapToLong(group -> group.engine.getEvaluationCount())
                .sum();
        long before = survivorCount.getAsLong();
        EngineFaults suspended = faults;
        faults = null;
        replaceEngines(BitSet.valueOf(new long[] {1}));
        runRound(knownUntil);
        faults = suspended;
        return new long[] {before, survivorCount.getAsLong() - before};
    }

    private void advanceOrFail(int index) {
        advance(index, false);
        List<PeerBatch> batches = groups.get(index).output.batches();
        BitSet failed = faults == null ? new BitSet() : faults.drawFailures(index, batches);
        if (!failed.get(index)) {
            sendBatches(index);
        }
        if (faults != null && !failed.isEmpty() && refusal.isEmpty()) {
            for (int other = 0; other < groups.size(); other++) {
                if (!failed.get(other) && faults.drawDelivery()) {
                    advance(other, true);
                    sendBatches(other);
                }
            }
            replaceEngines(failed);
        }
    }

    private void sendBatches(int index) {
        groups.get(index)
                .output
                .batches()
                .forEach(batch -> groups.get(batch.group()).batches.add(new PeerBatch(index, batch.content())));
    }

    /** Also replaces the engines that are still recovering. If none survives, the run starts again. */
    private void replaceEngines(BitSet failed) {
        lastEngineId = new Stamp(lastEngineId.term() + 1, lastEngineId.sequence());
        releasesMessages = false;
        IntStream.range(0, groups.size())
                .filter(index -> groups.get(index).isRecovering)
                .forEach(failed::set);
        boolean hasSurvivor = failed.cardinality() < groups.size();
        recoveryCount += hasSurvivor ? 1 : 0;
        runId = hasSurvivor ? runId : lastEngineId;
        decision = hasSurvivor ? decision : PassDecision.NONE;
        failed.stream().forEach(index -> {
            Group old = groups.set(index, new Group(engineFactory.apply(index), lastEngineId));
            old.engine.close();
            groups.get(index).isRecovering = hasSurvivor;
        });
        List.of(revisions, deliveries, emits, compensations).forEach(Map::clear);
        for (Group group : groups) {
            group.hasInput = true;
            group.batches.removeIf(batch -> failed.get(batch.group()));
            group.revisions.forEach(this::applyRevision);
        }
    }

    private static boolean isSettled(Group group) {
        return !group.hasInput
                && group.output.idle()
                && group.batches.isEmpty()
                && group.output.unsentShards().isEmpty();
    }

    private void advance(int index, boolean takesAllBatches) {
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
                takesAllBatches ? takeAll(group.batches) : takeSome(group.batches),
                takeSome(group.results),
                random.nextBoolean() ? List.of(0, 1, 2) : List.of(),
                new EngineView(groups.stream().map(other -> other.engineId).toList(), releasesMessages)));
        unfinishedCallCount += group.output.runnable() ? 1 : 0;
        refusal = group.output.refusal();
        group.isRecovering = group.output.recovery().isRecovering();
        Optional.ofNullable(group.output.progress()).ifPresent(progressReports::add);
        group.output.memberChanges().forEach(batch -> batch.applyTo(group.members));
        group.output.revisions().forEach(revision -> addRevision(group, revision));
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

    private void addRevision(Group group, EncodedRevision encoded) {
        ShardInfo shard = cluster.topology.getShard(encoded.shardId());
        cluster.append(
                shard,
                new StreamRecord.Revised(
                        cluster.epoch + 1,
                        group.engineId,
                        shard.id(),
                        encoded.key(),
                        encoded.content(),
                        encoded.hasNewChild()));
        group.revisions.add(encoded);
        applyRevision(encoded);
    }

    private void applyRevision(EncodedRevision encoded) {
        ShardInfo shard = cluster.topology.getShard(encoded.shardId());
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

    int getDecisionCount() {
        return decision.sequence();
    }

    long getExecutionCount() {
        return groups.stream()
                .mapToLong(group -> group.engine.getExecutionCount())
                .sum();
    }

    long getEvaluationCount() {
        return groups.stream()
                .mapToLong(group -> group.engine.getEvaluationCount())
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
                            : new EngineRun(
                                    runId,
                                    setup.kind(),
                                    0,
                                    cluster.nowMillis,
                                    Long.MAX_VALUE,
                                    true,
                                    List.of(),
                                    listSuccessors()),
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

    private List<EngineRun.Successor> listSuccessors() {
        return cluster.topology.getShards().stream()
                .map(shard -> new EngineRun.Successor(groups.get(shard.group()).engineId, List.of(shard.id())))
                .filter(successor -> !successor.id().equals(runId))
                .toList();
    }

    private static Map<Long, Long> listCauses(List<MemberBatch> batches) {
        Map<Long, Long> causes = new TreeMap<>();
        batches.forEach(batch -> IntStream.range(0, batch.size())
                .forEach(index -> assertNull(causes.put(batch.getId(index), batch.getCause(index)))));
        return causes;
    }
}
