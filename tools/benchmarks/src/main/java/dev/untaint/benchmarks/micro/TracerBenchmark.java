package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.report.WarmUpSummary;
import dev.untaint.analysis.trace.WarmUpTrace;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.benchmarks.metrics.ProcessTimes;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.Topology;
import dev.untaint.storage.SegmentHistory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times the tracers of all groups, in one process, on segment stores with a {@link SyntheticHistory}. A run includes
 * encoding the feeds. The history is kept in the directory, for later runs with the same shape.
 *
 * <pre>
 * TracerBenchmark DIRECTORY GROUP_COUNT COMMAND_COUNT FORGED_COUNT THREADS_PER_GROUP...
 * </pre>
 *
 * <p>The system properties {@code untouched} and {@code dirty} add that many commands after each settlement: on fields
 * that the repair never touches, and on dirty fields. The property {@code older} adds that many commands on untouched
 * fields before the attack. The property {@code profile}, such as {@code full}, selects a {@link TamberloHistory}
 * instead, scaled to COMMAND_COUNT. FORGED_COUNT is then ignored. With {@code warmUp=true}, a {@link WarmUpTrace} of
 * the first group precedes the runs. {@code budgetMib} limits the memory of each tracer. {@code catchUpPercent} leaves
 * that much of the history to a second round, as if it had been appended during the first.
 */
public final class TracerBenchmark {
    private static final int FIRST_THREAD_ARGUMENT = 4;
    private static final int LATE_MEMBER_COUNT = 51;
    private static final int TAIL_ROUND_COUNT = 51;
    /** The records of about 10 ms at peak load, in each group. */
    private static final int TAIL_ROUND_RECORDS = 1_000;

    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(3);
    private static final int UNTOUCHED_COUNT = Integer.getInteger("untouched", 0);
    private static final int DIRTY_COUNT = Integer.getInteger("dirty", 0);
    private static final int CATCH_UP_PERCENT = Integer.getInteger("catchUpPercent", 0);
    private static final long OLDER_COUNT = Long.getLong("older", 0);

    private static final @Nullable String PROFILE_NAME = System.getProperty("profile");

    private final @Nullable Profile profile;
    private final Topology topology;
    private final long commandCount;
    private final int forgedCount;

    private TracerBenchmark(int groupCount, long commandCount, int forgedCount) {
        this.profile = PROFILE_NAME == null ? null : TamberloHistory.scaleProfile(PROFILE_NAME, commandCount);
        this.topology = profile == null
                ? SyntheticHistory.createTopology(groupCount)
                : TamberloHistory.createTopology(profile.cluster(), groupCount);
        this.commandCount = commandCount;
        this.forgedCount = forgedCount;
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length <= FIRST_THREAD_ARGUMENT) {
            throw new IllegalArgumentException(
                    "expected DIRECTORY GROUP_COUNT COMMAND_COUNT FORGED_COUNT THREADS_PER_GROUP...");
        }
        int groupCount = Integer.parseInt(arguments[1]);
        TracerBenchmark benchmark =
                new TracerBenchmark(groupCount, Long.parseLong(arguments[2]), Integer.parseInt(arguments[3]));
        Path directory = Files.createDirectories(Path.of(
                arguments[0],
                String.join(
                        "-",
                        arguments[1],
                        arguments[2],
                        arguments[3],
                        Objects.requireNonNullElse(
                                PROFILE_NAME, UNTOUCHED_COUNT + "-" + DIRTY_COUNT + "-" + OLDER_COUNT))));
        List<SegmentHistory> histories = benchmark.openHistories(directory);
        try {
            if (Boolean.getBoolean("warmUp")) {
                measureWarmUp(histories.getFirst(), benchmark.topology);
            }
            for (int index = FIRST_THREAD_ARGUMENT; index < arguments.length; index++) {
                benchmark.measureRun(histories, Integer.parseInt(arguments[index]));
            }
        } finally {
            histories.forEach(SegmentHistory::close);
        }
    }

    private List<SegmentHistory> openHistories(Path directory) throws IOException {
        boolean exists = Files.exists(directory.resolve("checkpoint-0"));
        List<SegmentHistory> histories = new ArrayList<>();
        for (int group = 0; group < topology.getGroupCount(); group++) {
            histories.add(SegmentHistory.open(
                    Files.createTempDirectory(directory, "working-"),
                    exists ? directory.resolve("checkpoint-" + group) : null,
                    () -> topology,
                    true,
                    error -> {
                        throw new IllegalStateException(error);
                    }));
        }
        if (!exists) {
            appendHistory(histories);
            waitUntilIdle();
            for (int group = 0; group < histories.size(); group++) {
                histories
                        .get(group)
                        .captureCheckpoint()
                        .writeTo(Files.createDirectories(directory.resolve("checkpoint-" + group)));
            }
        }
        return histories;
    }

    private void appendHistory(List<SegmentHistory> histories) {
        if (profile == null) {
            IntStream.range(0, histories.size()).parallel().forEach(group -> {
                SyntheticHistory generator = new SyntheticHistory(topology, group, histories.get(group)::append);
                generator.appendUntouchedSettlements(OLDER_COUNT);
                generator.appendAttack(forgedCount);
                generator.appendSettlements(commandCount, UNTOUCHED_COUNT, DIRTY_COUNT);
            });
        } else {
            StepBuffer.Sink sink = (shardId, firstPosition, records, timeMillis) -> histories
                    .get(topology.getShard(shardId).group())
                    .append(shardId, firstPosition, records, timeMillis);
            new TamberloHistory(
                            profile,
                            topology,
                            new StepBuffer(topology.getShards().size(), sink))
                    .appendIncident();
        }
    }

    /** The generator outruns the merges. Their backlog would be in the checkpoint, and compete with every run. */
    private static void waitUntilIdle() {
        Duration before;
        do {
            before = ProcessTimes.getCpuTime();
            LockSupport.parkNanos(IDLE_CHECK_INTERVAL.toNanos());
        } while (ProcessTimes.getCpuTime().minus(before).compareTo(IDLE_CHECK_INTERVAL.dividedBy(10)) > 0);
    }

    static void measureWarmUp(History history, Topology topology) {
        Duration startCpu = ProcessTimes.getCpuTime();
        // Another class of reader than the trace's would make the JVM discard the compiled code.
        History owned = new OwnedHistory(history, topology, List.of(), _ -> true);
        WarmUpTrace trace = new WarmUpTrace(owned, topology, List.of(), Long.MAX_VALUE);
        int callCount = 1;
        while (trace.advance()) {
            callCount++;
        }
        var summary = new WarmUpSummary(0, owned, topology, trace.listSamples(), List.of(), Long.MAX_VALUE);
        while (summary.advance()) {
            callCount++;
        }
        waitUntilIdle();
        System.out.printf(
                Locale.ROOT,
                "warm_up_calls=%d cpu_seconds=%.1f%n",
                callCount,
                ProcessTimes.getCpuTime().minus(startCpu).toMillis() / 1e3);
    }

    private void measureRun(List<SegmentHistory> histories, int threadCount) {
        Selector selector = new Selector(
                profile == null ? SyntheticHistory.ATTACKER : Workload.ATTACKER, 0, Long.MAX_VALUE, null, null);
        TraceJob job = new TraceJob(selector, 1, List.of(), 0, Long.MAX_VALUE, false);
        TracerGroup.Round round = new TracerGroup.Round();
        List<TracerGroup> groups = new ArrayList<>();
        List<long[]> tailOffsets =
                histories.stream().map(TracerBenchmark::findTailOffsets).toList();
        histories.forEach(history -> groups.add(new TracerGroup(job, history, topology, threadCount, groups, round)));
        IntConsumer setEndOffsets = tailRound -> IntStream.range(0, groups.size())
                .forEach(group -> groups.get(group).endOffset = tailOffsets.get(group)[tailRound]);
        for (int group = 0; group < groups.size(); group++) {
            groups.get(group).endOffset = tailOffsets.get(group)[0] * (100 - CATCH_UP_PERCENT) / 100;
        }
        Duration startCpu = ProcessTimes.getCpuTime();
        long startGcMillis = ProcessTimes.getGcMillis();
        long startJitMillis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        double seconds = measureMillis(() -> round.run(groups, List.of())) / 1e3;
        double cpuSeconds = ProcessTimes.getCpuTime().minus(startCpu).toMillis() / 1e3;
        long gcMillis = ProcessTimes.getGcMillis() - startGcMillis;
        long jitMillis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - startJitMillis;
        TracerGroup.printPhaseTimes(groups);
        Histogram callMicros = new Histogram(2);
        groups.forEach(group -> callMicros.add(group.callMicros));
        setEndOffsets.accept(0);
        Duration catchUpStartCpu = ProcessTimes.getCpuTime();
        round.run(groups, List.of());
        Duration catchUpCpu = ProcessTimes.getCpuTime().minus(catchUpStartCpu);

        double[] tailMillis = measureSortedMillis(TAIL_ROUND_COUNT, index -> {
            setEndOffsets.accept(index + 1);
            round.run(groups, List.of());
        });
        long[] lateIds = findLateMemberIds(histories.getFirst());
        double[] lateMillis = measureSortedMillis(
                LATE_MEMBER_COUNT,
                index -> round.run(groups, List.of(new MemberBatch(new long[] {lateIds[index]}, new long[] {
                    SyntheticHistory.getRequestId(0)
                }))));
        TraceCounts counts = groups.stream().map(group -> group.counts).reduce(TraceCounts.ZERO, TraceCounts::merge);
        System.out.printf(
                Locale.ROOT,
                "threads=%d seconds=%.2f cpu_seconds=%.1f gc_millis=%d jit_millis=%d"
                        + " call_p50_millis=%.1f call_p99_millis=%.1f"
                        + " tail_round_millis=%.2f late_member_millis=%.2f"
                        + " late_member_max_millis=%.1f max_tracer_mib=%d members=%d fields=%d"
                        + " catch_up_cpu_seconds=%.2f%n",
                threadCount,
                seconds,
                cpuSeconds,
                gcMillis,
                jitMillis,
                callMicros.getValueAtPercentile(50) / 1e3,
                callMicros.getValueAtPercentile(99) / 1e3,
                tailMillis[TAIL_ROUND_COUNT / 2],
                lateMillis[LATE_MEMBER_COUNT / 2],
                lateMillis[LATE_MEMBER_COUNT - 1],
                groups.stream()
                                .mapToLong(group -> group.tracer.getAllocatedBytes())
                                .max()
                                .orElse(0)
                        >> 20,
                counts.taintedRequests(),
                counts.dirtyFields(),
                catchUpCpu.toMillis() / 1e3);
        groups.forEach(TracerGroup::close);
    }

    /** Returns the end offsets of the first round and of the short rounds that follow it. */
    private static long[] findTailOffsets(History history) {
        LongArrayList offsets = new LongArrayList();
        history.scan(
                Math.max(0, history.getEndOffset() - (16 << 20)),
                history.getEndOffset(),
                stored -> offsets.add(stored.offset()));
        return IntStream.rangeClosed(0, TAIL_ROUND_COUNT)
                .mapToLong(index -> offsets.getLong(
                        Math.max(0, offsets.size() - 1 - (TAIL_ROUND_COUNT - index) * TAIL_ROUND_RECORDS)))
                .toArray();
    }

    /** Returns requests from the first tenth of the history, so that most of a hot field's records follow them. */
    private static long[] findLateMemberIds(History history) {
        LongLinkedOpenHashSet requestIds = new LongLinkedOpenHashSet();
        history.scan(history.getEndOffset() / 10, history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.Step step) {
                requestIds.add(step.request().id());
            }
            return requestIds.size() < LATE_MEMBER_COUNT;
        });
        return requestIds.toLongArray();
    }

    private static double[] measureSortedMillis(int count, IntConsumer task) {
        return IntStream.range(0, count)
                .mapToDouble(index -> measureMillis(() -> task.accept(index)))
                .sorted()
                .toArray();
    }

    private static double measureMillis(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
