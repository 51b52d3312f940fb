package dev.untaint.benchmarks.micro;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.runtime.store.RocksStore;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the ways in which a new owner can get its keys, on a real history and RocksDB, without a network: loading
 * each key from the log's snapshot at its first use, copying the whole snapshot first, and reading a standby's store.
 *
 * <pre>
 * TakeoverBenchmark NEW_DIRECTORY KEY_COUNT FIELDS_PER_KEY
 * </pre>
 */
public final class TakeoverBenchmark {
    private static final int SAMPLE_COUNT = 20_000;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_FIELD_BYTES = 32;

    private TakeoverBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 3) {
            throw new IllegalArgumentException("expected NEW_DIRECTORY KEY_COUNT FIELDS_PER_KEY");
        }
        int keyCount = Integer.parseInt(arguments[1]);
        int fieldCount = Integer.parseInt(arguments[2]);
        Topology topology = new Topology(1, List.of(new ShardInfo(0, "service", 0, 0)));
        try (SegmentHistory history = SegmentHistory.open(
                        Files.createDirectories(Path.of(arguments[0], "history")),
                        null,
                        () -> topology,
                        false,
                        error -> {
                            throw new IllegalStateException(error);
                        });
                RocksStore emptyStore = new RocksStore(Path.of(arguments[0], "empty"), "benchmark", 0);
                RocksStore standbyStore = new RocksStore(Path.of(arguments[0], "standby"), "benchmark", 0)) {
            appendKeys(history, keyCount, fieldCount);
            // Key i is at position i + 1. The newest keys are not in the snapshot yet.
            int snapshotKeyCount = (int) readPage(history, null, 1).basePosition();
            measureKeys("warm-up", snapshotKeyCount, prefix -> readKey(history, prefix, fieldCount));
            measureKeys(
                    "on demand, log leader's part",
                    snapshotKeyCount,
                    prefix -> requireFields(readKey(history, prefix, fieldCount).size(), fieldCount));
            measureKeys(
                    "on demand, with the store's write",
                    snapshotKeyCount,
                    prefix -> emptyStore.write(readKey(history, prefix, fieldCount), 1));
            copySnapshot(history, standbyStore);
            measureKeys("standby", snapshotKeyCount, prefix -> {
                List<byte[]> values = new ArrayList<>();
                standbyStore.scan(prefix, (_, value) -> values.add(value));
                requireFields(values.size(), fieldCount);
            });
        }
    }

    private static void appendKeys(SegmentHistory history, int keyCount, int fieldCount)
            throws IOException, InterruptedException {
        long followNanos = 0;
        long followedPosition = 0;
        for (int index = 0; index < keyCount; index++) {
            long timeMillis = Ids.START_MILLIS + index + 1;
            List<Op> ops = IntStream.range(0, fieldCount)
                    .<Op>mapToObj(field -> new Op.Put("f" + field, Value.ABSENT, new Value.Int(timeMillis * field)))
                    .toList();
            var request = new RequestInfo(Ids.create(timeMillis, 0, false, 0), Ids.NONE, "user", TraceId.NONE);
            ByteWriter frame = new ByteWriter();
            frame.writeBytes(StreamRecord.CODEC.encode(
                    new StreamRecord.Step(request, "", "key-" + index, "fill", timeMillis, 0, ops, null, 0, null)));
            while (history.getError() != null) {
                Thread.sleep(1);
            }
            history.append(0, index + 1L, frame.toByteArray(), timeMillis);
            if (index % 1_000 == 999) {
                long startNanos = getCpuNanos();
                while (followedPosition <= index) {
                    followedPosition =
                            ((StreamPage.Records) history.fetch(0, followedPosition, null, PAGE_BYTES)).lastPosition();
                }
                followNanos += getCpuNanos() - startNanos;
            }
        }
        history.awaitSnapshots();
        System.out.printf(
                Locale.ROOT,
                "standby, log leader's part: cpu_micros_per_step=%.2f%n",
                followNanos / 1e3 / followedPosition);
    }

    private static void copySnapshot(SegmentHistory history, RocksStore store) {
        long startNanos = getCpuNanos();
        long entryCount = 0;
        byte[] cursor = null;
        do {
            StreamPage.Base page = readPage(history, cursor, PAGE_BYTES);
            store.write(listEntries(page, new byte[0]), page.basePosition());
            entryCount += page.keys().size();
            cursor = page.nextCursor();
        } while (cursor != null);
        System.out.printf(
                Locale.ROOT,
                "whole snapshot: fields=%d cpu_seconds=%.1f%n",
                entryCount,
                (getCpuNanos() - startNanos) / 1e9);
    }

    private static void measureKeys(String name, int keyCount, Consumer<byte[]> accessKey) {
        long startNanos = getCpuNanos();
        new SplittableRandom(name.hashCode())
                .ints(SAMPLE_COUNT, 0, keyCount)
                .forEach(index -> accessKey.accept(StoreLayout.createKeyPrefix("key-" + index)));
        System.out.printf(
                Locale.ROOT, "%s: cpu_micros_per_key=%.1f%n", name, (getCpuNanos() - startNanos) / 1e3 / SAMPLE_COUNT);
    }

    private static List<Mutation> readKey(SegmentHistory history, byte[] prefix, int fieldCount) {
        return listEntries(readPage(history, prefix, fieldCount * MAX_FIELD_BYTES), prefix);
    }

    private static StreamPage.Base readPage(SegmentHistory history, byte @Nullable [] cursor, int maxBytes) {
        return (StreamPage.Base) history.fetchLatest(0, 0, cursor, maxBytes);
    }

    private static List<Mutation> listEntries(StreamPage.Base page, byte[] prefix) {
        return IntStream.range(0, page.keys().size())
                .filter(index -> StoreLayout.hasPrefix(page.keys().get(index), prefix))
                .mapToObj(index ->
                        new Mutation(page.keys().get(index), page.values().get(index)))
                .toList();
    }

    private static void requireFields(int actualCount, int expectedCount) {
        if (actualCount != expectedCount) {
            throw new IllegalStateException("a key has " + actualCount + " fields, expected " + expectedCount);
        }
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
