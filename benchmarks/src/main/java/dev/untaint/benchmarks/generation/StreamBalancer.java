package dev.untaint.benchmarks.generation;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.QueryBatchView;
import dev.untaint.core.record.StreamRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evens out the log groups of a new cluster, by the streams' sizes in a short sample of the workload. Assigning the
 * shards round robin would leave the fee counter's group at nearly twice the mean size.
 */
public final class StreamBalancer {
    private static final int SAMPLE_COMMANDS = 150_000;
    private static final int MAX_SAMPLE_SELLERS = 6_000;

    /** A query's read weighs 1. A step that writes also has a row in the write column, which each trace scans. */
    private static final int READING_STEP_WEIGHT = 5;

    private static final int WRITING_STEP_WEIGHT = 16;

    /** Further moves would only concentrate a service's shards in fewer groups. */
    private static final double ACCEPTED_LOAD_RATIO = 1.05;

    private StreamBalancer() {}

    /** Returns {@code cluster}, whose shard ids are consecutive, with other groups for some shards. */
    public static ClusterFile balanceGroups(Profile profile, ClusterFile cluster) {
        if (cluster.getLogGroupCount() == 1) {
            return cluster;
        }
        int[] groups = cluster.getServiceNodes().stream()
                .mapToInt(ServiceNodeConfig::logGroup)
                .toArray();
        moveStreams(sampleWeights(profile, cluster), groups, cluster.getLogGroupCount());
        List<NodeConfig> nodes = cluster.nodes().stream()
                .map(node ->
                        node instanceof ServiceNodeConfig shard ? changeGroup(shard, groups[shard.shardId()]) : node)
                .toList();
        return new ClusterFile(
                cluster.clusterId(),
                cluster.application(),
                cluster.applicationSettings(),
                cluster.settings(),
                cluster.adminTokenFile(),
                nodes,
                cluster.addedNodes());
    }

    /** Changes {@code groups}. Both arrays are by shard id. */
    static void moveStreams(long[] weights, int[] groups, int groupCount) {
        long[] loads = new long[groupCount];
        IntStream.range(0, groups.length).forEach(shardId -> loads[groups[shardId]] += weights[shardId]);
        double acceptedLoad =
                ACCEPTED_LOAD_RATIO * Arrays.stream(loads).average().orElseThrow();
        for (int moveCount = 0; moveCount < groups.length; moveCount++) {
            int target = IntStream.range(0, groupCount)
                    .boxed()
                    .min(Comparator.comparingLong(group -> loads[group]))
                    .orElseThrow();
            int bestShardId = -1;
            long bestGain = 0;
            for (int shardId = 0; shardId < groups.length; shardId++) {
                // Half of the decrease of the sum of the loads' squares.
                long gain = weights[shardId] * (loads[groups[shardId]] - weights[shardId] - loads[target]);
                if (loads[groups[shardId]] > acceptedLoad && gain > bestGain) {
                    bestShardId = shardId;
                    bestGain = gain;
                }
            }
            if (bestShardId < 0) {
                return;
            }
            loads[groups[bestShardId]] -= weights[bestShardId];
            loads[target] += weights[bestShardId];
            groups[bestShardId] = target;
        }
    }

    private static long[] sampleWeights(Profile profile, ClusterFile cluster) {
        Profile sample = createSample(profile);
        long endMillis = System.currentTimeMillis();
        Schedule schedule = new Schedule(sample, new Workload(sample), endMillis);
        long setupEndMillis = schedule.getTimeMillis(schedule.getSetupCount());
        long[] weights = new long[cluster.getServiceNodes().size()];
        var generator = new HistoryGenerator(sample, cluster, endMillis, _ -> {});
        generator.addSink(IntStream.range(0, weights.length).boxed().toList(), (shardId, _, records, timeMillis) -> {
            if (timeMillis > setupEndMillis) {
                weights[shardId] +=
                        records.stream().mapToLong(StreamBalancer::getWeight).sum();
            }
            return () -> {};
        });
        generator.run(Runtime.getRuntime().availableProcessors());
        return weights;
    }

    private static long getWeight(StreamRecord record) {
        return switch (record) {
            case StreamRecord.QueryBatch batch -> new QueryBatchView(batch.compressedReads()).getCount();
            case StreamRecord.Step step ->
                step.ops().stream().anyMatch(Op.Write.class::isInstance) ? WRITING_STEP_WEIGHT : READING_STEP_WEIGHT;
            default -> 1;
        };
    }

    private static Profile createSample(Profile profile) {
        Profile.Population population = profile.population();
        Profile.History history = profile.history();
        Profile.Attack attack = profile.attack();
        return new Profile(
                profile.seed(),
                profile.cluster(),
                new Profile.Population(
                        Math.min(population.sellers(), MAX_SAMPLE_SELLERS),
                        population.listingsPerSeller(),
                        population.buyers(),
                        population.supportingKeys()),
                profile.traffic(),
                new Profile.History(
                        Math.min(history.commands(), SAMPLE_COMMANDS),
                        history.concurrency(),
                        history.generated(),
                        history.commandsPerSecond(),
                        0,
                        history.distinctQueries()),
                new Profile.Attack(1, 0, 0, attack.configField(), attack.startShare(), attack.endShare()),
                profile.repair(),
                profile.timing(),
                profile.faults());
    }

    private static ServiceNodeConfig changeGroup(ServiceNodeConfig node, int group) {
        return new ServiceNodeConfig(
                node.name(),
                node.service(),
                node.shard(),
                node.shardId(),
                group,
                node.host(),
                node.port(),
                node.httpUrl(),
                node.dataDirectory(),
                node.pidFile());
    }
}
