package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.benchmarks.host.IoCounters;
import dev.untaint.benchmarks.host.PageCache;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Times the cold trace of one early request that added to a counter, which every third later step adds to as well.
 * Arguments: an empty directory, and the size of the history's records in MB. The first trace includes compilation.
 */
public final class CounterBenchmark {
    private static final Topology TOPOLOGY = new Topology(1, List.of(new ShardInfo(0, "ledger", 0, 0)));
    private static final String ATTACKER = "mallory";
    private static final int ATTACK_INDEX = 30_000;
    private static final int STEPS_PER_REQUEST = 3;
    private static final int STEPS_PER_APPEND = 300;
    private static final int ACCOUNT_COUNT = 100_000;
    private static final int INPUT_BYTES = 1_000;
    private static final int TRACE_COUNT = 3;

    private CounterBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 2) {
            throw new IllegalArgumentException("expected DIRECTORY MEGABYTES");
        }
        System.setProperty("untaint.scrubDelaySeconds", "3600");
        Path directory = Path.of(arguments[0]);
        Path checkpoint = Files.createDirectories(directory.resolve("checkpoint"));
        try (SegmentHistory history = openHistory(directory.resolve("work"), null)) {
            long stepCount = appendSteps(history, Long.parseLong(arguments[1]) * 1_000_000);
            history.captureCheckpoint().writeTo(Files.createDirectory(directory.resolve("unsettled")));
            history.waitUntilSettled();
            history.captureCheckpoint().writeTo(checkpoint);
            System.out.printf(Locale.ROOT, "steps=%d disk_mb=%d%n", stepCount, history.getDiskBytes() / 1_000_000);
        }
        for (int trace = 0; trace < TRACE_COUNT; trace++) {
            try (SegmentHistory history = openHistory(directory.resolve("work-" + trace), checkpoint)) {
                PageCache.evictDirectory(directory);
                measureTrace(history);
            }
        }
    }

    private static SegmentHistory openHistory(Path directory, @Nullable Path checkpoint) throws IOException {
        return SegmentHistory.open(directory, checkpoint, () -> TOPOLOGY, true, _ -> {});
    }

    /** Returns the number of steps. */
    private static long appendSteps(SegmentHistory history, long byteCount) {
        Random random = new Random(1);
        ByteWriter records = new ByteWriter();
        long index = 0;
        while (history.getEndOffset() < byteCount) {
            records.clear();
            for (int count = 0; count < STEPS_PER_APPEND; count++) {
                records.writeBytes(StreamRecord.CODEC.encode(createStep(index++, random)));
            }
            history.append(0, index - STEPS_PER_APPEND + 1, records.toByteArray(), getTimeMillis(index));
        }
        return index;
    }

    private static StreamRecord.Step createStep(long index, Random random) {
        long requestIndex = index / STEPS_PER_REQUEST;
        String principal = requestIndex == ATTACK_INDEX ? ATTACKER : "user-" + requestIndex % ACCOUNT_COUNT;
        var request = new RequestInfo(Ids.create(getTimeMillis(index), 0, false, 0), Ids.NONE, principal, TraceId.NONE);
        boolean counts = index % STEPS_PER_REQUEST == 0;
        Op op = counts ? new Op.Add("total_fees", new Value.Int(7 * requestIndex), 7) : new Op.Get("balance", 0);
        String key = counts ? "platform" : "account-" + random.nextInt(ACCOUNT_COUNT);
        byte[] input = new byte[counts ? INPUT_BYTES : 0];
        random.nextBytes(input);
        return new StreamRecord.Step(
                request, "1", key, "post", getTimeMillis(index), 0, List.of(op), counts ? input : null, 0, null);
    }

    private static long getTimeMillis(long index) {
        return Ids.START_MILLIS + 1 + index / STEPS_PER_REQUEST;
    }

    private static void measureTrace(SegmentHistory history) throws IOException {
        var job = new TraceJob(
                new Selector(ATTACKER, 0, Long.MAX_VALUE, null, null), 1, List.of(), 0, Long.MAX_VALUE, false);
        var round = new TracerGroup.Round();
        long startBytes = IoCounters.readStorageBytes(ProcessHandle.current());
        long startNanos = System.nanoTime();
        try (TracerGroup group = new TracerGroup(job, history, TOPOLOGY, 2, List.of(), round)) {
            group.endOffset = history.getEndOffset();
            round.run(List.of(group), List.of());
            System.out.printf(
                    Locale.ROOT,
                    "members=%d fields=%d seconds=%.3f read_kb=%d%n",
                    group.counts.taintedRequests(),
                    group.counts.dirtyFields(),
                    (System.nanoTime() - startNanos) / 1e9,
                    (IoCounters.readStorageBytes(ProcessHandle.current()) - startBytes) / 1_000);
        }
    }
}
