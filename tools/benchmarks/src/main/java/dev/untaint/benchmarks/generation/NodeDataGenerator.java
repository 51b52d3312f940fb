package dev.untaint.benchmarks.generation;

import dev.untaint.benchmarks.layout.Standbys;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.runtime.store.StoreDirectory;
import dev.untaint.server.replica.GroupImport;
import dev.untaint.server.replica.LogFormatter;
import dev.untaint.storage.SegmentHistory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes a profile's generated history into the data directories of nodes that have never run: a checkpoint for each
 * log node, and a store for each shard. Each machine can do so for its own nodes, without the network.
 */
public final class NodeDataGenerator {
    private static final String END_TIME_FILE = "history-end-millis";
    private static final String STEP_COUNT_FILE = "generated-step-count";

    private final ClusterFile cluster;
    private final long endMillis;
    private final HistoryGenerator generator;
    private final Consumer<String> progress;
    private final List<Runnable> closers = new ArrayList<>();
    private final List<Callable<Boolean>> finishers = new ArrayList<>();
    private final Map<Integer, GeneratedStream> streams = new HashMap<>();

    /** By shard id. The sink of a log group on this machine takes over those of its shards. */
    private final Map<Integer, StreamSink> unassignedStores = new HashMap<>();

    private NodeDataGenerator(Profile profile, ClusterFile cluster, Consumer<String> progress) {
        this.progress = progress;
        this.cluster = cluster;
        if (!profile.history().generated() || !cluster.settings().trackingEnabled()) {
            throw new BenchmarkException(
                    "a generated history needs history.generated=true, and a cluster with tracking");
        }
        endMillis = readEndMillis(cluster);
        generator = new HistoryGenerator(profile, cluster, endMillis, progress);
    }

    /** Dates the history, which ends now, in a file that goes to every machine with the cluster file. */
    public static void writeEndTime(ClusterFile cluster) throws IOException {
        Files.writeString(
                cluster.adminTokenFile().resolveSibling(END_TIME_FILE), Long.toString(System.currentTimeMillis()));
    }

    public static long readEndMillis(ClusterFile cluster) {
        Path file = cluster.adminTokenFile().resolveSibling(END_TIME_FILE);
        try {
            return Long.parseLong(Files.readString(file));
        } catch (IOException e) {
            throw new BenchmarkException(
                    "cannot read " + file + "; write the cluster files with history.generated=true", e);
        }
    }

    public static void generate(
            Profile profile, ClusterFile cluster, Predicate<NodeConfig> isLocal, Consumer<String> progress)
            throws IOException, InterruptedException {
        var instance = new NodeDataGenerator(profile, cluster, progress);
        try {
            instance.run(isLocal);
        } finally {
            instance.closers.parallelStream().forEach(Runnable::run);
        }
    }

    /**
     * Returns the number of generated steps with operations in the history of {@code node}, which is on this machine.
     */
    public static long readStepCount(LogNodeConfig node) throws IOException {
        return Long.parseLong(Files.readString(node.dataDirectory().resolve(STEP_COUNT_FILE)));
    }

    private void run(Predicate<NodeConfig> isLocal) throws IOException, InterruptedException {
        for (NodeConfig node : cluster.nodes()) {
            if (isLocal.test(node)
                    && (node instanceof LogNodeConfig logNode
                            ? LogFormatter.hasData(logNode)
                            : Files.exists(node.dataDirectory()))) {
                throw new BenchmarkException(node.dataDirectory() + " exists; a generated history needs a new cluster");
            }
        }
        Map<Integer, ServiceNodeConfig> standbys = Standbys.select(
                cluster.getServiceNodes(), node -> cluster.hostZones().getOrDefault(node.host(), node.host()));
        for (ServiceNodeConfig owner : cluster.getServiceNodes()) {
            Stream.concat(Stream.of(owner), Stream.ofNullable(standbys.get(owner.shardId())))
                    .filter(isLocal)
                    .forEach(node -> addStore(node, owner.shardId()));
        }
        for (List<LogNodeConfig> replicas : cluster.getLogNodes().stream()
                .filter(isLocal)
                .collect(Collectors.groupingBy(LogNodeConfig::group))
                .values()) {
            addGroup(replicas);
        }
        unassignedStores.forEach((shardId, sink) -> generator.addSink(List.of(shardId), sink));
        if (finishers.isEmpty()) {
            throw new BenchmarkException("the cluster has no node on this host");
        }
        generator
                .run(Runtime.getRuntime().availableProcessors())
                .forEach(stream -> streams.put(stream.shardId(), stream));
        progress.accept("  generated %,d steps; saving them"
                .formatted(streams.values().stream()
                        .mapToLong(GeneratedStream::stepCount)
                        .sum()));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> result : threads.invokeAll(finishers)) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("cannot save the generated history: " + e.getCause(), e);
        }
    }

    private void addStore(ServiceNodeConfig node, int shardId) {
        var stores = new StoreDirectory(node.dataDirectory(), cluster.clusterId(), node.getNodeId());
        closers.add(stores::close);
        var sink = new StoreSink(stores.openStores(shardId).state());
        unassignedStores.merge(shardId, sink, StreamSink::combineWith);
        finishers.add(Executors.callable(sink::finish, true));
    }

    /** The replicas on one machine share the history's immutable files, as hard links. */
    private void addGroup(List<LogNodeConfig> replicas) throws IOException {
        Topology topology = cluster.toTopology();
        Path workingDirectory = replicas.getFirst().dataDirectory().resolve("generating");
        var failure = new AtomicReference<@Nullable Throwable>();
        SegmentHistory history = SegmentHistory.open(workingDirectory, null, () -> topology, true, failure::set);
        closers.add(() -> {
            history.close();
            try {
                PathUtils.deleteDirectory(workingDirectory);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        List<Integer> shardIds = topology.getShards().stream()
                .filter(shard -> shard.group() == replicas.getFirst().group())
                .map(ShardInfo::id)
                .toList();
        Int2ObjectMap<StreamSink> sinks = new Int2ObjectOpenHashMap<>();
        for (int shardId : shardIds) {
            StreamSink store = unassignedStores.remove(shardId);
            sinks.put(shardId, store == null ? StreamSink.of(history) : store.combineWith(StreamSink.of(history)));
        }
        generator.addSink(
                shardIds,
                (shardId, position, records, timeMillis) ->
                        sinks.get(shardId).prepareAppend(shardId, position, records, timeMillis));
        finishers.add(() -> {
            history.waitUntilSettled();
            if (failure.get() != null) {
                throw new IOException("the history in " + workingDirectory + " has failed", failure.get());
            }
            saveGroup(
                    replicas,
                    history,
                    shardIds.stream()
                            .map(id -> Objects.requireNonNull(streams.get(id)))
                            .toList());
            return true;
        });
    }

    private void saveGroup(List<LogNodeConfig> replicas, SegmentHistory history, List<GeneratedStream> groupStreams)
            throws IOException {
        Map<Integer, Long> endPositions =
                groupStreams.stream().collect(Collectors.toMap(GeneratedStream::shardId, GeneratedStream::endPosition));
        long stepCount =
                groupStreams.stream().mapToLong(GeneratedStream::stepCount).sum();
        for (LogNodeConfig node : replicas) {
            // The last watermarks are one millisecond after the last id.
            GroupImport.writeCheckpoint(node, cluster.toTopology(), history, endPositions, endMillis + 1);
            Files.writeString(node.dataDirectory().resolve(STEP_COUNT_FILE), Long.toString(stepCount));
        }
    }
}
