package dev.untaint.benchmarks.micro;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.generation.HistoryGenerator;
import dev.untaint.benchmarks.generation.StreamSink;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Timestamps;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.TraceCounts;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Times the replay engines and the executors in one process, on a generated history.
 *
 * <pre>
 * ReplayBenchmark DIRECTORY THREADS_PER_GROUP REPETITIONS chain LINK_COUNT
 * ReplayBenchmark DIRECTORY THREADS_PER_GROUP REPETITIONS PROFILE [PARAMETER=VALUE...]
 * </pre>
 *
 * <p>It generates the history unless DIRECTORY exists. In a chain, each link gets and sets one field in one call.
 */
public final class ReplayBenchmark {
    private static final int FIXED_ARGUMENT_COUNT = 4;
    private static final int LINKS_PER_MILLISECOND = 20;
    private static final Field<Long> NUMBER = Field.int64("number");
    private static final CommandRef<Long, Long> TAKE_NUMBER = CommandRef.of("counter", "take", Long.class, Long.class);

    private ReplayBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        boolean isChain = arguments.length >= FIXED_ARGUMENT_COUNT && arguments[3].equals("chain");
        if (arguments.length < FIXED_ARGUMENT_COUNT + (isChain ? 1 : 0)) {
            throw new IllegalArgumentException("expected DIRECTORY THREADS_PER_GROUP REPETITIONS,"
                    + " and chain LINK_COUNT or PROFILE [PARAMETER=VALUE...]");
        }
        System.setProperty("untaint.scrubDelaySeconds", "3600");
        Path directory = Path.of(arguments[0]).toAbsolutePath();
        if (isChain) {
            Topology topology = new Topology(1, List.of(new ShardInfo(0, TAKE_NUMBER.service(), 0, 0)));
            int linkCount = Integer.parseInt(arguments[4]);
            generateIfAbsent(
                    directory,
                    topology,
                    saved -> appendChain(new StepBuffer(1, saved.histories.getFirst()::append), linkCount));
            Service service = Service.named(TAKE_NUMBER.service())
                    .command(TAKE_NUMBER, ReplayBenchmark::takeNumber)
                    .build();
            long rerunCount = measure(arguments, topology, List.of(service));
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

    private static long takeNumber(CommandContext context, long increment) {
        long number = context.getOrDefault(NUMBER, 0L) + increment;
        context.set(NUMBER, number);
        return number;
    }

    private static void appendChain(StepBuffer steps, int linkCount) {
        long timestamp = 0;
        for (int link = 0; link <= linkCount; link++) {
            long timeMillis = Ids.START_MILLIS + 1_000 + link / LINKS_PER_MILLISECOND;
            timestamp = Timestamps.createNext(Math.max(timestamp, Timestamps.createFirst(timeMillis)), 0);
            var request = new RequestInfo(
                    Ids.create(timeMillis, 0, false, link % LINKS_PER_MILLISECOND),
                    Ids.NONE,
                    link == 0 ? Workload.ATTACKER : "user",
                    TraceId.NONE);
            List<Op> ops = List.of(
                    new Op.Get(NUMBER.name(), link),
                    new Op.Put(
                            NUMBER.name(), link == 0 ? Value.ABSENT : new Value.Int(link), new Value.Int(link + 1L)));
            byte[] output = Long.toString(link + 1L).getBytes(StandardCharsets.UTF_8);
            steps.add(
                    0,
                    new StreamRecord.Step(
                            request,
                            "",
                            "orders",
                            TAKE_NUMBER.name(),
                            timeMillis,
                            0,
                            ops,
                            new byte[] {'1'},
                            0,
                            Outcome.OK,
                            timestamp,
                            new StepDetails(0, null, List.of(), false, Outcome.OK, output, List.of(), null, null)));
            if (link % LINKS_PER_MILLISECOND == 0 || link == linkCount) {
                steps.flush(timeMillis);
            }
        }
    }
}
