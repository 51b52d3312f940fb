package dev.untaint.storage;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.OpCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures appends, lookups and bytes on a {@link SyntheticHistory}. Arguments: an empty directory, the number of
 * steps, and the number of newest steps from which lookups are sampled. Times are CPU times, except where noted.
 * Evicting the files from the page cache needs GNU dd.
 */
final class HistoryBenchmark {
    private record Pass(long cpuNanos, long recordCount) {}

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int MAX_RECORDS_PER_LOOKUP = 4;
    private static final int THREAD_COUNT = 8;

    private final long[] requestIds;
    private final long[] fieldTerms;
    private final long[] fromOffsets;
    private final History history;

    private HistoryBenchmark(SyntheticHistory input, History history) {
        this.history = history;
        requestIds = input.requestIds.toLongArray();
        fieldTerms = input.fieldTerms.toLongArray();
        fromOffsets = LongStream.of(requestIds)
                .map(id -> history.findFirstOffset(Ids.getTimeMillis(id)))
                .toArray();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        int stepCount = Integer.parseInt(arguments[1]);
        SyntheticHistory input = new SyntheticHistory(stepCount, Integer.parseInt(arguments[2]));
        try (SegmentHistory history = openHistory(directory.resolve("warm"), null)) {
            history.enableRebuilds();
            measureAppends(history, input, stepCount);
            history.captureCheckpoint().writeTo(checkpoint);
            printResult("bytes per step", history.getDiskBytes(), stepCount);
            printResult("frame bytes per step", history.getEndOffset(), stepCount);
            printResult(
                    "index runs", history.getVersion().getFiles(IndexRun.class).size(), 1);
            new HistoryBenchmark(input, history).measureLookups();
        }
        evictFiles(checkpoint);
        try (SegmentHistory history = openHistory(directory.resolve("cold"), checkpoint)) {
            new HistoryBenchmark(input, history).measureColdLookups();
        }
    }

    private static SegmentHistory openHistory(Path directory, @Nullable Path checkpoint) throws IOException {
        return SegmentHistory.open(directory, checkpoint, () -> SyntheticHistory.TOPOLOGY, true, _ -> {});
    }

    /** Waits for the background threads, which keep up at production rates, so that each run does the same merges. */
    private static void measureAppends(SegmentHistory history, SyntheticHistory input, int stepCount)
            throws InterruptedException {
        long appendNanos = 0;
        for (int first = 0; first < input.appends.size(); first += 1_000) {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (var append : input.appends.subList(first, Math.min(first + 1_000, input.appends.size()))) {
                history.append(append.shardId(), append.firstPosition(), append.records(), append.timeMillis());
            }
            appendNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
            while (hasBackgroundWork(history.getVersion())) {
                Thread.sleep(5);
            }
        }
        printResult("append, ns per step", appendNanos, stepCount);
        printResult("sealer, ns per step", sumThreadCpuNanos("history-sealer"), stepCount);
        printResult("mergers, ns per step", sumThreadCpuNanos("history-.*merger"), stepCount);
    }

    private static boolean hasBackgroundWork(Version version) {
        return version.getMemTables().size() > 1
                || hasMerge(
                        IndexMergePolicy.create(
                                HistoryOptions.createDefault(true).maxMemTableBytes()),
                        version.getFiles(IndexRun.class))
                || hasMerge(
                        AlignedMergePolicy.create(
                                HistoryOptions.createDefault(true).maxMemTableBytes()),
                        version.getFiles(DataFile.class));
    }

    private static boolean hasMerge(MergeSelector policy, List<? extends HistoryFile> files) {
        return !policy.selectInputs(files, _ -> true, Long.MAX_VALUE).isEmpty();
    }

    private static long sumThreadCpuNanos(String namePattern) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(namePattern))
                .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private static void evictFiles(Path directory) throws IOException, InterruptedException {
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                Process process = new ProcessBuilder("dd", "if=" + path, "iflag=nocache", "count=0").start();
                if (process.waitFor() != 0) {
                    throw new IOException("dd failed for " + path);
                }
            }
        }
    }

    private static void printResult(String name, long total, long count) {
        System.out.printf(Locale.ROOT, "%-40s %10.1f%n", name, (double) total / count);
    }

    private void measureLookups() {
        measureLookup("request, its writes", Index.REQUEST, index -> requestIds[index]);
        measureLookup("request, absent", Index.REQUEST, index -> requestIds[index] + 300);
        measureLookup("field, next 4 records", Index.FIELD, index -> fieldTerms[index]);
        measureLookup("field, absent", Index.FIELD, index -> fieldTerms[index] + 1);
        measureLookup("key scan, absent", Index.KEY_SCAN, index -> fieldTerms[index]);
    }

    private void measureColdLookups() {
        long startNanos = System.nanoTime();
        runPass(Index.REQUEST, index -> requestIds[index]);
        runPass(Index.FIELD, index -> fieldTerms[index]);
        printResult("cold request and field, wall ns", System.nanoTime() - startNanos, requestIds.length);
    }

    private void measureLookup(String name, Index index, IntToLongFunction terms) {
        Pass first = runPass(index, terms);
        LongSupplier pass = () -> runPass(index, terms).cpuNanos;
        long bestNanos = LongStream.generate(pass).limit(4).min().orElseThrow();
        long parallelNanos = IntStream.range(0, THREAD_COUNT)
                .parallel()
                .mapToLong(_ -> pass.getAsLong())
                .sum();
        System.out.printf(
                Locale.ROOT,
                "%-24s %.2f records; ns per lookup: first pass %d, best of 4 more %d, on %d threads %d%n",
                name,
                (double) first.recordCount / requestIds.length,
                first.cpuNanos / requestIds.length,
                bestNanos / requestIds.length,
                THREAD_COUNT,
                parallelNanos / THREAD_COUNT / requestIds.length);
    }

    private Pass runPass(Index index, IntToLongFunction terms) {
        HistoryReader reader = history.createReader();
        LongArrayList offsets = new LongArrayList();
        boolean writesOnly = index == Index.REQUEST;
        long recordCount = 0;
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int sample = 0; sample < fromOffsets.length; sample++) {
            offsets.clear();
            long term = terms.applyAsLong(sample);
            reader.findOffsets(
                    index, term, writesOnly, fromOffsets[sample], Long.MAX_VALUE, MAX_RECORDS_PER_LOOKUP, offsets);
            for (int element = 0; element < offsets.size(); element++) {
                OpCursor op = Objects.requireNonNull(reader.read(offsets.getLong(element)))
                        .rewindOps();
                boolean more = op.next();
                recordCount += more ? 1 : 0;
                while (more) {
                    more = op.next();
                }
            }
        }
        return new Pass(THREADS.getCurrentThreadCpuTime() - startNanos, recordCount);
    }
}
