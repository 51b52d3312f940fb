package dev.untaint.history;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.HistoryWriter;
import dev.untaint.core.history.Index;
import dev.untaint.core.record.OpCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures appends, lookups and bytes on a {@link SyntheticHistory}. Arguments: an empty directory, the number of
 * steps, and the number of newest steps from which lookups are sampled. Times are CPU times, except where noted.
 */
final class HistoryBenchmark {
    private static final int MAX_FIELD_RECORDS = 4;
    private static final int THREAD_COUNT = 8;

    private final SyntheticHistory input;
    private final HistoryWriter history;

    private HistoryBenchmark(SyntheticHistory input, HistoryWriter history) {
        this.input = input;
        this.history = history;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        int stepCount = Integer.parseInt(arguments[1]);
        SyntheticHistory input = new SyntheticHistory(stepCount, Integer.parseInt(arguments[2]));
        System.gc();
        long startNanos = getProcessCpuNanos();
        try (SegmentHistory history =
                SegmentHistory.open(directory.resolve("work"), null, () -> SyntheticHistory.TOPOLOGY, true, _ -> {})) {
            HistoryBenchmark benchmark = new HistoryBenchmark(input, history);
            benchmark.measureAppends(stepCount, () -> history.getProblem() != null);
            history.captureCheckpoint().writeTo(Files.createDirectory(directory.resolve("checkpoint")));
            waitUntilIdle();
            printResult("all threads, ns per step", getProcessCpuNanos() - startNanos, stepCount);
            printResult("sealer, ns per step", sumThreadCpuNanos("history-sealer"), stepCount);
            printResult("mergers, ns per step", sumThreadCpuNanos("history-.*merger"), stepCount);
            printResult("bytes per step", history.getDiskBytes(), stepCount);
            printResult("frame bytes per step", history.getEndOffset(), stepCount);
            printResult(
                    "index runs", history.getVersion().getFiles(IndexRun.class).size(), 1);
            benchmark.measureLookups();
        }
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long sumThreadCpuNanos(String namePattern) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(namePattern))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private static void waitUntilIdle() throws InterruptedException {
        long previousNanos;
        do {
            previousNanos = getProcessCpuNanos();
            Thread.sleep(1_000);
        } while (getProcessCpuNanos() - previousNanos > TimeUnit.MILLISECONDS.toNanos(50));
    }

    private static void printResult(String name, long total, long count) {
        System.out.printf(Locale.ROOT, "%-60s %10.1f%n", name, (double) total / count);
    }

    private static int readRecords(HistoryReader reader, LongArrayList offsets) {
        for (int index = 0; index < offsets.size(); index++) {
            OpCursor op =
                    Objects.requireNonNull(reader.read(offsets.getLong(index))).rewindOps();
            while (op.next()) {
                op.getKind();
            }
        }
        return offsets.size();
    }

    private void measureAppends(int stepCount, BooleanSupplier isLagging) throws InterruptedException {
        long startNanos = getThreadCpuNanos();
        long startWallNanos = System.nanoTime();
        for (int index = 0; index < input.appends.size(); index++) {
            while (index % 1_000 == 0 && isLagging.getAsBoolean()) {
                Thread.sleep(1);
            }
            SyntheticHistory.Append append = input.appends.get(index);
            history.append(append.shardId(), append.firstPosition(), append.records(), append.timeMillis());
        }
        printResult("append, ns per step", getThreadCpuNanos() - startNanos, stepCount);
        printResult("append, wall ns per step", System.nanoTime() - startWallNanos, stepCount);
    }

    private void measureLookups() {
        long[] ids = input.requestIds.toLongArray();
        long[] terms = input.fields.stream()
                .mapToLong(SyntheticHistory.FieldSample::term)
                .toArray();
        long[] fromOffsets = input.fields.stream()
                .mapToLong(field -> history.findFirstOffset(field.timeMillis()))
                .toArray();
        measureLookup("request, its writes", Index.REQUEST, index -> ids[index], fromOffsets, true);
        measureLookup("request, absent", Index.REQUEST, index -> ids[index] + 300, fromOffsets, true);
        measureLookup("field, next 4 records", Index.FIELD, index -> terms[index], fromOffsets, false);
        measureLookup("field, absent", Index.FIELD, index -> terms[index] + 1, fromOffsets, false);
        measureLookup("key scan, absent", Index.KEY_SCAN, index -> terms[index], fromOffsets, false);
    }

    /** Reports the first pass, which verifies pages, and the best of five passes on several threads at once. */
    private void measureLookup(
            String name, Index index, IntToLongFunction terms, long[] fromOffsets, boolean writesOnly) {
        Supplier<long[]> pass = () -> {
            HistoryReader reader = history.createReader();
            LongArrayList offsets = new LongArrayList();
            long recordCount = 0;
            long startNanos = getThreadCpuNanos();
            for (int sample = 0; sample < fromOffsets.length; sample++) {
                offsets.clear();
                long term = terms.applyAsLong(sample);
                reader.findOffsets(
                        index, term, writesOnly, fromOffsets[sample], Long.MAX_VALUE, MAX_FIELD_RECORDS, offsets);
                recordCount += readRecords(reader, offsets);
            }
            return new long[] {getThreadCpuNanos() - startNanos, recordCount};
        };
        long[] first = pass.get();
        long bestNanos = LongStream.generate(() -> pass.get()[0]).limit(4).min().orElseThrow();
        long parallelNanos = IntStream.range(0, THREAD_COUNT)
                .parallel()
                .mapToLong(_ -> pass.get()[0])
                .sum();
        System.out.printf(
                Locale.ROOT,
                "%-24s %.2f records; ns per lookup: first pass %d, best of 4 more %d, on %d threads %d%n",
                name,
                (double) first[1] / fromOffsets.length,
                first[0] / fromOffsets.length,
                bestNanos / fromOffsets.length,
                THREAD_COUNT,
                parallelNanos / THREAD_COUNT / fromOffsets.length);
    }
}
