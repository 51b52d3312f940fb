package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.trace.TraceInput;
import dev.untaint.analysis.trace.Tracer;
import dev.untaint.analysis.trace.closure.PhaseTimes;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.transport.BackgroundPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Drives one group's tracer on its own pool, as a log group does. Its feeds are always ready. */
final class TracerGroup implements AutoCloseable {
    /** The work of a round that is not finished: one for each group's start, and one for each delivery of members. */
    static final class Round {
        private final AtomicLong pendingCount = new AtomicLong();
        private final Semaphore completions = new Semaphore(0);
        private volatile @Nullable RuntimeException failure;

        /** Runs a round up to the groups' end offsets, in which all groups get {@code members}. */
        void run(List<TracerGroup> groups, List<MemberBatch> members) {
            pendingCount.addAndGet(groups.size());
            groups.forEach(group -> group.deliver(members));
            completions.acquireUninterruptibly();
            if (failure != null) {
                throw failure;
            }
        }

        private void fail(RuntimeException error) {
            failure = error;
            completions.release();
        }
    }

    private static final long BUDGET_MIB = Long.getLong("budgetMib", Integer.MAX_VALUE);

    /**
     * One group then stands for one of many: with each member that it finds, it receives this many members without any
     * step. See journal/bulk-reads.md.
     */
    private static final int FOREIGN_MEMBER_FACTOR = Integer.getInteger("foreignMemberFactor", 0);

    /** Adding this to an id adds 211 ms to its time. */
    private static final long FOREIGN_ID_INTERVAL = 211L << 23;

    /** An id with this bit has a shard that no benchmark uses. */
    private static final long FOREIGN_SHARD_BIT = 1L << 22;

    final Tracer tracer;
    final Histogram callMicros = new Histogram(2);
    volatile long endOffset;
    volatile TraceCounts counts = TraceCounts.ZERO;

    private final BackgroundPool pool;
    private final List<Integer> shardIds;
    private final List<TracerGroup> groups;
    private final Round round;
    /** Bounded by the closure. */
    private final BlockingQueue<List<MemberBatch>> inbox = new LinkedBlockingQueue<>();
    /** The deliveries that are not traced yet. The pool has a task while this is positive. */
    private final AtomicLong deliveryCount = new AtomicLong();
    /** Kept as a log group keeps them, so that the heap is realistic. */
    final List<MemberBatch> members = new ArrayList<>();

    TracerGroup(
            TraceJob job, History history, Topology topology, int threadCount, List<TracerGroup> groups, Round round) {

        this.groups = groups;
        this.round = round;
        pool = new BackgroundPool(Runnable::run, threadCount);
        History owned = new OwnedHistory(FollowerJoins.CORES.isEmpty() ? history : new FollowerJoins(history), topology, List.of(), _ -> true);
        tracer = new Tracer(job, owned, topology, pool, new MemoryBudget(BUDGET_MIB << 20).createReservation());
        tracer.setClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        shardIds = topology.getShards().stream().map(ShardInfo::id).toList();
    }

    /** Prints the times of the phases since the last call: those of the busiest group, and their sums. */
    static void printPhaseTimes(List<TracerGroup> groups) {
        List<PhaseTimes> times = groups.stream()
                .map(group -> group.tracer.drainPhaseTimes())
                .sorted(Comparator.comparingLong(PhaseTimes::getElapsedMillis))
                .toList();
        System.out.println("  busiest group, in ms: " + times.getLast());
        System.out.println("  follower_bytes=" + FollowerJoins.TRANSFERRED_BYTES.getAndSet(0));
        PhaseTimes sum = new PhaseTimes();
        times.forEach(sum::addAll);
        if (groups.size() > 1) {
            System.out.println("  all groups, in ms: " + sum);
        }
    }

    @Override
    public void close() {
        pool.close();
    }

    private void deliver(List<MemberBatch> batches) {
        inbox.add(batches);
        if (deliveryCount.getAndIncrement() == 0) {
            submitTrace();
        }
    }

    private void submitTrace() {
        pool.submit(
                this::traceUntilIdle,
                tracedCount -> {
                    if (deliveryCount.addAndGet(-tracedCount) > 0) {
                        submitTrace();
                    }
                    if (tracedCount > 0 && round.pendingCount.addAndGet(-tracedCount) == 0) {
                        round.completions.release();
                    }
                },
                round::fail);
    }

    /** Returns the number of deliveries that it traced. */
    private long traceUntilIdle() {
        long tracedCount = 0;
        TraceOutput output;
        do {
            List<MemberBatch> batches = new ArrayList<>();
            for (; tracedCount < deliveryCount.get(); tracedCount++) {
                batches.addAll(inbox.remove());
            }
            long startNanos = System.nanoTime();
            output = tracer.advance(new TraceInput(endOffset, 0, batches, List.of(), shardIds));
            callMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
            if (!output.refusal().isEmpty()) {
                throw new IllegalStateException(output.refusal());
            }
            members.addAll(output.added());
            broadcast(output.found());
        } while (!output.idle() || !output.unsentFeeds().isEmpty());
        counts = output.counts();
        return tracedCount;
    }

    private static MemberBatch createForeignBatch(MemberBatch batch, long copy) {
        long[] ids = new long[batch.size()];
        Arrays.setAll(ids, index -> (batch.getId(index) | FOREIGN_SHARD_BIT) + copy * FOREIGN_ID_INTERVAL);
        return new MemberBatch(ids, batch.causes().clone());
    }

    private void broadcast(List<MemberBatch> found) {
        if (FOREIGN_MEMBER_FACTOR > 0 && !found.isEmpty()) {
            round.pendingCount.incrementAndGet();
            deliver(LongStream.rangeClosed(1, FOREIGN_MEMBER_FACTOR)
                    .boxed()
                    .flatMap(copy -> found.stream().map(batch -> createForeignBatch(batch, copy)))
                    .toList());
        }
        for (TracerGroup group : groups) {
            if (!found.isEmpty() && !group.equals(this)) {
                round.pendingCount.incrementAndGet();
                group.deliver(found);
            }
        }
    }
}
