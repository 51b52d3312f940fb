package dev.untaint.benchmarks.micro;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.topology.Topology;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Measures the capacity of one running log group. It takes the place of the group's shards, and appends their part of a
 * {@link SyntheticHistory} as fast as the group commits it. Once every group is loaded, a plan for the principal
 * {@code attacker} measures tracing. The cluster must be new and have 70 shards, none of them running.
 *
 * <pre>
 * AppendBenchmark CLUSTER_FILE GROUP COMMAND_COUNT FORGED_COUNT
 * </pre>
 *
 * <p>The system property {@code older} adds that many commands before the attack, on fields that the plan never
 * touches. They are timed too. With them, each group of a larger cluster appends as much as one of a smaller cluster.
 */
public final class AppendBenchmark {
    private static final int ARGUMENT_COUNT = 4;
    private static final int BATCH_BYTES = 16 << 10;
    private static final long OLDER_COUNT = Long.getLong("older", 0);

    private final List<Batch> batches = new ArrayList<>();
    private final Map<Integer, ByteWriter> buffers = new HashMap<>();

    private record Batch(int shardId, byte[] records, int recordCount) {}

    private AppendBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != ARGUMENT_COUNT) {
            throw new IllegalArgumentException("expected CLUSTER_FILE GROUP COMMAND_COUNT FORGED_COUNT");
        }
        appendHistory(
                Path.of(arguments[0]),
                Integer.parseInt(arguments[1]),
                Long.parseLong(arguments[2]),
                Integer.parseInt(arguments[3]));
    }

    static void appendHistory(Path clusterFile, int group, long commandCount, int forgedCount)
            throws InterruptedException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        var benchmark = new AppendBenchmark();
        benchmark.createBatches(cluster.toTopology(), group, commandCount, forgedCount);
        Map<Integer, SyntheticShard> shards = new HashMap<>();
        try {
            for (ServiceNodeConfig node : cluster.getServiceNodes()) {
                if (node.logGroup() == group) {
                    shards.put(node.shardId(), new SyntheticShard(clusterFile, node));
                }
            }
            benchmark.appendBatches(group, shards);
        } finally {
            shards.values().forEach(SyntheticShard::close);
        }
    }

    private void createBatches(Topology topology, int group, long commandCount, int forgedCount) {
        var history = new SyntheticHistory(topology, group, (shardId, _, records, _) -> {
            ByteWriter buffer = buffers.computeIfAbsent(shardId, _ -> new ByteWriter());
            buffer.writeRaw(records, 0, records.length);
            if (buffer.size() >= BATCH_BYTES) {
                endBatch(shardId, buffer);
            }
        });
        history.appendUntouchedSettlements(OLDER_COUNT);
        history.appendAttack(forgedCount);
        history.appendSettlements(commandCount);
        buffers.forEach(this::endBatch);
    }

    private void endBatch(int shardId, ByteWriter buffer) {
        byte[] records = buffer.toByteArray();
        int recordCount = 0;
        for (var reader = new ByteReader(records); reader.hasRemaining(); reader.skipBytes()) {
            recordCount++;
        }
        batches.add(new Batch(shardId, records, recordCount));
        buffer.clear();
    }

    private void appendBatches(int group, Map<Integer, SyntheticShard> shards) throws InterruptedException {
        Instant start = Instant.now();
        long startNanos = System.nanoTime();
        for (Batch batch : batches) {
            Objects.requireNonNull(shards.get(batch.shardId())).append(batch.records(), batch.recordCount());
        }
        for (SyntheticShard shard : shards.values()) {
            shard.waitUntilDurable();
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "group %d: from %s for %.1f s, %.0f records/s, %.1f MB/s%n",
                group,
                start,
                seconds,
                batches.stream().mapToLong(Batch::recordCount).sum() / seconds,
                batches.stream().mapToLong(batch -> batch.records().length).sum() / 1e6 / seconds);
    }
}
