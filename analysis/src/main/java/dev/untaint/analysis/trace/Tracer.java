package dev.untaint.analysis.trace;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.trace.chain.Chains;
import dev.untaint.analysis.trace.closure.Members;
import dev.untaint.analysis.trace.closure.PhaseLimits;
import dev.untaint.analysis.trace.closure.PhaseTimes;
import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.analysis.trace.closure.RetentionCheck;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.analysis.trace.closure.TracePhase;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.feed.Feeds;
import dev.untaint.analysis.trace.field.Partition;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.analysis.trace.field.PendingEvaluation;
import dev.untaint.analysis.trace.member.MarkedSearch;
import dev.untaint.analysis.trace.member.MemberLoader;
import dev.untaint.analysis.trace.member.TailScan;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.LegacyOperationFields;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillException;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Background;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Computes one log group's part of a taint closure, and the feeds of its shards, in bounded calls. One background task
 * at a time calls it. Nothing is durable: after a crash, a new tracer starts from nothing.
 *
 * <p>A call repeats the first of these phases that has work, until its budget is used:
 *
 * <ol>
 *   <li>{@link MarkedSearch} finds the marked requests.
 *   <li>{@link MemberLoader} reads the steps of new members, and registers the fields that they wrote.
 *   <li>{@link TailScan} moves the end offset forward. A field is then folded once for the whole tail.
 *   <li>{@link Chains} scans for dependencies, if the members have been arriving one after the other.
 *   <li>{@link Partitions} folds the fields in about time order, and finds the requests that observe a difference.
 * </ol>
 *
 * <p>So a request joins only after all known members' writes are left out, and only if it does not match the selector.
 * A {@linkplain PhaseLimits bulk} trace instead alternates between loading all pending members and folding all queued
 * fields, so it reads the history a few times, and members from other groups cannot starve its folds.
 * Results depend on the input and the parallelism, never on the scheduling of threads.
 */
public final class Tracer {
    private static final int WORK_PER_THREAD = 8_192;

    /** A group that finds most members also loads them all, so it must find many between two rounds of loading. */
    private static final int ACCEPTED_PER_THREAD = 16_384;

    final TraceContext context;
    final Partitions partitions;
    final Feeds feeds;

    private final Workers workers;
    private final MemberLoader memberLoader;
    private final MarkedSearch markedSearch;
    private final TailScan tailScan;
    private final RetentionCheck retention;
    private final Chains chains;
    private final TracerMemory memory;
    /** Batches that wait for a phase. The caller keeps them anyway, so they need no bound of their own. */
    private final ArrayDeque<MemberBatch> receivedBatches = new ArrayDeque<>();

    private final PhaseLimits limits;

    /** A bulk trace has ended a pass, and folds all queued fields before it starts the next. */
    private boolean isSweeping;

    private String refusal;
    private boolean closed;

    /**
     * Creates a tracer that spills what the budget of {@code memory} cannot hold. It refuses a closure only if that is
     * impossible. A frozen job may exceed the budget instead.
     */
    public Tracer(
            TraceJob job, History history, Topology topology, Background background, MemoryBudget.Reservation memory) {
        this(
                job,
                history,
                topology,
                new Workers(background),
                memory,
                new PhaseLimits(memory.getMaxBytes(), background.getParallelism()));
    }

    Tracer(
            TraceJob job,
            History history,
            Topology topology,
            Workers workers,
            MemoryBudget.Reservation memory,
            PhaseLimits limits) {
        this.limits = limits;
        this.workers = workers;
        context = new TraceContext(job, history, topology, memory.getBudget());
        partitions = new Partitions(context, workers, limits);
        feeds = new Feeds(context, workers, partitions);
        retention = new RetentionCheck(job);
        chains = new Chains(context, limits.getChainBytes());
        memberLoader = new MemberLoader(context, workers, partitions, feeds, retention, chains, limits);
        markedSearch = new MarkedSearch(context, retention);
        tailScan = new TailScan(context, partitions, memberLoader, markedSearch);
        this.memory = new TracerMemory(memory, context, partitions, chains, this::getAllocatedBytes);
        refusal = job.frozen() ? "" : Refusals.checkSelector(job);
    }

    /**
     * Does a bounded amount of work. A ready feed that gets no chunk and is still unsent must be offered again. After a
     * refusal, calls do nothing, and the tracer is never idle.
     */
    public synchronized TraceOutput advance(TraceInput input) {
        try {
            return closed ? TraceOutput.createRefusal(refusal) : runCall(input);
        } catch (SpillException error) {
            refusal = Refusals.describeFullDisk(context.members, error);
            close(); // A collection may be half changed.
            return TraceOutput.createRefusal(refusal);
        } finally {
            workers.enterPhase(null);
        }
    }

    private TraceOutput runCall(TraceInput input) {
        workers.enterPhase(TracePhase.MANAGE_MEMORY);
        for (MemberBatch batch : input.members()) {
            receivedBatches.add(context.members.retainBatch(batch));
        }
        workers.enterPhase(TracePhase.BUILD_FEEDS);
        feeds.restartFeeds(input.restartedFeeds(), input.repairEndOffset() > 0);
        if (context.endOffset == 0) {
            context.endOffset = input.endOffset();
        }
        long work = 0;
        while (work < (long) WORK_PER_THREAD * workers.getParallelism()
                && refusal.isEmpty()
                && !isIdle(input.endOffset())
                && !chains.hasFound()
                && listEvaluations().isEmpty()) {
            long phaseWork = runPhase(input.endOffset());
            work += phaseWork;
            workers.enterPhase(TracePhase.MANAGE_MEMORY);
            String shortage = memory.reserveAfter(phaseWork);
            if (!context.job.frozen()) {
                refusal = findRefusal(shortage);
            }
        }
        boolean idle = refusal.isEmpty() && isIdle(input.endOffset());
        if (idle && work > 0) {
            partitions.getAll().forEach(partition -> partition.fold.loader.clearLargeRecords());
        }
        workers.enterPhase(TracePhase.BUILD_FEEDS);
        List<TraceOutput.Chunk> chunks = createChunks(input, idle);
        workers.enterPhase(TracePhase.BUILD_OUTPUT);
        return createOutput(chunks, idle);
    }

    /** Returns an estimate of the memory that the tracer and its members use. */
    public long getAllocatedBytes() {
        return context.members.getAllocatedBytes()
                + context.earlierClosures.getAllocatedBytes()
                + retention.getAllocatedBytes()
                + markedSearch.markedChildren.getAllocatedBytes()
                + chains.getAllocatedBytes()
                + partitions.getAllocatedBytes()
                + feeds.getAllocatedBytes();
    }

    /** Only between calls of {@link #advance}. */
    public boolean isMember(long requestId) {
        return context.members.contains(requestId);
    }

    /** Returns what shards must evaluate before the trace can go on. Only between calls of {@link #advance}. */
    public List<PendingEvaluation> listEvaluations() {
        return partitions.listEvaluations();
    }

    /** Returns the size of the spill file of the tracer's collections. */
    public long getSpilledBytes() {
        return context.allocator.getSpilledBytes();
    }

    /** See {@link Workers#setClock}. */
    public void setClock(LongSupplier monotonicMillis) {
        workers.setClock(monotonicMillis);
    }

    /** Returns the times since the last call of this method. Only between calls of {@link #advance}. */
    public PhaseTimes drainPhaseTimes() {
        return workers.drainTimes();
    }

    /** Waits for a running call, and frees the spill file. Any thread but the owner thread may call. */
    public synchronized void close() {
        closed = true;
        memory.release();
        context.allocator.deleteSpillFile();
    }

    private String findRefusal(String shortage) {
        String handover = Refusals.checkEngineRepairs(context.job, retention, memberLoader.getFirstWriteOffset());
        if (!handover.isEmpty()) {
            return handover;
        }
        return shortage.isEmpty() ? Refusals.checkClosure(context.job, context.members) : shortage;
    }

    private boolean isIdle(long endOffset) {
        return receivedBatches.isEmpty()
                && getLoadableCount() == 0
                && !memberLoader.isInPass()
                && !memberLoader.hasDeferredEffects()
                && !needsMarkedSearch()
                && !chains.isScanning()
                && context.endOffset >= endOffset
                && partitions.getFirstOffset() == FieldQueue.EMPTY
                && !partitions.hasOutdatedBases();
    }

    private int getLoadableCount() {
        return context.endOffset > 0 ? context.members.getPendingCount() : 0;
    }

    /** The search and the members wait for the first end offset, so that the history before it is never scanned. */
    private boolean needsMarkedSearch() {
        return context.endOffset > 0 && !markedSearch.isComplete();
    }

    private long runPhase(long endOffset) {
        if (needsMarkedSearch()) {
            workers.enterPhase(TracePhase.SEARCH_MARKED);
            return markedSearch.searchPage(workers);
        }
        if (memberLoader.hasDeferredEffects()) {
            workers.enterPhase(TracePhase.LOAD_MEMBERS);
            return memberLoader.loadDeferredEffects();
        }
        boolean isPassFull = getLoadableCount() >= limits.getMaxPassMembers();
        isSweeping = isSweeping && !isPassFull && partitions.getFirstOffset() != FieldQueue.EMPTY;
        if (!isSweeping && !memberLoader.isInPass() && !receivedBatches.isEmpty() && !isPassFull) {
            workers.enterPhase(TracePhase.ADD_MEMBERS);
            return addReceivedBatches();
        }
        if (!isSweeping && (memberLoader.isInPass() || getLoadableCount() > 0)) {
            long work = memberLoader.loadMembers();
            isSweeping = !memberLoader.isInPass() && partitions.isBulk() && !context.job.frozen();
            return work;
        }
        if (context.endOffset < endOffset && getLoadableCount() == 0) {
            workers.enterPhase(TracePhase.SCAN_TAIL);
            return tailScan.scanPage(endOffset);
        }
        if (chains.isScanning()) {
            workers.enterPhase(TracePhase.SCAN_DEPENDENCIES);
            return chains.scanPage();
        }
        workers.enterPhase(TracePhase.FOLD);
        if (partitions.getFirstOffset() == FieldQueue.EMPTY) {
            return partitions.updateBases();
        }
        return partitions.sweep(ACCEPTED_PER_THREAD * workers.getParallelism());
    }

    private long addReceivedBatches() {
        List<MemberBatch> batches = new ArrayList<>();
        List<MemberBatch> dependencies = new ArrayList<>();
        long idCount = 0;
        while (!receivedBatches.isEmpty() && getLoadableCount() + idCount < limits.getMaxPassMembers()) {
            MemberBatch batch = receivedBatches.removeFirst();
            idCount += batch.size();
            if (batch.hasStartTimes()) {
                retention.addReceived(batch);
            } else if (batch.hasDependencies()) {
                dependencies.add(batch);
            } else {
                batches.add(batch);
            }
        }
        context.members.addReceived(batches, workers);
        chains.countHops(batches, true);
        dependencies.forEach(chains::addReceived);
        return idCount / 16 + 1;
    }

    private List<TraceOutput.Chunk> createChunks(TraceInput input, boolean idle) {
        // A frozen job's compensations are wrong until it has all members, and a shard may apply them at once.
        boolean isFinal = context.job.frozen() || input.repairEndOffset() > 0;
        if (input.readyFeeds().isEmpty() || !refusal.isEmpty() || (isFinal && !idle)) {
            return List.of();
        }
        BitSet shardIds = new BitSet();
        feeds.collectShards(new BitSet(), shardIds);
        BitSet readyShardIds = new BitSet();
        input.readyFeeds().forEach(readyShardIds::set);
        shardIds.and(readyShardIds);
        if (shardIds.isEmpty() || (input.repairEndOffset() > 0 && !feeds.readRepairRecords(input.repairEndOffset()))) {
            return List.of();
        }
        return feeds.createChunks(shardIds, idle);
    }

    private TraceOutput createOutput(List<TraceOutput.Chunk> chunks, boolean idle) {
        Members members = context.members;
        List<MemberBatch> found = new ArrayList<>(members.drainFound());
        List<MemberBatch> added = new ArrayList<>(members.drainReceived());
        added.addAll(found);
        chains.countHops(found, false);
        found.addAll(retention.drainFound());
        found.addAll(chains.drainFound());
        BitSet shardsWithWork = new BitSet();
        BitSet unsentFeeds = new BitSet();
        feeds.collectShards(shardsWithWork, unsentFeeds);
        BitSet evaluatingShards = new BitSet();
        long dirtyCount = 0;
        for (Partition partition : partitions.getAll()) {
            dirtyCount += partition.compensations.getDirtyCount();
            partition.compensations.collectEvaluatingShards(evaluatingShards);
        }
        return new TraceOutput(
                found,
                added,
                chunks,
                idle,
                unsentFeeds.stream().boxed().toList(),
                shardsWithWork.stream().boxed().toList(),
                evaluatingShards.stream().boxed().toList(),
                memberLoader.getFirstWriteOffset(),
                idle ? partitions.listBases() : null,
                new TraceCounts(members.getMarkedCount(), members.getCount(), dirtyCount, feeds.getEffectCount())
                        .plusFindings(Finding.Kind.MARKED_PINNED_WRITES, markedSearch.getPinnedWriteCount())
                        .plusFindings(
                                idle
                                        ? markedSearch.markedChildren.listFindings(
                                                (_, senderId) -> !members.contains(senderId))
                                        : List.of())
                        .plusFindings(LegacyOperationFields.listFindings(
                                partitions.getAll().stream().map(partition -> partition.legacyOperationFields))),
                refusal,
                Refusals.checkRetention(context.job, retention));
    }
}
