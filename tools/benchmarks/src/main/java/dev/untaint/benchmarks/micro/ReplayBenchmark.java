package dev.untaint.benchmarks.micro;

import dev.untaint.api.Service;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.generation.HistoryGenerator;
import dev.untaint.benchmarks.generation.StreamSink;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Times the replay engines and the executors in one process, on a generated history.
 *
 * <pre>
 * ReplayBenchmark DIRECTORY THREADS_PER_GROUP REPETITIONS chain|split_chain LINK_COUNT
 * ReplayBenchmark DIRECTORY THREADS_PER_GROUP REPETITIONS PROFILE [PARAMETER=VALUE...]
 * </pre>
 *
 * <p>It generates the history unless DIRECTORY exists. {@link ReplayChain} describes the chains.
 */
public final class ReplayBenchmark {
    private static final int FIXED_ARGUMENT_COUNT = 4;

    private ReplayBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        boolean isChain = arguments.length >= FIXED_ARGUMENT_COUNT && arguments[3].matches("(split_)?chain");
        if (arguments.length < FIXED_ARGUMENT_COUNT + (isChain ? 1 : 0)) {
            throw new IllegalArgumentException("expected DIRECTORY THREADS_PER_GROUP REPETITIONS,"
                    + " and chain|split_chain LINK_COUNT or PROFILE [PARAMETER=VALUE...]");
        }
        System.setProperty("untaint.scrubDelaySeconds", "3600");
        Path directory = Path.of(arguments[0]).toAbsolutePath();
        if (isChain) {
            Topology topology = ReplayChain.createTopology();
            ReplayChain chain = ReplayChain.valueOf(arguments[3].toUpperCase(Locale.ROOT));
            int linkCount = Integer.parseInt(arguments[4]);
            generateIfAbsent(directory, topology, saved -> chain.appendLinks(saved, linkCount));
            long rerunCount = measure(arguments, topology, ReplayChain.createServices());
            if (rerunCount != linkCount) {
                throw new IllegalStateException(
                        "the replay has rerun " + rerunCount + " requests, expected " + linkCount);
            }
            return;
        }
        Profile profile = ProfileReader.readPackaged(
                arguments[3],
                Stream.of(arguments)
                        .skip(FIXED_ARGUMENT_COUNT)
                        .map(argument -> argument.split("=", 2))
                        .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1])));
        ClusterFile cluster = ClusterLayout.createClusterFile(
                ManagedCluster.createSpec(profile, true).build(), directory);
        generateIfAbsent(directory, cluster.toTopology(), saved -> appendIncident(profile, cluster, saved));
        measure(arguments, cluster.toTopology(), new Tamberlo().services(cluster.applicationSettings()));
    }

    private interface Generator {
        void append(SavedHistories saved) throws Exception;
    }

    private static void generateIfAbsent(Path directory, Topology topology, Generator generator) throws Exception {
        if (!Files.exists(directory)) {
            try (var saved = new SavedHistories(Files.createDirectories(directory), topology)) {
                generator.append(saved);
                saved.save();
            }
        }
    }

    /** Returns the number of rerun requests. */
    private static long measure(String[] arguments, Topology topology, List<Service> services) throws Exception {
        long rerunCount = 0;
        for (int count = Integer.parseInt(arguments[2]); count > 0; count--) {
            try (var saved = new SavedHistories(Path.of(arguments[0]), topology)) {
                TraceCounts counts = ReplayGroups.measure(
                        saved.histories, topology, services, Workload.ATTACKER, Integer.parseInt(arguments[1]));
                rerunCount = Objects.requireNonNull(counts.replay()).rerunRequests();
            }
        }
        return rerunCount;
    }

    private static void appendIncident(Profile profile, ClusterFile cluster, SavedHistories saved) throws Exception {
        var generator = new HistoryGenerator(profile, cluster, System.currentTimeMillis(), System.out::println);
        cluster.toTopology().getShards().stream()
                .collect(
                        Collectors.groupingBy(ShardInfo::group, Collectors.mapping(ShardInfo::id, Collectors.toList())))
                .forEach((group, shardIds) -> generator.addSink(shardIds, StreamSink.of(saved.histories.get(group))));
        generator.run(Runtime.getRuntime().availableProcessors());
    }
}
