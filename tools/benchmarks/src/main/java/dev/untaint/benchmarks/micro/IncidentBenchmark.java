package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.trace.WarmUpTrace;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.generation.GeneratedStream;
import dev.untaint.benchmarks.generation.HistoryGenerator;
import dev.untaint.benchmarks.generation.StreamSink;
import dev.untaint.benchmarks.host.IoCounters;
import dev.untaint.benchmarks.host.PageCache;
import dev.untaint.benchmarks.metrics.ProcessTimes;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times the tracers of all groups, in one process, on the generated history of {@code incident-local.yaml}, in the 24
 * groups of {@code incident.yaml}.
 *
 * <pre>
 * IncidentBenchmark generate DIRECTORY SCALE [PARAMETER=VALUE...]
 * IncidentBenchmark trace DIRECTORY THREADS_PER_GROUP warm-up|cold|warm...
 * IncidentBenchmark summarize DIRECTORY THREADS_PER_GROUP cold|warm...
 * </pre>
 *
 * <p>SCALE multiplies the history, the population and the attack. The parameters override the scaled profile's. Each
 * {@code cold} or {@code warm} is one trace, which includes encoding the feeds. The first also includes compilation,
 * unless {@code warm-up} precedes it, which runs a {@link WarmUpTrace} as a log node does.
 */
public final class IncidentBenchmark {
    private static final String PARAMETERS_FILE = "parameters.txt";
    private static final int FIXED_ARGUMENT_COUNT = 3;

    /** A virtual machine may return free memory to its host within seconds, after which a page costs much more. */
    private static final Duration EVICTION_DELAY = Duration.ofSeconds(Long.getLong("evictionDelaySeconds", 0));

    private final Path directory;
    private final Profile profile;
    private final ClusterFile cluster;
    private final Topology topology;

    private IncidentBenchmark(Path directory) throws IOException {
        this.directory = directory;
        List<String> lines = Files.readAllLines(directory.resolve(PARAMETERS_FILE));
        Map<String, String> overrides = createOverrides(Double.parseDouble(lines.getFirst()));
        lines.stream().skip(1).map(line -> line.split("=", 2)).forEach(parts -> overrides.put(parts[0], parts[1]));
        profile = ProfileReader.readPackaged("incident-local", overrides);
        cluster = ClusterLayout.createClusterFile(
                ManagedCluster.createSpec(profile, true).build(), directory);
        topology = cluster.toTopology();
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length < FIXED_ARGUMENT_COUNT
                || !List.of("generate", "trace", "summarize").contains(arguments[0])) {
            throw new IllegalArgumentException("expected generate DIRECTORY SCALE [PARAMETER=VALUE...],"
                    + " or trace|summarize DIRECTORY THREADS_PER_GROUP cold|warm...");
        }
        // The scrubbers of 24 machines would share one disk, and warm the page cache.
        System.setProperty("untaint.scrubDelaySeconds", "3600");
        Path directory = Path.of(arguments[1]).toAbsolutePath();
        List<String> values = List.of(arguments).subList(2, arguments.length);
        if (arguments[0].equals("generate")) {
            Files.write(
                    Files.createDirectories(directory).resolve(PARAMETERS_FILE), values, StandardOpenOption.CREATE_NEW);
            new IncidentBenchmark(directory).generate();
            return;
        }
        var benchmark = new IncidentBenchmark(directory);
        for (String cacheState : values.subList(1, values.size())) {
            benchmark.measureTrace(Integer.parseInt(values.getFirst()), cacheState, arguments[0].equals("summarize"));
        }
    }

    private static Map<String, String> createOverrides(double scale) {
        Profile base = ProfileReader.readPackaged("incident-local", Map.of());
        Profile.Cluster layout =
                ProfileReader.readPackaged("incident", Map.of()).cluster();
        Map<String, String> overrides = new LinkedHashMap<>();
        overrides.put("cluster.log_groups", Integer.toString(layout.logGroups()));
        overrides.put("cluster.shards", JsonMapper.shared().writeValueAsString(layout.shards()));
        Map.<String, Number>of(
                        "history.commands", base.history().commands(),
                        "history.distinct_queries", base.history().distinctQueries(),
                        "population.sellers", base.population().sellers(),
                        "population.buyers", base.population().buyers(),
                        "population.supporting_keys", base.population().supportingKeys(),
                        "attack.payout_rates", base.attack().payoutRates(),
                        "attack.loyalty_balances", base.attack().loyaltyBalances(),
                        "attack.config_writes", base.attack().configWrites())
                .forEach((name, count) ->
                        overrides.put(name, Long.toString((long) Math.ceil(count.doubleValue() * scale))));
        return overrides;
    }

    private void generate() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        var generator = new HistoryGenerator(profile, cluster, System.currentTimeMillis(), System.out::println);
        try (var saved = new SavedHistories(directory, topology)) {
            topology.getShards().stream()
                    .collect(Collectors.groupingBy(
                            ShardInfo::group, Collectors.mapping(ShardInfo::id, Collectors.toList())))
                    .forEach((group, shardIds) ->
                            generator.addSink(shardIds, StreamSink.of(saved.histories.get(group))));
            List<GeneratedStream> streams = generator.run(Runtime.getRuntime().availableProcessors());
            saved.save();
            System.out.printf(
                    Locale.ROOT,
                    "steps=%d disk_mb=%d seconds=%.1f cpu_seconds=%d group_mb=%s%n",
                    streams.stream().mapToLong(GeneratedStream::stepCount).sum(),
                    saved.histories.stream()
                                    .mapToLong(SegmentHistory::getDiskBytes)
                                    .sum()
                            / 1_000_000,
                    (System.nanoTime() - startNanos) / 1e9,
                    ProcessTimes.getCpuTime().toSeconds(),
                    saved.histories.stream()
                            .map(history -> history.getDiskBytes() / 1_000_000)
                            .toList());
        }
    }

    /** The histories are opened for each trace, because pages that are mapped cannot be evicted. */
    private void measureTrace(int threadCount, String cacheState, boolean summarizes) throws Exception {
        try (var saved = new SavedHistories(directory, topology)) {
            if (cacheState.equals("warm-up")) {
                TracerBenchmark.measureWarmUp(saved.histories.getFirst(), topology);
                return;
            }
            dev.untaint.analysis.trace.field.ObservationIndex.build(saved.histories.getFirst(), topology);
            switch (cacheState) {
                case "cold" -> {
                    PageCache.evictDirectory(directory);
                    Thread.sleep(EVICTION_DELAY);
                }
                case "warm" -> {}
                default -> throw new IllegalArgumentException("expected warm-up, cold or warm, but got " + cacheState);
            }
            var selector = new Selector(Workload.ATTACKER, 0, Long.MAX_VALUE, null, null);
            var job = new TraceJob(selector, 1, List.of(), 0, Long.MAX_VALUE, false);
            var round = new TracerGroup.Round();
            List<TracerGroup> groups = new ArrayList<>();
            for (SegmentHistory history : saved.histories) {
                groups.add(new TracerGroup(job, history, topology, threadCount, groups, round));
                groups.getLast().endOffset = history.getEndOffset();
            }
            long startBytes = IoCounters.readStorageBytes(ProcessHandle.current());
            Duration startCpu = ProcessTimes.getCpuTime();
            long startNanos = System.nanoTime();
            round.run(groups, List.of());
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            double cpuSeconds = ProcessTimes.getCpuTime().minus(startCpu).toMillis() / 1e3;
            long readBytes = IoCounters.readStorageBytes(ProcessHandle.current()) - startBytes;
            TraceCounts counts =
                    groups.stream().map(group -> group.counts).reduce(TraceCounts.ZERO, TraceCounts::merge);
            System.out.printf(
                    Locale.ROOT,
                    "cache=%s members=%d fields=%d seconds=%.2f cpu_seconds=%.2f read_mb=%d"
                            + " history_bytes_read_per_member=%d trace_cpu_micros_per_member=%.1f%n",
                    cacheState,
                    counts.taintedRequests(),
                    counts.dirtyFields(),
                    seconds,
                    cpuSeconds,
                    readBytes / 1_000_000,
                    readBytes / counts.taintedRequests(),
                    cpuSeconds * 1e6 / counts.taintedRequests());
            TracerGroup.printPhaseTimes(groups);
            groups.forEach(TracerGroup::close);
            if (summarizes) {
                List<GroupClosure> closures = new ArrayList<>();
                for (TracerGroup group : groups) {
                    var closure = new Closure(1, 1, selector, group.members, 0, group.endOffset);
                    closures.add(new GroupClosure(
                            closures.size(),
                            topology,
                            saved.histories.get(closures.size()),
                            closure,
                            List.of(),
                            false,
                            -1,
                            0));
                }
                new SummaryRun(closures, threadCount).measureSections();
            }
        }
    }
}
